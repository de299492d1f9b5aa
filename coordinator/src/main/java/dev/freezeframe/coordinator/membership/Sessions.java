package dev.freezeframe.coordinator.membership;

import com.google.protobuf.ByteString;
import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.Proposals;
import dev.freezeframe.protocol.Assignment;
import dev.freezeframe.protocol.CoordinatorFrame;
import dev.freezeframe.protocol.DesiredState;
import dev.freezeframe.protocol.EpochReport;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.LeaseRequest;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.RelayedDirective;
import dev.freezeframe.protocol.SessionRequest;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerFrame;
import dev.freezeframe.protocol.WorkerHello;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * The leader's sessions with workers. It turns frames that may be lost, repeated or late into
 * gapless sequences, and answers any gap with a new session, which starts with a full exchange.
 *
 * <p>The leader chooses session IDs, and only the newest offer can be accepted. A delayed hello
 * from a dead incarnation therefore cannot displace its successor.
 */
public final class Sessions {
  /** Reached only by a worker whose receivers have tens of thousands of senders. */
  private static final int MAX_FRAGMENT_BYTES = 1 << 20;

  private final long term;
  private final ClusterState cluster;
  private final Proposals proposals;
  private final BiConsumer<WorkerId, CoordinatorFrame> network;
  private final Consumer<Consumer<Boolean>> quorum;
  private final List<SessionListener> listeners = new ArrayList<>();
  private final Map<WorkerId, WorkerSession> sessions = new HashMap<>();

  /** The workers with a proposed {@code worker_joined}, which {@link #mayJoin} cannot see yet. */
  private final Set<WorkerId> joiningWorkers = new HashSet<>();

  private long lastSessionId;

  public Sessions(
      long term,
      ClusterState cluster,
      Proposals proposals,
      BiConsumer<WorkerId, CoordinatorFrame> network,
      Consumer<Consumer<Boolean>> quorum) {
    this.quorum = quorum;
    this.term = term;
    this.cluster = cluster;
    this.proposals = proposals;
    this.network = network;
  }

  public void addListener(SessionListener listener) {
    listeners.add(listener);
  }

  public Optional<WorkerSession> findEstablished(WorkerId worker) {
    return Optional.ofNullable(sessions.get(worker)).filter(WorkerSession::isEstablished);
  }

  /** Ends the worker's session, if any, and offers a new one. */
  public void offerSession(WorkerId worker) {
    endSession(worker);
    WorkerSession session = new WorkerSession(worker, ++lastSessionId);
    sessions.put(worker, session);
    sendOffer(session);
  }

  public void endSession(WorkerId worker) {
    WorkerSession session = sessions.remove(worker);
    if (session != null) {
      boolean wasEstablished = session.isEstablished();
      session.state = WorkerSession.State.ENDED;
      if (wasEstablished) {
        listeners.forEach(listener -> listener.onSessionEnded(session));
      }
    }
  }

  public void sendDesiredState(WorkerSession session, DesiredState.Builder desired) {
    if (desired.build().getSerializedSize() <= MAX_FRAGMENT_BYTES) {
      sendSequenced(session, desired);
      return;
    }
    ByteString bytes = desired.build().toByteString();
    for (int start = 0; start < bytes.size(); start += MAX_FRAGMENT_BYTES) {
      int end = Math.min(bytes.size(), start + MAX_FRAGMENT_BYTES);
      sendSequenced(
          session,
          DesiredState.newBuilder()
              .setFragment(bytes.substring(start, end))
              .setMoreFragments(end < bytes.size()));
    }
  }

  private void sendSequenced(WorkerSession session, DesiredState.Builder desired) {
    desired
        .setSession(session.getId())
        .setIncarnationNonce(session.incarnation.getNonce())
        .setSequence(++session.sentSequence);
    network.accept(
        session.getWorker(),
        CoordinatorFrame.newBuilder().setTerm(term).setDesired(desired).build());
  }

  public void sendToRelay(WorkerId relay, RelayedDirective.Builder relayed) {
    network.accept(relay, CoordinatorFrame.newBuilder().setTerm(term).setRelayed(relayed).build());
  }

  private void sendOffer(WorkerSession session) {
    if (session.state == WorkerSession.State.OFFERED) {
      network.accept(
          session.getWorker(),
          CoordinatorFrame.newBuilder().setTerm(term).setOfferedSession(session.getId()).build());
    }
  }

  /** Handles a frame from the connection that {@code worker} has authenticated. */
  public void onFrame(WorkerId worker, WorkerFrame frame) {
    if (frame.hasExitedIncarnation()) {
      onExit(worker, frame.getExitedIncarnation());
      return;
    }
    WorkerSession session = sessions.get(worker);
    if (session == null) {
      offerSession(worker);
      return;
    }
    switch (frame.getKindCase()) {
      case SESSION_REQUEST -> onSessionRequest(session, frame.getSessionRequest());
      case HELLO -> onHello(session, frame.getHello());
      case REPORT -> onReport(session, frame.getReport());
      case RELAYED -> frame.getRelayed().getReportsList().forEach(this::publishEpochReport);
      case EXITED_INCARNATION, KIND_NOT_SET -> offerSession(worker);
    }
  }

  public Set<WorkerId> listLeavingWorkers() {
    return sessions.values().stream()
        .filter(WorkerSession::isLeaving)
        .map(WorkerSession::getWorker)
        .collect(Collectors.toUnmodifiableSet());
  }

  /** Tells a leaving worker that it may exit. */
  public void releaseWorker(Incarnation incarnation) {
    network.accept(
        WorkerId.of(incarnation),
        CoordinatorFrame.newBuilder()
            .setTerm(term)
            .setReleasedIncarnation(incarnation.getNonce())
            .build());
  }

  private void onExit(WorkerId worker, long nonce) {
    Incarnation incarnation =
        Incarnation.newBuilder().setWorker(worker.value()).setNonce(nonce).build();
    if (cluster.isCurrent(incarnation)) {
      offerSession(worker);
      proposals.propose(LogRecord.newBuilder().setWorkerExited(incarnation));
    }
  }

  private void onSessionRequest(WorkerSession session, SessionRequest request) {
    if (request.getLastTerm() > term
        || (request.getLastTerm() == term && request.getLastSession() > session.getId())) {
      reportRestoredLog(session.getWorker(), request.getIncarnationNonce());
    }
    boolean abandoned = isCurrent(session, request.getLastTerm(), request.getLastSession());
    if (abandoned || isFromOtherIncarnation(session, request.getIncarnationNonce())) {
      offerSession(session.getWorker());
    } else {
      sendOffer(session);
    }
  }

  /** A worker that knows of a later session has otherwise only found a deposed leader. */
  private void reportRestoredLog(WorkerId worker, long incarnationNonce) {
    quorum.accept(
        confirmed -> {
          if (confirmed) {
            network.accept(
                worker,
                CoordinatorFrame.newBuilder()
                    .setTerm(term)
                    .setOutdatedIncarnation(incarnationNonce)
                    .build());
          }
        });
  }

  private void onHello(WorkerSession session, WorkerHello hello) {
    WorkerDescriptor registration = hello.getRegistration();
    if (!isCurrent(session, hello.getTerm(), hello.getSession())) {
      sendOffer(session);
    } else if (isFromOtherIncarnation(session, registration.getIncarnation().getNonce())) {
      offerSession(session.getWorker());
    } else if (session.sentSequence > 0) {
      // If the first frame was lost, this one shows the gap. It must never be the first itself,
      // which states everything.

      sendDesiredState(session, DesiredState.newBuilder());
    } else if (session.state == WorkerSession.State.OFFERED
        && !mayJoin(session.getWorker(), registration)) {
      listeners.forEach(listener -> listener.onJoinDeferred(session.getWorker()));
    } else if (session.state == WorkerSession.State.OFFERED) {
      session.state = WorkerSession.State.JOINING;
      session.incarnation = registration.getIncarnation();
      session.initialAppliedBatch = hello.getAppliedBatch();
      joiningWorkers.add(session.getWorker());
      // Committed even if nothing changes, which orders the session after a fence in flight.
      proposals.propose(
          LogRecord.newBuilder().setWorkerJoined(registration),
          () -> establishSession(session, hello.getLeaseRequest()));
    }
  }

  /**
   * A new incarnation vouches that its predecessor's tasks are gone, which it can only do from the
   * same installation. From any other, such as a copy of the directory or a rebooted machine, it
   * waits until the predecessor is fenced.
   */
  private boolean mayJoin(WorkerId worker, WorkerDescriptor registration) {
    return WorkerId.of(registration.getIncarnation()).equals(worker)
        && WorkerId.of(registration.getAddress()).equals(worker)
        && !joiningWorkers.contains(worker)
        && !isReplacedWithAttempts(registration.getIncarnation())
        && cluster
            .findWorker(worker)
            .map(
                known ->
                    known.getFenced() || isSameInstallation(known.getRegistration(), registration))
            .orElse(true);
  }

  /**
   * A paused run counts the attempts of a replaced incarnation as lost, and can be frozen without
   * them. They must never execute again, so that incarnation waits until they are superseded.
   */
  private boolean isReplacedWithAttempts(Incarnation incarnation) {
    return !cluster.isCurrent(incarnation)
        && cluster.getActiveRuns().stream()
            .flatMap(run -> run.getPlacements(WorkerId.of(incarnation)).values().stream())
            .anyMatch(
                placement ->
                    placement.disposition() == Assignment.Disposition.EXECUTE
                        && placement.incarnation().equals(incarnation));
  }

  private static boolean isSameInstallation(WorkerDescriptor known, WorkerDescriptor joining) {
    return known.getInstallationId().equals(joining.getInstallationId())
        && known.getAddress().getMachine().equals(joining.getAddress().getMachine());
  }

  private void establishSession(WorkerSession session, LeaseRequest leaseRequest) {
    joiningWorkers.remove(session.getWorker());
    if (session.state == WorkerSession.State.JOINING) {
      session.state = WorkerSession.State.ESTABLISHED;
      session.leaving = leaseRequest.getLeaving();
      listeners.forEach(listener -> listener.onSessionEstablished(session));
      listeners.forEach(listener -> listener.onLeaseRequested(session, leaseRequest));
    }
  }

  private void onReport(WorkerSession session, WorkerReport report) {
    if (!isCurrent(session, report.getTerm(), report.getSession()) || !session.isEstablished()) {
      sendOffer(session);
    } else if (report.getSequence() > session.receivedSequence + 1) {
      offerSession(session.getWorker());
    } else if (report.getSequence() == session.receivedSequence + 1) {
      session.receivedSequence++;
      if (report.getLeaseRequest().getLeaving() && !session.leaving) {
        session.leaving = true;
        listeners.forEach(listener -> listener.onLeaving(session));
      }
      if (report.hasLeaseRequest()) {
        listeners.forEach(listener -> listener.onLeaseRequested(session, report.getLeaseRequest()));
      }
      // Hits are proposed first, so a frozen report lists those that came with the
      // acknowledgements.
      listeners.forEach(listener -> listener.onReport(session, report));
      report.getEpochsList().forEach(this::publishEpochReport);
    }
  }

  private void publishEpochReport(EpochReport report) {
    listeners.forEach(listener -> listener.onEpochReport(report));
  }

  private boolean isCurrent(WorkerSession session, long frameTerm, long frameSession) {
    return frameTerm == term && frameSession == session.getId();
  }

  private static boolean isFromOtherIncarnation(WorkerSession session, long nonce) {
    return session.state != WorkerSession.State.OFFERED && session.incarnation.getNonce() != nonce;
  }
}
