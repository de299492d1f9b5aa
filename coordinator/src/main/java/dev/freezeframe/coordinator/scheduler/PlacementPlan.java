package dev.freezeframe.coordinator.scheduler;

import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerId;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The workers to which the inputs of one run's pending tasks are sent in advance. A plan takes no
 * capacity and is not replicated, so losing one costs only those transfers.
 */
final class PlacementPlan {
  private final Run run;
  private final WorkerPool workers;
  private final Map<Integer, WorkerId> plannedWorkers = new HashMap<>();
  private final Set<Integer> readyHighFanInTasks = new LinkedHashSet<>();

  PlacementPlan(Run run, WorkerPool workers) {
    this.run = run;
    this.workers = workers;
  }

  /**
   * Keeps the task's planned worker while it is suitable, and otherwise takes the next in rotation.
   */
  Optional<WorkerId> planWorker(int task) {
    // It is too late to make a new plan for a task that is ready.
    if (run.getTask(task).getPhase() != TaskState.Phase.PENDING || run.isReady(task)) {
      return findPlannedWorker(task);
    }
    Optional<WorkerId> worker =
        findPlannedWorker(task)
            .or(
                () ->
                    workers.findWorker(
                        run.getGraph().getRequirements(task), WorkerPool.Scope.OVERCOMMITTED));
    worker.ifPresent(planned -> plannedWorkers.put(task, planned));
    return worker;
  }

  Optional<WorkerId> findPlannedWorker(int task) {
    return Optional.ofNullable(plannedWorkers.get(task))
        .filter(worker -> workers.canOvercommit(worker, run.getGraph().getRequirements(task)));
  }

  /** Returns the ready tasks whose inputs have been prefetched. */
  List<Integer> getReadyHighFanInTasks() {
    return List.copyOf(readyHighFanInTasks);
  }

  void synchronizeTask(int task) {
    if (run.getTask(task).getPhase() != TaskState.Phase.PENDING) {
      plannedWorkers.remove(task);
    }
    if (run.getGraph().hasHighFanIn(task)
        && run.isReady(task)
        && plannedWorkers.containsKey(task)) {
      readyHighFanInTasks.add(task);
    } else {
      readyHighFanInTasks.remove(task);
    }
  }
}
