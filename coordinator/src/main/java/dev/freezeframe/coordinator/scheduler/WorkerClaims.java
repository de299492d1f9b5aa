package dev.freezeframe.coordinator.scheduler;

import dev.freezeframe.protocol.CoalescedAction;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Keeps smaller tasks from starving large ones. A task that fits nowhere when its turn comes
 * <em>claims</em> a worker, which then lets the capacity that the task lacks accumulate.
 *
 * <p>The attempts on that worker may run for hours, be paused, or wait for the very tasks that the
 * claim excludes. Claims therefore expire when none of those attempts ends, and the workers are
 * used as usual until one does.
 */
final class WorkerClaims {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final long INITIAL_TIMEOUT_CHECK_COUNT = 10;
  private static final long MAX_TIMEOUT_CHECK_COUNT = Integer.MAX_VALUE;

  /** The timeout grows with each new try, so that it comes to exceed the duration of any task. */
  private static final int TIMEOUT_GROWTH_FACTOR = 4;

  /** Starts one of the queue's tasks on the worker, if its pool and its cycle allow that. */
  interface Placer {
    void placeTask(RunSchedule schedule, ReadyQueue queue, WorkerId worker);
  }

  /** An attempt that holds some of the resource which a claim lacks on that worker. */
  private record Occupant(RunSchedule schedule, int task, WorkerId worker, boolean isForMemory) {
    boolean holdsResource() {
      WorkerPool.Usage usage = schedule.reservations.getUsage(task, worker);
      return (isForMemory ? usage.memoryBytes() : usage.milliCpus()) > 0;
    }
  }

  /** The claims of one ready queue, at most one for each task that could start. */
  private final class Claimant {
    final RunSchedule schedule;
    final ReadyQueue queue;
    final SequencedSet<WorkerId> claimedWorkers = new LinkedHashSet<>();
    final List<WorkerId> usedWorkers = new ArrayList<>();
    final Set<WorkerId> expiredWorkers = new HashSet<>();

    List<Occupant> occupants = List.of();
    List<Occupant> expiredOccupants = List.of();
    long timeoutCheckCount = INITIAL_TIMEOUT_CHECK_COUNT;
    long idleCheckCount;

    Claimant(RunSchedule schedule, ReadyQueue queue) {
      this.schedule = schedule;
      this.queue = queue;
    }

    void releaseClaims(int keptCount) {
      usedWorkers.forEach(this::releaseClaim);
      usedWorkers.clear();
      while (claimedWorkers.size() > keptCount) {
        releaseClaim(claimedWorkers.getLast());
      }
    }

    void releaseClaimsEligibleFor(Requirements requirements) {
      claimedWorkers.stream()
          .filter(worker -> workers.isEligible(worker, requirements))
          .toList()
          .forEach(this::releaseClaim);
    }

    private void releaseClaim(WorkerId worker) {
      if (claimedWorkers.remove(worker)) {
        workers.releaseClaim(worker);
        schedule.reservations.changeClaimCount(queue, -1);
      }
    }

    void checkProgress() {
      if (!expiredOccupants.stream().allMatch(Occupant::holdsResource)) {
        timeoutCheckCount =
            Math.min(timeoutCheckCount * TIMEOUT_GROWTH_FACTOR, MAX_TIMEOUT_CHECK_COUNT);
        expiredOccupants = List.of();
        expiredWorkers.forEach(worker -> workers.markCapacityIncreased(workers.getMachine(worker)));
        expiredWorkers.clear();
      }
      if (claimedWorkers.isEmpty()) {
        // The occupants are listed at the first check that finds a claim.
        idleCheckCount = 0;
        return;
      }
      if (!occupants.stream().allMatch(Occupant::holdsResource)) {
        idleCheckCount = 0;
      }
      if (idleCheckCount++ == 0) {
        occupants = listOccupants(claimedWorkers);
      } else if (idleCheckCount > timeoutCheckCount
          || (idleCheckCount > INITIAL_TIMEOUT_CHECK_COUNT && areAllOccupantsWaiting())) {
        long sharedCheckCount =
            areAllOccupantsWaiting() ? MAX_TIMEOUT_CHECK_COUNT : timeoutCheckCount;
        expiredWorkers.addAll(claimedWorkers);
        expiredOccupants = listOccupants(expiredWorkers);
        releaseClaims(0);
        claimants.values().stream()
            .filter(other -> other.timeoutCheckCount <= sharedCheckCount)
            .forEach(other -> other.shareExpiry(occupants));
      }
    }

    /**
     * Gives up the workers on which this claimant too would wait for {@code unchanged}. Claimants
     * that took turns would otherwise keep a worker unused for the sum of their timeouts.
     */
    private void shareExpiry(List<Occupant> unchanged) {
      List<Occupant> blocking =
          unchanged.stream()
              .filter(
                  occupant ->
                      !expiredWorkers.contains(occupant.worker())
                          && !workers.canTake(occupant.worker(), queue.requirements)
                          && occupant.isForMemory() == lacksMemory(occupant.worker()))
              .toList();
      blocking.forEach(occupant -> expiredWorkers.add(occupant.worker()));
      expiredOccupants = Stream.concat(expiredOccupants.stream(), blocking.stream()).toList();
    }

    private boolean lacksMemory(WorkerId worker) {
      return !workers.hasMemoryFor(worker, queue.requirements);
    }

    /** A longer timeout does not help if they wait for a task that the claim excludes. */
    private boolean areAllOccupantsWaiting() {
      return occupants.stream()
          .allMatch(
              occupant -> occupant.schedule().reservations.isWaitingReceiver(occupant.task()));
    }

    private List<Occupant> listOccupants(Set<WorkerId> occupiedWorkers) {
      List<Occupant> listed = new ArrayList<>();
      for (WorkerId worker : occupiedWorkers) {
        boolean isForMemory = lacksMemory(worker);
        for (RunSchedule other : schedules) {
          other.getRun().getPlacements(worker).keySet().stream()
              .map(task -> new Occupant(other, task, worker, isForMemory))
              .filter(Occupant::holdsResource)
              .forEach(listed::add);
        }
      }
      return listed;
    }
  }

  private final Collection<RunSchedule> schedules;
  private final WorkerPool workers;
  private final CoalescedAction placementPass;
  private final CoalescedAction check;
  private final Map<ReadyQueue, Claimant> claimants = new LinkedHashMap<>();

  /** {@code schedules} is a live view. */
  WorkerClaims(
      Collection<RunSchedule> schedules,
      WorkerPool workers,
      ControlThread thread,
      CoalescedAction placementPass) {
    this.schedules = schedules;
    this.workers = workers;
    this.placementPass = placementPass;
    this.check = new CoalescedAction(thread, CHECK_INTERVAL, this::checkProgress);
  }

  /** Returns whether {@code queue}, whose first task has found no worker, has gained a claim. */
  boolean claimWorker(RunSchedule schedule, ReadyQueue queue, WorkerPool.Scope scope) {
    Claimant claimant = claimants.computeIfAbsent(queue, _ -> new Claimant(schedule, queue));
    if (claimant.claimedWorkers.size() >= schedule.countStartableTasks(queue)) {
      return false;
    }
    Optional<WorkerId> worker =
        workers.claimWorker(
            queue.requirements, scope, candidate -> !claimant.expiredWorkers.contains(candidate));
    if (worker.isPresent()) {
      claimant.claimedWorkers.add(worker.get());
      schedule.reservations.changeClaimCount(queue, 1);
      check.request();
    }
    return worker.isPresent();
  }

  /** Offers each claimed worker that has become suitable to its claimant, ahead of other runs. */
  void placeClaimants(Placer placer) {
    for (Claimant claimant : claimants.values()) {
      if (!claimant.claimedWorkers.isEmpty()) {
        workers.candidates.listWorkersWithIncreasedCapacity().stream()
            .filter(claimant.claimedWorkers::contains)
            .filter(worker -> workers.canTake(worker, claimant.queue.requirements))
            .forEach(worker -> placer.placeTask(claimant.schedule, claimant.queue, worker));
      }
    }
  }

  /** The claim lasts until the next pass, so that every run has its turn at claiming the worker. */
  void recordPlacement(ReadyQueue queue, WorkerId worker) {
    Claimant claimant = claimants.get(queue);
    if (claimant != null && claimant.claimedWorkers.contains(worker)) {
      claimant.usedWorkers.add(worker);
    }
  }

  /** Releases the claims that have been used, and those for tasks that cannot start any more. */
  void releaseObsoleteClaims() {
    claimants
        .values()
        .removeIf(
            claimant -> {
              int startableCount = claimant.schedule.countStartableTasks(claimant.queue);
              claimant.releaseClaims(startableCount);
              return startableCount == 0;
            });
  }

  /** Releases the claimed workers for which a task of a higher priority is waiting. */
  void releaseOutrankedClaims(List<RunSchedule> readyRuns) {
    for (Claimant claimant : claimants.values()) {
      if (!claimant.claimedWorkers.isEmpty()) {
        readyRuns.stream()
            .filter(schedule -> FairQueue.comparePriorities(schedule, claimant.schedule) > 0)
            .flatMap(schedule -> schedule.getQueues().stream().filter(schedule::lacksOnlyCapacity))
            .map(queue -> queue.requirements)
            .distinct()
            .forEach(claimant::releaseClaimsEligibleFor);
      }
    }
  }

  private void checkProgress() {
    claimants.values().forEach(Claimant::checkProgress);
    if (!claimants.isEmpty()) {
      check.request();
      placementPass.request();
    }
  }
}
