package dev.freezeframe.coordinator.scheduler;

import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Starts the short tasks of a run that is far below its share beyond the slots of workers that a
 * saturating run, the <em>lender</em>, occupies. The next task to end on such a worker repays the
 * loan, since the worker gets no further task while it is full.
 */
final class SlotLoans {
  /** On a large cluster a slot becomes free sooner, and the run that uses least gets it. */
  private static final Duration STARVATION_DELAY = Duration.ofMillis(200);

  /** A loan slows the lender's tasks, whose timeouts go on. */
  private static final long MAX_ESTIMATED_DURATION_MS = 30_000;

  /** A worker lends a quarter of its slots, rounded up. */
  private static final int SLOTS_PER_LOAN = 4;

  /** Among runs of equal priority, the lender has to use this many times the borrower's CPUs. */
  private static final int MIN_USAGE_RATIO = 2;

  private final WorkerPool workers;
  private final TaskPlacer placer;
  private final AssignmentProposer assignments;
  private final RunSchedule.Timers timers;
  private final LongSupplier clockNanos;

  /** The tasks for which a recent search has visited every worker in vain. */
  private final Set<Requirements> unavailableRequirements = new HashSet<>();

  /** When any run last got a free slot. */
  private long lastPlacementNanos;

  SlotLoans(
      WorkerPool workers,
      TaskPlacer placer,
      AssignmentProposer assignments,
      RunSchedule.Timers timers,
      LongSupplier clockNanos) {
    this.workers = workers;
    this.placer = placer;
    this.assignments = assignments;
    this.timers = timers;
    this.clockNanos = clockNanos;
    this.lastPlacementNanos = clockNanos.getAsLong();
  }

  /** Records that the run has got a free slot. */
  void recordPlacement(RunSchedule schedule) {
    schedule.starvationStartNanos = OptionalLong.empty();
    lastPlacementNanos = clockNanos.getAsLong();
  }

  /** Takes the running runs that had ready tasks before the free slots were offered to them. */
  void placeStarvedRuns(List<RunSchedule> readyRuns) {
    if (readyRuns.size() < 2) {
      return;
    }
    // Only a run that fills half of the cluster can keep every slot from becoming free.
    Optional<RunSchedule> lender =
        readyRuns.stream()
            .filter(RunSchedule::hasReadyTasks)
            .max(Comparator.comparingLong(schedule -> schedule.reservations.getChargedMilliCpus()))
            .filter(
                largest ->
                    2 * largest.reservations.getChargedMilliCpus()
                        >= workers.getSlotCount() * WorkerPool.MILLI_CPUS_PER_SLOT);
    lender.ifPresent(
        largest ->
            FairQueue.giveTurns(
                readyRuns,
                () -> !assignments.isThrottled(),
                borrower -> !borrower.equals(largest) && borrowSlot(borrower, largest)));
  }

  private boolean borrowSlot(RunSchedule borrower, RunSchedule lender) {
    OptionalInt task = findShortTask(borrower);
    if (task.isEmpty() || !isEntitled(borrower, lender)) {
      return false;
    }
    if (borrower.starvationStartNanos.isEmpty()) {
      // If no slot has become free for long, waiting for one is futile.
      beginDelay(borrower, lastPlacementNanos);
    }
    Requirements requirements = borrower.getRequirements(task.getAsInt());
    if (unavailableRequirements.contains(requirements)
        || clockNanos.getAsLong() - borrower.starvationStartNanos.getAsLong()
            < STARVATION_DELAY.toNanos()) {
      return false;
    }
    Optional<WorkerId> worker =
        workers.findOvercommittableWorker(
            requirements, candidate -> canLend(lender, candidate, requirements));
    if (worker.isEmpty()) {
      // Hundreds of borrowers would repeat this search in every pass.
      unavailableRequirements.add(requirements);
      timers.schedule(STARVATION_DELAY, () -> unavailableRequirements.remove(requirements));
    }
    return worker.isPresent()
        && placer.placeWithCyclePeers(borrower, task.getAsInt(), worker.get());
  }

  private void beginDelay(RunSchedule borrower, long startNanos) {
    borrower.starvationStartNanos = OptionalLong.of(startNanos);
    Duration remaining = STARVATION_DELAY.minusNanos(clockNanos.getAsLong() - startNanos);
    if (remaining.isPositive()) {
      timers.schedule(remaining, () -> {});
    }
  }

  /** A task that waits for the holders of its inputs borrows only once that wait has ended. */
  private static OptionalInt findShortTask(RunSchedule schedule) {
    for (ReadyQueue queue : schedule.getQueues()) {
      OptionalInt task = queue.findFirstUnrestrictedTask();
      if (task.isPresent() && schedule.lacksOnlyCapacity(queue)) {
        TaskPlan plan = schedule.getRun().getGraph().getTask(task.getAsInt());
        if (queue.requirements.getMilliCpus() <= WorkerPool.MILLI_CPUS_PER_SLOT
            && plan.getEstimatedDurationMs() <= MAX_ESTIMATED_DURATION_MS) {
          return task;
        }
      }
    }
    return OptionalInt.empty();
  }

  private static boolean isEntitled(RunSchedule borrower, RunSchedule lender) {
    int priorityOrder = FairQueue.comparePriorities(borrower, lender);
    long borrowerMilliCpus =
        borrower.user.equals(lender.user)
            ? borrower.reservations.getChargedMilliCpus()
            : borrower.user.getChargedMilliCpus();
    return priorityOrder > 0
        || (priorityOrder == 0
            && MIN_USAGE_RATIO * borrowerMilliCpus < lender.reservations.getChargedMilliCpus());
  }

  /** A task that has asked for several slots may need them to itself, so it lends none. */
  private boolean canLend(RunSchedule lender, WorkerId worker, Requirements requirements) {
    long lenderMilliCpus = 0;
    for (int task : lender.getRun().getPlacements(worker).keySet()) {
      if (lender.getRequirements(task).getMilliCpus() <= WorkerPool.MILLI_CPUS_PER_SLOT) {
        lenderMilliCpus += lender.reservations.getUsage(task, worker).milliCpus();
      }
    }
    int slotCount = workers.getSlotCount(worker);
    long slotMilliCpus = (long) slotCount * WorkerPool.MILLI_CPUS_PER_SLOT;
    // The worker queues those of the lender's attempts that exceed its slots.
    long executingMilliCpus =
        workers.getUsedMilliCpus(worker) - Math.max(0, lenderMilliCpus - slotMilliCpus);
    long maxLoanMilliCpus =
        (long) Math.ceilDiv(slotCount, SLOTS_PER_LOAN) * WorkerPool.MILLI_CPUS_PER_SLOT;
    return lenderMilliCpus > 0
        && 2 * lenderMilliCpus >= slotMilliCpus
        && executingMilliCpus + requirements.getMilliCpus() <= slotMilliCpus + maxLoanMilliCpus;
  }
}
