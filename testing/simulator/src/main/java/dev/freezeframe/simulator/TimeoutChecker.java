package dev.freezeframe.simulator;

import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.worker.channel.endpoint.Reply;
import dev.freezeframe.worker.channel.endpoint.Request;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Checks that one attempt's timeouts are not false: while a sender is cut off, the timeouts that
 * expire and the time between them add up to no more than the clock's resolution.
 */
final class TimeoutChecker {
  /** A poll's allowance, the longest round that is not slow, and drift. */
  private static final Duration RESOLUTION =
      ClusterShape.FENCE_TIMEOUT.multipliedBy(3).dividedBy(10);

  private record Exposure(long outageStartNanos, long nanos) {}

  private final Simulation simulation;
  private final SimulatedAttempt receiver;
  private final Map<AttemptId, Exposure> exposuresBySender = new HashMap<>();
  private long callStartNanos;
  private boolean isStepping;
  private int expiredCount;
  private int expiredCountAtLastMessage;

  /** When a call last timed out, plus the length of later calls, if the gate has stayed open. */
  private OptionalLong lastTimeoutNanos = OptionalLong.empty();

  TimeoutChecker(Simulation simulation, SimulatedAttempt receiver) {
    this.simulation = simulation;
    this.receiver = receiver;
  }

  int getExpiredCount() {
    return expiredCount;
  }

  int getExpiredCountAtLastMessage() {
    return expiredCountAtLastMessage;
  }

  void onGateOpened(boolean stepping) {
    isStepping = stepping;
    lastTimeoutNanos = OptionalLong.empty();
  }

  void onGateClosed() {
    lastTimeoutNanos = OptionalLong.empty();
  }

  void onCallStarted() {
    callStartNanos = simulation.events.getNanoTime();
  }

  void onOtherReply(Reply reply) {
    if (reply instanceof Reply.Messages) {
      expiredCountAtLastMessage = expiredCount;
    }
    // The call may have been held, but the time around it counts.
    long callNanos = simulation.events.getNanoTime() - callStartNanos;
    lastTimeoutNanos = lastTimeoutNanos.stream().map(nanos -> nanos + callNanos).findAny();
  }

  void checkTimeout(Request.Receive receive) {
    if (isStepping || !simulation.state.isCurrent(receiver.id)) {
      return;
    }
    expiredCount++;
    simulation.countEvent("timeouts expired");
    String run = receiver.id.getRun();
    for (int task : simulation.state.getGraph(run).getSenders(receiver.id.getTask())) {
      AttemptId id = simulation.state.getCurrentAttempt(run, task);
      simulation
          .checker
          .findAttempt(id)
          .filter(_ -> simulation.state.getTask(id).getPhase() == TaskState.Phase.ASSIGNED)
          .filter(sender -> !sender.history.succeeded)
          .filter(sender -> !sender.history.closedReceivers.contains(receiver.id.getTask()))
          .ifPresent(sender -> checkSender(sender, receive.timeoutNanos().orElseThrow()));
    }
    lastTimeoutNanos = OptionalLong.of(simulation.events.getNanoTime());
  }

  private void checkSender(SimulatedAttempt sender, long timeoutNanos) {
    long startNanos = receiver.findOutageStartNanos(sender).orElse(Long.MAX_VALUE);
    if (startNanos > callStartNanos) {
      return;
    }
    Exposure earlier = exposuresBySender.get(sender.id);
    long nanos =
        (earlier != null && earlier.outageStartNanos() == startNanos ? earlier.nanos() : 0)
            + (callStartNanos - Math.max(startNanos, lastTimeoutNanos.orElse(callStartNanos)))
            + timeoutNanos;
    exposuresBySender.put(sender.id, new Exposure(startNanos, nanos));
    Property.NO_FALSE_TIMEOUT.check(
        nanos <= RESOLUTION.toNanos(),
        () ->
            "%s has seen timeouts for %d ms while %s was cut off"
                .formatted(receiver, Duration.ofNanos(nanos).toMillis(), sender));
  }
}
