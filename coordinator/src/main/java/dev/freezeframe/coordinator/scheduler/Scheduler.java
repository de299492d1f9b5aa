package dev.freezeframe.coordinator.scheduler;

import dev.freezeframe.coordinator.membership.SessionListener;
import dev.freezeframe.coordinator.membership.Sessions;
import dev.freezeframe.coordinator.membership.WorkerSession;
import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.Proposals;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.StateListener;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.ActivityReport;
import dev.freezeframe.protocol.AttemptAssigned;
import dev.freezeframe.protocol.AttemptFinished;
import dev.freezeframe.protocol.CoalescedAction;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.EpochCommand;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.LeaseRequest;
import dev.freezeframe.protocol.LocalOutputs;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.protocol.PauseDetails;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.RestartCommand;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskAbandoned;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.Termination;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * Proposes assignments. The run that uses the fewest CPUs goes first, and within it the task with
 * the longest remaining path, on a machine that holds its inputs if one is free. A machine may take
 * a somewhat less urgent task instead, if it holds that task's inputs, and a task with large inputs
 * waits briefly for one of their holders. {@link WorkerClaims} prevents starvation, and {@link
 * ReceiverDeferral} and {@link DeadlockResolver} prevent and resolve deadlocks.
 */
public final class Scheduler implements StateListener, SessionListener {
  /** The author of the scheduler's own commands in a run's history. No token can have this name. */
  public static final String USER = "(scheduler)";

  /**
   * Each assignment causes frames, reports and a completion. Bounding those that await their commit
   * keeps the control thread's queue short, which a pause has to pass about ten times.
   */
  private static final int MAX_UNCOMMITTED_ASSIGNMENTS = 512;

  /**
   * No task is assigned while more frames of workers than this are unprocessed, since each
   * assignment causes further ones. The backlog is then worth less than 100 ms.
   */
  private static final int MAX_FRAME_BACKLOG = 1024;

  /** Giving back slots visits every attempt, which should not delay the freeze itself. */
  private static final Duration SLOT_RELEASE_DELAY = Duration.ofSeconds(1);

  /** A run's queues that may still yield a placement in this pass. */
  private final class Candidate {
    final RunSchedule schedule;
    final Deque<ReadyQueue> queues;

    /** Where the first queue's search has failed. For the rest of its turns it claims workers. */
    private Optional<WorkerPool.Scope> exhaustedScope = Optional.empty();

    Candidate(RunSchedule schedule) {
      this.schedule = schedule;
      this.queues = new ArrayDeque<>(schedule.getQueues());
    }

    /** Places a task of the first queue, or claims a worker for one, or else removes that queue. */
    void takeTurn() {
      ReadyQueue queue = queues.getFirst();
      if (exhaustedScope.isEmpty()) {
        WorkerPool.Scope scope =
            queue.waitingForCapacity
                ? WorkerPool.Scope.CAPACITY_INCREASED
                : WorkerPool.Scope.AVAILABLE;
        if (placeFirstTask(schedule, queue, scope)) {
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

  private final ClusterState cluster;
  private final Proposals proposals;
  private final Sessions sessions;
  private final ControlThread thread;
  private final Duration fenceTimeout;
  private final int maxTasksPerStep;
  private final CoalescedAction pass;
  private final DeadlockResolver deadlocks;
  private final PartitionResolver partitions;
  private final WorkerClaims claims;
  private final LateAttempts lateAttempts;
  private final boolean replacesLateAttempts;
  private final WorkerPool workers = new WorkerPool();
  private final MachineHealth health = new MachineHealth(workers, this::scheduleBeforePass);
  private final Map<Run, RunSchedule> schedules = new LinkedHashMap<>();

  /** A worker that has just exited may be restarting, so it counts as absent only later. */
  private final Set<Incarnation> exitedWorkers = new HashSet<>();

  /** Placements beyond the limit, since a cycle of channels is placed as a whole. */
  private final Queue<Runnable> deferredProposals = new ArrayDeque<>();

  /** Includes the deferred proposals. */
  private int uncommittedCount;

  private boolean hasFrameBacklog;

  public Scheduler(
      ClusterState cluster,
      Proposals proposals,
      Sessions sessions,
      ControlThread thread,
      Duration fenceTimeout,
      int maxTasksPerStep,
      boolean replacesLateAttempts) {
    this.maxTasksPerStep = maxTasksPerStep;
    this.replacesLateAttempts = replacesLateAttempts;
    this.lateAttempts =
        new LateAttempts(
            cluster, workers, health.slowMachines, thread::getNanoTime, this::proposeTaskRecord);
    this.cluster = cluster;
    this.proposals = proposals;
    this.sessions = sessions;
    this.thread = thread;
    this.fenceTimeout = fenceTimeout;
    this.pass = new CoalescedAction(thread, this::runPass);
    this.deadlocks =
        new DeadlockResolver(
            schedules.values(),
            workers,
            proposals,
            thread,
            pass,
            this::placeBeyondPools,
            this::placeBesideReceiver);
    this.partitions =
        new PartitionResolver(schedules.values(), workers, proposals, thread, pass, fenceTimeout);
    this.claims = new WorkerClaims(schedules.values(), workers, thread, pass);
    // A worker that has yet to reconnect must not count as absent.
    cluster.getWorkers().keySet().forEach(this::onWorkerChanged);
  }

  @Override
  public void onRunAdded(Run run) {
    if (!RunStates.isFinished(run.getHeader())) {
      if (!schedules.containsKey(run)) {
        workers.toolchains.addRun(run);
        schedules.put(
            run,
            new RunSchedule(
                run,
                workers,
                health.retries,
                lateAttempts,
                this::scheduleBeforePass,
                maxTasksPerStep));
      }
      pass.request();
    }
  }

  private void scheduleBeforePass(Duration delay, Runnable action) {
    thread.schedule(
        delay,
        () -> {
          action.run();
          pass.request();
        });
  }

  @Override
  public void onHeaderChanged(Run run, RunHeader previous) {
    RunHeader header = run.getHeader();
    onRunAdded(run);
    if (RunStates.isFinished(header)) {
      updateSchedule(run, RunSchedule::close);
      schedules.remove(run);
      workers.toolchains.removeRun(run);
    } else if (RunStates.isRunning(header) && !RunStates.isRunning(previous)) {
      updateSchedule(run, RunSchedule::forgetFailedSearches);
    } else if (!RunStates.isRunning(header) && RunStates.isRunning(previous)) {
      thread.schedule(SLOT_RELEASE_DELAY, () -> releaseSlots(run, header.getPause()));
    }
  }

  private void releaseSlots(Run run, PauseDetails pause) {
    if (run.getHeader().getPause().getFirstEpoch() == pause.getFirstEpoch()) {
      updateSchedule(run, schedule -> schedule.setHoldsCpus(false));
    }
  }

  @Override
  public void onTaskChanged(Run run, int task, TaskState previous) {
    if (previous.getPhase() == TaskState.Phase.ASSIGNED
        && (run.getTask(task).getPhase() != TaskState.Phase.ASSIGNED
            || run.getTask(task).getCurrent().getNumber() != previous.getCurrent().getNumber())) {
      updateSchedule(
          run, schedule -> schedule.onAttemptEnded(task, previous.getCurrent().getWorker()));
    }
    updateSchedule(run, schedule -> schedule.deferral.requestUpdate());
    onReadinessChanged(run, task);
  }

  @Override
  public void onReadinessChanged(Run run, int task) {
    updateSchedule(run, schedule -> schedule.synchronizeTask(task));
  }

  @Override
  public void onManyTasksChanged(Run run, BitSet tasks) {
    updateSchedule(run, schedule -> schedule.deferral.requestUpdate());
    updateSchedule(run, schedule -> schedule.markOutdated(tasks));
  }

  @Override
  public void onTaskAppended(Run run, int task) {
    updateSchedule(run, schedule -> schedule.appendTask(task));
  }

  @Override
  public void onGraphChanged(Run run) {
    updateSchedule(run, _ -> workers.toolchains.addRun(run));
    updateSchedule(run, RunSchedule::synchronizeGraph);
  }

  public void onActivity(Run run, ActivityReport report) {
    updateSchedule(
        run,
        schedule -> {
          if (run.isDuplicate(report.getAttempt())) {
            schedule.setDuplicateActivity(report);
          } else {
            schedule.setActivity(report.getAttempt().getTask(), report);
          }
        });
  }

  public void onLocalOutputs(Run run, LocalOutputs outputs) {
    updateSchedule(run, schedule -> schedule.earlyStarts.addOutputs(outputs));
    updateSchedule(run, schedule -> lateAttempts.recordOutputs(schedule, outputs));
  }

  /** Proposes the attempt's result. A success in a run with queues may share a later commit. */
  public void onFinished(Run run, AttemptFinished finished) {
    LogRecord.Builder record =
        LogRecord.newBuilder().setRun(run.getId()).setAttemptFinished(finished);
    int task = finished.getAttempt().getTask();
    Incarnation worker =
        TaskStates.getLiveAttempt(run.getTask(task), finished.getAttempt().getNumber()).getWorker();
    Termination termination = finished.getResult().getTermination();
    if (termination.getToolchainDiffers()
        && !workers.tryExcludeForToolchain(worker, run.getGraph().getRequirements(task))) {
      record
          .getAttemptFinishedBuilder()
          .getResultBuilder()
          .getTerminationBuilder()
          .setCause(Termination.Cause.SETUP_FAILED)
          .setMessage(termination.getMessage() + "; no other worker has that one, so build again");
    }
    health.recordResult(run.getTask(task), WorkerId.of(worker), finished.getResult());
    if (run.getGraph().hasQueueableTasks()
        && finished.getResult().getTermination().getCause() == Termination.Cause.SUCCESS
        && workers.hasSuccessorOnEveryWorker()) {
      proposals.deferRecord(record, () -> {});
    } else {
      proposals.propose(record);
      if (termination.getCause() == Termination.Cause.SUCCESS) {
        placeSuccessor(run, task, WorkerId.of(worker));
      }
    }
  }

  /** While any other task is ready, the next pass decides who gets a slot. */
  private void placeSuccessor(Run run, int producer, WorkerId worker) {
    RunSchedule schedule = schedules.get(run);
    if (schedule == null || schedule.isOutdated() || isThrottled()) {
      return;
    }
    OptionalInt task = Successors.findSuccessor(run, producer, workers.getMachine(worker), workers);
    if (task.isPresent()
        && schedule.mayPlaceBeforeReady(task.getAsInt())
        && workers.canTake(worker, schedule.getRequirements(task.getAsInt()))
        && schedules.values().stream().noneMatch(RunSchedule::hasReadyTasks)) {
      placeGroup(schedule, List.of(task.getAsInt()), worker);
    }
  }

  private void updateSchedule(Run run, Consumer<RunSchedule> update) {
    RunSchedule schedule = schedules.get(run);
    if (schedule != null) {
      update.accept(schedule);
      pass.request();
    }
  }

  @Override
  public void onWorkerChanged(WorkerId worker) {
    WorkerDescriptor registration = cluster.getRegistration(worker);
    WorkerPool.Presence presence;
    if (!cluster.isLive(registration.getIncarnation())) {
      presence =
          exitedWorkers.contains(registration.getIncarnation())
              ? WorkerPool.Presence.RECONNECTING
              : WorkerPool.Presence.FENCED;
    } else if (cluster.isDrained(worker)
        || sessions.findEstablished(worker).filter(WorkerSession::isLeaving).isPresent()) {
      presence = WorkerPool.Presence.DRAINED;
    } else {
      presence =
          sessions.findEstablished(worker).isPresent()
              ? WorkerPool.Presence.CONNECTED
              : WorkerPool.Presence.RECONNECTING;
    }
    workers.updateWorker(registration, presence);
    deadlocks.setDrained(worker, cluster.isDrained(worker));
    pass.request();
  }

  @Override
  public void onSessionEstablished(WorkerSession session) {
    onWorkerChanged(session.getWorker());
  }

  @Override
  public void onLeaving(WorkerSession session) {
    onWorkerChanged(session.getWorker());
  }

  @Override
  public void onSessionEnded(WorkerSession session) {
    if (session.isLeaving() && exitedWorkers.add(session.getIncarnation())) {
      thread.schedule(
          fenceTimeout,
          () -> {
            exitedWorkers.remove(session.getIncarnation());
            if (cluster.isCurrent(session.getIncarnation())) {
              onWorkerChanged(session.getWorker());
            }
          });
    }
    partitions.removeWorker(session.getWorker());
    health.slowMachines.removeWorker(session.getWorker());
    onWorkerChanged(session.getWorker());
  }

  @Override
  public void onLeaseRequested(WorkerSession session, LeaseRequest request) {
    if (workers.setLowDiskSpace(session.getWorker(), request.getLowDiskSpace())) {
      pass.request();
    }
    health.slowMachines.recordWithheldCpu(session.getWorker(), request.getWithheldCpuPercent());
    if (replacesLateAttempts && lateAttempts.examineWorker(session.getWorker())) {
      pass.request();
    }
    partitions.recordReport(
        session.getWorker(),
        request.getUnreachable().getWorkersList().stream()
            .filter(this::isConnectedAt)
            .map(WorkerId::of)
            .filter(peer -> !peer.equals(session.getWorker()))
            .toList(),
        request.getUnreachable().getIsolated());
  }

  private boolean isConnectedAt(WorkerAddress address) {
    WorkerId worker = WorkerId.of(address);
    return sessions.findEstablished(worker).isPresent()
        && cluster.getRegistration(worker).getAddress().equals(address);
  }

  /** Returns the scheduler's own restart of the task's live attempt, which uses no retry. */
  static LogRecord.Builder createRestart(Run run, int task, String reason) {
    return LogRecord.newBuilder()
        .setRun(run.getId())
        .setEpochCommand(
            EpochCommand.newBuilder()
                .setExpectedEpoch(run.getHeader().getEpoch())
                .setUser(USER)
                .setReason(reason)
                .setRestart(
                    RestartCommand.newBuilder()
                        .setTask(task)
                        .setExpectedLiveAttempt(run.getCurrentAttempt(task).getNumber())));
  }

  /** See {@link dev.freezeframe.coordinator.control.CoordinatorService#planWorker}. */
  public Optional<WorkerAddress> planWorker(Run run, int task) {
    return Optional.ofNullable(schedules.get(run))
        .flatMap(schedule -> schedule.placementPlan.planWorker(task))
        .map(worker -> cluster.getRegistration(worker).getAddress());
  }

  public SchedulingView createView(Run run) {
    RunSchedule schedule = schedules.get(run);
    return schedule != null
        ? schedule.createView(partitions.getUnreachablePeers())
        : SchedulingView.EMPTY;
  }

  /** See {@link RunSchedule#hasDelayedTask}. */
  public boolean hasDelayedTask(Run run, BitSet tasks) {
    RunSchedule schedule = schedules.get(run);
    return schedule != null && schedule.hasDelayedTask(tasks, this::doReceiversHoldMemory);
  }

  /** Returns whether {@code worker} cannot connect to another worker that has a session. */
  public boolean hasUnreachablePeer(WorkerId worker) {
    return partitions.hasReport(worker);
  }

  private boolean doReceiversHoldMemory() {
    return schedules.values().stream()
        .filter(schedule -> schedule.getRun().getGraph().hasChannels())
        .flatMap(RunSchedule::getWaitingReceivers)
        .anyMatch(receiver -> receiver.getMemoryBytes() > 0);
  }

  /** See {@link #MAX_FRAME_BACKLOG}. */
  public void setFrameBacklog(int frameCount) {
    boolean hadFrameBacklog = hasFrameBacklog;
    hasFrameBacklog = frameCount > MAX_FRAME_BACKLOG;
    if (hadFrameBacklog && !hasFrameBacklog) {
      pass.request();
    }
  }

  private boolean isThrottled() {
    return hasFrameBacklog || uncommittedCount >= MAX_UNCOMMITTED_ASSIGNMENTS;
  }

  /** Returns why each machine that gets less work than the others does so. */
  public Map<MachineId, String> describeAvoidedMachines() {
    return health.describeAvoidedMachines();
  }

  /** The smallest run goes first, so that it does not wait for a large one. */
  private void synchronizeSlice() {
    schedules.values().stream()
        .filter(RunSchedule::isOutdated)
        .min(Comparator.comparingInt(schedule -> schedule.getRun().getGraph().getTaskCount()))
        .ifPresent(
            schedule -> {
              schedule.synchronizeSlice();
              pass.request();
            });
  }

  private void runPass() {
    synchronizeSlice();
    placeReadyTasks();
    if (!workers.hasSuccessorOnEveryWorker() || isThrottled()) {
      proposals.flushDeferred();
    }
  }

  private void placeReadyTasks() {
    deadlocks.requestCheck();
    claims.releaseObsoleteClaims();
    claims.placeClaimants(this::placeChosenTask);
    Queue<Candidate> candidates =
        new PriorityQueue<>(
            Comparator.<Candidate>comparingLong(
                    candidate -> candidate.schedule.getChargedMilliCpus())
                .thenComparingLong(
                    candidate -> candidate.schedule.getRun().getHeader().getNumber()));
    for (RunSchedule schedule : schedules.values()) {
      RunHeader header = schedule.getRun().getHeader();
      if (RunStates.isRunning(header)) {
        schedule.setHoldsCpus(true);
        schedule.listAbandonments().forEach(abandoned -> proposeAbandonment(schedule, abandoned));
        placeHighFanInTasks(schedule);
      }
      if (header.hasSteppingTask()) {
        placeSteppingTask(schedule, header.getSteppingTask());
      } else if (RunStates.isRunning(header)
          && schedule.hasReadyTasks()
          && workers.hasFreeCapacity()) {
        candidates.add(new Candidate(schedule));
      }
    }
    // A late attempt never takes a slot from another run's ready task.
    if (candidates.size() == 1) {
      lateAttempts.replaceUrgentAttempts(candidates.element().schedule);
    }
    while (!candidates.isEmpty() && workers.hasFreeCapacity()) {
      if (isThrottled()) {
        return;
      }
      Candidate candidate = candidates.remove();
      candidate.takeTurn();
      if (!candidate.queues.isEmpty()) {
        candidates.add(candidate);
      }
    }
    lateAttempts.fillIdleSlots();
    schedules.values().forEach(this::placeEarlyConsumers);
    if (workers.hasSlowMachines()) {
      schedules.values().forEach(this::fillSlowWorkers);
    }
    workers.clearCapacityChanges();
    // Queued attempts would take the slots that another run's fair share needs.
    List<RunSchedule> running =
        schedules.values().stream()
            .filter(schedule -> RunStates.isRunning(schedule.getRun().getHeader()))
            .limit(2)
            .toList();
    if (running.size() == 1) {
      fillWorkerQueues(running.getFirst());
    }
  }

  private void proposeAbandonment(RunSchedule schedule, TaskAbandoned abandoned) {
    proposeTaskRecord(
        schedule,
        abandoned.getAttempt().getTask(),
        LogRecord.newBuilder().setRun(schedule.getRun().getId()).setTaskAbandoned(abandoned));
  }

  private void proposeTaskRecord(RunSchedule schedule, int task, LogRecord.Builder record) {
    schedule.beginProposal(task);
    proposals.propose(
        record, () -> updateSchedule(schedule.getRun(), current -> current.endProposal(task)));
  }

  private void placeEarlyConsumers(RunSchedule schedule) {
    if (!schedule.earlyStarts.hasOutputs() || !RunStates.isRunning(schedule.getRun().getHeader())) {
      return;
    }
    for (WorkerId worker : workers.listWorkersWithIncreasedCapacity()) {
      for (Optional<Integer> task = schedule.findEarlyConsumer(worker);
          task.isPresent();
          task = schedule.findEarlyConsumer(worker)) {
        placeGroup(schedule, List.of(task.get()), worker);
      }
    }
  }

  private void fillSlowWorkers(RunSchedule schedule) {
    if (RunStates.isRunning(schedule.getRun().getHeader())) {
      for (ReadyQueue queue : schedule.getQueues()) {
        boolean placed = true;
        while (placed && !isThrottled()) {
          placed = placeOnSlowWorker(schedule, queue);
        }
      }
    }
  }

  private boolean placeOnSlowWorker(RunSchedule schedule, ReadyQueue queue) {
    OptionalInt task =
        queue.findTaskForSlowMachine(
            workers.getSlotCount(),
            thread.getNanoTime(),
            schedule.getRun().getGraph()::hasChannels);
    return task.isPresent()
        && workers
            .findSlowWorker(queue.requirements)
            .filter(worker -> placeWithCyclePeers(schedule, task.getAsInt(), worker))
            .isPresent();
  }

  private void fillWorkerQueues(RunSchedule schedule) {
    boolean placed = true;
    while (placed && !isThrottled() && schedule.benefitsFromQueueing()) {
      placed = queueFirstTask(schedule);
    }
  }

  private boolean queueFirstTask(RunSchedule schedule) {
    for (ReadyQueue queue : schedule.getQueues()) {
      OptionalInt task = queue.findFirstUnrestrictedTask();
      Optional<WorkerId> worker =
          task.isEmpty() || schedule.isPoolFull(queue.requirements)
              ? Optional.empty()
              : schedule.findQueueingWorker(queue, task.getAsInt());
      if (worker.isPresent()) {
        queueTask(schedule, task.getAsInt(), worker.get());
        return true;
      }
    }
    return false;
  }

  /** The worker does not need the attempt yet, so its assignment may share a later commit. */
  private void queueTask(RunSchedule schedule, int task, WorkerId worker) {
    schedule.reserveCapacity(task, worker);
    long milliCpus = schedule.getUsage(task, worker).milliCpus();
    workers.changeUncommittedQueue(worker, milliCpus);
    uncommittedCount++;
    proposals.deferRecord(
        beginAssignment(schedule, task, worker),
        () -> {
          workers.changeUncommittedQueue(worker, -milliCpus);
          endProposal(schedule.getRun(), task);
        });
  }

  /** Like a resume, a step never waits for a CPU slot. */
  private void placeSteppingTask(RunSchedule schedule, int task) {
    if (schedule.isPlaceable(task)
        && !schedule.awaitsUnreapedPoolSlot(schedule.getRequirements(task))) {
      findAnyWorker(schedule.getRequirements(task))
          .ifPresent(
              worker -> {
                schedule.reserveCapacity(task, worker);
                proposeAssignment(schedule, task, worker);
              });
    }
  }

  /** Any other worker would have to fetch every input again, so these do not wait for a slot. */
  private void placeHighFanInTasks(RunSchedule schedule) {
    for (int task : schedule.placementPlan.getReadyHighFanInTasks()) {
      if (schedule.isQueued(task) && !schedule.isPoolFull(schedule.getRequirements(task))) {
        schedule
            .placementPlan
            .findPlannedWorker(task)
            .ifPresent(worker -> placeWithCyclePeers(schedule, task, worker));
      }
    }
  }

  private boolean placeFirstTask(RunSchedule schedule, ReadyQueue queue, WorkerPool.Scope scope) {
    queue.waitingForCapacity = false;
    if (queue.isEmpty() || schedule.isPoolFull(queue.requirements)) {
      return false;
    }
    OptionalInt unrestrictedTask = queue.findFirstUnrestrictedTask();
    return unrestrictedTask.isPresent()
        ? placeUnrestrictedTask(schedule, queue, unrestrictedTask.getAsInt(), scope)
        : placeRestrictedTask(schedule, queue);
  }

  /** Workers that were free in the last pass and hold no new inputs have nothing to take. */
  private boolean placeRestrictedTask(RunSchedule schedule, ReadyQueue queue) {
    Optional<WorkerId> worker =
        workers.findWorker(
            queue.requirements,
            WorkerPool.Scope.CAPACITY_INCREASED,
            machine -> queue.chooseTask(machine).isPresent());
    return worker.isPresent() && placeChosenTask(schedule, queue, worker.get());
  }

  private boolean placeUnrestrictedTask(
      RunSchedule schedule, ReadyQueue queue, int firstTask, WorkerPool.Scope scope) {
    for (InputLocality locality : queue.getLocalities(firstTask)) {
      Optional<WorkerId> holder = workers.findWorkerOn(locality.machine(), queue.requirements);
      if (holder.isPresent()) {
        return placeWithCyclePeers(schedule, firstTask, holder.get());
      }
    }
    // In a busy cluster a task's holders are rarely free, so the free worker chooses the task.
    Optional<WorkerId> worker = workers.findWorker(queue.requirements, scope);
    queue.waitingForCapacity = worker.isEmpty();
    return worker.isPresent() && placeChosenTask(schedule, queue, worker.get());
  }

  private boolean placeChosenTask(RunSchedule schedule, ReadyQueue queue, WorkerId worker) {
    OptionalInt task = queue.chooseTask(workers.getMachine(worker));
    return task.isPresent() && placeWithCyclePeers(schedule, task.getAsInt(), worker);
  }

  private boolean placeWithCyclePeers(RunSchedule schedule, int task, WorkerId worker) {
    List<Integer> group = schedule.getStartGroup(task);
    return schedule.hasPoolSlotsFor(group) && placeGroup(schedule, group, worker);
  }

  private boolean placeBeyondPools(RunSchedule schedule, int task) {
    Optional<WorkerId> worker = findAnyWorker(schedule.getRequirements(task));
    return worker.isPresent() && placeGroup(schedule, schedule.getStartGroup(task), worker.get());
  }

  /** Tasks on a cycle of channels wait for each other, so all of them are placed or none. */
  private boolean placeGroup(RunSchedule schedule, List<Integer> group, WorkerId firstWorker) {
    return placeAll(
            schedule,
            group,
            task ->
                task == group.getFirst()
                    ? Optional.of(firstWorker)
                    : findAnyWorker(schedule.getRequirements(task)))
        || placePacked(schedule, group);
  }

  /** Spreading the small tasks of a cycle can leave no room for its large ones. */
  private boolean placePacked(RunSchedule schedule, List<Integer> group) {
    return workers
        .packTasks(MemoryPacking.countRequirements(group.stream().map(schedule::getRequirements)))
        .filter(
            packed ->
                placeAll(
                    schedule,
                    group,
                    task -> {
                      Requirements requirements = schedule.getRequirements(task);
                      return requirements.getMemoryBytes() == 0
                          ? findAnyWorker(requirements)
                          : Optional.ofNullable(packed.get(requirements)).map(Queue::poll);
                    }))
        .isPresent();
  }

  private boolean placeAll(
      RunSchedule schedule, List<Integer> group, IntFunction<Optional<WorkerId>> findWorker) {
    Map<Integer, WorkerId> placements = new LinkedHashMap<>();
    for (int task : group) {
      Optional<WorkerId> worker = findWorker.apply(task);
      if (worker.isEmpty()) {
        placements.keySet().forEach(schedule::releaseCapacity);
        return false;
      }
      schedule.reserveCapacity(task, worker.get());
      placements.put(task, worker.get());
    }
    placements.forEach(
        (placedTask, placedWorker) -> proposeAssignment(schedule, placedTask, placedWorker));
    return true;
  }

  /**
   * A drain waits for its receivers, so it admits the tasks that they wait for and no other worker
   * can run.
   */
  private boolean placeBesideReceiver(DeadlockResolver.Receiver receiver, int task) {
    RunSchedule schedule = receiver.schedule();
    List<Integer> group = schedule.getStartGroup(task);
    return cluster.isDrained(receiver.worker())
        && schedule.hasPoolSlotsFor(group)
        && placeAll(
            schedule,
            group,
            member ->
                findAnyWorker(schedule.getRequirements(member))
                    .or(
                        () ->
                            workers.findLiveWorkerOn(
                                workers.getMachine(receiver.worker()),
                                schedule.getRequirements(member))));
  }

  private Optional<WorkerId> findAnyWorker(Requirements requirements) {
    return workers
        .findWorker(requirements, WorkerPool.Scope.AVAILABLE)
        .or(() -> workers.findWorker(requirements, WorkerPool.Scope.OVERCOMMITTED));
  }

  private LogRecord.Builder beginAssignment(RunSchedule schedule, int task, WorkerId worker) {
    Run run = schedule.getRun();
    schedule.beginProposal(task);
    return LogRecord.newBuilder()
        .setRun(run.getId())
        .setAttemptAssigned(
            AttemptAssigned.newBuilder()
                .setAttempt(run.getCurrentAttempt(task))
                .addAllUncommittedInputs(schedule.earlyStarts.listInputs(task, worker))
                .setWorker(cluster.getRegistration(worker).getIncarnation()));
  }

  private void proposeAssignment(RunSchedule schedule, int task, WorkerId worker) {
    schedule.findQueue(task).ifPresent(queue -> claims.recordPlacement(queue, worker));
    LogRecord.Builder record = beginAssignment(schedule, task, worker);
    Runnable proposal = () -> proposals.propose(record, () -> endProposal(schedule.getRun(), task));
    if (++uncommittedCount <= MAX_UNCOMMITTED_ASSIGNMENTS) {
      proposal.run();
    } else {
      deferredProposals.add(proposal);
    }
  }

  private void endProposal(Run run, int task) {
    uncommittedCount--;
    if (!deferredProposals.isEmpty()) {
      deferredProposals.remove().run();
    }
    updateSchedule(run, schedule -> schedule.endProposal(task));
    pass.request();
  }
}
