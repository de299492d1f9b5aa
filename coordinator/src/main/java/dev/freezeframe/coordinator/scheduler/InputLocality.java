package dev.freezeframe.coordinator.scheduler;

import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.TaskPlan;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** How much of a task's input a machine holds. Its workers link to each other's blobs. */
record InputLocality(String machine, long localBytes) {
  /**
   * Keeps placement independent of the input count. Thousands of inputs are spread evenly anyway.
   */
  private static final int MAX_EXAMINED_DEPENDENCIES = 32;

  /** Less than this is cheaper to fetch than an uneven load is to bear. */
  private static final long MIN_LOCAL_BYTES = 1 << 20;

  /** Returns the machines worth preferring, best first. */
  static List<InputLocality> rankMachines(Run run, int task, WorkerPool workers) {
    int examinedCount =
        Math.min(run.getGraph().getDependencyCount(task), MAX_EXAMINED_DEPENDENCIES);
    // The worker that suited the last attempt may be what ended it, for instance by a full disk.
    if (examinedCount == 0 || run.getTask(task).getEarlierCount() > 0) {
      return List.of();
    }
    TaskPlan plan = run.getGraph().getTask(task);
    Map<String, Long> localBytes = new LinkedHashMap<>();
    for (int index = 0; index < examinedCount; index++) {
      SavedBundle saved =
          run.getTask(plan.getDependencies(index)).getCurrent().getResult().getSaved();
      long sizeBytes =
          saved.getBundle().getEntriesList().stream()
              .mapToLong(entry -> entry.getFile().getSizeBytes())
              .sum();
      for (Incarnation holder : saved.getHoldersList()) {
        localBytes.merge(workers.getMachine(holder.getWorker()), sizeBytes, Long::sum);
      }
    }
    return localBytes.entrySet().stream()
        .filter(entry -> entry.getValue() >= MIN_LOCAL_BYTES)
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .map(entry -> new InputLocality(entry.getKey(), entry.getValue()))
        .toList();
  }
}
