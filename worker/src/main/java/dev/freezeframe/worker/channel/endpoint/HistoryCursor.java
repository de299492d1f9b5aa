package dev.freezeframe.worker.channel.endpoint;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import dev.freezeframe.protocol.ConsumedPrefix;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntToLongFunction;

/**
 * Tells a replay what it may receive next: what its predecessor received, in that order. So it
 * merges its channels in the same way.
 *
 * <p>On a cycle, its inputs already hold the answers to messages that it has yet to repeat. So it
 * gets a message only after it has sent what its predecessor had sent by then, and none beyond the
 * end of the history.
 */
final class HistoryCursor {
  private final CodedInputStream input;
  private final boolean isOnCycle;
  private final IntToLongFunction sentCounts;

  /** By receiver, what the events up to and including {@link #event} have sent. */
  private final Map<Integer, Long> requiredSentCounts = new HashMap<>();

  /** The first event that the replay has not repeated, with the count that remains. */
  private Optional<HistoryEvent> event = Optional.empty();

  private Duration maxSendInterval = Duration.ZERO;

  private HistoryCursor(ByteString history, boolean isOnCycle, IntToLongFunction sentCounts) {
    this.input = history.newCodedInput();
    this.isOnCycle = isOnCycle;
    this.sentCounts = sentCounts;
    advanceEvent();
  }

  /** {@code sentCounts} tells how often the replay has sent to a receiver, counting a close. */
  static HistoryCursor createOnCycle(ByteString history, IntToLongFunction sentCounts) {
    return new HistoryCursor(history, /* isOnCycle= */ true, sentCounts);
  }

  static HistoryCursor createOffCycle(ByteString history) {
    return new HistoryCursor(history, /* isOnCycle= */ false, _ -> Long.MAX_VALUE);
  }

  /** Returns whether {@code history} reaches the last message of each prefix, by receiver. */
  static boolean coversPrefixes(ByteString history, Map<Integer, ConsumedPrefix> prefixes) {
    var cursor = createOffCycle(history);
    while (cursor.event.isPresent()) {
      cursor.advanceEvent();
    }
    return prefixes.entrySet().stream()
        .allMatch(
            prefix ->
                cursor.requiredSentCounts.getOrDefault(prefix.getKey(), 0L)
                    >= prefix.getValue().getMessageCount());
  }

  boolean restrictsDeliveries() {
    return isOnCycle || findNextEvent().isPresent();
  }

  /** Returns the longest time between two sends, up to {@link #findNextEvent}, in whole seconds. */
  Duration getMaxSendInterval() {
    return maxSendInterval;
  }

  /** Returns the first event that the replay has yet to repeat. */
  Optional<HistoryEvent> findNextEvent() {
    while (event.filter(this::isRepeatedSend).isPresent()) {
      advanceEvent();
    }
    return event;
  }

  /** Counts one message, or the end of the stream, against {@link #findNextEvent}. */
  void countDelivery() {
    HistoryEvent current = event.orElseThrow();
    if (current.count() > 1) {
      event = Optional.of(new HistoryEvent(current.kind(), current.task(), current.count() - 1));
    } else {
      advanceEvent();
    }
  }

  private boolean isRepeatedSend(HistoryEvent candidate) {
    return candidate.kind() == HistoryEvent.Kind.SENT
        && sentCounts.applyAsLong(candidate.task())
            >= requiredSentCounts.getOrDefault(candidate.task(), 0L);
  }

  private void advanceEvent() {
    event = HistoryEvent.readEvent(input);
    if (event.isPresent() && event.get().kind() == HistoryEvent.Kind.SEND_INTERVAL) {
      maxSendInterval = Duration.ofSeconds(event.get().count());
      event = HistoryEvent.readEvent(input);
    }
    event
        .filter(next -> next.kind() == HistoryEvent.Kind.SENT)
        .ifPresent(sent -> requiredSentCounts.merge(sent.task(), sent.count(), Long::sum));
  }
}
