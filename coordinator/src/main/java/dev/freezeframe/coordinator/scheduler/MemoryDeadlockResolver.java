package dev.freezeframe.coordinator.scheduler;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.coordinator.state.Proposals;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.protocol.CoalescedAction;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.EpochCommand;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.RestartCommand;
import dev.freezeframe.protocol.WorkerDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds ready tasks that can never be placed because receivers that wait for such tasks hold the
 * memory. It restarts as few of those receivers as it can, and from then on their runs start
 * senders first.
 *
 * <p>Starting senders first in every run would avoid the restarts, but channels impose no start
 * order: a receiver may have work to do long before its last sender is ready.
 */
final class MemoryDeadlockResolver {

  private static final Duration CHECK_DELAY = Duration.ofSeconds(1);

  /** An attempt that reserves memory and is blocked in {@code receive}. */
  record Receiver(RunSchedule schedule, int task, String worker) {
    long getMemoryBytes() {
      return schedule.getRequirements(task).getMemoryBytes();
    }
  }

  /** A ready queue, and the requirements of its first task and of those that start with it. */
  private record Demand(
      RunSchedule schedule, ReadyQueue queue, Map<Requirements, Long> taskCounts) {}

  private final Collection<RunSchedule> schedules;
  private final WorkerPool pool;
  private final Proposals proposals;
  private final CoalescedAction placementPass;
  private final CoalescedAction check;
  private boolean isRestartInFlight;

  /** {@code schedules} is a live view. */
  MemoryDeadlockResolver(
      Collection<RunSchedule> schedules,
      WorkerPool pool,
      Proposals proposals,
      ControlThread thread,
      CoalescedAction placementPass) {
    this.schedules = schedules;
    this.pool = pool;
    this.proposals = proposals;
    this.placementPass = placementPass;
    this.check = new CoalescedAction(thread, CHECK_DELAY, this::checkRuns);
  }

  void requestCheck() {
    if (schedules.stream().anyMatch(RunSchedule::reservesMemory)) {
      check.request();
    }
  }

  private void checkRuns() {
    List<RunSchedule> running =
        schedules.stream()
            .filter(schedule -> RunStates.isRunning(schedule.getRun().getHeader()))
            .toList();
    List<Demand> demands = new ArrayList<>();
    for (RunSchedule schedule : running) {
      if (schedule.updateDeferredReceivers()) {
        placementPass.request();
      }
      for (ReadyQueue queue : schedule.getQueues()) {
        queue.isDeadlocked = false;
        findDemand(schedule, queue).ifPresent(demands::add);
      }
    }
    if (!demands.isEmpty() && !isRestartInFlight) {
      resolveDeadlock(demands, running.stream().flatMap(RunSchedule::getWaitingReceivers).toList());
    }
  }

  private static Optional<Demand> findDemand(RunSchedule schedule, ReadyQueue queue) {
    int firstTask = queue.getFirstTask();
    Map<Requirements, Long> taskCounts =
        MemoryPacking.countRequirements(
            Stream.concat(Stream.of(firstTask), schedule.getReadyCyclePeers(firstTask).stream())
                .map(schedule::getRequirements)
                .filter(requirements -> requirements.getMemoryBytes() > 0));
    return taskCounts.isEmpty()
        ? Optional.empty()
        : Optional.of(new Demand(schedule, queue, taskCounts));
  }

  /**
   * Discards demands that fit beside the receivers, and receivers that wait for no remaining
   * demand, until neither changes.
   */
  private void resolveDeadlock(List<Demand> demands, List<Receiver> receivers) {
    List<WorkerDescriptor> workers = pool.getAcceptingWorkers();
    List<Demand> blocked = new ArrayList<>(demands);
    List<Receiver> holders = new ArrayList<>(receivers);
    do {
      Map<String, Long> reservedBytes = sumMemoryByWorker(holders);
      blocked.removeIf(
          demand ->
              MemoryPacking.findOverflow(demand.taskCounts(), workers, reservedBytes).isEmpty());
    } while (!blocked.isEmpty() && removeIndependentReceivers(holders, blocked));

    Map<RunSchedule, BitSet> deferrable = new HashMap<>();
    Predicate<Receiver> isRestartable =
        receiver ->
            deferrable
                .computeIfAbsent(
                    receiver.schedule(), schedule -> schedule.waitGraph.findDeferrableReceivers())
                .get(receiver.task());
    for (Demand demand : blocked) {
      Optional<Receiver> victim = chooseVictim(demand, workers, holders, isRestartable);
      if (victim.isPresent()) {
        restartReceiver(victim.get(), demand);
        return;
      }
      demand.queue().isDeadlocked = true;
    }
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
    // A receiver of a failed sender keeps its memory until the run ends.
    downstream.or(schedule.getRun().getBlockedTasks());
    return downstream;
  }

  /**
   * Returns the largest restartable receiver on the worker that is closest to taking another task,
   * unless restarts cannot satisfy the demand.
   */
  private static Optional<Receiver> chooseVictim(
      Demand demand,
      List<WorkerDescriptor> workers,
      List<Receiver> holders,
      Predicate<Receiver> isRestartable) {
    Map<String, Long> reservedBytes = sumMemoryByWorker(holders);
    Map<String, Long> permanentBytes =
        sumMemoryByWorker(holders.stream().filter(isRestartable.negate()).toList());
    if (MemoryPacking.findOverflow(demand.taskCounts(), workers, permanentBytes).isPresent()) {
      return Optional.empty();
    }
    Requirements overflow =
        MemoryPacking.findOverflow(demand.taskCounts(), workers, reservedBytes).orElseThrow();
    Map<String, Long> spareBytes = new HashMap<>();
    for (WorkerDescriptor worker : workers) {
      String id = worker.getIncarnation().getWorker();
      if (MemoryPacking.matches(worker, overflow)
          && permanentBytes.getOrDefault(id, 0L) + overflow.getMemoryBytes()
              <= worker.getMemoryBytes()) {
        spareBytes.put(
            id,
            (worker.getMemoryBytes() - reservedBytes.getOrDefault(id, 0L))
                % overflow.getMemoryBytes());
      }
    }
    return holders.stream()
        .filter(
            receiver -> spareBytes.containsKey(receiver.worker()) && isRestartable.test(receiver))
        .max(
            Comparator.<Receiver>comparingLong(
                    receiver -> requireNonNull(spareBytes.get(receiver.worker())))
                .thenComparingLong(Receiver::getMemoryBytes));
  }

  private static Map<String, Long> sumMemoryByWorker(List<Receiver> receivers) {
    return receivers.stream()
        .collect(Collectors.toMap(Receiver::worker, Receiver::getMemoryBytes, Long::sum));
  }

  private void restartReceiver(Receiver receiver, Demand demand) {
    Run run = receiver.schedule().getRun();
    Run blockedRun = demand.schedule().getRun();
    EpochCommand.Builder command =
        EpochCommand.newBuilder()
            .setExpectedEpoch(run.getHeader().getEpoch())
            .setUser(Scheduler.USER)
            .setReason(
                "it waited for a message while it held memory that task %s of run %s needs"
                    .formatted(
                        blockedRun.getGraph().getTaskName(demand.queue().getFirstTask()),
                        blockedRun.getId()))
            .setRestart(RestartCommand.newBuilder().setTask(receiver.task()));
    receiver.schedule().startDeferringReceivers();
    isRestartInFlight = true;
    proposals.propose(
        LogRecord.newBuilder().setRun(run.getId()).setEpochCommand(command),
        () -> {
          isRestartInFlight = false;
          checkRuns();
        });
  }
}
