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
import dev.freezeframe.protocol.RestartCommand;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.Termination;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Keeps each unfinished run's {@link RunSchedule} and the {@link WorkerPool} in line with the
 * replicated state and the workers' reports, and requests a {@link PlacementPass} after each
 * change. {@link ReceiverDeferral} and {@link DeadlockResolver} prevent and resolve deadlocks.
 */
public final class Scheduler implements StateListener, SessionListener {
  /** The author of the scheduler's own commands in a run's history. No token can have this name. */
  public static final String USER = "(scheduler)";

  /** Giving back slots visits every attempt, which should not delay the freeze itself. */
  private static final Duration SLOT_RELEASE_DELAY = Duration.ofSeconds(1);

  private final ClusterState cluster;
  private final Proposals proposals;
  private final Sessions sessions;
  private final ControlThread thread;
  private final Duration fenceTimeout;
  private final int maxTasksPerStep;
  private final CoalescedAction pass;
  private final DeadlockResolver deadlocks;
  private final PartitionResolver partitions;

  /** Their delay keeps a run's clock from advancing, but moves no attempt. */
  private final Set<WorkerId> slowlyConnectingWorkers = new HashSet<>();

  private final AssignmentProposer assignments;
  private final PlacementPass placementPass;
  private final LateAttempts lateAttempts;
  private final boolean replacesLateAttempts;
  private final WorkerPool workers = new WorkerPool();
  private final MachineHealth health = new MachineHealth(workers, this::scheduleBeforePass);
  private final Map<Run, RunSchedule> schedules = new LinkedHashMap<>();
  private final Map<String, UserShare> sharesByUser = new HashMap<>();

  /** A worker that has just exited may be restarting, so it counts as absent only later. */
  private final Set<Incarnation> exitedWorkers = new HashSet<>();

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
    this.cluster = cluster;
    this.proposals = proposals;
    this.sessions = sessions;
    this.thread = thread;
    this.fenceTimeout = fenceTimeout;
    this.pass = new CoalescedAction(thread, this::runPass);
    var claims = new WorkerClaims(schedules.values(), workers, thread, pass);
    this.assignments =
        new AssignmentProposer(cluster, proposals, workers, claims, this::endProposal);
    this.lateAttempts =
        new LateAttempts(
            cluster,
            workers,
            health.slowMachines,
            thread::getNanoTime,
            assignments::proposeTaskRecord);
    var placer = new TaskPlacer(cluster, workers, assignments, thread::getNanoTime);
    this.placementPass =
        new PlacementPass(
            schedules.values(),
            workers,
            placer,
            assignments,
            claims,
            lateAttempts,
            new SlotLoans(
                workers, placer, assignments, this::scheduleBeforePass, thread::getNanoTime));
    this.deadlocks =
        new DeadlockResolver(
            schedules.values(),
            workers,
            proposals,
            thread,
            pass,
            placer::placeBeyondPools,
            placer::placeBesideReceiver);
    this.partitions =
        new PartitionResolver(schedules.values(), workers, proposals, thread, pass, fenceTimeout);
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
                sharesByUser.computeIfAbsent(
                    run.getHeader().getSubmittedBy(), user -> new UserShare(cluster, user)),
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
      updateSchedule(run, schedule -> schedule.reservations.setHoldsCpus(false));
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
        && workers.candidates.hasSuccessorOnEveryWorker()) {
      proposals.deferRecord(record, () -> {});
    } else {
      proposals.propose(record);
      RunSchedule schedule = schedules.get(run);
      if (termination.getCause() == Termination.Cause.SUCCESS && schedule != null) {
        placementPass.placeSuccessor(schedule, task, WorkerId.of(worker));
      }
    }
  }

  private void endProposal(Run run, int task) {
    updateSchedule(run, schedule -> schedule.endProposal(task));
    pass.request();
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
  public void onUsersChanged() {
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
    slowlyConnectingWorkers.remove(session.getWorker());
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
    if (request.getUnreachable().getOpeningWorkersList().stream().anyMatch(this::isConnectedAt)) {
      slowlyConnectingWorkers.add(session.getWorker());
    } else {
      slowlyConnectingWorkers.remove(session.getWorker());
    }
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

  public long getReservedMemoryBytes(Run run) {
    RunSchedule schedule = schedules.get(run);
    return schedule != null ? schedule.reservations.getReservedMemoryBytes() : 0;
  }

  /** See {@link RunSchedule#hasDelayedTask}. */
  public boolean hasDelayedTask(Run run, BitSet tasks) {
    RunSchedule schedule = schedules.get(run);
    return schedule != null && schedule.hasDelayedTask(tasks, this::doReceiversHoldMemory);
  }

  /** Returns whether {@code worker} cannot connect to another worker that has a session. */
  public boolean hasUnreachablePeer(WorkerId worker) {
    return partitions.hasReport(worker) || slowlyConnectingWorkers.contains(worker);
  }

  private boolean doReceiversHoldMemory() {
    return schedules.values().stream()
        .filter(schedule -> schedule.getRun().getGraph().hasChannels())
        .flatMap(RunSchedule::getWaitingReceivers)
        .anyMatch(receiver -> receiver.getMemoryBytes() > 0);
  }

  public void setFrameBacklog(int frameCount) {
    if (assignments.setFrameBacklog(frameCount)) {
      pass.request();
    }
  }

  /** Returns why each machine that gets less work than the others does so. */
  public Map<MachineId, String> describeAvoidedMachines() {
    return health.describeAvoidedMachines();
  }

  public Set<WorkerId> listWorkersLowOnDiskSpace() {
    return workers.listWorkersLowOnDiskSpace();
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
    deadlocks.requestCheck();
    placementPass.placeReadyTasks();
    if (!workers.candidates.hasSuccessorOnEveryWorker() || assignments.isThrottled()) {
      proposals.flushDeferred();
    }
  }
}
