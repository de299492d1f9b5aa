package dev.freezeframe.coordinator.state;

import dev.freezeframe.protocol.Assignment;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.UnreapedAttempt;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** An attempt that a worker has to hold or reap. A task has at most two, on different workers. */
public record Placement(
    Incarnation incarnation, int attemptNumber, Assignment.Disposition disposition) {
  /** Returns {@link #findPlacement}, and then the task's duplicate or the loser of its race. */
  public static List<Placement> listPlacements(TaskState task) {
    if (!task.hasDuplicate() && !task.hasUnreapedLoser()) {
      Optional<Placement> placement = findPlacement(task);
      return placement.isPresent() ? List.of(placement.get()) : List.of();
    }
    List<Placement> placements = new ArrayList<>(2);
    findPlacement(task).ifPresent(placements::add);
    if (task.hasDuplicate()) {
      AttemptState duplicate = task.getDuplicate();
      placements.add(
          new Placement(
              duplicate.getWorker(), duplicate.getNumber(), Assignment.Disposition.EXECUTE));
    } else {
      UnreapedAttempt loser = task.getUnreapedLoser();
      placements.add(
          new Placement(loser.getWorker(), loser.getNumber(), Assignment.Disposition.REAP));
    }
    return placements;
  }

  /** Returns the task's placement on {@code worker}, which may be that of its duplicate. */
  public static Optional<Placement> findPlacementOn(TaskState task, Incarnation worker) {
    for (Placement placement : listPlacements(task)) {
      if (placement.incarnation().equals(worker)) {
        return Optional.of(placement);
      }
    }
    return Optional.empty();
  }

  /** Returns the placement of the current attempt, or of the superseded one that it waits for. */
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
