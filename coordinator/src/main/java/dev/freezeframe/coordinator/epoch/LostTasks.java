package dev.freezeframe.coordinator.epoch;

import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.Placement;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.Assignment;
import dev.freezeframe.protocol.WorkerId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The assigned tasks of a paused run that are known to be dead. Silence proves nothing, so the
 * tasks of a worker that is only fenced are not among them.
 */
final class LostTasks {
  private final Run run;
  private final ClusterState cluster;
  private final Acknowledgements acknowledgements;
  private final Map<WorkerId, List<Integer>> tasksByWorker = new HashMap<>();

  LostTasks(Run run, ClusterState cluster, Acknowledgements acknowledgements) {
    this.run = run;
    this.cluster = cluster;
    this.acknowledgements = acknowledgements;
  }

  /** Returns whether the attempt has died with its worker, or its worker has reported it lost. */
  boolean isLost(int task, Placement placement) {
    // The end of a duplicate costs its task nothing, and its worker acknowledges it in any case.
    if (TaskStates.isDuplicate(run.getTask(task), placement.attemptNumber())) {
      return false;
    }
    if (!cluster.isCurrent(placement.incarnation())
        || run.getTask(task).getCurrent().getWorkerExited()) {
      return true;
    }
    Acknowledgements.Entry entry = acknowledgements.findEntry(task, placement.attemptNumber());
    return entry != null && entry.acknowledgement().getLost();
  }

  void checkWorker(WorkerId worker) {
    List<Integer> tasks = new ArrayList<>();
    run.getPlacements(worker)
        .forEach(
            (task, placement) -> {
              if (placement.disposition() == Assignment.Disposition.EXECUTE
                  && isLost(task, placement)) {
                tasks.add(task);
              }
            });
    if (tasks.isEmpty()) {
      tasksByWorker.remove(worker);
    } else {
      tasksByWorker.put(worker, tasks);
    }
  }

  List<WorkerId> listWorkers() {
    return List.copyOf(tasksByWorker.keySet());
  }

  Set<Integer> getTasks() {
    return tasksByWorker.values().stream()
        .flatMap(List::stream)
        .collect(Collectors.toUnmodifiableSet());
  }
}
