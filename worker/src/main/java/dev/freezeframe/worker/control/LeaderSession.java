package dev.freezeframe.worker.control;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.freezeframe.protocol.BatchId;
import dev.freezeframe.protocol.CoalescedAction;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.DesiredState;
import dev.freezeframe.protocol.LeaseRequest;
import dev.freezeframe.protocol.SessionRequest;
import dev.freezeframe.protocol.UnreachablePeers;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerFrame;
import dev.freezeframe.protocol.WorkerHello;
import dev.freezeframe.protocol.WorkerReport;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The worker's session with the leader: a gapless sequence of frames in each direction.
 *
 * <p>It goes from NONE to GREETED by answering an offer, and to ESTABLISHED with the first desired
 * state. A gap or a closed connection returns it to NONE, and a newer offer to GREETED.
 */
final class LeaderSession {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderSession.class);

  /** After this many heartbeats without an answer, another replica may be leading. */
  private static final int MAX_UNANSWERED_HEARTBEATS = 2;

  /** Lets several completions, and the assignments that replace them, share one commit. */
  private static final Duration MAX_REPORT_DELAY = Duration.ofMillis(200);

  private enum State {
    NONE,
    GREETED,
    ESTABLISHED
  }

  /** A whole desired state, which states everything if it is the session's first. */
  record Received(DesiredState desired, boolean first) {}

  private final WorkerDescriptor registration;
  private final ControlThread thread;
  private final WorkerPorts ports;
  private final CoalescedAction flush;
  private final CoalescedAction delayedFlush;
  private final Set<String> connectedCoordinators = new LinkedHashSet<>();
  private final WorkerReport.Builder nextReport = WorkerReport.newBuilder();

  private State state = State.NONE;
  private String leader = "";
  private String connectedRelay = "";
  private boolean lowDiskSpace;
  private boolean requestsLease = true;
  private boolean leaving;
  private int withheldCpuPercent;
  private UnreachablePeers unreachablePeers = UnreachablePeers.getDefaultInstance();
  private long term;
  private long id;
  private long sentSequence;
  private long receivedSequence;
  private int unansweredHeartbeatCount;
  private ByteString fragments = ByteString.EMPTY;
  private BatchId appliedBatch = BatchId.getDefaultInstance();

  LeaderSession(WorkerDescriptor registration, ControlThread thread, WorkerPorts ports) {
    this.registration = registration;
    this.thread = thread;
    this.ports = ports;
    this.flush = new CoalescedAction(thread, this::sendReport);
    this.delayedFlush = new CoalescedAction(thread, MAX_REPORT_DELAY, flush::request);
  }

  void onConnected(String coordinator) {
    connectedCoordinators.add(coordinator);
  }

  void onDisconnected(String coordinator) {
    connectedCoordinators.remove(coordinator);
    if (coordinator.equals(leader)) {
      changeState(State.NONE);
    }
  }

  void onOffer(String coordinator, long offeredTerm, long offeredId) {
    if (offeredTerm < term || (offeredTerm == term && offeredId <= id)) {
      return;
    }
    LOGGER
        .atInfo()
        .addKeyValue("leader", coordinator)
        .addKeyValue("term", offeredTerm)
        .log("accepting session {}", offeredId);

    leader = coordinator;
    term = offeredTerm;
    changeState(State.GREETED);
    id = offeredId;
    sentSequence = 0;
    receivedSequence = 0;
    fragments = ByteString.EMPTY;
    unansweredHeartbeatCount = 0;
    ports.setLeader(coordinator);
    sendHello();
  }

  /** Halts the worker, since the restored log reuses the IDs of its runs, attempts and epochs. */
  void onLogRestored(String coordinator, long incarnationNonce) {
    if (incarnationNonce == registration.getIncarnation().getNonce()) {
      throw new IllegalStateException(
          ("the log of leader %s precedes session %d of term %d, so it was restored from a backup;"
                  + " start this worker again")
              .formatted(coordinator, id, term));
    }
  }

  /** Returns the state that {@code desired} completes, if it is the session's next frame. */
  Optional<Received> acceptFrame(long frameTerm, DesiredState desired) {
    if (!isCurrent(frameTerm, desired.getSession()) || desired.getSequence() <= receivedSequence) {
      return Optional.empty();
    }
    if (desired.getSequence() > receivedSequence + 1
        || desired.getIncarnationNonce() != registration.getIncarnation().getNonce()) {
      changeState(State.NONE);
      requestSession(leader);
      return Optional.empty();
    }
    receivedSequence++;
    unansweredHeartbeatCount = 0;
    fragments = fragments.concat(desired.getFragment());
    if (desired.getMoreFragments()) {
      return Optional.empty();
    }
    boolean first = state == State.GREETED;
    changeState(State.ESTABLISHED);
    DesiredState whole = fragments.isEmpty() ? desired : assembleFragments();
    appliedBatch = whole.getAppliedBatch();
    return Optional.of(new Received(whole, first));
  }

  private DesiredState assembleFragments() {
    try {
      return DesiredState.parseFrom(fragments);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(leader + " sent malformed fragments", e);
    } finally {
      fragments = ByteString.EMPTY;
    }
  }

  boolean isCurrent(long frameTerm, long frameSession) {
    return state != State.NONE && frameTerm == term && frameSession == id;
  }

  boolean hasReceived(long sequence) {
    return state == State.ESTABLISHED && receivedSequence >= sequence;
  }

  /** Returns the report that is sent after the events already queued. */
  WorkerReport.Builder getNextReport() {
    flush.request();
    return nextReport;
  }

  /** Returns the report that is sent within {@link #MAX_REPORT_DELAY}. */
  WorkerReport.Builder getDelayedReport() {
    delayedFlush.request();
    return nextReport;
  }

  void sendFrame(WorkerFrame frame) {
    ports.sendToCoordinator(leader, frame);
  }

  void setConnectedRelay(String relay) {
    connectedRelay = relay;
    requestLease();
  }

  void setLowDiskSpace(boolean isLow) {
    lowDiskSpace = isLow;
    requestLease();
  }

  /** The next heartbeat reports it. */
  void setWithheldCpuPercent(int percent) {
    withheldCpuPercent = percent;
  }

  void announceDeparture() {
    leaving = true;
    requestLease();
  }

  /** Returns whether there is a session whose leader has answered a recent heartbeat. */
  boolean isAnswered() {
    return state != State.NONE
        && requestsLease
        && unansweredHeartbeatCount <= MAX_UNANSWERED_HEARTBEATS;
  }

  /** The next heartbeat reports them. */
  void setUnreachablePeers(UnreachablePeers peers) {
    unreachablePeers = peers;
  }

  /** While it is false, the worker neither renews its lease nor accepts a new session. */
  void setRequestsLease(boolean requests) {
    requestsLease = requests;
  }

  private void requestLease() {
    if (requestsLease) {
      getNextReport().setLeaseRequest(createLeaseRequest());
    }
  }

  void sendHeartbeat() {
    if (!requestsLease) {
      return;
    }
    switch (state) {
      case NONE -> {}
      case GREETED -> sendHello();
      case ESTABLISHED -> requestLease();
    }
    if (state == State.NONE || ++unansweredHeartbeatCount > MAX_UNANSWERED_HEARTBEATS) {
      connectedCoordinators.stream()
          .filter(coordinator -> state == State.NONE || !coordinator.equals(leader))
          .forEach(this::requestSession);
    }
  }

  private void requestSession(String coordinator) {
    ports.sendToCoordinator(
        coordinator,
        WorkerFrame.newBuilder()
            .setSessionRequest(
                SessionRequest.newBuilder()
                    .setLastTerm(term)
                    .setLastSession(id)
                    .setIncarnationNonce(registration.getIncarnation().getNonce()))
            .build());
  }

  private void sendHello() {
    if (!requestsLease) {
      return;
    }
    sendFrame(
        WorkerFrame.newBuilder()
            .setHello(
                WorkerHello.newBuilder()
                    .setTerm(term)
                    .setSession(id)
                    .setRegistration(registration)
                    .setAppliedBatch(appliedBatch)
                    .setLeaseRequest(createLeaseRequest()))
            .build());
  }

  private LeaseRequest createLeaseRequest() {
    return LeaseRequest.newBuilder()
        .setSentNanos(thread.getNanoTime())
        .setConnectedRelay(connectedRelay)
        .setLowDiskSpace(lowDiskSpace)
        .setLeaving(leaving)
        .setWithheldCpuPercent(withheldCpuPercent)
        .setUnreachable(unreachablePeers)
        .build();
  }

  private void sendReport() {
    if (state == State.ESTABLISHED) {
      sendFrame(
          WorkerFrame.newBuilder()
              .setReport(nextReport.setTerm(term).setSession(id).setSequence(++sentSequence))
              .build());
    }
    nextReport.clear();
  }

  private void changeState(State nextState) {
    if (LOGGER.isDebugEnabled() && nextState != state) {
      LOGGER.debug(
          "session with leader {} of term {} changes from {} to {}",
          leader,
          term,
          state,
          nextState);
    }
    state = nextState;
  }
}
