package dev.freezeframe.coordinator.scheduler;

import dev.freezeframe.protocol.Requirements;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.IntToLongFunction;

/** The ready tasks of one run that have the same requirements, highest priority first. */
final class ReadyQueue {
  /** Keeps a search independent of how many tasks read one machine's blobs. */
  private static final int MAX_EXAMINED_LOCAL_TASKS = 8;

  /**
   * Locality never delays a task in favor of one whose remaining path is this many times shorter.
   */
  private static final int MAX_PRIORITY_RATIO = 2;

  private record LocalTask(int task, long localBytes) {}

  private static final Comparator<LocalTask> MOST_BYTES_FIRST =
      Comparator.comparingLong(LocalTask::localBytes).reversed().thenComparingInt(LocalTask::task);

  final Requirements requirements;

  /**
   * The last search found no worker, so only workers whose capacity has grown need another look.
   */
  boolean waitingForCapacity;

  private final IntToLongFunction priorities;
  private final NavigableSet<Integer> tasks;

  /** A task that has left the queue stays here until a search encounters it. */
  private final Map<String, NavigableSet<LocalTask>> localTasksByMachine = new HashMap<>();

  ReadyQueue(Requirements requirements, IntToLongFunction priorities) {
    this.requirements = requirements;
    this.priorities = priorities;
    this.tasks =
        new TreeSet<>(
            Comparator.<Integer>comparingLong(task -> -priorities.applyAsLong(task))
                .thenComparing(Comparator.naturalOrder()));
  }

  void addTask(int task, List<InputLocality> localities) {
    tasks.add(task);
    for (InputLocality locality : localities) {
      localTasksByMachine
          .computeIfAbsent(locality.machine(), _ -> new TreeSet<>(MOST_BYTES_FIRST))
          .add(new LocalTask(task, locality.localBytes()));
    }
  }

  boolean removeTask(int task) {
    return tasks.remove(task);
  }

  int getTaskCount() {
    return tasks.size();
  }

  boolean isEmpty() {
    return tasks.isEmpty();
  }

  int getFirstTask() {
    return tasks.first();
  }

  /**
   * Returns the task for a free slot of {@code machine}: the one with the most input there among
   * those of a priority close to the highest, or else the first.
   */
  int chooseTask(String machine) {
    int firstTask = getFirstTask();
    long minPriority = priorities.applyAsLong(firstTask) / MAX_PRIORITY_RATIO;
    Iterator<LocalTask> localTasks =
        localTasksByMachine.getOrDefault(machine, Collections.emptyNavigableSet()).iterator();
    int examinedCount = 0;
    while (localTasks.hasNext() && examinedCount < MAX_EXAMINED_LOCAL_TASKS) {
      int task = localTasks.next().task();
      if (!tasks.contains(task)) {
        localTasks.remove();
      } else if (priorities.applyAsLong(task) > minPriority) {
        return task;
      } else {
        examinedCount++;
      }
    }
    return firstTask;
  }
}
