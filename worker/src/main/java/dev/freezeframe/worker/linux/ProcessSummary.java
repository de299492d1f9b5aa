package dev.freezeframe.worker.linux;

/**
 * What the signal freezer knows about a stopped process from the files that it keeps open.
 *
 * @param caughtSignals bit N - 1 for each signal N up to 31 that has a handler
 */
public record ProcessSummary(int pid, int caughtSignals, boolean isParent) {}
