package dev.freezeframe.coordinator.inspection;

import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.protocol.ChannelEnds;
import dev.freezeframe.protocol.EndpointState;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.InboundState;
import dev.freezeframe.protocol.OutboundState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Joins the counters at the two ends of each channel of a cut. */
final class ChannelTable {
  private record Counters(Map<Integer, Long> sentByReceiver, Map<Integer, Long> receivedBySender) {}

  private final RunCut cut;
  private final Map<Integer, Optional<Counters>> countersByTask = new HashMap<>();

  ChannelTable(RunCut cut) {
    this.cut = cut;
  }

  /** Returns the channels that have at least one end in {@code tasks}, each once. */
  static List<ChannelEnds> listChannels(TaskGraph graph, Set<Integer> tasks) {
    List<ChannelEnds> channels = new ArrayList<>();
    for (int task : tasks) {
      for (int sender : graph.getSenders(task)) {
        if (!tasks.contains(sender)) {
          channels.add(Identifiers.createChannelEnds(sender, task));
        }
      }
      graph
          .getTask(task)
          .getReceiversList()
          .forEach(receiver -> channels.add(Identifiers.createChannelEnds(task, receiver)));
    }
    return channels;
  }

  ChannelState getChannel(ChannelEnds ends) {
    int sender = ends.getSender();
    int receiver = ends.getReceiver();
    Optional<InboundState> stoppedSender = findStoppedSender(sender, receiver);
    if (stoppedSender.isPresent()) {
      InboundState inbound = stoppedSender.get();
      return new ChannelState(
          sender,
          inbound.getSenderAttempt(),
          receiver,
          Optional.empty(),
          Optional.of(inbound.getReceivedCount()),
          Optional.empty());
    }
    Optional<Long> sentCount =
        findCounters(sender).map(counters -> counters.sentByReceiver().getOrDefault(receiver, 0L));
    Optional<Long> receivedCount =
        findCounters(receiver)
            .map(counters -> counters.receivedBySender().getOrDefault(sender, 0L));
    // What the receiver has consumed counts as sent, although the replay may have yet to send it.
    Optional<Long> unrepeatedCount =
        sentCount
            .filter(_ -> awaitsReplay(receiver, sender))
            .flatMap(sent -> receivedCount.map(received -> Math.max(0, received - sent)));
    return new ChannelState(
        sender,
        cut.getAttempt(sender).getNumber(),
        receiver,
        sentCount.map(sent -> sent + unrepeatedCount.orElse(0L)),
        receivedCount,
        unrepeatedCount);
  }

  private boolean awaitsReplay(int receiver, int sender) {
    return cut.getAttempt(receiver).getAwaitedReplaysList().stream()
        .anyMatch(awaited -> awaited.getSender() == sender);
  }

  /** Returns what {@code receiver} has received from an attempt that the run's end has stopped. */
  private Optional<InboundState> findStoppedSender(int sender, int receiver) {
    if (!RunStates.isFinished(cut.run().header()) || cut.getAttempt(sender).hasResult()) {
      return Optional.empty();
    }
    return cut.findEndpoint(receiver).stream()
        .flatMap(endpoint -> endpoint.getInboundList().stream())
        .filter(inbound -> inbound.getSender() == sender && inbound.getReceivedCount() > 0)
        .findFirst();
  }

  private Optional<Counters> findCounters(int task) {
    return countersByTask.computeIfAbsent(
        task, _ -> cut.findEndpoint(task).map(this::indexCounters));
  }

  private Counters indexCounters(EndpointState endpoint) {
    return new Counters(
        endpoint.getOutboundList().stream()
            .collect(Collectors.toMap(OutboundState::getReceiver, OutboundState::getSentCount)),
        endpoint.getInboundList().stream()
            .collect(Collectors.toMap(InboundState::getSender, InboundState::getReceivedCount)));
  }
}
