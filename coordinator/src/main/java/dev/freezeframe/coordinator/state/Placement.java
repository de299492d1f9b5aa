package dev.freezeframe.coordinator.state;

import dev.freezeframe.protocol.Assignment;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.UnreapedAttempt;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerId;
import java.util.Optional;

/** The one attempt of a task that a worker has to hold or reap. */
public record Placement(
    Incarnation incarnation, int attemptNumber, Assignment.Disposition disposition) {
  public static Optional<Placement> findPlacement(TaskState task) {
    AttemptState current = task.getCurrent();
    if (task.hasUnreaped()) {
      UnreapedAttempt unreaped = task.getUnreaped();
      return Optional.of(
          new Placement(unreaped.getWorker(), unreaped.getNumber(), Assignment.Disposition.REAP));
    }
    if (task.getPhase() == TaskState.Phase.ASSIGNED) {
      return Optional.of(
          new Placement(current.getWorker(), current.getNumber(), Assignment.Disposition.EXECUTE));
    }
    if (current.getSandboxRetained()) {
      return Optional.of(
          new Placement(current.getWorker(), current.getNumber(), Assignment.Disposition.RETAIN));
    }
    return Optional.empty();
  }

  /** Returns whether the worker could run the task if it had no other. */
  public static boolean meetsRequirements(WorkerDescriptor worker, Requirements requirements) {
    return worker.getSlots() > 0
        && requirements.getMemoryBytes() <= worker.getMemoryBytes()
        && (requirements.getLabelsCount() == 0
            || worker
                .getLabelsMap()
                .entrySet()
                .containsAll(requirements.getLabelsMap().entrySet()));
  }

  public WorkerId worker() {
    return WorkerId.of(incarnation);
  }
}
