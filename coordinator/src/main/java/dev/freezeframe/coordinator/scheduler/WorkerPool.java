package dev.freezeframe.coordinator.scheduler;

import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerId;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The free capacity and the impairments of every worker, which decide what tasks it can take. */
final class WorkerPool {
  static final int MILLI_CPUS_PER_SLOT = TaskGraph.MILLI_CPUS_PER_SLOT;

  /** What one attempt takes from its worker. */
  record Usage(long milliCpus, long memoryBytes, int savingCount) {
    static final Usage NONE = new Usage(0, 0, 0);
  }

  /** Which workers a search considers. */
  enum Scope {
    /**
     * Workers whose free capacity has increased since {@link
     * WorkerCandidates#clearCapacityChanges}.
     */
    CAPACITY_INCREASED,
    AVAILABLE,
    /** Workers that can queue an attempt until a slot is free. */
    QUEUEING,
    /** Like {@link #QUEUEING}, with a longer queue. */
    BATCHING,
    /** Every worker that takes work, whether or not it has a free CPU slot. */
    OVERCOMMITTED
  }

  /** Only a connected worker accepts work, and only a fenced one counts as absent. */
  enum Presence {
    CONNECTED,
    RECONNECTING,
    DRAINED,
    FENCED
  }

  final ToolchainExclusions toolchains = new ToolchainExclusions();
  final WorkerCandidates candidates = new WorkerCandidates();

  private final Map<WorkerId, WorkerLoad> loads = new HashMap<>();
  private final Map<MachineId, Set<WorkerId>> workersByMachine = new HashMap<>();

  /** Workers that are low on disk space, partitioned, or on a failing or slow machine. */
  private final SequencedSet<WorkerLoad> impaired = new LinkedHashSet<>();

  /** Workers with slots that can mount overlays, including those that accept no work for now. */
  private final Set<WorkerLoad> withOverlays = new HashSet<>();

  private final Set<MachineId> failingMachines = new HashSet<>();

  private Set<MachineId> slowMachines = Set.of();
  private Set<WorkerId> partitionedWorkers = Set.of();

  private long totalSlotCount;

  void updateWorker(WorkerDescriptor registration, Presence presence) {
    WorkerLoad load = getLoad(WorkerId.of(registration.getIncarnation()));
    totalSlotCount += presence == Presence.FENCED ? 0 : registration.getSlots();
    totalSlotCount -= load.presence == Presence.FENCED ? 0 : load.registration.getSlots();
    load.registration = registration;
    workersByMachine
        .computeIfAbsent(MachineId.of(registration.getAddress()), _ -> new LinkedHashSet<>())
        .add(load.worker);
    if (registration.getSlots() > 0 && !registration.getLacksOverlays()) {
      withOverlays.add(load);
    } else if (withOverlays.remove(load)) {
      candidates.markAllCapacitiesIncreased();
    }
    load.presence = presence;
    load.acceptsWork = presence == Presence.CONNECTED;
    candidates.updateAcceptance(load);
    reconsiderWorkers(load);
  }

  /** Returns whether that is a change. */
  boolean setLowDiskSpace(WorkerId worker, boolean isLow) {
    WorkerLoad load = getLoad(worker);
    load.isLowOnDiskSpace = isLow;
    return updateAvoidance(load);
  }

  Set<WorkerId> listWorkersLowOnDiskSpace() {
    return impaired.stream()
        .filter(load -> load.isLowOnDiskSpace)
        .map(load -> load.worker)
        .collect(Collectors.toUnmodifiableSet());
  }

  /** Returns whether that is a change. See {@link PartitionResolver}. */
  boolean setPartitionedWorkers(Set<WorkerId> workers) {
    Set<WorkerId> previous = partitionedWorkers;
    partitionedWorkers = workers;
    Stream.concat(previous.stream(), workers.stream())
        .forEach(worker -> updateAvoidance(getLoad(worker)));
    return !previous.equals(workers);
  }

  boolean isPartitioned(WorkerId worker) {
    return partitionedWorkers.contains(worker);
  }

  boolean hasUnimpairedAlternative(WorkerId worker, Requirements requirements) {
    return candidates
        .streamAccepting()
        .anyMatch(
            other ->
                !other.worker.equals(worker)
                    && !impaired.contains(other)
                    && other.meetsRequirements(requirements));
  }

  /** See {@link FailingMachines}. */
  void setMachineFailing(MachineId machine, boolean isFailing) {
    if (isFailing) {
      failingMachines.add(machine);
    } else {
      failingMachines.remove(machine);
    }
    updateAvoidance(machine);
  }

  /** See {@link SlowMachines}. */
  void setSlowMachines(Set<MachineId> machines) {
    Set<MachineId> previous = slowMachines;
    slowMachines = machines;
    Stream.concat(previous.stream(), machines.stream()).forEach(this::updateAvoidance);
  }

  boolean hasSlowMachines() {
    return !slowMachines.isEmpty();
  }

  /** Returns a free worker that is avoided for no other reason than its speed. */
  Optional<WorkerId> findSlowWorker(Requirements requirements) {
    return impaired.stream()
        .filter(load -> candidates.isAvailable(load) && load.backoffCount == 0 && !isFaulty(load))
        .filter(load -> load.hasCapacityFor(requirements, Scope.AVAILABLE))
        .map(load -> load.worker)
        .findFirst();
  }

  private void updateAvoidance(MachineId machine) {
    workersByMachine
        .getOrDefault(machine, Set.of())
        .forEach(worker -> updateAvoidance(getLoad(worker)));
  }

  void changeBackoffCount(WorkerId worker, int change) {
    WorkerLoad load = getLoad(worker);
    load.backoffCount += change;
    reconsiderWorkers(load);
  }

  private boolean isFaulty(WorkerLoad load) {
    return load.isLowOnDiskSpace
        || failingMachines.contains(MachineId.of(load.registration.getAddress()))
        || isPartitioned(load.worker);
  }

  private boolean updateAvoidance(WorkerLoad load) {
    boolean changed =
        (isFaulty(load) || slowMachines.contains(MachineId.of(load.registration.getAddress())))
            ? impaired.add(load)
            : impaired.remove(load);
    if (changed) {
      reconsiderWorkers(load);
    }
    return changed;
  }

  /** Whether an impaired worker may take a task depends on the other workers. */
  private void reconsiderWorkers(WorkerLoad changed) {
    candidates.updateAvailability(changed, true);
    impaired.forEach(load -> candidates.updateAvailability(load, true));
  }

  private boolean isSuitable(WorkerLoad load, Requirements requirements, Scope scope) {
    return load.backoffCount == 0
        && load.hasCapacityFor(requirements, scope)
        && !isAvoided(load, requirements);
  }

  /** An impaired worker takes only tasks that no other worker could ever run. */
  private boolean isAvoided(WorkerLoad load, Requirements requirements) {
    return impaired.contains(load)
        && loads.values().stream()
            .filter(other -> other.acceptsWork || other.presence == Presence.RECONNECTING)
            .anyMatch(other -> !impaired.contains(other) && other.meetsRequirements(requirements));
  }

  /** Returns whether the worker would take the task if it were idle. */
  boolean isEligible(WorkerId worker, Requirements requirements) {
    return isEligible(getLoad(worker), requirements);
  }

  private boolean isEligible(WorkerLoad load, Requirements requirements) {
    return load.acceptsWork
        && load.meetsRequirements(requirements)
        && !isAvoided(load, requirements);
  }

  void changeUsage(WorkerId worker, Usage from, Usage to) {
    if (from.equals(to)) {
      return;
    }
    WorkerLoad load = getLoad(worker);
    load.milliCpus += to.milliCpus() - from.milliCpus();
    load.memoryBytes += to.memoryBytes() - from.memoryBytes();
    load.savingCount += to.savingCount() - from.savingCount();
    candidates.updateAvailability(
        load,
        to.milliCpus() < from.milliCpus()
            || to.memoryBytes() < from.memoryBytes()
            || to.savingCount() < from.savingCount());
  }

  private WorkerLoad getLoad(WorkerId worker) {
    return loads.computeIfAbsent(
        worker, id -> new WorkerLoad(id, toolchains, () -> !withOverlays.isEmpty()));
  }

  /** Returns what a Ninja edge that requests {@code milliCpus} takes from {@code worker}. */
  long scaleEdgeMilliCpus(WorkerId worker, long milliCpus) {
    WorkerDescriptor registration = getLoad(worker).registration;
    int jobCount = Math.min(registration.getNinjaJobs(), registration.getSlots());
    return jobCount > 0 ? milliCpus * registration.getSlots() / jobCount : milliCpus;
  }

  /** Adds {@code milliCpus} to the part of the worker's queue whose commit is outstanding. */
  void changeUncommittedQueue(WorkerId worker, long milliCpus) {
    WorkerLoad load = getLoad(worker);
    load.uncommittedQueuedMilliCpus += milliCpus;
    candidates.updateAvailability(load, false);
  }

  /**
   * Returns false, and keeps {@code worker} eligible, if it is the last one for such tasks. A
   * worker that is drained or reconnecting still counts.
   */
  boolean tryExcludeForToolchain(Incarnation worker, Requirements requirements) {
    toolchains.setExcluded(worker, requirements, true);
    boolean hasAlternative =
        loads.values().stream()
            .anyMatch(
                load -> load.presence != Presence.FENCED && load.meetsRequirements(requirements));
    toolchains.setExcluded(worker, requirements, hasAlternative);
    return hasAlternative;
  }

  boolean hasMatchingWorker(Requirements requirements) {
    return candidates.streamAccepting().anyMatch(load -> load.meetsRequirements(requirements));
  }

  boolean hasEligibleWorkerOn(MachineId machine, Requirements requirements) {
    return workersByMachine.getOrDefault(machine, Set.of()).stream()
        .anyMatch(worker -> isEligible(getLoad(worker), requirements));
  }

  boolean hasEligibleWorkerOutside(Set<MachineId> machines, Requirements requirements) {
    return candidates
        .streamAccepting()
        .anyMatch(
            load ->
                load.registration.getSlots() > 0
                    && !machines.contains(MachineId.of(load.registration.getAddress()))
                    && isEligible(load, requirements));
  }

  /** Counts the slots of all workers that are not fenced. */
  long getSlotCount() {
    return totalSlotCount;
  }

  int getSlotCount(WorkerId worker) {
    return getLoad(worker).registration.getSlots();
  }

  long getUsedMilliCpus(WorkerId worker) {
    return getLoad(worker).milliCpus;
  }

  int getMachineCount() {
    return workersByMachine.size();
  }

  boolean hasMemoryFor(WorkerId worker, Requirements requirements) {
    return getLoad(worker).hasMemoryFor(requirements);
  }

  /** Claims and returns a worker that has a free CPU, passes the filter and has no claim yet. */
  Optional<WorkerId> claimWorker(
      Requirements requirements, Scope scope, Predicate<WorkerId> workerFilter) {
    Optional<WorkerId> worker =
        candidates.searchWorkers(
            scope,
            load ->
                load.claim.isEmpty()
                    && isEligible(load, requirements)
                    && workerFilter.test(load.worker));
    worker.ifPresent(claimed -> getLoad(claimed).claim = Optional.of(requirements));
    return worker;
  }

  void releaseClaim(WorkerId worker) {
    WorkerLoad load = getLoad(worker);
    load.claim = Optional.empty();
    candidates.updateAvailability(load, true);
  }

  List<WorkerDescriptor> getAcceptingWorkers() {
    return candidates.streamAccepting().map(load -> load.registration).toList();
  }

  /** A slow worker does not count, since it takes a task that has waited for long. */
  boolean isAvoided(WorkerId worker, Requirements requirements) {
    return isFaulty(getLoad(worker)) && isAvoided(getLoad(worker), requirements);
  }

  /**
   * Returns a worker for each of the tasks that reserve memory, packed into the free memory of all
   * accepting workers. Returns nothing if they do not fit.
   */
  Optional<Map<Requirements, Queue<WorkerId>>> packTasks(Map<Requirements, Long> taskCounts) {
    Map<Requirements, Queue<WorkerId>> packed = new HashMap<>();
    Optional<Requirements> overflow =
        MemoryPacking.packTasks(
            taskCounts,
            candidates.streamAccepting().map(load -> load.registration).toList(),
            candidates
                .streamAccepting()
                .collect(Collectors.toMap(load -> load.worker, load -> load.memoryBytes)),
            (requirements, worker) ->
                packed.computeIfAbsent(requirements, _ -> new ArrayDeque<>()).add(worker));
    return overflow.isEmpty() ? Optional.of(packed) : Optional.empty();
  }

  /** Returns a worker of {@code machine} with the labels and memory, even if it accepts no work. */
  Optional<WorkerId> findLiveWorkerOn(MachineId machine, Requirements requirements) {
    return workersByMachine.getOrDefault(machine, Set.of()).stream()
        .filter(
            worker ->
                getLoad(worker).presence != Presence.FENCED
                    && getLoad(worker).hasCapacityFor(requirements, Scope.OVERCOMMITTED))
        .findFirst();
  }

  List<WorkerDescriptor> listUnfencedWorkers() {
    return loads.values().stream()
        .filter(load -> load.presence != Presence.FENCED)
        .map(load -> load.registration)
        .toList();
  }

  MachineId getMachine(WorkerId worker) {
    return MachineId.of(getLoad(worker).registration.getAddress());
  }

  Optional<WorkerId> findWorkerOn(MachineId machine, Requirements requirements) {
    return workersByMachine.getOrDefault(machine, Set.of()).stream()
        .filter(worker -> canTake(worker, requirements))
        .findFirst();
  }

  boolean canTake(WorkerId worker, Requirements requirements) {
    WorkerLoad load = getLoad(worker);
    return candidates.isAvailable(load) && isSuitable(load, requirements, Scope.AVAILABLE);
  }

  /** Returns whether {@code worker} could take the task if its CPU slots were disregarded. */
  boolean canOvercommit(WorkerId worker, Requirements requirements) {
    WorkerLoad load = getLoad(worker);
    return load.acceptsWork && isSuitable(load, requirements, Scope.OVERCOMMITTED);
  }

  /** Has the next pass look at the machine's free workers as if they had just become free. */
  void markCapacityIncreased(MachineId machine) {
    workersByMachine.getOrDefault(machine, Set.of()).stream()
        .map(this::getLoad)
        .forEach(candidates::markCapacityIncreased);
  }

  Optional<WorkerId> findWorker(Requirements requirements, Scope scope) {
    return findWorker(requirements, scope, _ -> true);
  }

  Optional<WorkerId> findWorker(
      Requirements requirements, Scope scope, Predicate<MachineId> machineFilter) {
    return candidates.searchWorkers(
        scope,
        load ->
            isSuitable(load, requirements, scope)
                && machineFilter.test(MachineId.of(load.registration.getAddress())));
  }

  /** Returns a worker that passes {@code filter}, and could take the task if it had a free slot. */
  Optional<WorkerId> findOvercommittableWorker(
      Requirements requirements, Predicate<WorkerId> filter) {
    return candidates.searchWorkers(
        Scope.OVERCOMMITTED,
        load ->
            load.claim.isEmpty()
                && isSuitable(load, requirements, Scope.OVERCOMMITTED)
                && filter.test(load.worker));
  }

  /** Returns a free worker that passes {@code machineFilter}, and is neither slow nor faulty. */
  Optional<WorkerId> findUnimpairedWorker(
      Requirements requirements, Predicate<MachineId> machineFilter) {
    return candidates.searchWorkers(
        Scope.AVAILABLE,
        load ->
            !impaired.contains(load)
                && isSuitable(load, requirements, Scope.AVAILABLE)
                && machineFilter.test(MachineId.of(load.registration.getAddress())));
  }
}
