package dev.freezeframe.coordinator.scheduler;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.coordinator.state.Placement;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Estimates whether tasks that must start together fit in the memory of some workers. */
public final class MemoryPacking {
  private MemoryPacking() {}

  /**
   * Packs the tasks by first-fit decreasing, and returns the requirements of the first that is left
   * over. Tasks that match no worker are ignored.
   *
   * @param reservedBytes the memory that is not available, by worker ID
   */
  static Optional<Requirements> findOverflow(
      Map<Requirements, Long> taskCounts,
      List<WorkerDescriptor> workers,
      Map<WorkerId, Long> reservedBytes) {
    // Whether one task fits does not depend on the order, and sorting a farm takes milliseconds.
    boolean isOneTask = taskCounts.size() == 1 && taskCounts.containsValue(1L);
    return packInOrder(
        taskCounts, isOneTask ? workers : sortWorkers(workers), reservedBytes, (_, _) -> {});
  }

  /**
   * Like {@link #findOverflow}, and calls {@code onPacked} for each task that has found a worker.
   */
  static Optional<Requirements> packTasks(
      Map<Requirements, Long> taskCounts,
      List<WorkerDescriptor> workers,
      Map<WorkerId, Long> reservedBytes,
      BiConsumer<Requirements, WorkerId> onPacked) {
    return packInOrder(taskCounts, sortWorkers(workers), reservedBytes, onPacked);
  }

  /** In one order, the check of a submission and the placement agree. */
  private static List<WorkerDescriptor> sortWorkers(List<WorkerDescriptor> workers) {
    return workers.stream()
        .sorted(
            Comparator.comparingLong(WorkerDescriptor::getMemoryBytes)
                .thenComparing(worker -> worker.getIncarnation().getWorker()))
        .toList();
  }

  private static Optional<Requirements> packInOrder(
      Map<Requirements, Long> taskCounts,
      List<WorkerDescriptor> workers,
      Map<WorkerId, Long> reservedBytes,
      BiConsumer<Requirements, WorkerId> onPacked) {
    Map<WorkerId, Long> packedBytes = new HashMap<>();
    List<Requirements> largestFirst =
        taskCounts.keySet().stream()
            .filter(requirements -> requirements.getMemoryBytes() > 0)
            .sorted(
                Comparator.comparingInt(Requirements::getLabelsCount)
                    .thenComparingLong(Requirements::getMemoryBytes)
                    .reversed())
            .toList();
    for (Requirements requirements : largestFirst) {
      long remainingCount = requireNonNull(taskCounts.get(requirements));
      boolean hasMatch = false;
      for (int index = 0; index < workers.size() && remainingCount > 0; index++) {
        WorkerDescriptor worker = workers.get(index);
        if (Placement.meetsRequirements(worker, requirements)) {
          WorkerId id = WorkerId.of(worker.getIncarnation());
          long freeBytes =
              worker.getMemoryBytes()
                  - reservedBytes.getOrDefault(id, 0L)
                  - packedBytes.getOrDefault(id, 0L);
          long packedCount =
              Math.clamp(freeBytes / requirements.getMemoryBytes(), 0, remainingCount);
          packedBytes.merge(id, packedCount * requirements.getMemoryBytes(), Long::sum);
          remainingCount -= packedCount;
          LongStream.range(0, packedCount).forEach(_ -> onPacked.accept(requirements, id));
          hasMatch = true;
        }
      }
      if (hasMatch && remainingCount > 0) {
        return Optional.of(requirements);
      }
    }
    return Optional.empty();
  }

  /** Returns how often each of the requirements occurs, in the order of first occurrence. */
  static Map<Requirements, Long> countRequirements(Stream<Requirements> requirements) {
    return requirements.collect(
        Collectors.groupingBy(Function.identity(), LinkedHashMap::new, Collectors.counting()));
  }
}
