package dev.freezeframe.api.run;

/**
 * What a paused run keeps from other runs.
 *
 * @param durationMs the time since the pause began, including steps and restarts
 * @param attemptCount the attempts that are on workers
 * @param memoryBytes the memory that those attempts have reserved
 */
public record PausedRun(
    String run, String pausedBy, long durationMs, int attemptCount, long memoryBytes) {}
