package dev.freezeframe.coordinator.profile;

import dev.freezeframe.api.profile.AttemptOutcome;
import dev.freezeframe.protocol.PhaseTimes;
import java.util.Optional;

/**
 * One execution or reuse of a task, on the clock of its run's running time.
 *
 * @param worker empty if a verdict gave the task its result
 * @param createdMs when the previous attempt was superseded
 * @param startMs when the attempt was assigned
 * @param endMs when its result was committed or it was superseded, or the present if it is running
 * @param phases with {@code executionMs}, what the worker has measured. They can exceed the span,
 *     since the run's clock stands still during a step.
 */
record Span(
    int task,
    int attempt,
    AttemptOutcome outcome,
    Optional<String> worker,
    long createdMs,
    long startMs,
    long endMs,
    PhaseTimes phases,
    long executionMs) {

  /** Returns the time since {@code readyMs} that went to waiting for a slot or the coordinator. */
  long getQueueMs(long readyMs) {
    long activeMs = phases.getInputMs() + executionMs + phases.getSaveMs();
    return startMs - readyMs + Math.max(0, endMs - startMs - activeMs);
  }

  long getInputEndMs() {
    return Math.min(endMs, startMs + phases.getInputMs());
  }

  long getExecutionStartMs() {
    return Math.min(endMs, getInputEndMs() + phases.getSlotWaitMs());
  }

  long getExecutionEndMs() {
    return Math.min(endMs, getExecutionStartMs() + executionMs);
  }

  long getSaveEndMs() {
    return Math.min(endMs, getExecutionEndMs() + phases.getSaveMs());
  }
}
