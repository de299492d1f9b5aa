package dev.freezeframe.worker.control;

import dev.freezeframe.protocol.Assignment;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.ClockUpdate;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.CoordinatorFrame;
import dev.freezeframe.protocol.DesiredState;
import dev.freezeframe.protocol.EpochReport;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.RelayTarget;
import dev.freezeframe.protocol.RelayedDirective;
import dev.freezeframe.protocol.RunUpdate;
import dev.freezeframe.protocol.UnreachablePeers;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.worker.attempt.Attempt;
import dev.freezeframe.worker.attempt.AttemptPorts;
import dev.freezeframe.worker.attempt.ConditionEvaluator;
import dev.freezeframe.worker.relay.Relay;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * One worker incarnation's protocol logic: events in, effects out through {@link WorkerPorts} and
 * {@link AttemptPorts}. Every method must be called on the control thread. An exception from one
 * means a broken invariant, and the node must stop.
 */
public final class WorkerController {
  private static final int HEARTBEATS_PER_LEASE = 10;

  private record RelayedFrame(CoordinatorFrame frame, WorkerRun.Route route) {}

  private final Incarnation incarnation;
  private final int slotCount;
  private final Duration heartbeatInterval;
  private final ControlThread thread;
  private final WorkerPorts ports;
  private final AttemptPorts.Factory attemptPorts;
  private final ConditionEvaluator conditions;
  private final LeaderSession session;
  private final Lease lease;
  private final Relay relay;
  private final Map<String, WorkerRun> runs = new LinkedHashMap<>();

  /** For each run, a relayed directive that has overtaken a frame of the session. */
  private final Map<String, RelayedFrame> earlyDirectives = new LinkedHashMap<>();

  private long lastReportRevision;
  private Optional<Runnable> departureListener = Optional.empty();

  public WorkerController(
      WorkerDescriptor registration,
      Duration leaseDuration,
      ControlThread thread,
      WorkerPorts ports,
      AttemptPorts.Factory attemptPorts,
      ConditionEvaluator conditions) {
    this.incarnation = registration.getIncarnation();
    this.slotCount = registration.getSlots();
    this.heartbeatInterval = leaseDuration.dividedBy(HEARTBEATS_PER_LEASE);
    this.thread = thread;
    this.ports = ports;
    this.attemptPorts = attemptPorts;
    this.conditions = conditions;
    this.session = new LeaderSession(registration, thread, ports);
    this.lease =
        new Lease(
            leaseDuration,
            thread,
            ports,
            () -> runs.values().forEach(WorkerRun::reconcileAttempts));
    this.relay = new Relay(WorkerId.of(incarnation), thread, this::sendToChild, session::sendFrame);
  }

  /** Starts the heartbeat. */
  public void start() {
    thread.schedule(
        heartbeatInterval,
        () -> {
          session.sendHeartbeat();
          departIfUnanswered();
          runs.values().forEach(WorkerRun::onTick);
          start();
        });
  }

  public void onCoordinatorConnected(String coordinator) {
    session.onConnected(coordinator);
  }

  public void onCoordinatorDisconnected(String coordinator) {
    session.onDisconnected(coordinator);
    departIfUnanswered();
  }

  /**
   * Asks for no further work, and runs {@code listener} once the worker has no last copy of a
   * bundle, or no leader to arrange that. The attempts continue.
   */
  public void beginDeparture(Runnable listener) {
    departureListener = Optional.of(listener);
    session.announceDeparture();
    departIfUnanswered();
  }

  private void departIfUnanswered() {
    if (!session.isAnswered()) {
      completeDeparture();
    }
  }

  private void completeDeparture() {
    departureListener.ifPresent(thread::execute);
    departureListener = Optional.empty();
  }

  public void onCoordinatorFrame(String coordinator, CoordinatorFrame frame) {
    switch (frame.getKindCase()) {
      case OFFERED_SESSION ->
          session.onOffer(coordinator, frame.getTerm(), frame.getOfferedSession());
      case DESIRED ->
          session
              .acceptFrame(frame.getTerm(), frame.getDesired())
              .ifPresent(this::applyDesiredState);
      case RELAYED -> relay.forwardDirective(frame);
      case OUTDATED_INCARNATION ->
          session.onLogRestored(coordinator, frame.getOutdatedIncarnation());
      case RELEASED_INCARNATION -> {
        if (frame.getReleasedIncarnation() == incarnation.getNonce()) {
          completeDeparture();
        }
      }
      case COORDINATORS, KIND_NOT_SET -> {}
    }
  }

  public void setLowDiskSpace(boolean isLow) {
    session.setLowDiskSpace(isLow);
  }

  /** A worker whose disk is stalled asks for no lease, so that it is fenced and its tasks move. */
  public void setDiskStalled(boolean isStalled) {
    session.setRequestsLease(!isStalled);
  }

  public void setWithheldCpuPercent(int percent) {
    session.setWithheldCpuPercent(percent);
  }

  public void setUnreachablePeers(UnreachablePeers peers) {
    session.setUnreachablePeers(peers);
  }

  public void onRelayConnected(String relayWorker) {
    session.setConnectedRelay(relayWorker);
  }

  public void onRelayDisconnected() {
    session.setConnectedRelay("");
  }

  public void onRelayFrame(CoordinatorFrame frame) {
    receiveRelayed(new RelayedFrame(frame, WorkerRun.Route.THROUGH_RELAY));
  }

  /** Handles a report from a worker that uses this one as its relay. */
  public void onChildReport(EpochReport report) {
    relay.onReport(report);
  }

  private void applyDesiredState(LeaderSession.Received received) {
    DesiredState desired = received.desired();
    if (received.first()) {
      Set<AttemptId> assigned =
          desired.getRunsList().stream()
              .flatMap(update -> update.getAssignmentsList().stream())
              .map(Assignment::getAttempt)
              .collect(Collectors.toSet());
      runs.values().forEach(run -> run.beginSession(assigned));
    }
    for (RunUpdate update : desired.getRunsList()) {
      WorkerRun run =
          runs.computeIfAbsent(
              update.getDirective().getRun(),
              _ ->
                  new WorkerRun(
                      thread, session, lease, slotCount, heartbeatInterval, this::sendEpochReport));
      run.applyUpdate(
          update, assignment -> new Attempt(assignment, run, thread, attemptPorts, conditions));
    }
    runs.values().removeIf(WorkerRun::isEmpty);
    earlyDirectives.values().removeIf(this::consumeRelayed);
    if (desired.hasTopology()) {
      ports.applyTopology(desired.getTopology());
    }
    // Last, so that a returning worker has dropped its superseded attempts before anything thaws.
    if (desired.hasLeaseStartNanos()) {
      lease.extendFrom(desired.getLeaseStartNanos());
    }
    desired.getClocksList().forEach(this::applyClockUpdate);
  }

  private void applyClockUpdate(ClockUpdate update) {
    WorkerRun run = runs.get(update.getRun());
    if (run != null) {
      run.applyClockUpdate(update);
    } else if (update.hasRound()) {
      session.getNextReport().addClockAnswers(ClockRounds.createAnswer(update));
    }
  }

  private void sendToChild(WorkerId child, CoordinatorFrame frame) {
    if (child.equals(WorkerId.of(incarnation))) {
      // Queued behind the writes to the other children.
      thread.execute(() -> receiveRelayed(new RelayedFrame(frame, WorkerRun.Route.WITH_CHILDREN)));
    } else {
      ports.sendToChild(child, frame);
    }
  }

  private void receiveRelayed(RelayedFrame relayed) {
    if (relayed.frame().getRelayed().getTargetsCount() == 1 && !consumeRelayed(relayed)) {
      earlyDirectives.put(relayed.frame().getRelayed().getDirective().getRun(), relayed);
    }
  }

  /** Applies or discards the directive, or returns false if it has to wait for a direct frame. */
  private boolean consumeRelayed(RelayedFrame relayed) {
    RelayedDirective content = relayed.frame().getRelayed();
    RelayTarget target = content.getTargets(0);
    if (!session.isCurrent(relayed.frame().getTerm(), target.getSession())) {
      return true;
    }
    if (!session.hasReceived(target.getAfterSequence())) {
      return false;
    }
    WorkerRun run = runs.get(content.getDirective().getRun());
    if (run != null) {
      run.applyRelayed(content.getDirective(), relayed.route());
    }
    return true;
  }

  private void sendEpochReport(WorkerRun.Route route, EpochReport.Builder builder) {
    EpochReport report = builder.setWorker(incarnation).setRevision(++lastReportRevision).build();
    switch (route) {
      case DIRECT -> session.getNextReport().addEpochs(report);
      case THROUGH_RELAY -> ports.sendToRelay(report);
      case WITH_CHILDREN -> relay.onReport(report);
    }
  }
}
