package dev.freezeframe.coordinator.control;

/** The epoch that a command was given, and the run's status when the command returned. */
public record CommandResult(long commandEpoch, RunReport report) {}
