package dev.freezeframe.worker.channel.endpoint;

import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.Stopwatch;
import dev.freezeframe.worker.attempt.TaskEndpoint;
import dev.freezeframe.worker.attempt.TaskEndpoint.Gate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Holds the calls of one attempt, and executes each as soon as the gate and its channels allow. */
final class CallDispatcher {
  private static final long MAX_TIMER_NANOS = Duration.ofMinutes(1).toNanos();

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

    /** The task time from which the timeout counts. */
    long startTaskNanos;

    long stepWaitStartNanos;
    Hold hold = Hold.UNREPORTED;

    /** The timeout has passed in task time, and waits for the run's clock. */
    boolean isOverdue;

    Call(TaskConnection connection, Request request, Epoch startEpoch, long startTaskNanos) {
      this.connection = connection;
      this.request = request;
      this.startEpoch = startEpoch;
      this.startTaskNanos = startTaskNanos;
    }
  }

  private final WorkerContext context;
  private final AttemptClock clock;
  private final Inbox inbox;
  private final Outbox outbox;
  private final Variables variables;
  private final TaskEndpoint.Listener listener;
  private final Stopwatch openTime;
  private final Stopwatch receiveWaitTime;

  /** Runs while the gate is open and {@link #isAwaitingMessage}. */
  private final Stopwatch awaitingTime;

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
  private boolean hasReportedTimeout;
  private boolean hasRequestedRound;
  private boolean discarding;
  private boolean postponing;
  private OptionalLong timerDueNanos = OptionalLong.empty();

  CallDispatcher(
      WorkerContext context,
      AttemptClock clock,
      Inbox inbox,
      Outbox outbox,
      Variables variables,
      TaskEndpoint.Listener listener) {
    this.context = context;
    this.clock = clock;
    this.inbox = inbox;
    this.outbox = outbox;
    this.variables = variables;
    this.listener = listener;
    this.openTime = new Stopwatch(context::getNanoTime);
    this.receiveWaitTime = new Stopwatch(openTime::getElapsedNanos);
    this.awaitingTime = new Stopwatch(openTime::getElapsedNanos);
  }

  void openGate(Gate newGate) {
    stepBlockReported &= newGate.epoch().equals(gate.epoch());
    if (newGate.stepping() && !newGate.epoch().equals(gate.epoch())) {
      inbox.findLogEnds();
      calls.values().forEach(call -> call.stepWaitStartNanos = openTime.getElapsedNanos());
    }
    gate = newGate;
    gateState = GateState.OPEN;
    openTime.setRunning(true);
    clock.setGateOpen(!gate.stepping());
    inbox.setEpoch(gate.epoch());
    dispatchCalls();
  }

  void closeGate() {
    if (gateState == GateState.OPEN) {
      gateState = GateState.CLOSED;
      openTime.setRunning(false);
      clock.setGateOpen(false);
      reportHeldCalls();
    }
  }

  void onClockRoundEnded() {
    hasRequestedRound = false;
    if (clock.isWaiting()) {
      dispatchCalls();
    } else {
      reportHeldCalls();
    }
  }

  /** See {@link TaskEndpoint#closeChannelsBeforeCommit}. */
  boolean closeChannelsBeforeCommit() {
    return gateState == GateState.OPEN && outbox.closeChannelsBeforeCommit(gate.epoch());
  }

  /** Stops the task's time while a call waits for the run's clock, and reports a held call. */
  void reportHeldCalls() {
    boolean isReceiveHeld = isReceiving() && isClockHolding();
    boolean wasWaiting = clock.isWaiting();
    clock.setWaiting(isReceiveHeld || (isReceiving() && hasOverdueCall()));
    if (wasWaiting && !clock.isWaiting() && isReceiving()) {
      // The calls have no timers while the task's time stands still.
      armTimer(0);
    }
    boolean held =
        gateState == GateState.OPEN
            ? isReceiveHeld
            : calls.values().stream().anyMatch(call -> call.request.isGated());
    if (held != callHeld) {
      callHeld = held;
      listener.onCallHeld(held);
    }
  }

  private boolean isClockHolding() {
    return !gate.stepping() && clock.isHolding();
  }

  private boolean hasOverdueCall() {
    for (Call call : calls.values()) {
      if (call.isOverdue) {
        return true;
      }
    }
    return false;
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
    Call call = new Call(connection, request, gate.epoch(), clock.getTaskNanos());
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
    reportHeldCalls();
  }

  void removeAllConnections() {
    connections.clear();
    cooperativeConnections.clear();
    List.copyOf(calls.keySet()).forEach(this::removeCall);
  }

  /** Executes every call that can complete now, oldest first. */
  void dispatchCalls() {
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
    clock.discardLead();
    calls.values().forEach(call -> call.startTaskNanos = clock.getTaskNanos());
    dispatchCalls();
  }

  long getReceiveWaitNanos() {
    return receiveWaitTime.getElapsedNanos();
  }

  /** A task that hangs outside the task API has to time out, since a sender may need its slot. */
  long getUnconfirmedWaitNanos() {
    return Math.min(clock.getUnconfirmedNanos(), awaitingTime.getElapsedNanos());
  }

  long getAwaitingNanos() {
    return awaitingTime.getElapsedNanos();
  }

  boolean isAwaitingMessage() {
    return isReceiving() || isPolling;
  }

  boolean isReceiving() {
    return receiveCount > 0;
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
      }
      removeCall(call.connection);
      call.connection.sendReply(reply);
      if (inbox.followsHistory() && isReceiving()) {
        // This call may be the event that a waiting receive had to follow.
        armTimer(0);
      }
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
    if (isClockHolding() && listener.isDiscardPending()) {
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
    if (receive.timeoutNanos().isPresent()
        && tryExpireCall(call, receive.timeoutNanos().getAsLong())) {
      if (inbox.recordExpiredWait()) {
        listener.onWaitExpired();
      }
      return Reply.Status.TIMEOUT;
    }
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
   * Returns whether the call has timed out: its deadline has passed, the run's clock has confirmed
   * that, and no saved message has yet to be fetched. Otherwise arranges the next check.
   */
  private boolean tryExpireCall(Call call, long timeoutNanos) {
    if (gate.stepping()) {
      return timeoutNanos == 0;
    }
    if (!inbox.mayTimeOut()) {
      // The wait for a replayed message does not count.
      call.isOverdue = true;
      return false;
    }
    boolean isRepeatedPoll = timeoutNanos == 0 && hasReportedTimeout;
    long allowanceNanos = clock.getAllowanceNanos(isRepeatedPoll);
    long remainingNanos = timeoutNanos - (clock.getTaskNanos() - call.startTaskNanos);
    call.isOverdue = remainingNanos <= 0;
    if (!call.isOverdue && clock.isWaiting()) {
      return false;
    }
    if (remainingNanos > allowanceNanos / 2) {
      // A longer timer would keep the endpoint in memory long after its attempt has ended.
      armTimer(Math.min(remainingNanos - allowanceNanos / 2, MAX_TIMER_NANOS));
      return false;
    }
    // Asking ahead of the deadline keeps a timeout punctual, and a poll from waiting.
    long deadlineNanos = call.startTaskNanos + timeoutNanos;
    if (!clock.isConfirmedThrough(deadlineNanos - allowanceNanos / 2)) {
      requestRound();
    }
    if (!call.isOverdue) {
      armTimer(remainingNanos);
      return false;
    }
    boolean hasExpired =
        clock.isConfirmedThrough(deadlineNanos - allowanceNanos)
            && (isRepeatedPoll || !inbox.awaitsSavedMessages());
    hasReportedTimeout |= hasExpired;
    return hasExpired;
  }

  private void requestRound() {
    if (!hasRequestedRound && clock.benefitsFromRound()) {
      hasRequestedRound = true;
      listener.onClockRoundNeeded();
    }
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

  /** Keeps one timer for the earliest timeout, so a busy receiver does not create one per call. */
  private void armTimer(long delayNanos) {
    long dueNanos = context.getNanoTime() + delayNanos;
    if (timerDueNanos.isPresent() && timerDueNanos.getAsLong() - dueNanos <= 0) {
      return;
    }
    timerDueNanos = OptionalLong.of(dueNanos);
    context.scheduleLocked(
        Duration.ofNanos(delayNanos),
        () -> {
          if (timerDueNanos.equals(OptionalLong.of(dueNanos))) {
            timerDueNanos = OptionalLong.empty();
            dispatchCalls();
          }
        });
  }
}
