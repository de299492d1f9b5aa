package dev.freezeframe.simulator;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.EndpointState;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.InboundState;
import dev.freezeframe.protocol.OutboundState;
import dev.freezeframe.protocol.PartCopy;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.RunSnapshot;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.worker.channel.endpoint.Reply;
import dev.freezeframe.worker.channel.endpoint.Request;
import java.util.List;
import java.util.stream.IntStream;

/** Records each call of the task API when it takes effect, and checks deliveries and cuts. */
final class MessageChecker {
  private final Simulation simulation;

  MessageChecker(Simulation simulation) {
    this.simulation = simulation;
  }

  void recordCall(SimulatedAttempt attempt, Request request, Reply reply) {
    Epoch epoch = new Epoch(simulation.state.getRun(attempt.id.getRun()).getHeader().getEpoch());
    Property.P2_CONSISTENT_CUT.check(
        !attempt.history.recordedCuts.containsKey(epoch),
        () -> attempt + " completed " + request + " after its cut of epoch " + epoch);
    Property.PROGRESS.check(!(reply instanceof Reply.Refusal), () -> attempt + " got " + reply);
    if (request instanceof Request.Send send) {
      attempt.history.channelEvents.add(
          new AttemptHistory.Sent(Workload.getTaskIndex(send.receiver()), send.payloads().size()));
      attempt
          .history
          .getSentMessages(Workload.getTaskIndex(send.receiver()))
          .addAll(
              send.payloads().stream()
                  .map(
                      payload ->
                          new AttemptHistory.SentMessage(payload, attempt.history.executionEpoch))
                  .toList());
    } else if (request instanceof Request.CloseChannel close) {
      attempt.history.closedReceivers.add(Workload.getTaskIndex(close.receiver()));
      attempt.history.channelEvents.add(
          new AttemptHistory.Closed(Workload.getTaskIndex(close.receiver())));
    } else if (reply instanceof Reply.Messages batch) {
      batch.messages().forEach(message -> checkDelivery(attempt, message));
    } else if (reply == Reply.Status.END_OF_STREAM
        && simulation.state.isCurrent(attempt.id)
        && !attempt.history.hasConsumedEnd()) {
      attempt.history.channelEvents.add(new AttemptHistory.Ended());
      checkEndOfStream(attempt);
    }
    if (reply == Reply.Status.TIMEOUT && request instanceof Request.Receive receive) {
      attempt.timeouts.checkTimeout(receive);
    } else {
      attempt.timeouts.onOtherReply(reply);
    }
    simulation.checker.checkConsumedAttempts(attempt);
  }

  /** Checks that each message of a frozen run counts as either received or in flight. */
  void checkCut(RunSnapshot run) {
    for (int sender = 0; sender < run.getTasksCount(); sender++) {
      for (int receiver : run.getPlan().getTasks(sender).getReceiversList()) {
        if (hasPart(run.getHeader(), sender) && hasPart(run.getHeader(), receiver)) {
          checkChannel(run.getHeader(), sender, receiver);
        }
      }
    }
  }

  /**
   * Checks that the leader's copy of a part, from this or an earlier epoch of the pause, is what
   * the attempt has really sent and received.
   */
  void checkCopy(AttemptId attempt, PartCopy copy) {
    AttemptHistory history = simulation.checker.getHistory(attempt);
    EndpointState counters = copy.getPart().getEndpoint();
    boolean isExact =
        counters.getOutboundList().stream()
                .allMatch(
                    channel ->
                        channel.getSentCount()
                            == history.getSentMessages(channel.getReceiver()).size())
            && counters.getInboundList().stream()
                .allMatch(
                    channel ->
                        channel.getReceivedCount() == history.getReceivedCount(channel.getSender()))
            && copy.getTailsList().stream()
                .allMatch(
                    tail ->
                        history.getSentMessages(tail.getReceiver()).stream()
                            .skip(tail.getFirstSequence() - 1)
                            .map(AttemptHistory.SentMessage::payload)
                            .toList()
                            .equals(tail.getPayloadsList()));
    Property.P2_CONSISTENT_CUT.check(
        isExact,
        () -> "the leader has a wrong copy of the part of " + Identifiers.toBundleId(attempt));
    simulation.countEvent("copies of parts on the leader");
  }

  /** Only a dead attempt lacks one, which {@link PromiseChecker} verifies. */
  private boolean hasPart(RunHeader header, int task) {
    AttemptId attempt = simulation.state.getCurrentAttempt(header.getId(), task);
    return simulation.state.getTask(attempt).getPhase() != TaskState.Phase.ASSIGNED
        || simulation
            .checker
            .getHistory(attempt)
            .recordedCuts
            .containsKey(new Epoch(header.getEpoch()));
  }

  private void checkDelivery(SimulatedAttempt receiver, Reply.Message message) {
    simulation.countEvent("messages delivered");
    AttemptId sender =
        Identifiers.createAttemptId(
            receiver.id.getRun(), Workload.getTaskIndex(message.sender()), message.senderAttempt());
    List<AttemptHistory.SentMessage> sent =
        simulation.checker.getHistory(sender).getSentMessages(receiver.id.getTask());
    int sequence = receiver.history.receivedCounts.merge(sender.getTask(), 1, Integer::sum);
    Property.P4_EXACTLY_ONCE.check(
        message.sequence() == sequence
            && sequence <= sent.size()
            && sent.get(sequence - 1).payload().equals(message.payload()),
        () -> receiver + " got " + message + " as message " + sequence);
    Property.P2_CONSISTENT_CUT.check(
        !sent.get(sequence - 1).epoch().isAfter(receiver.history.executionEpoch),
        () -> receiver + " got " + message + " before the epoch in which it was sent");
    Property.P4_EXACTLY_ONCE.check(
        sequence == 1 || receiver.history.consumedAttempts.contains(sender),
        () -> receiver + " got messages from two attempts of " + message.sender());
    Property.P4_EXACTLY_ONCE.check(
        !simulation.state.isSupersessionComplete(receiver.id),
        () -> "the superseded " + receiver + " got " + message);
    receiver.history.consumedAttempts.add(sender);
    receiver.history.channelEvents.add(
        new AttemptHistory.Received(sender.getTask(), message.payload()));
  }

  private void checkEndOfStream(SimulatedAttempt receiver) {
    int task = receiver.id.getTask();
    for (int senderTask : simulation.state.getGraph(receiver.id.getRun()).getSenders(task)) {
      AttemptId sender = findEndedAttempt(receiver, senderTask);
      Property.P4_EXACTLY_ONCE.check(
          hasEndedFor(sender, receiver),
          () ->
              receiver
                  + " got the end of the stream before the last message of "
                  + Identifiers.toBundleId(sender));
      receiver.history.consumedAttempts.add(sender);
    }
  }

  private void checkChannel(RunHeader header, int senderTask, int receiverTask) {
    AttemptId sender = simulation.state.getCurrentAttempt(header.getId(), senderTask);
    AttemptId receiver = simulation.state.getCurrentAttempt(header.getId(), receiverTask);
    long sentCount =
        getCounters(sender, new Epoch(header.getEpoch())).getOutboundList().stream()
            .filter(channel -> channel.getReceiver() == receiverTask)
            .mapToLong(OutboundState::getSentCount)
            .sum();
    long receivedCount =
        getCounters(receiver, new Epoch(header.getEpoch())).getInboundList().stream()
            .filter(channel -> channel.getSender() == senderTask)
            .mapToLong(InboundState::getReceivedCount)
            .sum();
    List<AttemptHistory.SentMessage> sent = getVisibleHistory(sender).getSentMessages(receiverTask);
    int actualReceivedCount = getVisibleHistory(receiver).getReceivedCount(senderTask);
    Property.P2_CONSISTENT_CUT.check(
        sentCount == sent.size()
            && receivedCount == actualReceivedCount
            && (receivedCount <= sentCount || awaitsReplay(receiver, senderTask)),
        () ->
            "epoch %d of %s has %d sent and %d received from task %d to task %d, but they were %d and %d"
                .formatted(
                    header.getEpoch(),
                    header.getId(),
                    sentCount,
                    receivedCount,
                    senderTask,
                    receiverTask,
                    sent.size(),
                    actualReceivedCount));
    if (receivedCount < sentCount) {
      simulation.countEvent("channels with messages in flight in a cut");
    }
  }

  /** The receiver's worker may have yet to learn of a replay, or of several that were lost. */
  private AttemptId findEndedAttempt(SimulatedAttempt receiver, int senderTask) {
    AttemptId current = simulation.state.getCurrentAttempt(receiver.id.getRun(), senderTask);
    if (!awaitsReplay(receiver.id, senderTask)) {
      return current;
    }
    int firstNumber = simulation.state.getTask(current).getCurrent().getFollowedAttempt();
    List<AttemptId> candidates =
        IntStream.range(firstNumber, current.getNumber())
            .mapToObj(number -> current.toBuilder().setNumber(number).build())
            .toList();
    return candidates.stream()
        .filter(sender -> hasEndedFor(sender, receiver))
        .findFirst()
        .orElse(candidates.getLast());
  }

  private boolean hasEndedFor(AttemptId sender, SimulatedAttempt receiver) {
    AttemptHistory history = simulation.checker.getHistory(sender);
    int task = receiver.id.getTask();
    return (history.succeeded || history.closedReceivers.contains(task))
        && history.getSentMessages(task).size()
            == receiver.history.getReceivedCount(sender.getTask());
  }

  private boolean awaitsReplay(AttemptId receiver, int sender) {
    return TaskStates.findAwaitedReplay(simulation.state.getTask(receiver), sender).isPresent();
  }

  /** Returns the counters that an inspection of the cut reads for a current attempt. */
  private EndpointState getCounters(AttemptId attempt, Epoch epoch) {
    TaskState task = simulation.state.getTask(attempt);
    return task.getPhase() == TaskState.Phase.ASSIGNED
        ? requireNonNull(simulation.checker.getHistory(attempt).recordedCuts.get(epoch))
            .getEndpoint()
        : task.getCurrent().getResult().getEndpoint();
  }

  /** A failed consumer of a superseded attempt stays current, but its messages are undone. */
  private AttemptHistory getVisibleHistory(AttemptId attempt) {
    TaskState task = simulation.state.getTask(attempt);
    return task.getPhase() == TaskState.Phase.FAILED && !task.getCurrent().getResult().hasEndpoint()
        ? new AttemptHistory()
        : simulation.checker.getHistory(attempt);
  }
}
