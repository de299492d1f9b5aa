package dev.freezeframe.worker.channel.endpoint;

import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.worker.attempt.Stopwatch;
import dev.freezeframe.worker.attempt.TaskEndpoint;
import dev.freezeframe.worker.attempt.TaskEndpoint.Gate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Holds the calls of one attempt, and executes each as soon as the gate and its channels allow. */
final class CallDispatcher {
  /** Short, so that a stall of the worker during a receive makes a timer fire late. */
  private static final long MAX_TIMER_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long MIN_STALL_NANOS = Duration.ofMillis(500).toNanos();

  private static final Duration POSTPONEMENT_INTERVAL = Duration.ofMillis(10);

  /** How long a step waits for a message from a sender that does not answer. */
  private static final long STEP_FETCH_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

  private static final long STEP_POLL_NANOS = Duration.ofMillis(20).toNanos();

  private enum GateState {
    OPEN,
    /** Sends and variables take effect, so that a cooperative task can reach a safepoint. */
    CLOSED,
    /** A cut is recorded, and no call takes effect. */
    SUSPENDED
  }

  private enum Hold {
    UNREPORTED,
    HELD,
    RELEASED
  }

  private static final class Call {
    final TaskConnection connection;
    final Request request;
    final Epoch startEpoch;
    long startTimeoutNanos;
    long stepWaitStartNanos;
    Hold hold = Hold.UNREPORTED;

    /** When the timeout expired, if that is not reported yet. */
    OptionalLong expiryNanos = OptionalLong.empty();

    Call(TaskConnection connection, Request request, Epoch startEpoch, long startTimeoutNanos) {
      this.connection = connection;
      this.request = request;
      this.startEpoch = startEpoch;
      this.startTimeoutNanos = startTimeoutNanos;
    }
  }

  private final WorkerContext context;
  private final Inbox inbox;
  private final Outbox outbox;
  private final Variables variables;
  private final TaskEndpoint.Listener listener;
  private final Stopwatch openTime;
  private final Stopwatch receiveWaitTime;

  /** Runs while the gate is open and {@link #isAwaitingMessage}. */
  private final Stopwatch awaitingTime;

  /** Runs while the gate is open and {@link #isSenderHeld} is false. */
  private final Stopwatch timeoutTime;

  /** Runs while the gate is open and {@link #isSenderHeld}, except in a step, which freezes all. */
  private final Stopwatch frozenSenderTime;

  private final FreezeNotices freezeNotices;
  private final SenderReachability reachability;

  private final Set<TaskConnection> connections = new HashSet<>();

  /** The group ID of each cooperative connection that has one. */
  private final Map<TaskConnection, OptionalLong> cooperativeConnections = new HashMap<>();

  private final Map<TaskConnection, Call> calls = new LinkedHashMap<>();
  private Gate gate = new Gate(Epoch.ZERO, Set.of(), false);
  private GateState gateState = GateState.CLOSED;
  private int receiveCount;
  private boolean stepBlockReported;
  private boolean isPolling;
  private boolean callHeld;
  private boolean upstreamDelayed;
  private boolean commitOverdue;
  private boolean hasConfirmedTimeout;
  private boolean hasUnconfirmedTimeout;

  /** The value of {@link #frozenSenderTime} at the last message or confirmed timeout. */
  private long confirmedHeldNanos;

  /** The nearest sender's distance in the current hold. Own notices return with at least 2 more. */
  private int minHoldDistance = Integer.MAX_VALUE;

  private boolean discarding;
  private boolean postponing;
  private OptionalLong timerDueNanos = OptionalLong.empty();

  CallDispatcher(
      WorkerContext context,
      Inbox inbox,
      Outbox outbox,
      Variables variables,
      TaskEndpoint.Listener listener) {
    this.context = context;
    this.inbox = inbox;
    this.outbox = outbox;
    this.variables = variables;
    this.listener = listener;
    this.openTime = new Stopwatch(context::getNanoTime);
    this.timeoutTime = new Stopwatch(openTime::getElapsedNanos);
    this.frozenSenderTime = new Stopwatch(openTime::getElapsedNanos);
    this.reachability =
        new SenderReachability(
            context, inbox, this::isReceiving, this::excludeSilence, this::dispatchCalls);
    this.freezeNotices =
        new FreezeNotices(
            context, () -> commitOverdue ? OptionalInt.of(0) : findNearestSenderDistance(), outbox);
    this.receiveWaitTime = new Stopwatch(openTime::getElapsedNanos);
    this.awaitingTime = new Stopwatch(openTime::getElapsedNanos);
  }

  void openGate(Gate newGate) {
    stepBlockReported &= newGate.epoch().equals(gate.epoch());
    if (!newGate.epoch().equals(gate.epoch())) {
      calls.values().forEach(call -> call.stepWaitStartNanos = openTime.getElapsedNanos());
    }
    gate = newGate;
    gateState = GateState.OPEN;
    openTime.setRunning(true);
    freezeNotices.onGateOpened();
    inbox.getFrozenSenders().setGateOpen(true);
    reachability.setEnabled(!gate.stepping());
    inbox.setEpoch(gate.epoch());
    dispatchCalls();
  }

  void closeGate() {
    if (gateState == GateState.OPEN) {
      gateState = GateState.CLOSED;
      openTime.setRunning(false);
      inbox.getFrozenSenders().setGateOpen(false);
      reachability.setEnabled(false);
      freezeNotices.onGateClosed();
      updateHoldSampling();
      reportHeldCalls();
    }
  }

  /**
   * Returns whether a sender is silent because of a pause or a fault, and not of its own accord.
   */
  private boolean isSenderHeld() {
    return upstreamDelayed || findNearestSenderDistance().isPresent();
  }

  private OptionalInt findNearestSenderDistance() {
    return reachability.isUnreachable()
        ? OptionalInt.of(0)
        : inbox.getFrozenSenders().findNearestDistance();
  }

  private void updateHoldSampling() {
    if (hasConfirmedTimeout && gateState == GateState.OPEN && !gate.stepping() && isSenderHeld()) {
      minHoldDistance =
          Math.min(minHoldDistance, findNearestSenderDistance().orElse(minHoldDistance));
      inbox.getUnconfirmedPolls().startSampling(reachability::isUnreachable, this::listHeldSenders);
    } else {
      minHoldDistance = Integer.MAX_VALUE;
      inbox.getUnconfirmedPolls().stopSampling();
    }
  }

  /** The leader does not say which sender it holds, so that counts for those without a worker. */
  private List<Integer> listHeldSenders() {
    return inbox.listOpenSenders(
        puller ->
            (upstreamDelayed && puller.isSenderUnassigned())
                || inbox.getFrozenSenders().isFrozenWithin(puller, minHoldDistance + 1L)
                || reachability.isUnreachable(puller));
  }

  /** See {@link TaskEndpoint#setUpstreamDelayed}. */
  void setUpstreamDelayed(boolean delayed) {
    if (delayed != upstreamDelayed) {
      upstreamDelayed = delayed;
      dispatchCalls();
    }
  }

  /** See {@link TaskEndpoint#setCommitOverdue}. */
  void setCommitOverdue(boolean overdue) {
    commitOverdue = overdue;
    freezeNotices.updateRelayedNotice();
  }

  /** See {@link TaskEndpoint#closeChannelsBeforeCommit}. */
  boolean closeChannelsBeforeCommit() {
    return gateState == GateState.OPEN && outbox.closeChannelsBeforeCommit(gate.epoch());
  }

  void setStoppedByDebugger(boolean stopped) {
    freezeNotices.setStoppedByDebugger(stopped);
    listener.onDelayChanged();
  }

  private void reportHeldCalls() {
    boolean held =
        gateState == GateState.OPEN
            ? receiveCount > 0 && (isSenderHeld() || hasExpiredCall())
            : calls.values().stream().anyMatch(call -> call.request.isGated());
    if (held != callHeld) {
      callHeld = held;
      listener.onCallHeld(held);
    }
  }

  private boolean hasExpiredCall() {
    for (Call call : calls.values()) {
      if (call.expiryNanos.isPresent()) {
        return true;
      }
    }
    return false;
  }

  void stopMonitoring() {
    reachability.setEnabled(false);
    hasConfirmedTimeout = false;
    updateHoldSampling();
  }

  void suspendCalls() {
    closeGate();
    gateState = GateState.SUSPENDED;
  }

  void addCall(TaskConnection connection, Request request) {
    if ((request instanceof Request.Connect) == connections.contains(connection)) {
      connection.sendReply(
          new Reply.Refusal("CONNECT must be the first request of a connection, and only that"));
      return;
    }
    Call call = new Call(connection, request, gate.epoch(), timeoutTime.getElapsedNanos());
    call.stepWaitStartNanos = openTime.getElapsedNanos();
    calls.put(connection, call);
    if (request instanceof Request.Receive) {
      receiveCount++;
    }
    dispatchCall(call);
    updateWaitTimes();
    reportHeldCalls();
  }

  void removeConnection(TaskConnection connection) {
    connections.remove(connection);
    cooperativeConnections.remove(connection);
    removeCall(connection);
  }

  void removeAllConnections() {
    connections.clear();
    cooperativeConnections.clear();
    List.copyOf(calls.keySet()).forEach(this::removeCall);
  }

  /** Executes every call that can complete now, oldest first. */
  void dispatchCalls() {
    timeoutTime.setRunning(!isSenderHeld());
    frozenSenderTime.setRunning(isSenderHeld() && !gate.stepping());
    freezeNotices.updateRelayedNotice();
    updateHoldSampling();
    for (TaskConnection connection : List.copyOf(calls.keySet())) {
      // A listener that releases a safepoint at once has already dispatched the later calls.
      Call call = calls.get(connection);
      if (call != null) {
        dispatchCall(call);
      }
    }
    reportHeldCalls();
  }

  /**
   * Returns whether every cooperative connection, or another of its group, is in a call that the
   * gate holds.
   */
  boolean isAtSafepoint() {
    Set<TaskConnection> heldConnections = new HashSet<>();
    Set<Long> heldGroupIds = new HashSet<>();
    for (Call call : calls.values()) {
      if (call.request.isGated()) {
        heldConnections.add(call.connection);
        OptionalLong groupId =
            call.request instanceof Request.Connect connect
                ? connect.groupId()
                : cooperativeConnections.getOrDefault(call.connection, OptionalLong.empty());
        if (groupId.isPresent()) {
          heldGroupIds.add(groupId.getAsLong());
        }
      }
    }
    for (Map.Entry<TaskConnection, OptionalLong> entry : cooperativeConnections.entrySet()) {
      OptionalLong groupId = entry.getValue();
      if (groupId.isPresent()
          ? !heldGroupIds.contains(groupId.getAsLong())
          : !heldConnections.contains(entry.getKey())) {
        return false;
      }
    }
    return true;
  }

  List<String> describeWaitingCalls() {
    List<String> descriptions = new ArrayList<>();
    for (Call call : calls.values()) {
      if (call.request instanceof Request.Safepoint safepoint) {
        descriptions.add("safepoint:".concat(safepoint.label()));
      } else if (call.request.isGated()) {
        descriptions.add(call.request instanceof Request.Receive ? "receive" : "connect");
      }
    }
    return descriptions;
  }

  void restartReceiveTimeouts() {
    calls.values().forEach(call -> call.startTimeoutNanos = timeoutTime.getElapsedNanos());
  }

  long getReceiveWaitNanos() {
    return receiveWaitTime.getElapsedNanos();
  }

  /** A task that hangs outside the task API has to time out, since a sender may need its slot. */
  long getFrozenSenderNanos() {
    return Math.min(frozenSenderTime.getElapsedNanos(), awaitingTime.getElapsedNanos());
  }

  boolean isAwaitingMessage() {
    return isReceiving() || isPolling;
  }

  /** Ignores {@link #upstreamDelayed}, which would otherwise sustain itself on a cycle. */
  boolean awaitsHeldSender() {
    return freezeNotices.isStoppedByDebugger()
        || (gateState == GateState.OPEN
            && !gate.stepping()
            && isAwaitingMessage()
            && findNearestSenderDistance().isPresent());
  }

  boolean isReceiving() {
    return receiveCount > 0;
  }

  boolean hasUnconfirmedTimeout() {
    return hasUnconfirmedTimeout || inbox.getUnconfirmedPolls().hasUnconfirmedSender();
  }

  boolean isPolling() {
    return isPolling;
  }

  /** See {@link TaskEndpoint#beginDiscard}. */
  void beginDiscard() {
    discarding = true;
    outbox.withholdMessages();
  }

  /** A cooperative task that is to be killed can still send, so that it reaches a safepoint. */
  private boolean tryAdmitSend() {
    if (!discarding && !listener.tryBeginSend()) {
      beginDiscard();
    }
    if (discarding) {
      return !cooperativeConnections.isEmpty();
    }
    if (listener.isDisturbed() || inbox.hasConsumedDisturbedSender()) {
      outbox.markDisturbed();
    }
    return true;
  }

  private boolean tryPostponeCalls() {
    if (!listener.mustPostponeCalls()) {
      return false;
    }
    if (!postponing) {
      postponing = true;
      context.scheduleLocked(
          POSTPONEMENT_INTERVAL,
          () -> {
            postponing = false;
            dispatchCalls();
          });
    }
    return true;
  }

  private void dispatchCall(Call call) {
    boolean permitted =
        call.request.isGated()
            ? gateState == GateState.OPEN && !discarding
            : gateState != GateState.SUSPENDED;
    Reply reply = permitted && !tryPostponeCalls() ? executeCall(call) : null;
    if (reply != null) {
      if (call.request instanceof Request.Receive) {
        isPolling = reply == Reply.Status.TIMEOUT;
        if (!isPolling) {
          hasUnconfirmedTimeout = false;
          confirmedHeldNanos = frozenSenderTime.getElapsedNanos();
        }
      }
      removeCall(call.connection);
      call.connection.sendReply(reply);
    }
  }

  private void removeCall(TaskConnection connection) {
    Call call = calls.remove(connection);
    if (call != null && call.request instanceof Request.Receive) {
      receiveCount--;
      updateWaitTimes();
    }
  }

  private void updateWaitTimes() {
    receiveWaitTime.setRunning(isReceiving());
    awaitingTime.setRunning(isAwaitingMessage());
  }

  /** Returns the reply, or null if the call has had no effect yet and keeps waiting. */
  private @Nullable Reply executeCall(Call call) {
    return switch (call.request) {
      case Request.Connect connect -> executeConnect(call.connection, connect);
      case Request.Receive receive -> executeReceive(call, receive);
      case Request.Safepoint safepoint -> executeSafepoint(call, safepoint.label());
      case Request.Send send ->
          outbox.isFull() || !tryAdmitSend() ? null : outbox.sendMessages(send, gate.epoch());
      case Request.CloseChannel close ->
          tryAdmitSend() ? outbox.closeChannel(close.receiver(), gate.epoch()) : null;
      case Request.SetState state -> variables.setValue(state.name(), state.json());
    };
  }

  private Reply executeConnect(TaskConnection connection, Request.Connect connect) {
    connections.add(connection);
    if (connect.cooperative()) {
      cooperativeConnections.put(connection, connect.groupId());
    }
    return Reply.Status.OK;
  }

  private @Nullable Reply executeReceive(Call call, Request.Receive receive) {
    if (!context.hasLease()) {
      return null;
    }
    if (isSenderHeld() && !gate.stepping() && listener.isDiscardPending()) {
      // A reply would end this attempt, and the same hold would then disturb the next one.
      return null;
    }
    List<Reply.Message> messages = inbox.takeMessages(receive.maxCount());
    if (!messages.isEmpty()) {
      return new Reply.Messages(messages);
    }
    if (inbox.takeEndOfStream()) {
      return Reply.Status.END_OF_STREAM;
    }
    if (receive.timeoutNanos().isPresent()) {
      long waitedNanos = timeoutTime.getElapsedNanos() - call.startTimeoutNanos;
      long remainingNanos = receive.timeoutNanos().getAsLong() - waitedNanos;
      if (remainingNanos > 0) {
        call.expiryNanos = OptionalLong.empty();
        if (!isSenderHeld()) {
          armTimer(Math.min(remainingNanos, MAX_TIMER_NANOS));
        }
      } else if (tryExpireCall(call, receive.timeoutNanos().getAsLong() == 0)) {
        if (inbox.recordExpiredWait()) {
          listener.onWaitExpired();
        }
        return Reply.Status.TIMEOUT;
      }
    }
    reachability.startMonitoring();
    if (gate.stepping() && !stepBlockReported) {
      reportStepBlockIfDue(call);
    }
    return null;
  }

  /** A receive blocks only if no message is in flight, or if none of them can be fetched. */
  private void reportStepBlockIfDue(Call call) {
    long waitedNanos = openTime.getElapsedNanos() - call.stepWaitStartNanos;
    if (inbox.mayHaveBacklog() && waitedNanos < STEP_FETCH_TIMEOUT_NANOS) {
      armTimer(STEP_POLL_NANOS);
    } else {
      stepBlockReported = true;
      listener.onStepBlocked(gate.epoch());
    }
  }

  /**
   * Returns whether a call whose time is up may report that. It has to wait until the senders are
   * known to have been able to send, and for messages that are known to be saved, unless it is a
   * repeated poll, whose task may have other work.
   */
  private boolean tryExpireCall(Call call, boolean isPoll) {
    if (gate.stepping()) {
      return isPoll;
    }
    if (isPoll && hasConfirmedTimeout) {
      reachability.startMonitoring();
      hasUnconfirmedTimeout |=
          reachability.isUnreachable()
              || frozenSenderTime.getElapsedNanos() - confirmedHeldNanos
                  > UnconfirmedPolls.MAX_HOLD_NANOS;
      inbox.getUnconfirmedPolls().recordEmptyPoll();
      return true;
    }
    if (isSenderHeld() || inbox.awaitsSavedMessages()) {
      call.expiryNanos = OptionalLong.empty();
      return false;
    }
    if (call.expiryNanos.isEmpty()) {
      call.expiryNanos = OptionalLong.of(context.getNanoTime());
    }
    if (!reachability.tryConfirmAt(call.expiryNanos.getAsLong())) {
      return false;
    }
    hasConfirmedTimeout = true;
    inbox.getUnconfirmedPolls().recordConfirmedTimeout();
    confirmedHeldNanos = frozenSenderTime.getElapsedNanos();
    return true;
  }

  private @Nullable Reply executeSafepoint(Call call, String label) {
    boolean watched =
        gate.watchedLabels().contains(label)
            || (gate.stepping() && call.startEpoch.equals(gate.epoch()));
    if (call.hold == Hold.UNREPORTED && watched) {
      call.hold = Hold.HELD;
      listener.onSafepointCalled(label, () -> context.runLocked(() -> releaseSafepoint(call)));
      return null;
    }
    return call.hold == Hold.HELD ? null : Reply.Status.OK;
  }

  private void releaseSafepoint(Call call) {
    call.hold = Hold.RELEASED;
    dispatchCalls();
  }

  private void excludeSilence(long silenceNanos) {
    excludeStall(timeoutTime.getElapsedNanos() - silenceNanos);
  }

  /** A stalled worker has not read the messages that arrived after {@code stallStartNanos}. */
  private void excludeStall(long stallStartNanos) {
    long nowNanos = timeoutTime.getElapsedNanos();
    for (Call call : calls.values()) {
      call.startTimeoutNanos += nowNanos - Math.max(stallStartNanos, call.startTimeoutNanos);
    }
  }

  /** Keeps one timer for the earliest timeout, so a busy receiver does not create one per call. */
  private void armTimer(long delayNanos) {
    long dueNanos = context.getNanoTime() + delayNanos;
    if (timerDueNanos.isPresent() && timerDueNanos.getAsLong() - dueNanos <= 0) {
      return;
    }
    timerDueNanos = OptionalLong.of(dueNanos);
    long armedTimeoutNanos = timeoutTime.getElapsedNanos();
    context.scheduleLocked(
        Duration.ofNanos(delayNanos),
        () -> {
          if (timerDueNanos.equals(OptionalLong.of(dueNanos))) {
            timerDueNanos = OptionalLong.empty();
            if (context.getNanoTime() - dueNanos > MIN_STALL_NANOS) {
              excludeStall(armedTimeoutNanos);
            }
            dispatchCalls();
          }
        });
  }
}
