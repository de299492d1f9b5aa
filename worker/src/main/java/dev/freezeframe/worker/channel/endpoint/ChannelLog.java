package dev.freezeframe.worker.channel.endpoint;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** An append-only log, of which a prefix has been spilled to disk and the tail is in memory. */
final class ChannelLog {
  private static final int INDEX_INTERVAL_BYTES = 256 << 10;

  /** A sparse index, so that a page of messages is found without scanning the whole log. */
  private final NavigableMap<Long, Long> offsetsBySequence = new TreeMap<>();

  /** Written bytes never change, so views of them need no copy. */
  private ByteBuffer tail = ByteBuffer.allocate(0);

  private long spilledBytes;
  private long messageCount;
  private long lastIndexedOffset;

  /** Appends a message and returns the size of its record. */
  int appendMessage(long epoch, ByteString payload) {
    messageCount++;
    if (getSizeBytes() - lastIndexedOffset >= INDEX_INTERVAL_BYTES) {
      lastIndexedOffset = getSizeBytes();
      offsetsBySequence.put(messageCount, lastIndexedOffset);
    }
    int recordBytes = LogFormat.RECORD_HEADER_BYTES + payload.size();
    if (tail.remaining() < recordBytes) {
      int capacity = Math.max(2 * tail.capacity(), tail.position() + recordBytes);
      tail = ByteBuffer.allocate(capacity).put(tail.flip());
    }
    LogFormat.putRecord(tail, epoch, payload);
    return recordBytes;
  }

  /** Frees the first {@code byteCount} bytes of the tail, which have been written to disk. */
  void markSpilled(int byteCount) {
    tail.flip().position(byteCount);
    tail = ByteBuffer.allocate(tail.remaining()).put(tail);
    spilledBytes += byteCount;
  }

  ByteString getTail() {
    return UnsafeByteOperations.unsafeWrap(tail.array(), 0, tail.position());
  }

  /** Returns a view that starts at or before the message {@code firstSequence}. */
  LogView getView(long firstSequence) {
    Map.Entry<Long, Long> entry = offsetsBySequence.floorEntry(firstSequence);
    return entry == null
        ? new LogView(1, 0, spilledBytes, getTail())
        : new LogView(entry.getKey(), entry.getValue(), spilledBytes, getTail());
  }

  long getSpilledBytes() {
    return spilledBytes;
  }

  long getSizeBytes() {
    return spilledBytes + tail.position();
  }

  long getMessageCount() {
    return messageCount;
  }
}
