package dev.freezeframe.worker.channel.endpoint;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.ConsumedPrefix;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * A running checksum of the messages of one channel: the CRC-32C and the CRC-32 of their lengths
 * and payloads. The two polynomials are coprime, so together they have the strength of a 64-bit
 * CRC, and the JVM computes both in hardware.
 *
 * <p>It keeps its values after 1, 2, 4, ... messages, so a replay that differs at message N is
 * found out by message 2N.
 */
final class PrefixChecksum {
  private final CRC32C castagnoliCrc = new CRC32C();
  private final CRC32 ieeeCrc = new CRC32();
  private long[] checkpoints = {};
  private long messageCount;

  void addMessage(ByteString payload) {
    addBytes(ByteBuffer.allocate(Integer.BYTES).putInt(0, payload.size()));
    addBytes(payload.asReadOnlyByteBuffer());
    messageCount++;
    if (isAtCheckpoint()) {
      checkpoints = Arrays.copyOf(checkpoints, checkpoints.length + 1);
      checkpoints[checkpoints.length - 1] = getValue();
    }
  }

  long getMessageCount() {
    return messageCount;
  }

  ConsumedPrefix.Builder describePrefix() {
    ConsumedPrefix.Builder prefix = ConsumedPrefix.newBuilder().setMessageCount(messageCount);
    Arrays.stream(checkpoints).forEach(prefix::addChecksums);
    return messageCount == 0 || isAtCheckpoint() ? prefix : prefix.addChecksums(getValue());
  }

  /** Returns whether the last message shows that these messages do not start {@code prefix}. */
  boolean contradicts(ConsumedPrefix prefix) {
    if (!isAtCheckpoint() && messageCount != prefix.getMessageCount()) {
      return false;
    }
    int index = isAtCheckpoint() ? checkpoints.length - 1 : checkpoints.length;
    return index >= prefix.getChecksumsCount() || prefix.getChecksums(index) != getValue();
  }

  private boolean isAtCheckpoint() {
    return Long.bitCount(messageCount) == 1;
  }

  private long getValue() {
    return castagnoliCrc.getValue() << Integer.SIZE | ieeeCrc.getValue();
  }

  private void addBytes(ByteBuffer bytes) {
    castagnoliCrc.update(bytes.duplicate());
    ieeeCrc.update(bytes);
  }
}
