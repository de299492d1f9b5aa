package dev.freezeframe.worker.channel.endpoint;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.ConsumedPrefix;
import dev.freezeframe.worker.attempt.ReplayEndpoint;

/** Compares the messages of a replay on one channel with what the receiver has consumed. */
final class PrefixComparison {
  private final int receiver;
  private final ConsumedPrefix expected;
  private final ReplayEndpoint.Listener listener;
  private final PrefixChecksum checksum = new PrefixChecksum();
  private boolean isDecided;

  /** {@code listener} is called at most once. */
  PrefixComparison(int receiver, ConsumedPrefix expected, ReplayEndpoint.Listener listener) {
    this.receiver = receiver;
    this.expected = expected;
    this.listener = listener;
    if (expected.getIsDisturbed()) {
      reportDifference("the previous attempt was disturbed");
    }
  }

  boolean isDecided() {
    return isDecided;
  }

  void addMessage(ByteString payload) {
    if (isDecided) {
      return;
    }
    checksum.addMessage(payload);
    if (checksum.getMessageCount() > expected.getMessageCount() || checksum.contradicts(expected)) {
      reportDifference("the first " + checksum.getMessageCount() + " messages differ");
    } else if (!expected.getHasEnded()) {
      reportIfRepeated();
    }
  }

  void endChannel() {
    reportIfRepeated();
    if (!isDecided) {
      reportDifference("the channel ends after " + checksum.getMessageCount() + " messages");
    }
  }

  private void reportIfRepeated() {
    if (!isDecided && checksum.getMessageCount() == expected.getMessageCount()) {
      isDecided = true;
      listener.onPrefixRepeated(receiver);
    }
  }

  private void reportDifference(String difference) {
    isDecided = true;
    listener.onReplayAbandoned(
        "task %d has consumed %d messages, and %s"
            .formatted(receiver, expected.getMessageCount(), difference));
  }
}
