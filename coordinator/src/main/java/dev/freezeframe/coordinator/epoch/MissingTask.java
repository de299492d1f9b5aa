package dev.freezeframe.coordinator.epoch;

import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.MissingAttempt;
import dev.freezeframe.protocol.WorkerId;

/** An attempt that has not acknowledged the current epoch. */
public record MissingTask(AttemptId attempt, WorkerId worker, MissingAttempt.Reason reason) {}
