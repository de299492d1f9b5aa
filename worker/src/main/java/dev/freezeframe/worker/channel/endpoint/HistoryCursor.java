package dev.freezeframe.worker.channel.endpoint;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import dev.freezeframe.protocol.ConsumedPrefix;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntToLongFunction;

/**
 * Tells a replay what it may receive next: only what its predecessor received, in that order, and
 * only after it has sent what its predecessor had sent by then. So it merges its channels in the
 * same way, and sees no answer to a message that it has yet to repeat.
 */
final class HistoryCursor {
  private final CodedInputStream input;
  private final IntToLongFunction sentCounts;

  /** By receiver, what the events up to and including {@link #event} have sent. */
  private final Map<Integer, Long> requiredSentCounts = new HashMap<>();

  /** The first event that the replay has not repeated, with the count that remains. */
  private Optional<HistoryEvent> event = Optional.empty();

  /** {@code sentCounts} tells how often the replay has sent to a receiver, counting a close. */
  HistoryCursor(ByteString history, IntToLongFunction sentCounts) {
    this.input = history.newCodedInput();
    this.sentCounts = sentCounts;
    advanceEvent();
  }

  /** Returns whether {@code history} reaches the last message of each prefix, by receiver. */
  static boolean coversPrefixes(ByteString history, Map<Integer, ConsumedPrefix> prefixes) {
    var cursor = new HistoryCursor(history, _ -> 0);
    while (cursor.event.isPresent()) {
      cursor.advanceEvent();
    }
    return prefixes.entrySet().stream()
        .allMatch(
            prefix ->
                cursor.requiredSentCounts.getOrDefault(prefix.getKey(), 0L)
                    >= prefix.getValue().getMessageCount());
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
    event
        .filter(next -> next.kind() == HistoryEvent.Kind.SENT)
        .ifPresent(sent -> requiredSentCounts.merge(sent.task(), sent.count(), Long::sum));
  }
}
