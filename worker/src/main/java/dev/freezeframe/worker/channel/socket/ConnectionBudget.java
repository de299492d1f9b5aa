package dev.freezeframe.worker.channel.socket;

import dev.freezeframe.worker.channel.endpoint.TaskLimits;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Keeps the connections of all tasks within about half of the worker's descriptors. Confined to the
 * loop's thread.
 *
 * <p>Every task may have a few. Beyond a shared pool, one task at a time may go on to its limit, so
 * that tasks which each hold some connections and need more do not wait for each other.
 */
final class ConnectionBudget {
  private static final int GUARANTEED_COUNT = 8;

  private final int sharedLimit;
  private final Map<Object, Integer> countsByTask = new HashMap<>();

  /** The connections above the guaranteed ones, except those of {@link #preferredTask}. */
  private int sharedCount;

  private Optional<Object> preferredTask = Optional.empty();

  ConnectionBudget(int descriptorLimit) {
    // Under a low limit the preferred task's reserve would leave no pool, so that one task with a
    // ninth connection would block that of every other, for as long as it is frozen or waits.
    sharedLimit =
        Math.max(descriptorLimit / 2 - TaskLimits.MAX_CONNECTION_COUNT, descriptorLimit / 4);
  }

  boolean tryAcquireConnection(Object task) {
    int count = countsByTask.getOrDefault(task, 0);
    if (count >= GUARANTEED_COUNT && !isPreferred(task)) {
      if (sharedCount < sharedLimit) {
        sharedCount++;
      } else if (preferredTask.isEmpty()) {
        preferredTask = Optional.of(task);
        sharedCount -= count - GUARANTEED_COUNT;
      } else {
        return false;
      }
    }
    countsByTask.put(task, count + 1);
    return true;
  }

  void releaseConnection(Object task) {
    int count = countsByTask.getOrDefault(task, 0) - 1;
    if (count > 0) {
      countsByTask.put(task, count);
    } else {
      countsByTask.remove(task);
    }
    if (!isPreferred(task)) {
      sharedCount -= count >= GUARANTEED_COUNT ? 1 : 0;
    } else if (count <= GUARANTEED_COUNT) {
      preferredTask = Optional.empty();
    }
  }

  private boolean isPreferred(Object task) {
    return preferredTask.equals(Optional.of(task));
  }
}
