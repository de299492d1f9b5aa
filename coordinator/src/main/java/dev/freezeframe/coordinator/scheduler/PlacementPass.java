package dev.freezeframe.coordinator.scheduler;

import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.WorkerId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * Offers the free slots to the runs in the order of {@link FairQueue}. {@link WorkerClaims} keeps
 * small tasks from starving large ones, and {@link SlotLoans} long tasks from starving a new run.
 */
final class PlacementPass {
  /** A run's queues that may still yield a placement in this pass. */
  private final class Candidate {
    final RunSchedule schedule;
    final Deque<ReadyQueue> queues;

    /** Where the first queue's search has failed. For the rest of its turns it claims workers. */
    private Optional<WorkerPool.Scope> exhaustedScope = Optional.empty();

    /** The workers that may still take an early consumer in this pass. */
    private final Deque<WorkerId> earlyWorkers = new ArrayDeque<>();

    Candidate(RunSchedule schedule) {
      this.schedule = schedule;
      this.queues = new ArrayDeque<>(schedule.getQueues());
      if (schedule.earlyStarts.hasOutputs()) {
        earlyWorkers.addAll(workers.candidates.listWorkersWithIncreasedCapacity());
      }
    }

    /** An early consumer overtakes only the ready tasks with shorter remaining paths. */
    private boolean placeEarlyConsumer(ReadyQueue queue) {
      while (!earlyWorkers.isEmpty() && !queue.isEmpty()) {
        long minPriority = schedule.getRun().getGraph().getPriority(queue.getFirstTask()) + 1;
        if (placer.placeEarlyConsumer(schedule, earlyWorkers.getFirst(), minPriority)) {
          return true;
        }
        earlyWorkers.removeFirst();
      }
      return false;
    }

    /** Places a task of the first queue, or claims a worker for one, or else removes that queue. */
    void takeTurn() {
      ReadyQueue queue = queues.getFirst();
      if (exhaustedScope.isEmpty()) {
        WorkerPool.Scope scope =
            queue.waitingForCapacity
                ? WorkerPool.Scope.CAPACITY_INCREASED
                : WorkerPool.Scope.AVAILABLE;
        if (placeEarlyConsumer(queue) || placer.placeFirstTask(schedule, queue, scope)) {
          loans.recordPlacement(schedule);
          return;
        }
        exhaustedScope = Optional.of(scope).filter(_ -> schedule.lacksOnlyCapacity(queue));
      }
      if (exhaustedScope.isEmpty() || !claims.claimWorker(schedule, queue, exhaustedScope.get())) {
        exhaustedScope = Optional.empty();
        queues.removeFirst();
      }
    }
  }

  private final Collection<RunSchedule> schedules;
  private final WorkerPool workers;
  private final TaskPlacer placer;
  private final AssignmentProposer assignments;
  private final WorkerClaims claims;
  private final LateAttempts lateAttempts;
  private final SlotLoans loans;

  /** {@code schedules} is a live view. */
  PlacementPass(
      Collection<RunSchedule> schedules,
      WorkerPool workers,
      TaskPlacer placer,
      AssignmentProposer assignments,
      WorkerClaims claims,
      LateAttempts lateAttempts,
      SlotLoans loans) {
    this.schedules = schedules;
    this.workers = workers;
    this.placer = placer;
    this.assignments = assignments;
    this.claims = claims;
    this.lateAttempts = lateAttempts;
    this.loans = loans;
  }

  /** While a task of any running run is ready, the next pass decides who gets a slot. */
  void placeSuccessor(RunSchedule schedule, int producer, WorkerId worker) {
    if (schedule.isOutdated() || assignments.isThrottled()) {
      return;
    }
    OptionalInt task =
        Successors.findSuccessor(schedule.getRun(), producer, workers.getMachine(worker), workers);
    if (task.isPresent() && schedules.stream().noneMatch(PlacementPass::competesForSlots)) {
      placer.placeBeforeReady(schedule, task.getAsInt(), worker);
    }
  }

  private static boolean competesForSlots(RunSchedule schedule) {
    return RunStates.isRunning(schedule.getRun().getHeader()) && schedule.hasReadyTasks();
  }

  void placeReadyTasks() {
    claims.releaseObsoleteClaims();
    List<RunSchedule> readyRuns = new ArrayList<>();
    for (RunSchedule schedule : schedules) {
      RunHeader header = schedule.getRun().getHeader();
      if (RunStates.isRunning(header)) {
        schedule.reservations.setHoldsCpus(true);
        schedule
            .listAbandonments()
            .forEach(abandoned -> assignments.proposeAbandonment(schedule, abandoned));
        placer.placeHighFanInTasks(schedule);
      }
      if (header.hasSteppingTask()) {
        placer.placeSteppingTask(schedule, header.getSteppingTask());
      } else if (RunStates.isRunning(header) && schedule.hasReadyTasks()) {
        readyRuns.add(schedule);
      }
    }
    claims.releaseOutrankedClaims(readyRuns);
    claims.placeClaimants(placer::placeChosenTask);
    readyRuns.removeIf(schedule -> !schedule.hasReadyTasks());
    if (workers.candidates.hasFreeCapacity() && !placeInTurns(readyRuns)) {
      return;
    }
    loans.placeStarvedRuns(readyRuns);
    lateAttempts.fillIdleSlots();
    schedules.forEach(placer::placeEarlyConsumers);
    if (workers.hasSlowMachines()) {
      schedules.forEach(placer::fillSlowWorkers);
    }
    workers.candidates.clearCapacityChanges();
    // Queued attempts would take the slots that another run's fair share needs.
    List<RunSchedule> running =
        schedules.stream()
            .filter(schedule -> RunStates.isRunning(schedule.getRun().getHeader()))
            .limit(2)
            .toList();
    if (running.size() == 1) {
      placer.fillWorkerQueues(running.getFirst());
    }
  }

  /** Returns false if the assignments have been throttled, so that the pass has to be repeated. */
  private boolean placeInTurns(List<RunSchedule> readyRuns) {
    // A late attempt never takes a slot from another run's ready task.
    if (readyRuns.size() == 1) {
      lateAttempts.replaceUrgentAttempts(readyRuns.getFirst());
    }
    Map<RunSchedule, Candidate> candidates = new HashMap<>();
    FairQueue.giveTurns(
        readyRuns,
        () -> workers.candidates.hasFreeCapacity() && !assignments.isThrottled(),
        schedule -> {
          Candidate candidate = candidates.computeIfAbsent(schedule, Candidate::new);
          candidate.takeTurn();
          return !candidate.queues.isEmpty();
        });
    return readyRuns.isEmpty()
        || !workers.candidates.hasFreeCapacity()
        || !assignments.isThrottled();
  }
}
