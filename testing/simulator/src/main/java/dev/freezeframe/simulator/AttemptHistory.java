package dev.freezeframe.simulator;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.CutPart;
import dev.freezeframe.protocol.Epoch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** What one attempt has really done, as opposed to what the production classes report about it. */
final class AttemptHistory {
  record SentMessage(ByteString payload, Epoch epoch) {}

  sealed interface ChannelEvent {}

  record Sent(int receiver, int messageCount) implements ChannelEvent {}

  record Closed(int receiver) implements ChannelEvent {}

  record Received(int sender, ByteString payload) implements ChannelEvent {}

  record Ended() implements ChannelEvent {}

  /** The messages of the sends that returned, by receiver. */
  private final Map<Integer, List<SentMessage>> sentMessages = new HashMap<>();

  /** By sender. */
  final Map<Integer, Integer> receivedCounts = new HashMap<>();

  /** The sends, closes and deliveries, in order. */
  final List<ChannelEvent> channelEvents = new ArrayList<>();

  final Set<Integer> closedReceivers = new HashSet<>();

  /** The attempts whose artifacts, messages or end of stream this one has consumed. */
  final Set<AttemptId> consumedAttempts = new LinkedHashSet<>();

  /** The tasks that it has consumed from only because they wrote one of its outputs first. */
  final Set<Integer> earlierWriters = new LinkedHashSet<>();

  /** The dependencies that a revision of the plan has removed. */
  final Set<Integer> removedDependencies = new LinkedHashSet<>();

  /** For each consumed attempt, the one that was current when the result was last restored. */
  final Map<AttemptId, AttemptId> revalidatedProducers = new HashMap<>();

  /** By path. */
  final Map<String, Long> sourceVersions = new HashMap<>();

  /** By epoch. */
  final Map<Epoch, CutPart> recordedCuts = new HashMap<>();

  /** The last epoch in which the attempt was allowed to execute. */
  Epoch executionEpoch = Epoch.ZERO;

  /** See {@link FileProgram}. An empty value is a file that was absent. */
  final Map<String, Optional<String>> readFiles = new HashMap<>();

  final Map<String, String> writtenFiles = new HashMap<>();

  int sourceUpdateCount;
  boolean succeeded;

  /** The attempt has terminated with the cause {@code LOST}. */
  boolean isLost;

  boolean hasLocalOutputs;
  boolean continuedExternally;

  List<SentMessage> getSentMessages(int receiver) {
    return sentMessages.computeIfAbsent(receiver, _ -> new ArrayList<>());
  }

  List<ByteString> listReceivedPayloads(int sender) {
    return channelEvents.stream()
        .flatMap(event -> event instanceof Received received ? Stream.of(received) : Stream.empty())
        .filter(received -> received.sender() == sender)
        .map(Received::payload)
        .toList();
  }

  boolean hasConsumedEnd() {
    return channelEvents.contains(new Ended());
  }

  int getReceivedCount(int sender) {
    return receivedCounts.getOrDefault(sender, 0);
  }
}
