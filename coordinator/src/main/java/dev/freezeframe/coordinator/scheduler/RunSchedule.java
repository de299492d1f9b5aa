package dev.freezeframe.coordinator.scheduler;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.SnapshotList;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.protocol.ActivityReport;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.TaskState;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * One unfinished run's ready tasks, and the capacity that its assigned and proposed attempts take.
 */
final class RunSchedule {
  /**
   * Beyond this, the gap between two tasks on a slot is negligible, and a queue delays urgent
   * tasks.
   */
  private static final double MAX_QUEUED_TASK_DURATION_MS = 1000;

  /** An attempt can be queued behind long ones, so the other workers need work for that long. */
  private static final long MIN_READY_TASKS_PER_QUEUED = 8;

  /** The weight of the latest task in {@link #meanDurationMs}. */
  private static final double DURATION_SMOOTHING_FACTOR = 1.0 / 16;

  /** Runs an action after a delay, and then a pass of the scheduler. */
  interface Timers {
    void schedule(Duration delay, Runnable action);
  }

  private record Reservation(String worker, WorkerPool.Usage usage) {}

  final PlacementPlan placementPlan;
  final WaitGraph waitGraph;

  private final Run run;
  private final WorkerPool workers;
  private final Timers timers;
  private final Comparator<Integer> priorityOrder;
  private final Map<Requirements, ReadyQueue> queues = new LinkedHashMap<>();

  private final Map<Integer, Reservation> reservations = new LinkedHashMap<>();

  private final Map<String, Integer> poolOccupancy = new HashMap<>();
  private final SnapshotList<ActivityReport.Activity> activities;
  private final BitSet proposedTasks = new BitSet();

  /** Receivers that stay out of the queues. Views share the set, so it is only ever replaced. */
  private BitSet deferredReceivers = new BitSet();

  private boolean defersReceivers;
  private boolean reservesMemory;
  private boolean holdsCpus;
  private long usedMilliCpus;
  private double meanDurationMs = MAX_QUEUED_TASK_DURATION_MS;

  RunSchedule(Run run, WorkerPool workers, Timers timers) {
    this.run = run;
    this.workers = workers;
    this.timers = timers;
    this.placementPlan = new PlacementPlan(run, workers);
    this.waitGraph = new WaitGraph(run);
    TaskGraph graph = run.getGraph();
    this.priorityOrder = ReadyQueue.createPriorityOrder(graph::getPriority);
    this.activities =
        new SnapshotList<>(
            Collections.nCopies(graph.getTaskCount(), ActivityReport.Activity.FETCHING_INPUTS));
    this.holdsCpus = RunStates.isRunning(run.getHeader());
    for (int task = 0; task < graph.getTaskCount(); task++) {
      reservesMemory |= getRequirements(task).getMemoryBytes() > 0;
      synchronizeTask(task);
    }
  }

  Run getRun() {
    return run;
  }

  long getUsedMilliCpus() {
    return usedMilliCpus;
  }

  Requirements getRequirements(int task) {
    return run.getGraph().getRequirements(task);
  }

  /** Brings the task's queue entry and reservation in line with replicated state. */
  void synchronizeTask(int task) {
    if (proposedTasks.get(task)) {
      return;
    }
    TaskState state = run.getTask(task);
    if (state.getPhase() == TaskState.Phase.ASSIGNED) {
      reserveCapacity(task, state.getCurrent().getWorker().getWorker());
    } else {
      releaseCapacity(task);
    }
    if (run.isReady(task) && !deferredReceivers.get(task)) {
      enqueueTask(task);
    } else {
      dequeueTask(task);
    }
    placementPlan.synchronizeTask(task);
  }

  private void enqueueTask(int task) {
    ReadyQueue queue =
        queues.computeIfAbsent(
            getRequirements(task),
            requirements -> new ReadyQueue(requirements, run.getGraph()::getPriority));
    if (queue.containsTask(task)) {
      return;
    }
    List<InputLocality> localities = InputLocality.rankMachines(run, task, workers);
    Duration slotWait = localities.isEmpty() ? Duration.ZERO : localities.getFirst().getSlotWait();
    queue.addTask(task, localities, slotWait.isPositive());
    if (slotWait.isPositive()) {
      localities.forEach(locality -> workers.markGrown(locality.machine()));
      timers.schedule(slotWait, () -> queue.liftRestriction(task));
    }
  }

  private void dequeueTask(int task) {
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
  void reserveCapacity(int task, String worker) {
    Reservation previous = reservations.get(task);
    if (previous == null || !previous.worker().equals(worker)) {
      releaseCapacity(task);
      previous = new Reservation(worker, WorkerPool.Usage.NONE);
      poolOccupancy.merge(getRequirements(task).getPool(), 1, Integer::sum);
    }
    WorkerPool.Usage usage = computeUsage(task, worker);
    reservations.put(task, new Reservation(worker, usage));
    changeUsage(previous, usage);
  }

  long getReservedMilliCpus(int task) {
    return requireNonNull(reservations.get(task)).usage().milliCpus();
  }

  void releaseCapacity(int task) {
    Reservation reservation = reservations.remove(task);
    if (reservation != null) {
      changeUsage(reservation, WorkerPool.Usage.NONE);
      poolOccupancy.merge(getRequirements(task).getPool(), -1, Integer::sum);
      activities.set(task, ActivityReport.Activity.FETCHING_INPUTS);
    }
  }

  void releaseAllCapacity() {
    List.copyOf(reservations.keySet()).forEach(this::releaseCapacity);
  }

  private void changeUsage(Reservation reservation, WorkerPool.Usage usage) {
    usedMilliCpus += usage.milliCpus() - reservation.usage().milliCpus();
    workers.changeUsage(reservation.worker(), reservation.usage(), usage);
  }

  private WorkerPool.Usage computeUsage(int task, String worker) {
    Requirements requirements = getRequirements(task);
    long milliCpus =
        run.getGraph().isNinjaBuild()
            ? workers.scaleEdgeMilliCpus(worker, requirements.getMilliCpus())
            : requirements.getMilliCpus();
    ActivityReport.Activity activity = activities.get(task);
    boolean saving = activity == ActivityReport.Activity.SAVING_OUTPUTS;
    boolean computing = !saving && activity != ActivityReport.Activity.RECEIVING;
    return new WorkerPool.Usage(
        holdsCpus && computing ? milliCpus : 0,
        requirements.getMemoryBytes(),
        holdsCpus && saving ? 1 : 0);
  }

  void setActivity(int task, ActivityReport.Activity activity) {
    activities.set(task, activity);
    synchronizeTask(task);
  }

  /**
   * Gives back, or takes again, the CPU slots of all of the run's attempts. They keep their memory.
   */
  void setHoldsCpus(boolean holdsCpus) {
    if (this.holdsCpus != holdsCpus) {
      this.holdsCpus = holdsCpus;
      reservations.forEach((task, reservation) -> reserveCapacity(task, reservation.worker()));
    }
  }

  /** A paused run takes no part in passes, so it has missed which workers gained capacity. */
  void forgetFailedSearches() {
    queues.values().forEach(queue -> queue.waitingForCapacity = false);
    if (queues.values().stream().anyMatch(ReadyQueue::hasRestrictedTasks)) {
      workers.markAllGrown();
    }
  }

  void recordDuration(long durationMs) {
    meanDurationMs += DURATION_SMOOTHING_FACTOR * ((double) durationMs - meanDurationMs);
  }

  /** Queues shrink with the backlog, so that no worker still has one when the others are idle. */
  boolean benefitsFromQueueing() {
    if (!run.getGraph().hasQueueableTasks() || meanDurationMs >= MAX_QUEUED_TASK_DURATION_MS) {
      return false;
    }
    long readyCount = queues.values().stream().mapToLong(ReadyQueue::getTaskCount).sum();
    return readyCount > reservations.size()
        && readyCount > MIN_READY_TASKS_PER_QUEUED * workers.getQueuedSlotCount();
  }

  boolean hasReadyTasks() {
    return !queues.isEmpty();
  }

  /** Returns the queues, ordered by the priority of their first tasks. */
  List<ReadyQueue> getQueues() {
    return queues.values().stream()
        .sorted(Comparator.comparing(ReadyQueue::getFirstTask, priorityOrder))
        .toList();
  }

  boolean isPoolFull(Requirements requirements) {
    return requirements.hasPool()
        && poolOccupancy.getOrDefault(requirements.getPool(), 0)
            >= run.getGraph().getPlan().getSettings().getPoolDepthsOrThrow(requirements.getPool());
  }

  /** Returns the other ready tasks on a cycle of channels with {@code task}. */
  List<Integer> getReadyCyclePeers(int task) {
    return run.getGraph().getChannelCycle(task).stream()
        .filter(peer -> peer != task && isPlaceable(peer) && !deferredReceivers.get(peer))
        .toList();
  }

  boolean isQueued(int task) {
    ReadyQueue queue = queues.get(getRequirements(task));
    return queue != null && queue.containsTask(task);
  }

  boolean isPlaceable(int task) {
    return run.isReady(task) && !proposedTasks.get(task);
  }

  boolean reservesMemory() {
    return reservesMemory;
  }

  Stream<MemoryDeadlockResolver.Receiver> getWaitingReceivers() {
    return reservations.entrySet().stream()
        .filter(
            entry ->
                entry.getValue().usage().memoryBytes() > 0
                    && activities.get(entry.getKey()) == ActivityReport.Activity.RECEIVING)
        .map(
            entry ->
                new MemoryDeadlockResolver.Receiver(
                    this, entry.getKey(), entry.getValue().worker()));
  }

  /** From now on, the tasks of {@link WaitGraph#findDeferrableReceivers} are not placed. */
  void startDeferringReceivers() {
    defersReceivers = true;
    updateDeferredReceivers();
  }

  /** Returns whether the set of deferred receivers has changed. */
  boolean updateDeferredReceivers() {
    if (!defersReceivers) {
      return false;
    }
    BitSet changed = (BitSet) deferredReceivers.clone();
    deferredReceivers = waitGraph.findDeferrableReceivers();
    changed.xor(deferredReceivers);
    changed.stream().forEach(this::synchronizeTask);
    return !changed.isEmpty();
  }

  SchedulingView createView() {
    Map<Requirements, SchedulingView.Obstacle> obstacles = new HashMap<>();
    queues.forEach(
        (requirements, queue) ->
            obstacles.put(
                requirements,
                queue.isDeadlocked
                    ? SchedulingView.Obstacle.CYCLE_MEMORY
                    : findObstacle(requirements)));
    return new SchedulingView(
        activities.takeSnapshot(), Collections.unmodifiableMap(obstacles), deferredReceivers::get);
  }

  private SchedulingView.Obstacle findObstacle(Requirements requirements) {
    if (!workers.hasMatchingWorker(requirements)) {
      return SchedulingView.Obstacle.MATCHING_WORKER;
    }
    return isPoolFull(requirements)
        ? SchedulingView.Obstacle.POOL
        : SchedulingView.Obstacle.FREE_CAPACITY;
  }
}
