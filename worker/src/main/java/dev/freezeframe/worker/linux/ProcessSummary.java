package dev.freezeframe.worker.linux;

import java.util.List;

/**
 * What the signal freezer knows about a stopped process from the files that it keeps open.
 *
 * @param inGroupStop whether every thread is in state T, which a traced thread never is
 * @param caughtSignals bit N - 1 for each signal N up to 31 that has a handler
 * @param systemCalls the content of each thread's {@code syscall} file, or an empty string
 */
public record ProcessSummary(
    int pid, boolean inGroupStop, int caughtSignals, boolean isParent, List<String> systemCalls) {}
