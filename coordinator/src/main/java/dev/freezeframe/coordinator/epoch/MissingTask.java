package dev.freezeframe.coordinator.epoch;

import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.MissingAttempt;

/** An attempt that has not acknowledged the current epoch. */
public record MissingTask(AttemptId attempt, String worker, MissingAttempt.Reason reason) {}
