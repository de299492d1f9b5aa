package dev.freezeframe.coordinator.scheduler;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.coordinator.state.Placement;
import dev.freezeframe.coordinator.state.Proposals;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.protocol.CoalescedAction;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds ready tasks that can never be placed because receivers that wait for such tasks hold the
 * resources. Their runs start senders first from then on, and the resource is obtained as follows.
 *
 * <ul>
 *   <li>CPU slots: a receiver that polls gives them back, as one that blocks always does.
 *   <li>Memory and pool slots: as few receivers as possible are restarted.
 *   <li>Pool slots, if the task may in turn wait for those receivers: it exceeds the pool's depth.
 * </ul>
 */
final class DeadlockResolver {

  private static final Duration CHECK_DELAY = Duration.ofSeconds(1);

  /** How long a drained worker counts as room, so that a short drain restarts no receiver. */
  private static final Duration DRAIN_GRACE = Duration.ofSeconds(45);

  /** Starts a task, with its cycle of channels, if workers have the memory. */
  interface Placer {
    boolean placeBeyondPools(RunSchedule schedule, int task);
  }

  /**
   * Starts a task on the machine of a receiver that waits for it, if that machine is being drained.
   */
  interface DrainPlacer {
    boolean placeBesideReceiver(Receiver receiver, int task);
  }

  /** An attempt that waits for a message. */
  record Receiver(RunSchedule schedule, int task, WorkerId worker) {
    Requirements getRequirements() {
      return schedule.getRequirements(task);
    }

    long getMemoryBytes() {
      return getRequirements().getMemoryBytes();
    }
  }

  /** A ready queue, and the requirements of its first task and of those that start with it. */
  private record Demand(
      RunSchedule schedule,
      ReadyQueue queue,
      Map<Requirements, Long> taskCounts,
      PoolOccupancy poolTasks) {
    static Demand create(RunSchedule schedule, ReadyQueue queue) {
      List<Integer> group = schedule.getStartGroup(queue.getFirstTask());
      return new Demand(
          schedule,
          queue,
          MemoryPacking.countRequirements(group.stream().map(schedule::getRequirements)),
          schedule.limits.countPoolTasks(group.stream()));
    }
  }

  /** The part of a {@link Demand} that decides whether workers have the memory for it. */
  private record Request(Requirements firstTask, Map<Requirements, Long> taskCounts) {}

  /** The memory and the pool slots of some receivers. */
  private static final class Holdings {
    final Map<WorkerId, Long> bytesByWorker = new HashMap<>();
    private final Map<RunSchedule, PoolOccupancy> poolsByRun = new HashMap<>();

    Holdings(Stream<Receiver> receivers) {
      receivers.forEach(
          receiver -> {
            bytesByWorker.merge(receiver.worker(), receiver.getMemoryBytes(), Long::sum);
            getPools(receiver.schedule()).changeCount(receiver.getRequirements(), 1);
          });
    }

    PoolOccupancy getPools(RunSchedule schedule) {
      return poolsByRun.computeIfAbsent(
          schedule, _ -> schedule.limits.countPoolTasks(Stream.empty()));
    }

    Optional<Requirements> findOverflow(Demand demand, List<WorkerDescriptor> workers) {
      return MemoryPacking.findOverflow(demand.taskCounts(), workers, bytesByWorker);
    }

    boolean leaveRoomFor(Demand demand, List<WorkerDescriptor> workers) {
      return leavePoolSlotsFor(demand) && findOverflow(demand, workers).isEmpty();
    }

    boolean leavePoolSlotsFor(Demand demand) {
      return getPools(demand.schedule()).hasRoomFor(demand.poolTasks());
    }
  }

  private final Collection<RunSchedule> schedules;
  private final WorkerPool pool;
  private final Proposals proposals;
  private final CoalescedAction placementPass;
  private final Placer placer;
  private final DrainPlacer drainPlacer;
  private final CoalescedAction check;
  private final ControlThread thread;
  private final Map<WorkerId, Long> drainStartNanosByWorker = new HashMap<>();
  private boolean isRestartInFlight;

  /** {@code schedules} is a live view. */
  DeadlockResolver(
      Collection<RunSchedule> schedules,
      WorkerPool pool,
      Proposals proposals,
      ControlThread thread,
      CoalescedAction placementPass,
      Placer placer,
      DrainPlacer drainPlacer) {
    this.schedules = schedules;
    this.pool = pool;
    this.proposals = proposals;
    this.placementPass = placementPass;
    this.placer = placer;
    this.drainPlacer = drainPlacer;
    this.thread = thread;
    this.check = new CoalescedAction(thread, CHECK_DELAY, this::checkRuns);
  }

  void requestCheck() {
    if (schedules.stream().anyMatch(schedule -> schedule.getRun().getGraph().hasChannels())) {
      check.request();
    }
  }

  void setDrained(WorkerId worker, boolean isDrained) {
    if (!isDrained) {
      drainStartNanosByWorker.remove(worker);
    } else if (drainStartNanosByWorker.putIfAbsent(worker, thread.getNanoTime()) == null) {
      thread.schedule(DRAIN_GRACE, this::requestCheck);
    }
  }

  private boolean hasExceededDrainGrace(WorkerDescriptor worker) {
    Long startNanos = drainStartNanosByWorker.get(WorkerId.of(worker.getIncarnation()));
    return startNanos != null && thread.getNanoTime() - startNanos >= DRAIN_GRACE.toNanos();
  }

  private void checkRuns() {
    List<RunSchedule> running =
        schedules.stream()
            .filter(schedule -> RunStates.isRunning(schedule.getRun().getHeader()))
            .toList();
    List<Demand> demands = new ArrayList<>();
    for (RunSchedule schedule : running) {
      for (ReadyQueue queue : schedule.getQueues()) {
        queue.isDeadlocked = false;
        demands.add(Demand.create(schedule, queue));
      }
    }
    if (!demands.isEmpty() && !isRestartInFlight) {
      List<Receiver> receivers =
          running.stream()
              .filter(schedule -> schedule.getRun().getGraph().hasChannels())
              .flatMap(RunSchedule::getWaitingReceivers)
              .toList();
      if (!reclaimCpus(demands, receivers) && !placeOnDrainedMachine(demands, receivers)) {
        resolveDeadlock(demands, receivers);
      }
    }
  }

  /** Returns whether it has placed a task, which outdates {@code demands}. */
  private boolean placeOnDrainedMachine(List<Demand> demands, List<Receiver> receivers) {
    if (receivers.isEmpty() || drainStartNanosByWorker.isEmpty()) {
      return false;
    }
    var holdings = new Holdings(receivers.stream());
    List<WorkerDescriptor> acceptingWorkers = pool.getAcceptingWorkers();
    for (Demand demand : demands) {
      if (!demand.schedule().getRun().getGraph().hasChannels()
          || (pool.hasMatchingWorker(demand.queue().requirements)
              && holdings
                  .findOverflow(demand, selectWorkers(demand, acceptingWorkers))
                  .isEmpty())) {
        continue;
      }
      WaitGraph waitGraph = demand.schedule().waitGraph;
      BitSet downstream = waitGraph.findDownstreamTasks(demand.queue().getTasks());
      for (Receiver receiver : receivers) {
        if (receiver.schedule().equals(demand.schedule())
            && downstream.get(receiver.task())
            && drainPlacer.placeBesideReceiver(receiver, demand.queue().getFirstTask())) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns whether it has reclaimed any, which outdates {@code demands}. */
  private boolean reclaimCpus(List<Demand> demands, List<Receiver> receivers) {
    List<Receiver> polling = new ArrayList<>(receivers);
    polling.removeIf(
        receiver ->
            receiver
                    .schedule()
                    .reservations
                    .getUsage(receiver.task(), receiver.worker())
                    .milliCpus()
                == 0);
    if (polling.isEmpty()) {
      return false;
    }
    // Tasks that have a free worker wait only for earlier assignments to commit.
    List<Demand> starved = demands.stream().filter(this::lacksCpus).toList();
    removeIndependentReceivers(polling, starved);
    if (!polling.isEmpty()) {
      polling.forEach(receiver -> receiver.schedule().yieldCpus(receiver.task()));
      polling.stream()
          .map(Receiver::schedule)
          .distinct()
          .forEach(
              schedule -> schedule.deferral.extendToTasks(findDownstreamTasks(schedule, starved)));
      placementPass.request();
    }
    return !polling.isEmpty();
  }

  private boolean lacksCpus(Demand demand) {
    return demand.schedule().limits.isQuotaExhausted(demand.queue().requirements)
        || pool.findWorker(demand.queue().requirements, WorkerPool.Scope.AVAILABLE).isEmpty();
  }

  /**
   * Discards demands that fit beside the receivers, and receivers that wait for no remaining
   * demand, until neither changes.
   */
  private void resolveDeadlock(List<Demand> demands, List<Receiver> receivers) {
    List<WorkerDescriptor> acceptingWorkers = pool.getAcceptingWorkers();
    // A task that fits on a recently drained or reconnecting worker waits for that one.
    List<WorkerDescriptor> unfencedWorkers =
        pool.listUnfencedWorkers().stream()
            .filter(worker -> !hasExceededDrainGrace(worker))
            .toList();
    List<Demand> blocked = new ArrayList<>(demands);
    List<Receiver> holders = new ArrayList<>(receivers);
    holders.removeIf(
        receiver -> receiver.getMemoryBytes() == 0 && !receiver.getRequirements().hasPool());
    do {
      var holdings = new Holdings(holders.stream());
      // Each search visits every worker, and hundreds of runs may have the same requirements.
      Map<Request, Boolean> fitsByRequest = new HashMap<>();
      blocked.removeIf(
          demand ->
              holdings.leavePoolSlotsFor(demand)
                  && fitsByRequest.computeIfAbsent(
                      new Request(demand.queue().requirements, demand.taskCounts()),
                      _ ->
                          leaveMemoryFor(holdings, demand, acceptingWorkers)
                              || leaveMemoryFor(holdings, demand, unfencedWorkers)));
    } while (!blocked.isEmpty() && removeIndependentReceivers(holders, blocked));
    if (blocked.isEmpty()) {
      return;
    }

    Map<Boolean, List<Receiver>> byRestartability = partitionByRestartability(holders);
    List<Receiver> restartable = requireNonNull(byRestartability.get(true));
    List<Receiver> permanent = requireNonNull(byRestartability.get(false));
    var allHoldings = new Holdings(holders.stream());
    var permanentHoldings = new Holdings(permanent.stream());
    for (Demand demand : blocked) {
      List<WorkerDescriptor> workers = selectWorkers(demand, acceptingWorkers);
      if (permanentHoldings.leaveRoomFor(demand, workers)) {
        Optional<Receiver> poolVictim = choosePoolVictim(demand, restartable, allHoldings);
        Optional<Receiver> victim =
            poolVictim.or(
                () ->
                    chooseMemoryVictim(
                        demand, workers, restartable, allHoldings, permanentHoldings));
        if (victim.isPresent()) {
          restartReceiver(victim.get(), demand, poolVictim.isPresent() ? "a pool slot" : "memory");
          return;
        }
      }
      if (placeAwaitedTask(demand, permanent)) {
        // The other demands may have been placed with it. The resulting pass requests a check.
        return;
      }
      demand.queue().isDeadlocked = permanentHoldings.findOverflow(demand, workers).isPresent();
    }
    for (Demand demand : blocked) {
      List<WorkerDescriptor> workers = selectWorkers(demand, acceptingWorkers);
      if (demand.queue().isDeadlocked
          && (restartOtherCycle(demand, workers, permanent)
              || relocateCycleMember(demand, workers, permanent))) {
        return;
      }
    }
  }

  private boolean leaveMemoryFor(Holdings holdings, Demand demand, List<WorkerDescriptor> workers) {
    return demand.taskCounts().keySet().stream().allMatch(needed -> needed.getMemoryBytes() == 0)
        || holdings.findOverflow(demand, selectWorkers(demand, workers)).isEmpty();
  }

  /**
   * Removes the workers that the demand avoids. A cycle is packed onto those too. A demand that
   * only drained or reconnecting workers match is judged by those.
   */
  private List<WorkerDescriptor> selectWorkers(Demand demand, List<WorkerDescriptor> workers) {
    if (!pool.hasMatchingWorker(demand.queue().requirements)) {
      return pool.listUnfencedWorkers();
    }
    return demand.schedule().getStartGroup(demand.queue().getFirstTask()).size() > 1
        ? workers
        : workers.stream()
            .filter(
                worker ->
                    !pool.isAvoided(
                        WorkerId.of(worker.getIncarnation()), demand.queue().requirements))
            .toList();
  }

  /**
   * Restarts a member of another cycle, if the demand fits without such members. One with a ready
   * peer starts again only once both fit. Otherwise the older cycle wins, so that two cycles cannot
   * take turns.
   */
  private boolean restartOtherCycle(
      Demand demand, List<WorkerDescriptor> workers, List<Receiver> permanent) {
    return restartYieldingReceiver(
            demand,
            workers,
            permanent,
            receiver ->
                compareCycles(receiver, demand) > 0
                    || (compareCycles(receiver, demand) < 0
                        && receiver.schedule().getStartGroup(receiver.task()).size() > 1))
        .isPresent();
  }

  /**
   * Restarts a member of the demand's own cycle, if the cycle fits once its members have other
   * workers. The new placement may be no better, so each member is restarted at most once.
   */
  private boolean relocateCycleMember(
      Demand demand, List<WorkerDescriptor> workers, List<Receiver> permanent) {
    BitSet relocatedTasks = demand.schedule().relocatedTasks;
    Predicate<Receiver> isMovable =
        receiver -> compareCycles(receiver, demand) == 0 && !relocatedTasks.get(receiver.task());
    Map<Requirements, Long> taskCounts = new HashMap<>(demand.taskCounts());
    MemoryPacking.countRequirements(
            permanent.stream().filter(isMovable).map(Receiver::getRequirements))
        .forEach((requirements, count) -> taskCounts.merge(requirements, count, Long::sum));
    var remaining = new Holdings(permanent.stream().filter(isMovable.negate()));
    if (MemoryPacking.findOverflow(taskCounts, workers, remaining.bytesByWorker).isPresent()) {
      return false;
    }
    Optional<Receiver> victim = restartYieldingReceiver(demand, workers, permanent, isMovable);
    victim.ifPresent(receiver -> relocatedTasks.set(receiver.task()));
    return victim.isPresent();
  }

  /** Orders the cycles of all runs, oldest run first. */
  private static int compareCycles(Receiver receiver, Demand demand) {
    RunSchedule schedule = demand.schedule();
    return receiver.schedule().equals(schedule)
        ? Integer.compare(
            schedule.waitGraph.getComponent(receiver.task()),
            schedule.waitGraph.getComponent(demand.queue().getFirstTask()))
        : Long.compare(
            receiver.schedule().getRun().getHeader().getNumber(),
            schedule.getRun().getHeader().getNumber());
  }

  private Optional<Receiver> restartYieldingReceiver(
      Demand demand,
      List<WorkerDescriptor> workers,
      List<Receiver> permanent,
      Predicate<Receiver> mayYield) {
    var remaining = new Holdings(permanent.stream().filter(mayYield.negate()));
    Optional<Receiver> victim =
        remaining.findOverflow(demand, workers).isPresent()
            ? Optional.empty()
            : chooseMemoryVictim(
                demand,
                workers,
                permanent.stream().filter(mayYield).toList(),
                new Holdings(permanent.stream()),
                remaining);
    victim.ifPresent(receiver -> restartReceiver(receiver, demand, "memory"));
    return victim;
  }

  /** A receiver is restartable if it can start again after the tasks that it waits for. */
  private static Map<Boolean, List<Receiver>> partitionByRestartability(List<Receiver> receivers) {
    Map<RunSchedule, BitSet> deferrable = new HashMap<>();
    return receivers.stream()
        .collect(
            Collectors.partitioningBy(
                receiver ->
                    deferrable
                        .computeIfAbsent(
                            receiver.schedule(),
                            schedule ->
                                schedule.waitGraph.findDeferrableReceivers(_ -> true, _ -> true))
                        .get(receiver.task())));
  }

  /** Places a task of the demand that one of {@code receivers} waits for, and vice versa. */
  private boolean placeAwaitedTask(Demand demand, List<Receiver> receivers) {
    RunSchedule schedule = demand.schedule();
    Set<Integer> components =
        receivers.stream()
            .filter(receiver -> receiver.schedule().equals(schedule))
            .map(receiver -> schedule.waitGraph.getComponent(receiver.task()))
            .collect(Collectors.toSet());
    OptionalInt task =
        demand
            .queue()
            .getTasks()
            .filter(queued -> components.contains(schedule.waitGraph.getComponent(queued)))
            .findFirst();
    return task.isPresent() && placer.placeBeyondPools(schedule, task.getAsInt());
  }

  private static boolean removeIndependentReceivers(
      List<Receiver> receivers, List<Demand> blocked) {
    Map<RunSchedule, BitSet> downstream = new HashMap<>();
    return receivers.removeIf(
        receiver ->
            !downstream
                .computeIfAbsent(
                    receiver.schedule(), schedule -> findDownstreamTasks(schedule, blocked))
                .get(receiver.task()));
  }

  private static BitSet findDownstreamTasks(RunSchedule schedule, List<Demand> blocked) {
    BitSet downstream =
        schedule.waitGraph.findDownstreamTasks(
            blocked.stream()
                .filter(demand -> demand.schedule().equals(schedule))
                .flatMapToInt(demand -> demand.queue().getTasks()));
    // A receiver of a failed sender keeps its resources until the run ends.
    downstream.or(schedule.getRun().getBlockedTasks());
    return downstream;
  }

  private static Optional<Receiver> choosePoolVictim(
      Demand demand, List<Receiver> restartable, Holdings holdings) {
    PoolOccupancy pools = holdings.getPools(demand.schedule());
    return restartable.stream()
        .filter(
            receiver ->
                receiver.schedule().equals(demand.schedule())
                    && !pools.hasRoomFor(demand.poolTasks(), receiver.getRequirements().getPool()))
        .findFirst();
  }

  /** Returns the largest restartable receiver on the worker that is closest to taking a task. */
  private static Optional<Receiver> chooseMemoryVictim(
      Demand demand,
      List<WorkerDescriptor> workers,
      List<Receiver> restartable,
      Holdings allHoldings,
      Holdings permanentHoldings) {
    Requirements overflow = allHoldings.findOverflow(demand, workers).orElseThrow();
    Map<WorkerId, Long> spareBytes = new HashMap<>();
    for (WorkerDescriptor worker : workers) {
      WorkerId id = WorkerId.of(worker.getIncarnation());
      if (Placement.meetsRequirements(worker, overflow)
          && permanentHoldings.bytesByWorker.getOrDefault(id, 0L) + overflow.getMemoryBytes()
              <= worker.getMemoryBytes()) {
        spareBytes.put(
            id,
            (worker.getMemoryBytes() - allHoldings.bytesByWorker.getOrDefault(id, 0L))
                % overflow.getMemoryBytes());
      }
    }
    return restartable.stream()
        .filter(
            receiver -> receiver.getMemoryBytes() > 0 && spareBytes.containsKey(receiver.worker()))
        .max(
            Comparator.<Receiver>comparingLong(
                    receiver -> requireNonNull(spareBytes.get(receiver.worker())))
                .thenComparingLong(Receiver::getMemoryBytes));
  }

  private void restartReceiver(Receiver receiver, Demand demand, String resource) {
    Run run = receiver.schedule().getRun();
    Run blockedRun = demand.schedule().getRun();
    String reason =
        "it waited for a message while it held %s that task %s of run %s needs"
            .formatted(
                resource,
                blockedRun.getGraph().getTaskName(demand.queue().getFirstTask()),
                blockedRun.getId());
    receiver.schedule().deferral.extendToAllTasks();
    isRestartInFlight = true;
    proposals.propose(
        Scheduler.createRestart(run, receiver.task(), reason),
        () -> {
          isRestartInFlight = false;
          checkRuns();
        });
  }
}
