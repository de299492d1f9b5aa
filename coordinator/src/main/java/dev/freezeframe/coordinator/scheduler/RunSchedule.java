package dev.freezeframe.coordinator.scheduler;

import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.SnapshotList;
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
 * One unfinished run's ready tasks, and the capacity that its assigned and proposed attempts take.
 */
final class RunSchedule {
  /** An attempt can be queued behind long ones, so the other workers need work for that long. */
  private static final long MIN_READY_TASKS_PER_QUEUED = 8;

  /** Runs an action after a delay, and then a pass of the scheduler. */
  interface Timers {
    void schedule(Duration delay, Runnable action);
  }

  private record Reservation(WorkerId worker, WorkerPool.Usage usage) {}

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

  private final Map<Integer, Reservation> reservations = new LinkedHashMap<>();

  /** For a task's duplicate, or for the next attempt of a task that is being moved. */
  private final Map<Integer, Reservation> extraReservations = new HashMap<>();

  /** By task. A worker does not repeat its report when a duplicate is promoted. */
  private final Map<Integer, ActivityReport> duplicateActivities = new HashMap<>();

  private PoolOccupancy poolOccupancy;
  private final SnapshotList<ActivityReport.Activity> activities = new SnapshotList<>(List.of());
  private final BitSet proposedTasks = new BitSet();

  /** At least the tasks in {@link #queues}, where a search costs many cache misses. */
  private final BitSet enqueuedTasks = new BitSet();

  /** The tasks whose queue entries await {@link #synchronizeSlice}. */
  private final BitSet outdatedTasks = new BitSet();

  /** Tasks whose superseded attempt may still execute, and so keeps its pool slot and job slot. */
  private final BitSet unreapedTasks = new BitSet();

  /** Polling attempts that have given back their CPU slots. */
  private final BitSet yieldingTasks = new BitSet();

  /** The {@link #enqueuedTasks} that have had an attempt before. */
  private final BitSet enqueuedReruns = new BitSet();

  /** Ready tasks that are to fail instead of being placed. */
  private final Map<Integer, TaskAbandoned> abandonments = new LinkedHashMap<>();

  private boolean holdsCpus;
  private boolean isClosed;
  private long usedMilliCpus;
  private long claimedMilliCpus;
  private long reservedMemoryBytes;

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
    this.poolOccupancy = countPoolTasks(Stream.empty());
    this.priorityOrder = ReadyQueue.createPriorityOrder(this::getPriority);
    this.holdsCpus = RunStates.isRunning(run.getHeader());
    synchronizeGraph();
  }

  /** Updates the schedule for the tasks and dependencies that were added to the graph. */
  void synchronizeGraph() {
    int taskCount = run.getGraph().getTaskCount();
    activities.addCopies(taskCount - activities.size(), ActivityReport.Activity.FETCHING_INPUTS);
    waitGraph.clearComponents();
    pendingWork.clearTasks();
    poolOccupancy =
        countPoolTasks(
            Stream.concat(reservations.keySet().stream(), unreapedTasks.stream().boxed()));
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
    activities.add(ActivityReport.Activity.FETCHING_INPUTS);
    synchronizeTask(task);
  }

  private long getPriority(int task) {
    return run.getGraph().getPriority(task);
  }

  Run getRun() {
    return run;
  }

  /** Returns the CPUs that count toward the run's fair share. */
  long getChargedMilliCpus() {
    return usedMilliCpus + claimedMilliCpus;
  }

  long getReservedMemoryBytes() {
    return reservedMemoryBytes;
  }

  void changeClaimCount(ReadyQueue queue, long change) {
    claimedMilliCpus += change * queue.requirements.getMilliCpus();
    user.changeClaimedMilliCpus(change * queue.requirements.getMilliCpus());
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
      reserveExtraCapacity(task, WorkerId.of(state.getDuplicate().getWorker()));
    } else if (!extraReservations.isEmpty() && !state.hasUnreaped()) {
      releaseExtraCapacity(task);
    }
    boolean isUnreaped = state.hasUnreaped() && !reservations.containsKey(task);
    if (isUnreaped != unreapedTasks.get(task)) {
      unreapedTasks.set(task, isUnreaped);
      poolOccupancy.changeCount(getRequirements(task), isUnreaped ? 1 : -1);
    }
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
    Reservation previous = reservations.get(task);
    if (previous == null || !previous.worker().equals(worker)) {
      releaseCapacity(task);
      previous = new Reservation(worker, WorkerPool.Usage.NONE);
      poolOccupancy.changeCount(getRequirements(task), 1);
      shortTasks.setAssigned(task, true);
      retries.onReserved(run, task, worker);
    }
    WorkerPool.Usage usage = computeUsage(task, worker);
    reservations.put(task, new Reservation(worker, usage));
    changeUsage(previous, usage);
  }

  /** Lasts while the task has a duplicate, a proposal or a superseded attempt to wait for. */
  void reserveExtraCapacity(int task, WorkerId worker) {
    Reservation next =
        new Reservation(
            worker,
            new WorkerPool.Usage(
                holdsCpus ? getMilliCpus(task, worker) : 0,
                getRequirements(task).getMemoryBytes(),
                0));
    if (!next.equals(extraReservations.get(task))) {
      releaseExtraCapacity(task);
      extraReservations.put(task, next);
      changeUsage(new Reservation(worker, WorkerPool.Usage.NONE), next.usage());
    }
  }

  private void releaseExtraCapacity(int task) {
    Reservation reservation = extraReservations.remove(task);
    if (reservation != null) {
      changeUsage(reservation, WorkerPool.Usage.NONE);
    }
  }

  int getExtraReservationCount() {
    return extraReservations.size();
  }

  boolean isProposed(int task) {
    return proposedTasks.get(task);
  }

  WorkerPool.Usage getUsage(int task, WorkerId worker) {
    Reservation reservation = reservations.get(task);
    if (reservation == null || !reservation.worker().equals(worker)) {
      reservation = extraReservations.get(task);
    }
    return reservation != null && reservation.worker().equals(worker)
        ? reservation.usage()
        : WorkerPool.Usage.NONE;
  }

  void releaseCapacity(int task) {
    Reservation reservation = reservations.remove(task);
    if (reservation != null) {
      changeUsage(reservation, WorkerPool.Usage.NONE);
      poolOccupancy.changeCount(getRequirements(task), -1);
      shortTasks.setAssigned(task, false);
      retries.onReleased(run, task);
      lateAttempts.removeAttempt(this, task, reservation.worker());
      yieldingTasks.clear(task);
      activities.set(task, ActivityReport.Activity.FETCHING_INPUTS);
    }
  }

  /** Gives up all capacity for good. A restart that revives the run gets a new schedule. */
  void close() {
    isClosed = true;
    List.copyOf(reservations.keySet()).forEach(this::releaseCapacity);
    List.copyOf(extraReservations.keySet()).forEach(this::releaseExtraCapacity);
  }

  private void changeUsage(Reservation reservation, WorkerPool.Usage usage) {
    long change = usage.milliCpus() - reservation.usage().milliCpus();
    usedMilliCpus += change;
    user.changeUsedMilliCpus(change);
    reservedMemoryBytes += usage.memoryBytes() - reservation.usage().memoryBytes();
    workers.changeUsage(reservation.worker(), reservation.usage(), usage);
  }

  private long getMilliCpus(int task, WorkerId worker) {
    long milliCpus = getRequirements(task).getMilliCpus();
    return run.getGraph().hasSharedWorkspace()
        ? workers.scaleEdgeMilliCpus(worker, milliCpus)
        : milliCpus;
  }

  private WorkerPool.Usage computeUsage(int task, WorkerId worker) {
    Requirements requirements = getRequirements(task);
    long milliCpus = getMilliCpus(task, worker);
    ActivityReport.Activity activity = activities.get(task);
    boolean saving = activity == ActivityReport.Activity.SAVING_OUTPUTS;
    boolean computing =
        !saving && activity != ActivityReport.Activity.RECEIVING && !yieldingTasks.get(task);
    boolean mayExecute = holdsCpus && !TaskStates.isSuspended(run.getTask(task));
    return new WorkerPool.Usage(
        mayExecute && computing ? milliCpus : 0,
        requirements.getMemoryBytes(),
        mayExecute && saving ? 1 : 0);
  }

  ActivityReport.Activity getActivity(int task) {
    return activities.get(task);
  }

  void setActivity(int task, ActivityReport report) {
    activities.set(task, report.getActivity());
    yieldingTasks.clear(task);
    synchronizeTask(task);
  }

  void setDuplicateActivity(ActivityReport report) {
    duplicateActivities.put(report.getAttempt().getTask(), report);
  }

  /** Gives back the attempt's CPU slots until its activity changes. */
  void yieldCpus(int task) {
    yieldingTasks.set(task);
    synchronizeTask(task);
  }

  /**
   * Gives back, or takes again, the CPU slots of all of the run's attempts. They keep their memory.
   */
  void setHoldsCpus(boolean holdsCpus) {
    if (this.holdsCpus != holdsCpus) {
      this.holdsCpus = holdsCpus;
      reservations.forEach((task, reservation) -> reserveCapacity(task, reservation.worker()));
      new HashMap<>(extraReservations)
          .forEach((task, reservation) -> reserveExtraCapacity(task, reservation.worker()));
    }
  }

  /** A paused run takes no part in passes, so it has missed which workers gained capacity. */
  void forgetFailedSearches() {
    queues.values().forEach(queue -> queue.waitingForCapacity = false);
    if (queues.values().stream().anyMatch(ReadyQueue::hasRestrictedTasks)) {
      workers.markAllCapacitiesIncreased();
    }
  }

  /** Queues shrink with the backlog, so that no worker still has one when the others are idle. */
  boolean benefitsFromQueueing() {
    if (!run.getGraph().hasQueueableTasks() || isOutdated()) {
      return false;
    }
    long readyCount = queues.values().stream().mapToLong(ReadyQueue::getTaskCount).sum();
    return readyCount > reservations.size()
        && readyCount > MIN_READY_TASKS_PER_QUEUED * workers.getQueuedSlotCount();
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
        && !isAtLimit(getRequirements(task));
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

  /** Returns whether a pool, the job limit or the user's quota keeps such a task from starting. */
  boolean isAtLimit(Requirements requirements) {
    return isPoolFull(requirements) || isQuotaExhausted(requirements);
  }

  boolean isQuotaExhausted(Requirements requirements) {
    return user.countAdmittedTasks(requirements) == 0;
  }

  private boolean isPoolFull(Requirements requirements) {
    return countFreePoolSlots(requirements) <= 0;
  }

  /** Returns whether the task's pool is full, and a superseded attempt has one of its slots. */
  boolean awaitsUnreapedPoolSlot(Requirements requirements) {
    return poolOccupancy.getFreeSlotCount(requirements) <= 0
        && unreapedTasks.stream()
            .anyMatch(task -> getRequirements(task).getPool().equals(requirements.getPool()));
  }

  /** The job limit acts as a pool that contains every task of the run. */
  private int countFreePoolSlots(Requirements requirements) {
    return Math.min(poolOccupancy.getFreeSlotCount(requirements), countFreeJobSlots());
  }

  private int countFreeJobSlots() {
    int maxJobCount = run.getGraph().getPlan().getSettings().getMaxJobCount();
    return maxJobCount > 0
        ? maxJobCount - reservations.size() - extraReservations.size() - unreapedTasks.cardinality()
        : Integer.MAX_VALUE;
  }

  PoolOccupancy countPoolTasks(Stream<Integer> tasks) {
    return new PoolOccupancy(
        run.getGraph().getPlan().getSettings().getPoolDepthsMap(),
        tasks.map(this::getRequirements));
  }

  boolean hasPoolSlotsFor(List<Integer> tasks) {
    return tasks.size() == 1
        ? !isAtLimit(getRequirements(tasks.getFirst()))
        : poolOccupancy.hasRoomFor(countPoolTasks(tasks.stream()))
            && !isQuotaExhausted(getRequirements(tasks.getFirst()));
  }

  /** Returns whether the queue has a task that waits neither for a pool nor for locality. */
  boolean lacksOnlyCapacity(ReadyQueue queue) {
    OptionalInt task = queue.findFirstUnrestrictedTask();
    return task.isPresent() && hasPoolSlotsFor(getStartGroup(task.getAsInt()));
  }

  /** Returns how many of the queue's tasks would start now if workers had the capacity. */
  int countStartableTasks(ReadyQueue queue) {
    return !isClosed && RunStates.isRunning(run.getHeader()) && !queue.isDeadlocked
        ? Math.clamp(
            countFreePoolSlots(queue.requirements),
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
    return reservations.entrySet().stream()
        .filter(entry -> isWaitingReceiver(entry.getKey()))
        .map(
            entry ->
                new DeadlockResolver.Receiver(this, entry.getKey(), entry.getValue().worker()));
  }

  boolean isWaitingReceiver(int task) {
    return switch (activities.get(task)) {
      case RECEIVING, POLLING -> true;
      default -> false;
    };
  }

  /**
   * Returns whether one of {@code tasks} waits to run again, or matches no worker. A wait for
   * resources does not count if it may end only with a timeout.
   *
   * @param receiversHoldMemory whether a waiting receiver of any run has reserved memory
   */
  boolean hasDelayedTask(BitSet tasks, BooleanSupplier receiversHoldMemory) {
    return unreapedTasks.intersects(tasks)
        || (enqueuedReruns.intersects(tasks) && !mayNeedTimeout(receiversHoldMemory))
        || queues.values().stream()
            .filter(queue -> !workers.hasMatchingWorker(queue.requirements))
            .anyMatch(queue -> queue.getTasks().anyMatch(tasks::get));
  }

  /** Returns whether all attempts wait for messages, and receivers hold what ready tasks need. */
  private boolean mayNeedTimeout(BooleanSupplier receiversHoldMemory) {
    return reservations.keySet().stream()
            .allMatch(task -> isWaitingReceiver(task) || TaskStates.isSuspended(run.getTask(task)))
        && (queues.keySet().stream().anyMatch(needed -> isPoolFull(needed) || hasPoolHolder(needed))
            || (queues.keySet().stream().anyMatch(needed -> needed.getMemoryBytes() > 0)
                && receiversHoldMemory.getAsBoolean()));
  }

  /** A cycle may need more slots than a pool that is not full has left. */
  private boolean hasPoolHolder(Requirements needed) {
    return needed.hasPool()
        && reservations.keySet().stream()
            .anyMatch(task -> getRequirements(task).getPool().equals(needed.getPool()));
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
        activities.takeSnapshot(),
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
    if (countFreeJobSlots() <= 0) {
      return SchedulingView.BlockingReason.JOB_LIMIT;
    }
    if (isQuotaExhausted(requirements)) {
      return SchedulingView.BlockingReason.QUOTA;
    }
    return isPoolFull(requirements)
        ? SchedulingView.BlockingReason.POOL
        : SchedulingView.BlockingReason.FREE_CAPACITY;
  }
}
