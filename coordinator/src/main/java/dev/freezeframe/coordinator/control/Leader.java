package dev.freezeframe.coordinator.control;

import dev.freezeframe.coordinator.epoch.DirectiveTracker;
import dev.freezeframe.coordinator.epoch.FreezeTracker;
import dev.freezeframe.coordinator.epoch.PauseExpiry;
import dev.freezeframe.coordinator.membership.Leases;
import dev.freezeframe.coordinator.membership.Sessions;
import dev.freezeframe.coordinator.membership.TopologyPlanner;
import dev.freezeframe.coordinator.scheduler.Scheduler;
import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.Proposals;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.protocol.Assignment;
import dev.freezeframe.protocol.ClockUpdate;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.EpochReport;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.LeaderStarted;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.WorkerId;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Everything that a replica keeps only while it leads. None of it is replicated: the next leader
 * rebuilds it from replicated state and from what the workers report again.
 */
final class Leader {
  /** With the default timeouts, a round is as frequent as the renewal of a lease. */
  private static final int CLOCK_ROUNDS_PER_FENCE_TIMEOUT = 15;

  final long term;
  final Proposals proposals;
  final Sessions sessions;
  final Leases leases;
  final DirectiveTracker directives = new DirectiveTracker();
  final FreezeTracker freezes;
  final Departures departures;
  final RunWaiters waiters;
  final UnconfirmedRuns unconfirmedRuns;
  final IdleRunExpiry idleRuns;
  final Submissions submissions;
  final Scheduler scheduler;

  private final ClusterState cluster;
  private final TermThread thread;
  private final PauseExpiry pauseExpiry;
  private final RunClocks clocks;
  private final ReplayTracker replays;

  Leader(
      long term,
      ClusterState cluster,
      CoordinatorSettings settings,
      ControlThread controlThread,
      CoordinatorPorts ports,
      ClockStepDetector clockSteps) {
    this.term = term;
    this.cluster = cluster;
    thread = new TermThread(controlThread);
    proposals =
        new Proposals(
            term,
            thread,
            batch -> ports.proposeBatch(clockSteps.stampBatch(batch, ports.getWallTimeMs())));
    sessions =
        new Sessions(term, cluster, proposals, ports::sendToWorker, ports::confirmLeadership);
    freezes = new FreezeTracker(cluster, proposals, thread, this::isReachable);
    pauseExpiry = new PauseExpiry(proposals, thread, ports::getWallTimeMs);
    departures = new Departures(cluster, sessions, freezes, thread);
    waiters = new RunWaiters(cluster, thread);
    unconfirmedRuns = new UnconfirmedRuns(thread);
    idleRuns = new IdleRunExpiry(proposals, thread);
    submissions = new Submissions(cluster, proposals, settings.maxUnfinishedPlanBytes());
    scheduler =
        new Scheduler(
            cluster,
            proposals,
            sessions,
            thread,
            settings.fenceTimeout(),
            settings.maxTasksPerStep(),
            settings.replacesLateAttempts());
    var publisher =
        new DesiredStatePublisher(
            cluster, sessions, thread, settings.pacedFramesPerInterval(), this::completeAssignment);
    leases =
        new Leases(
            cluster,
            proposals,
            sessions,
            thread,
            settings.fenceTimeout(),
            ports::confirmLeadership,
            publisher::sendLease);
    replays =
        new ReplayTracker(cluster, thread, settings.fenceTimeout(), publisher::sendAssignment);
    var clockPorts =
        new ClockPorts(publisher, () -> clockSteps.getLogTimeMs(ports.getWallTimeMs()));
    var pacer =
        new RoundPacer(thread, settings.fenceTimeout().dividedBy(CLOCK_ROUNDS_PER_FENCE_TIMEOUT));
    clocks = new RunClocks(run -> new RunClock(run, thread, pacer, clockPorts));
    var topology =
        new TopologyPlanner(
            cluster,
            thread,
            settings.relayGroupSize(),
            settings.minRelayedWorkerCount(),
            publisher::sendTopology);
    var broadcaster =
        new DirectiveBroadcaster(
            sessions,
            publisher,
            topology,
            thread,
            settings.minRelayedWorkerCount(),
            this::isAnswerMissing);
    var reports = new ReportHandler(cluster, proposals, scheduler, this::onEpochReport);

    // Listeners queue their work in this order, so an epoch is sent before anything else is done.
    List.of(
            broadcaster,
            publisher,
            directives,
            freezes,
            waiters,
            unconfirmedRuns,
            scheduler,
            leases,
            topology,
            clocks,
            replays,
            new RevalidationTracker(cluster, proposals, thread, ports::reachVerdicts),
            new SuspensionExpiry(cluster, proposals, thread),
            idleRuns,
            new ManifestWaitExpiry(proposals, thread),
            pauseExpiry)
        .forEach(cluster::addListener);
    List.of(publisher, leases, topology, scheduler, reports, clocks).forEach(sessions::addListener);
    proposals.propose(LogRecord.newBuilder().setLeaderStarted(LeaderStarted.getDefaultInstance()));
  }

  private boolean isReachable(WorkerId worker) {
    return leases.isReachable(worker);
  }

  private void completeAssignment(Assignment.Builder assignment) {
    clocks.describeAttempt(assignment);
    replays.describeAttempt(assignment);
  }

  private boolean isAnswerMissing(Run run, WorkerId worker) {
    return directives.getUnconfirmedWorkers(run).contains(worker)
        || freezes.isWaitingFor(run, worker);
  }

  private void onEpochReport(Run run, EpochReport report) {
    directives.onReport(run, report);
    freezes.onReport(run, report);
    waiters.onEpochProgress(run);
  }

  boolean isLive(Incarnation worker) {
    return cluster.isLive(worker);
  }

  RunReport createReport(Run run) {
    return new RunReport(
        run.createView(),
        run.getTaskCounts(),
        run.getTasksWithDiagnostics().boxed().toList(),
        List.copyOf(directives.getUnconfirmedWorkers(run)),
        scheduler.createView(run),
        freezes.createStatus(run),
        pauseExpiry.findResumeTimeMs(run));
  }

  void stepDown() {
    thread.endTerm();
    cluster.removeListeners();
    submissions.abandonAll();
    proposals.abandonAll();
    waiters.abandonAll();
    unconfirmedRuns.abandonAll();
  }

  private final class ClockPorts implements RunClock.Ports {
    private final DesiredStatePublisher publisher;
    private final LongSupplier logTimeMs;

    ClockPorts(DesiredStatePublisher publisher, LongSupplier logTimeMs) {
      this.publisher = publisher;
      this.logTimeMs = logTimeMs;
    }

    @Override
    public boolean isLive(WorkerId worker) {
      return cluster
          .findWorker(worker)
          .filter(state -> cluster.isLive(state.getRegistration().getIncarnation()))
          .isPresent();
    }

    @Override
    public void sendUpdate(WorkerId worker, ClockUpdate update) {
      sessions
          .findEstablished(worker)
          .ifPresent(session -> publisher.sendClockUpdate(session, update));
    }

    @Override
    public boolean haveAllRenewedSince(long nanos) {
      return leases.haveAllRenewedSince(nanos);
    }

    @Override
    public boolean isCommittedThrough(long nanos) {
      return proposals.isCommittedThrough(nanos);
    }

    @Override
    public boolean hasDelayedTask(Run run, BitSet tasks) {
      return scheduler.hasDelayedTask(run, tasks);
    }

    @Override
    public boolean hasUnreachablePeer(WorkerId worker) {
      return scheduler.hasUnreachablePeer(worker);
    }

    @Override
    public boolean hasLaggingReplay(Run run, long runningTimeMs) {
      return replays.hasLaggingReplay(run, runningTimeMs);
    }

    @Override
    public long getLogTimeMs() {
      return logTimeMs.getAsLong();
    }
  }
}
