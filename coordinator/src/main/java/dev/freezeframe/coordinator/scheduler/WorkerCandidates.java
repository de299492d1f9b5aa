package dev.freezeframe.coordinator.scheduler;

import dev.freezeframe.coordinator.scheduler.WorkerPool.Scope;
import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.protocol.WorkerId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Indexes the workers by the {@link Scope}s that they are in, and searches them in rotation. */
final class WorkerCandidates {
  /** One covers a worker's delayed report, and one the assignment that answers it. */
  private static final int MAX_QUEUED_ATTEMPTS_PER_SLOT = 2;

  /** Tasks of a few milliseconds would use up a shallower queue during a single commit. */
  private static final int MAX_BATCHED_ATTEMPTS_PER_SLOT = 8;

  /** Saving needs no CPU slot, but a worker whose disk or network is behind takes no more work. */
  private static final int MAX_SAVING_ATTEMPTS_PER_SLOT = 1;

  private final SequencedSet<WorkerLoad> accepting = new LinkedHashSet<>();
  private final SequencedSet<WorkerLoad> available = new LinkedHashSet<>();
  private final SequencedSet<WorkerLoad> queueing = new LinkedHashSet<>();
  private final SequencedSet<WorkerLoad> batching = new LinkedHashSet<>();
  private final SequencedSet<WorkerLoad> increasedLoads = new LinkedHashSet<>();

  /** Workers that accept work, but have no committed attempt to start when a slot becomes free. */
  private final Set<WorkerLoad> withoutSuccessor = new HashSet<>();

  private boolean hasNewWorkers;

  /** Stands for all available workers in {@link #increasedLoads}, until that is read. */
  private boolean areAllCapacitiesIncreased;

  private long totalExcessMilliCpus;

  /** Must be called when {@code load.acceptsWork} may have changed. */
  void updateAcceptance(WorkerLoad load) {
    if (load.acceptsWork) {
      hasNewWorkers |= accepting.add(load);
    } else {
      accepting.remove(load);
    }
  }

  Stream<WorkerLoad> streamAccepting() {
    return accepting.stream();
  }

  boolean isAvailable(WorkerLoad load) {
    return available.contains(load);
  }

  void markCapacityIncreased(WorkerLoad load) {
    if (available.contains(load)) {
      increasedLoads.add(load);
    }
  }

  void updateAvailability(WorkerLoad load, boolean hasCapacityIncreased) {
    long slotCount = load.registration.getSlots();
    boolean takesWork =
        load.acceptsWork && load.savingCount <= MAX_SAVING_ATTEMPTS_PER_SLOT * slotCount;
    long queuedMilliCpus = Math.max(0, -load.getFreeMilliCpus());
    totalExcessMilliCpus += queuedMilliCpus - load.excessMilliCpus;
    load.excessMilliCpus = queuedMilliCpus;
    if (load.acceptsWork && queuedMilliCpus <= load.uncommittedQueuedMilliCpus) {
      withoutSuccessor.add(load);
    } else {
      withoutSuccessor.remove(load);
    }
    long slotMilliCpus = slotCount * WorkerPool.MILLI_CPUS_PER_SLOT;
    setMembership(
        queueing,
        load,
        takesWork && queuedMilliCpus < MAX_QUEUED_ATTEMPTS_PER_SLOT * slotMilliCpus);
    setMembership(
        batching,
        load,
        takesWork && queuedMilliCpus < MAX_BATCHED_ATTEMPTS_PER_SLOT * slotMilliCpus);
    if (takesWork && load.getFreeMilliCpus() > 0) {
      available.add(load);
      if (hasCapacityIncreased) {
        increasedLoads.add(load);
      }
    } else {
      available.remove(load);
      increasedLoads.remove(load);
    }
  }

  private SequencedSet<WorkerLoad> getIncreasedLoads() {
    if (areAllCapacitiesIncreased) {
      areAllCapacitiesIncreased = false;
      increasedLoads.addAll(available);
    }
    return increasedLoads;
  }

  Optional<WorkerId> searchWorkers(Scope scope, Predicate<WorkerLoad> filter) {
    if (hasNewWorkers) {
      hasNewWorkers = false;
      interleaveMachines(available);
      interleaveMachines(accepting);
    }
    SequencedSet<WorkerLoad> candidates =
        switch (scope) {
          case CAPACITY_INCREASED -> getIncreasedLoads();
          case AVAILABLE -> available;
          case QUEUEING -> queueing;
          case BATCHING -> batching;
          // Reversed, so that planned transfers avoid the machines of a run's most urgent tasks.
          case OVERCOMMITTED -> accepting.reversed();
        };
    for (int remaining = candidates.size(); remaining > 0; remaining--) {
      WorkerLoad load = candidates.getFirst();
      candidates.addLast(load);
      if (filter.test(load)) {
        return Optional.of(load.worker);
      }
    }
    return Optional.empty();
  }

  /** Returns by how many slots the assigned attempts exceed those of their workers. */
  long getQueuedSlotCount() {
    return totalExcessMilliCpus / WorkerPool.MILLI_CPUS_PER_SLOT;
  }

  /** Returns whether each worker can refill its next free slot without a further commit. */
  boolean hasSuccessorOnEveryWorker() {
    return withoutSuccessor.isEmpty();
  }

  boolean hasFreeCapacity() {
    return !available.isEmpty();
  }

  List<WorkerId> listWorkersWithIncreasedCapacity() {
    return getIncreasedLoads().stream().map(load -> load.worker).toList();
  }

  void markAllCapacitiesIncreased() {
    areAllCapacitiesIncreased = true;
  }

  void clearCapacityChanges() {
    areAllCapacitiesIncreased = false;
    increasedLoads.clear();
  }

  /**
   * The workers of one machine join together. In that order it would get all of the most critical
   * tasks.
   */
  private static void interleaveMachines(SequencedSet<WorkerLoad> candidates) {
    Map<MachineId, Integer> countsByMachine = new HashMap<>();
    Map<Integer, List<WorkerLoad>> rounds = new TreeMap<>();
    for (WorkerLoad load : candidates) {
      int round =
          countsByMachine.merge(MachineId.of(load.registration.getAddress()), 1, Integer::sum);
      rounds.computeIfAbsent(round, _ -> new ArrayList<>()).add(load);
    }
    rounds.values().forEach(round -> round.forEach(candidates::addLast));
  }

  private static <T> void setMembership(Set<T> members, T element, boolean isMember) {
    if (isMember) {
      members.add(element);
    } else {
      members.remove(element);
    }
  }
}
