package dev.freezeframe.coordinator.scheduler;

import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.protocol.Requirements;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The ready tasks of one run that have the same requirements, highest priority first. A task may be
 * <em>restricted</em> until its restriction is lifted: to the machines that hold its inputs or, as
 * a retry, to those that pass its filter.
 */
final class ReadyQueue {
  /** Keeps a search independent of how many tasks read one machine's blobs. */
  private static final int MAX_EXAMINED_LOCAL_TASKS = 8;

  /** Keeps a search independent of how many tasks have failed on one machine. */
  private static final int MAX_EXAMINED_RETRIES = 64;

  /**
   * Locality never delays a task in favor of one whose remaining path is this many times shorter.
   */
  private static final int MAX_PRIORITY_RATIO = 2;

  private static final int MIN_BACKLOG_PER_SLOT = 4;
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(10);

  /** Selects the machines that may take a retry. */
  interface MachineFilter {
    boolean permitsMachine(MachineId machine);
  }

  private record LocalTask(int task, long localBytes) {}

  private static final Comparator<LocalTask> MOST_BYTES_FIRST =
      Comparator.comparingLong(LocalTask::localBytes).reversed().thenComparingInt(LocalTask::task);

  final Requirements requirements;

  /**
   * The last search found no worker, so only workers whose capacity has increased need another
   * look.
   */
  boolean waitingForCapacity;

  /** At the last check, only further workers could have provided memory for the first task. */
  boolean isDeadlocked;

  private final IntToLongFunction priorities;
  private final Comparator<Integer> priorityOrder;
  private final NavigableSet<Integer> unrestrictedTasks;
  private final NavigableSet<Integer> restrictedTasks;
  private final NavigableMap<Integer, MachineFilter> retryFilters;

  /** Only tasks with local inputs have an entry. */
  private final Map<Integer, List<InputLocality>> localitiesByTask = new HashMap<>();

  /** A task that has left the queue stays here until a search encounters it. */
  private final Map<MachineId, NavigableSet<LocalTask>> localTasksByMachine = new HashMap<>();

  /** When {@link #findTaskForSlowMachine} was first called since a task last left the queue. */
  private OptionalLong stallStartNanos = OptionalLong.empty();

  ReadyQueue(Requirements requirements, IntToLongFunction priorities) {
    this.requirements = requirements;
    this.priorities = priorities;
    this.priorityOrder = createPriorityOrder(priorities);
    this.unrestrictedTasks = new TreeSet<>(priorityOrder);
    this.restrictedTasks = new TreeSet<>(priorityOrder);
    this.retryFilters = new TreeMap<>(priorityOrder);
  }

  static Comparator<Integer> createPriorityOrder(IntToLongFunction priorities) {
    return Comparator.<Integer>comparingLong(task -> -priorities.applyAsLong(task))
        .thenComparing(Comparator.naturalOrder());
  }

  void addTask(int task, List<InputLocality> localities, boolean restricted) {
    (restricted ? restrictedTasks : unrestrictedTasks).add(task);
    if (!localities.isEmpty()) {
      localitiesByTask.put(task, localities);
    }
    for (InputLocality locality : localities) {
      localTasksByMachine
          .computeIfAbsent(locality.machine(), _ -> new TreeSet<>(MOST_BYTES_FIRST))
          .add(new LocalTask(task, locality.localBytes()));
    }
  }

  void addRetry(int task, MachineFilter filter) {
    restrictedTasks.add(task);
    retryFilters.put(task, filter);
  }

  boolean hasRetry(int task, MachineFilter filter) {
    return filter.equals(retryFilters.get(task));
  }

  void liftRestriction(int task) {
    retryFilters.remove(task);
    if (restrictedTasks.remove(task)) {
      unrestrictedTasks.add(task);
    }
  }

  boolean removeTask(int task) {
    localitiesByTask.remove(task);
    retryFilters.remove(task);
    stallStartNanos = OptionalLong.empty();
    return unrestrictedTasks.remove(task) || restrictedTasks.remove(task);
  }

  boolean containsTask(int task) {
    return unrestrictedTasks.contains(task) || restrictedTasks.contains(task);
  }

  IntStream getTasks() {
    return Stream.concat(unrestrictedTasks.stream(), restrictedTasks.stream())
        .mapToInt(Integer::intValue);
  }

  int getTaskCount() {
    return unrestrictedTasks.size() + restrictedTasks.size();
  }

  boolean isEmpty() {
    return getTaskCount() == 0;
  }

  boolean hasRestrictedTasks() {
    return !restrictedTasks.isEmpty();
  }

  int getFirstTask() {
    if (restrictedTasks.isEmpty() || unrestrictedTasks.isEmpty()) {
      return (restrictedTasks.isEmpty() ? unrestrictedTasks : restrictedTasks).first();
    }
    return BinaryOperator.minBy(priorityOrder)
        .apply(unrestrictedTasks.first(), restrictedTasks.first());
  }

  OptionalInt findFirstUnrestrictedTask() {
    return unrestrictedTasks.isEmpty()
        ? OptionalInt.empty()
        : OptionalInt.of(unrestrictedTasks.first());
  }

  /**
   * Returns the least urgent task, if it would wait longer for a fast machine than a slow one
   * takes: the backlog is several times {@code slotCount}, or has stopped moving. A task with
   * channels needs the latter, since it is costly to move.
   */
  OptionalInt findTaskForSlowMachine(long slotCount, long nowNanos, IntPredicate hasChannels) {
    stallStartNanos = OptionalLong.of(stallStartNanos.orElse(nowNanos));
    if (unrestrictedTasks.isEmpty()) {
      return OptionalInt.empty();
    }
    boolean waitsLong =
        (unrestrictedTasks.size() > MIN_BACKLOG_PER_SLOT * slotCount
                && !hasChannels.test(unrestrictedTasks.last()))
            || nowNanos - stallStartNanos.getAsLong() >= STALL_TIMEOUT.toNanos();
    return waitsLong ? OptionalInt.of(unrestrictedTasks.last()) : OptionalInt.empty();
  }

  List<InputLocality> getLocalities(int task) {
    return localitiesByTask.getOrDefault(task, List.of());
  }

  /**
   * Returns the task for a free slot of {@code machine}: a retry, or else the one with the most
   * input there, unless its priority is far below that of the first unrestricted task, or else that
   * one.
   */
  OptionalInt chooseTask(MachineId machine) {
    OptionalInt retry = retryFilters.isEmpty() ? OptionalInt.empty() : findRetry(machine);
    if (retry.isPresent()) {
      return retry;
    }
    OptionalInt firstTask = findFirstUnrestrictedTask();
    long firstPriority = firstTask.isPresent() ? priorities.applyAsLong(firstTask.getAsInt()) : 0;
    Iterator<LocalTask> localTasks =
        localTasksByMachine.getOrDefault(machine, Collections.emptyNavigableSet()).iterator();
    int examinedCount = 0;
    while (localTasks.hasNext() && examinedCount < MAX_EXAMINED_LOCAL_TASKS) {
      int task = localTasks.next().task();
      if (!localitiesByTask.containsKey(task)) {
        localTasks.remove();
      } else if (priorities.applyAsLong(task) >= firstPriority / MAX_PRIORITY_RATIO) {
        return OptionalInt.of(task);
      } else {
        examinedCount++;
      }
    }
    return firstTask;
  }

  private OptionalInt findRetry(MachineId machine) {
    return retryFilters.entrySet().stream()
        .limit(MAX_EXAMINED_RETRIES)
        .filter(entry -> entry.getValue().permitsMachine(machine))
        .mapToInt(Map.Entry::getKey)
        .findFirst();
  }
}
