package dev.freezeframe.coordinator.scheduler;

import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** How much of a task's input a machine holds. Its workers link to each other's blobs. */
record InputLocality(MachineId machine, long localBytes) {
  /**
   * Keeps placement independent of the input count. Thousands of inputs are spread evenly anyway.
   */
  private static final int MAX_EXAMINED_DEPENDENCIES = 32;

  /** Less than this is cheaper to fetch than an uneven load is to bear. */
  static final long MIN_LOCAL_BYTES = 1 << 20;

  /** Such outputs spread to every machine, and their first holders are busy serving them. */
  private static final int MIN_HOT_DEPENDENT_COUNT = 32;

  /** A machine is no alternative to one that holds this many times more. */
  private static final int MAX_LOCAL_BYTES_RATIO = 2;

  private static final long ASSUMED_FETCH_BYTES_PER_MS = 100_000;
  private static final long MIN_SLOT_WAIT_MS = 250;
  private static final long MAX_SLOT_WAIT_MS = 10_000;

  /**
   * Returns how long a task waits for a slot on this machine: as long as fetching these inputs
   * would take, so that a futile wait at most doubles that time.
   */
  Duration getSlotWait() {
    long fetchMs = localBytes / ASSUMED_FETCH_BYTES_PER_MS;
    return Duration.ofMillis(fetchMs < MIN_SLOT_WAIT_MS ? 0 : Math.min(fetchMs, MAX_SLOT_WAIT_MS));
  }

  static long sumFileBytes(List<FileEntry> entries) {
    return entries.stream().mapToLong(entry -> entry.getFile().getSizeBytes()).sum();
  }

  /**
   * Returns the size of the saved inputs of {@code task} that {@code machine} would fetch for it.
   */
  static long countRemoteBytes(Run run, int task, MachineId machine, WorkerPool workers) {
    return run.getGraph()
        .getDependencies(task)
        .filter(producer -> run.getGraph().getDependentCount(producer) < MIN_HOT_DEPENDENT_COUNT)
        .mapToObj(producer -> run.getTask(producer).getCurrent().getResult().getSaved())
        .filter(
            saved ->
                saved.getHoldersList().stream()
                    .noneMatch(holder -> workers.getMachine(WorkerId.of(holder)).equals(machine)))
        .mapToLong(saved -> sumFileBytes(saved.getBundle().getEntriesList()))
        .sum();
  }

  /** Returns the machines that could run the task and hold enough of its inputs, best first. */
  static List<InputLocality> rankMachines(Run run, int task, WorkerPool workers) {
    int examinedCount =
        Math.min(run.getGraph().getDependencyCount(task), MAX_EXAMINED_DEPENDENCIES);
    // The worker that suited the last attempt may be what ended it, for instance by a full disk.
    if (examinedCount == 0 || run.getTask(task).getEarlierCount() > 0) {
      return List.of();
    }
    TaskPlan plan = run.getGraph().getTask(task);
    Map<MachineId, Long> localBytes = new LinkedHashMap<>();
    for (int index = 0; index < examinedCount; index++) {
      int producer = plan.getDependencies(index);
      if (run.getGraph().getDependentCount(producer) >= MIN_HOT_DEPENDENT_COUNT) {
        continue;
      }
      SavedBundle saved = run.getTask(producer).getCurrent().getResult().getSaved();
      long sizeBytes = sumFileBytes(saved.getBundle().getEntriesList());
      for (Incarnation holder : saved.getHoldersList()) {
        localBytes.merge(workers.getMachine(WorkerId.of(holder)), sizeBytes, Long::sum);
      }
    }
    localBytes.values().removeIf(bytes -> bytes < MIN_LOCAL_BYTES);
    if (localBytes.isEmpty()) {
      return List.of();
    }
    localBytes
        .keySet()
        .removeIf(
            machine -> !workers.hasEligibleWorkerOn(machine, run.getGraph().getRequirements(task)));
    long maxLocalBytes = localBytes.values().stream().reduce(0L, Math::max);
    long minLocalBytes = Math.max(MIN_LOCAL_BYTES, maxLocalBytes / MAX_LOCAL_BYTES_RATIO);
    return localBytes.entrySet().stream()
        .filter(entry -> entry.getValue() >= minLocalBytes)
        .sorted(Map.Entry.<MachineId, Long>comparingByValue().reversed())
        .map(entry -> new InputLocality(entry.getKey(), entry.getValue()))
        .toList();
  }
}
