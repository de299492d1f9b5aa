package dev.freezeframe.coordinator.control;

/** The age of a run's pause, its attempts on workers, and the memory that they have reserved. */
public record PauseReport(
    String run, String user, long durationMs, int attemptCount, long memoryBytes) {}
