package dev.freezeframe.coordinator.scheduler;

import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.TaskPlan;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Ranks workers by how much of a task's input they already hold. */
final class InputLocality {
  /**
   * Keeps placement independent of the input count. Thousands of inputs are spread evenly anyway.
   */
  private static final int MAX_EXAMINED_DEPENDENCIES = 32;

  /** Less than this is cheaper to fetch than an uneven load is to bear. */
  private static final long MIN_LOCAL_BYTES = 1 << 20;

  private InputLocality() {}

  /** Returns the workers worth preferring, best first. */
  static List<String> rankWorkers(Run run, int task) {
    // The worker that suited the last attempt may be what ended it, for instance by a full disk.
    if (run.getTask(task).getEarlierCount() > 0) {
      return List.of();
    }
    TaskPlan plan = run.getGraph().getTask(task);
    Map<String, Long> localBytes = new LinkedHashMap<>();
    for (int index = 0;
        index < Math.min(run.getGraph().getDependencyCount(task), MAX_EXAMINED_DEPENDENCIES);
        index++) {
      SavedBundle saved =
          run.getTask(plan.getDependencies(index)).getCurrent().getResult().getSaved();
      long sizeBytes =
          saved.getBundle().getEntriesList().stream()
              .mapToLong(entry -> entry.getFile().getSizeBytes())
              .sum();
      saved
          .getHoldersList()
          .forEach(holder -> localBytes.merge(holder.getWorker(), sizeBytes, Long::sum));
    }
    return localBytes.entrySet().stream()
        .filter(entry -> entry.getValue() >= MIN_LOCAL_BYTES)
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .map(Map.Entry::getKey)
        .toList();
  }
}
