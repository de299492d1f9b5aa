package dev.freezeframe.benchmarks.verification;

/**
 * From the receipt of a {@code frozen} report until the resume was sent, on the client's wall
 * clock.
 */
public record FreezeWindow(long frozenTimeMs, long resumeTimeMs) {}
