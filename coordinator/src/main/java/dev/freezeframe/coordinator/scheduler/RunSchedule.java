package dev.freezeframe.coordinator.scheduler;

import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.ActivityReport;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.TaskAbandoned;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps one unfinished run's ready queues, {@link RunReservations} and {@link RunLimits} in line
 * with its replicated state.
 */
final class RunSchedule {
  /** An attempt can be queued behind long ones, so the other workers need work for that long. */
  private static final long MIN_READY_TASKS_PER_QUEUED = 8;

  /** Runs an action after a delay, and then a pass of the scheduler. */
  interface Timers {
    void schedule(Duration delay, Runnable action);
  }

  final RunReservations reservations;
  final RunLimits limits;
  final PlacementPlan placementPlan;
  final EarlyStarts earlyStarts;
  final WaitGraph waitGraph;
  final ReceiverDeferral deferral;
  final ShortTasks shortTasks;

  /** The workers on which {@link PartitionResolver} has restarted each task, in order. */
  final Map<Integer, List<WorkerId>> partitionRestartWorkers = new HashMap<>();

  /** The receivers that have been restarted to make room for a member of their own cycle. */
  final BitSet relocatedTasks = new BitSet();

  final PendingWork pendingWork = new PendingWork();
  final UserShare user;

  /** Since when the run has wanted a slot without getting a free one. See {@link SlotLoans}. */
  OptionalLong starvationStartNanos = OptionalLong.empty();

  final EstimateAccuracy estimates = new EstimateAccuracy();

  private final Run run;
  private final WorkerPool workers;
  private final RetryPlacement retries;
  private final LateAttempts lateAttempts;
  private final Timers timers;
  private final int maxTasksPerStep;
  private final Comparator<Integer> priorityOrder;
  private final Map<Requirements, ReadyQueue> queues = new LinkedHashMap<>();

  /** By task. A worker does not repeat its report when a duplicate is promoted. */
  private final Map<Integer, ActivityReport> duplicateActivities = new HashMap<>();

  private final BitSet proposedTasks = new BitSet();

  /** At least the tasks in {@link #queues}, where a search costs many cache misses. */
  private final BitSet enqueuedTasks = new BitSet();

  /** The tasks whose queue entries await {@link #synchronizeSlice}. */
  private final BitSet outdatedTasks = new BitSet();

  /** The {@link #enqueuedTasks} that have had an attempt before. */
  private final BitSet enqueuedReruns = new BitSet();

  /** Ready tasks that are to fail instead of being placed. */
  private final Map<Integer, TaskAbandoned> abandonments = new LinkedHashMap<>();

  private boolean isClosed;

  RunSchedule(
      Run run,
      UserShare user,
      WorkerPool workers,
      RetryPlacement retries,
      LateAttempts lateAttempts,
      Timers timers,
      int maxTasksPerStep) {
    this.user = user;
    this.lateAttempts = lateAttempts;
    this.maxTasksPerStep = maxTasksPerStep;
    this.retries = retries;
    this.run = run;
    this.workers = workers;
    this.timers = timers;
    this.placementPlan = new PlacementPlan(run, workers);
    this.earlyStarts = new EarlyStarts(run, workers);
    this.waitGraph = new WaitGraph(run);
    this.deferral = new ReceiverDeferral(run, waitGraph, timers, this::synchronizeTask);
    this.shortTasks =
        run.getGraph().hasSharedWorkspace()
            ? ShortTasks.createForNinjaBuild()
            : ShortTasks.createForWorkflow(task -> run.getGraph().getTaskName(task));
    this.reservations = new RunReservations(run, user, workers);
    this.limits = new RunLimits(run, user, reservations);
    this.priorityOrder = ReadyQueue.createPriorityOrder(this::getPriority);
    synchronizeGraph();
  }

  /** Updates the schedule for the tasks and dependencies that were added to the graph. */
  void synchronizeGraph() {
    int taskCount = run.getGraph().getTaskCount();
    reservations.extendActivities(taskCount);
    waitGraph.clearComponents();
    pendingWork.clearTasks();
    limits.recountPools();
    if (taskCount <= maxTasksPerStep) {
      IntStream.range(0, taskCount).forEach(this::synchronizeTask);
    } else {
      outdatedTasks.set(0, taskCount);
      // Other runs must not take the capacity that these have.
      run.getPlacedTasks().forEach(this::synchronizeTask);
    }
  }

  /** The reservations of {@code tasks} must be up to date. */
  void markOutdated(BitSet tasks) {
    outdatedTasks.or(tasks);
  }

  /** Returns whether the queues may lack the most urgent task, so that none is taken from them. */
  boolean isOutdated() {
    return !outdatedTasks.isEmpty();
  }

  void synchronizeSlice() {
    int[] tasks = outdatedTasks.stream().limit(maxTasksPerStep).toArray();
    for (int task : tasks) {
      outdatedTasks.clear(task);
      synchronizeTask(task);
    }
    if (!isOutdated()) {
      forgetFailedSearches();
    }
  }

  void appendTask(int task) {
    reservations.extendActivities(task + 1);
    synchronizeTask(task);
  }

  private long getPriority(int task) {
    return run.getGraph().getPriority(task);
  }

  Run getRun() {
    return run;
  }

  Requirements getRequirements(int task) {
    return run.getGraph().getRequirements(task);
  }

  /** Records that the attempt of {@code task} on {@code worker} has finished or been superseded. */
  void onAttemptEnded(int task, Incarnation worker) {
    earlyStarts.removeOutputs(task, worker);
    TaskState state = run.getTask(task);
    if (state.getPhase() == TaskState.Phase.SUCCEEDED
        && !state.getCurrent().getResult().getSkipped()) {
      shortTasks.recordDuration(task, state.getCurrent().getResult().getElapsedMs());
      estimates.recordSuccess(run.getGraph().getTask(task), state.getCurrent());
    }
  }

  /** Brings the task's queue entry and reservation in line with replicated state. */
  void synchronizeTask(int task) {
    if (isClosed || proposedTasks.get(task)) {
      return;
    }
    TaskState state = run.getTask(task);
    if (state.getPhase() == TaskState.Phase.ASSIGNED) {
      reserveCapacity(task, WorkerId.of(state.getCurrent().getWorker()));
      lateAttempts.addAttempt(this, task);
    } else {
      releaseCapacity(task);
    }
    if (state.hasDuplicate()) {
      reservations.reserveExtraCapacity(task, WorkerId.of(state.getDuplicate().getWorker()));
    } else if (reservations.getExtraReservationCount() > 0 && !state.hasUnreaped()) {
      reservations.releaseExtraCapacity(task);
    }
    limits.setUnreaped(task, state.hasUnreaped() && reservations.findWorker(task).isEmpty());
    if (run.isReady(task) && !deferral.isDeferred(task)) {
      enqueueTask(task);
    } else {
      dequeueTask(task);
    }
    placementPlan.synchronizeTask(task);
    pendingWork.synchronizeTask(run, task);
    if (!duplicateActivities.isEmpty() && !state.hasDuplicate()) {
      ActivityReport report = duplicateActivities.remove(task);
      if (report != null && run.isCurrent(report.getAttempt(), TaskState.Phase.ASSIGNED)) {
        setActivity(task, report);
      }
    }
  }

  private void enqueueTask(int task) {
    enqueuedTasks.set(task);
    enqueuedReruns.set(task, run.getTask(task).getEarlierCount() > 0);
    Optional<TaskAbandoned> abandonment = RetryPlacement.findAbandonment(run, task);
    if (abandonment.isPresent()) {
      abandonments.put(task, abandonment.get());
      return;
    }
    ReadyQueue queue =
        queues.computeIfAbsent(
            getRequirements(task), requirements -> new ReadyQueue(requirements, this::getPriority));
    if (queue.containsTask(task) || retries.tryEnqueueRetry(run, task, queue)) {
      return;
    }
    List<InputLocality> localities = InputLocality.rankMachines(run, task, workers);
    Duration slotWait = localities.isEmpty() ? Duration.ZERO : localities.getFirst().getSlotWait();
    queue.addTask(task, localities, slotWait.isPositive());
    if (slotWait.isPositive()) {
      localities.forEach(locality -> workers.markCapacityIncreased(locality.machine()));
      timers.schedule(slotWait, () -> queue.liftRestriction(task));
    }
  }

  List<TaskAbandoned> listAbandonments() {
    return List.copyOf(abandonments.values());
  }

  private void dequeueTask(int task) {
    if (!enqueuedTasks.get(task)) {
      return;
    }
    enqueuedTasks.clear(task);
    enqueuedReruns.clear(task);
    abandonments.remove(task);
    ReadyQueue queue = queues.get(getRequirements(task));
    if (queue != null && queue.removeTask(task) && queue.isEmpty()) {
      queues.remove(queue.requirements);
    }
  }

  /** Keeps the task's reservation, and the task out of its queue, until {@link #endProposal}. */
  void beginProposal(int task) {
    proposedTasks.set(task);
    dequeueTask(task);
  }

  void endProposal(int task) {
    proposedTasks.clear(task);
    synchronizeTask(task);
  }

  /** Creates the task's reservation, or adjusts it to what the task needs now. */
  void reserveCapacity(int task, WorkerId worker) {
    if (!reservations.findWorker(task).equals(Optional.of(worker))) {
      releaseCapacity(task);
      limits.changePoolCount(task, 1);
      shortTasks.setAssigned(task, true);
      retries.onReserved(run, task, worker);
    }
    reservations.putReservation(task, worker);
  }

  boolean isProposed(int task) {
    return proposedTasks.get(task);
  }

  void releaseCapacity(int task) {
    Optional<WorkerId> worker = reservations.removeReservation(task);
    if (worker.isPresent()) {
      limits.changePoolCount(task, -1);
      shortTasks.setAssigned(task, false);
      retries.onReleased(run, task);
      lateAttempts.removeAttempt(this, task, worker.get());
      reservations.setActivity(task, ActivityReport.Activity.FETCHING_INPUTS);
    }
  }

  /** Gives up all capacity for good. A restart that revives the run gets a new schedule. */
  void close() {
    isClosed = true;
    List.copyOf(reservations.getTasks()).forEach(this::releaseCapacity);
    reservations.releaseAllExtraCapacity();
  }

  void setActivity(int task, ActivityReport report) {
    reservations.setActivity(task, report.getActivity());
    synchronizeTask(task);
  }

  void setDuplicateActivity(ActivityReport report) {
    duplicateActivities.put(report.getAttempt().getTask(), report);
  }

  /** Gives back the attempt's CPU slots until its activity changes. */
  void yieldCpus(int task) {
    reservations.markYielding(task);
    synchronizeTask(task);
  }

  /** A paused run takes no part in passes, so it has missed which workers gained capacity. */
  void forgetFailedSearches() {
    queues.values().forEach(queue -> queue.waitingForCapacity = false);
    if (queues.values().stream().anyMatch(ReadyQueue::hasRestrictedTasks)) {
      workers.candidates.markAllCapacitiesIncreased();
    }
  }

  /** Queues shrink with the backlog, so that no worker still has one when the others are idle. */
  boolean benefitsFromQueueing() {
    if (!run.getGraph().hasQueueableTasks() || isOutdated()) {
      return false;
    }
    long readyCount = queues.values().stream().mapToLong(ReadyQueue::getTaskCount).sum();
    return readyCount > reservations.getTasks().size()
        && readyCount > MIN_READY_TASKS_PER_QUEUED * workers.candidates.getQueuedSlotCount();
  }

  /**
   * Returns a worker that can queue {@code task}. A workflow's task keeps its input locality
   * instead.
   */
  Optional<WorkerId> findQueueingWorker(ReadyQueue queue, int task) {
    if (!shortTasks.isQueueable(task)) {
      return Optional.empty();
    }
    if (run.getGraph().hasSharedWorkspace()) {
      return workers.findWorker(queue.requirements, WorkerPool.Scope.QUEUEING);
    }
    return queue.getLocalities(task).isEmpty()
        ? workers.findWorker(queue.requirements, WorkerPool.Scope.BATCHING)
        : Optional.empty();
  }

  Optional<Integer> findEarlyConsumer(WorkerId worker, long minPriority) {
    return earlyStarts.findConsumer(
        worker, task -> getPriority(task) >= minPriority && mayPlaceBeforeReady(task));
  }

  boolean mayPlaceBeforeReady(int task) {
    return !proposedTasks.get(task)
        && !deferral.isDeferred(task)
        && !RetryPlacement.isRetry(run.getTask(task))
        && !limits.isAtLimit(getRequirements(task));
  }

  boolean hasReadyTasks() {
    return !queues.isEmpty() && !isOutdated();
  }

  /** Returns the queues, ordered by the priority of their first tasks. */
  List<ReadyQueue> getQueues() {
    return queues.values().stream()
        .sorted(Comparator.comparing(ReadyQueue::getFirstTask, priorityOrder))
        .toList();
  }

  /** Returns whether the queue has a task that waits neither for a pool nor for locality. */
  boolean lacksOnlyCapacity(ReadyQueue queue) {
    OptionalInt task = queue.findFirstUnrestrictedTask();
    return task.isPresent() && limits.hasPoolSlotsFor(getStartGroup(task.getAsInt()));
  }

  /** Returns how many of the queue's tasks would start now if workers had the capacity. */
  int countStartableTasks(ReadyQueue queue) {
    return !isClosed && RunStates.isRunning(run.getHeader()) && !queue.isDeadlocked
        ? Math.clamp(
            limits.countFreePoolSlots(queue.requirements),
            0,
            Math.min(queue.getTaskCount(), user.countAdmittedTasks(queue.requirements)))
        : 0;
  }

  /** Returns {@code task}, and after it the other ready tasks on its cycle of channels. */
  List<Integer> getStartGroup(int task) {
    List<Integer> cycle = run.getGraph().getChannelCycle(task);
    if (cycle.isEmpty()) {
      return List.of(task);
    }
    return Stream.concat(
            Stream.of(task),
            cycle.stream()
                .filter(peer -> peer != task && isPlaceable(peer) && !deferral.isDeferred(peer)))
        .toList();
  }

  Optional<ReadyQueue> findQueue(int task) {
    return Optional.ofNullable(queues.get(getRequirements(task)));
  }

  boolean isQueued(int task) {
    ReadyQueue queue = queues.get(getRequirements(task));
    return queue != null && queue.containsTask(task);
  }

  boolean isPlaceable(int task) {
    return run.isReady(task) && !proposedTasks.get(task);
  }

  /** Returns the attempts that wait for a message, in {@code receive} or by polling. */
  Stream<DeadlockResolver.Receiver> getWaitingReceivers() {
    return reservations.getTasks().stream()
        .filter(reservations::isWaitingReceiver)
        .map(
            task ->
                new DeadlockResolver.Receiver(
                    this, task, reservations.findWorker(task).orElseThrow()));
  }

  /**
   * Returns whether one of {@code tasks} waits to run again, or matches no worker. A wait for
   * resources does not count if it may end only with a timeout.
   *
   * @param receiversHoldMemory whether a waiting receiver of any run has reserved memory
   */
  boolean hasDelayedTask(BitSet tasks, BooleanSupplier receiversHoldMemory) {
    return limits.hasUnreapedTask(tasks)
        || (enqueuedReruns.intersects(tasks) && !mayNeedTimeout(receiversHoldMemory))
        || queues.values().stream()
            .filter(queue -> !workers.hasMatchingWorker(queue.requirements))
            .anyMatch(queue -> queue.getTasks().anyMatch(tasks::get));
  }

  /** Returns whether all attempts wait for messages, and receivers hold what ready tasks need. */
  private boolean mayNeedTimeout(BooleanSupplier receiversHoldMemory) {
    return reservations.getTasks().stream()
            .allMatch(
                task ->
                    reservations.isWaitingReceiver(task)
                        || TaskStates.isSuspended(run.getTask(task)))
        && (queues.keySet().stream()
                .anyMatch(needed -> limits.isPoolFull(needed) || limits.hasPoolHolder(needed))
            || (queues.keySet().stream().anyMatch(needed -> needed.getMemoryBytes() > 0)
                && receiversHoldMemory.getAsBoolean()));
  }

  SchedulingView createView(Map<WorkerId, List<WorkerId>> unreachablePeers) {
    Map<Requirements, SchedulingView.BlockingReason> blockingReasons = new HashMap<>();
    queues.forEach(
        (requirements, queue) ->
            blockingReasons.put(
                requirements,
                queue.isDeadlocked
                    ? SchedulingView.BlockingReason.CYCLE_MEMORY
                    : findBlockingReason(requirements)));
    Map<Requirements, Integer> startableCounts = new HashMap<>();
    queues.forEach(
        (requirements, queue) -> startableCounts.put(requirements, countStartableTasks(queue)));
    return new SchedulingView(
        reservations.takeActivitySnapshot(),
        Collections.unmodifiableMap(blockingReasons),
        Collections.unmodifiableMap(startableCounts),
        ((BitSet) enqueuedTasks.clone())::get,
        deferral.getDeferredTasks(),
        unreachablePeers,
        workers.listWorkersLowOnDiskSpace());
  }

  private SchedulingView.BlockingReason findBlockingReason(Requirements requirements) {
    if (!workers.hasMatchingWorker(requirements)) {
      return SchedulingView.BlockingReason.MATCHING_WORKER;
    }
    if (limits.countFreeJobSlots() <= 0) {
      return SchedulingView.BlockingReason.JOB_LIMIT;
    }
    if (limits.isQuotaExhausted(requirements)) {
      return SchedulingView.BlockingReason.QUOTA;
    }
    return limits.isPoolFull(requirements)
        ? SchedulingView.BlockingReason.POOL
        : SchedulingView.BlockingReason.FREE_CAPACITY;
  }
}
