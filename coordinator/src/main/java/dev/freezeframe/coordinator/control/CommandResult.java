package dev.freezeframe.coordinator.control;

import dev.freezeframe.protocol.Epoch;

/** The epoch that a command was given, and the run's status when the command returned. */
public record CommandResult(Epoch commandEpoch, RunReport report) {}
