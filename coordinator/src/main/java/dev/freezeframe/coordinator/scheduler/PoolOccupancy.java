package dev.freezeframe.coordinator.scheduler;

import dev.freezeframe.protocol.Requirements;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/** How many of a set of tasks belong to each of one run's pools. */
final class PoolOccupancy {
  private final Map<String, Integer> depths;
  private final Map<String, Integer> taskCounts = new HashMap<>();

  PoolOccupancy(Map<String, Integer> depths, Stream<Requirements> tasks) {
    this.depths = depths;
    tasks.forEach(requirements -> changeCount(requirements, 1));
  }

  void changeCount(Requirements requirements, int change) {
    if (requirements.hasPool()) {
      taskCounts.merge(requirements.getPool(), change, Integer::sum);
    }
  }

  /** The result is negative if the pool has more tasks than slots. */
  int getFreeSlotCount(Requirements requirements) {
    return requirements.hasPool() ? getFreeSlotCount(requirements.getPool()) : Integer.MAX_VALUE;
  }

  private int getFreeSlotCount(String pool) {
    return depths.getOrDefault(pool, 0) - taskCounts.getOrDefault(pool, 0);
  }

  boolean hasRoomFor(PoolOccupancy added) {
    return added.taskCounts.keySet().stream().allMatch(pool -> hasRoomFor(added, pool));
  }

  /** Tasks that start together, and are more than the pool's depth, get the whole pool. */
  boolean hasRoomFor(PoolOccupancy added, String pool) {
    int addedCount = added.taskCounts.getOrDefault(pool, 0);
    return addedCount == 0
        || taskCounts.getOrDefault(pool, 0) == 0
        || addedCount <= getFreeSlotCount(pool);
  }
}
