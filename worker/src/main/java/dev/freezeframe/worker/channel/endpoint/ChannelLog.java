package dev.freezeframe.worker.channel.endpoint;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.Epoch;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** An append-only log, of which a prefix has been spilled to disk and the tail is in memory. */
final class ChannelLog {
  private static final int INDEX_INTERVAL_BYTES = 256 << 10;

  /** A sparse index, so that a page of messages is found without scanning the whole log. */
  private final NavigableMap<Long, Long> offsetsBySequence = new TreeMap<>();

  private final PagedBuffer tail;

  private long spilledBytes;
  private long messageCount;
  private long lastIndexedOffset;

  ChannelLog(PagePool pool) {
    tail = new PagedBuffer(pool);
  }

  /** Appends a message and returns the size of its record. */
  int appendMessage(Epoch epoch, ByteString payload) {
    messageCount++;
    if (getSizeBytes() - lastIndexedOffset >= INDEX_INTERVAL_BYTES) {
      lastIndexedOffset = getSizeBytes();
      offsetsBySequence.put(messageCount, lastIndexedOffset);
    }
    tail.appendBytes(LogFormat.encodeRecordHeader(epoch, payload.size()));
    tail.appendBytes(payload.asReadOnlyByteBuffer());
    return LogFormat.RECORD_HEADER_BYTES + payload.size();
  }

  /** Frees the first {@code byteCount} bytes of the tail, which have been written to disk. */
  void markSpilled(int byteCount) {
    tail.removePrefix(byteCount);
    spilledBytes += byteCount;
  }

  /** Frees the tail, after which the log must not be used. */
  void releaseResources() {
    tail.removePrefix(tail.getSizeBytes());
  }

  ByteString copyTail() {
    return tail.copyBytes(0, tail.getSizeBytes());
  }

  /** Copies {@code length} bytes from {@code offset} of the log, which must not be spilled. */
  ByteString copyBytes(long offset, int length) {
    return tail.copyBytes(Math.toIntExact(offset - spilledBytes), length);
  }

  /** Returns a view that starts at or before the message {@code firstSequence}. */
  LogView getView(long firstSequence) {
    Map.Entry<Long, Long> entry = offsetsBySequence.floorEntry(firstSequence);
    return entry == null
        ? new LogView(1, 0, spilledBytes, copyTail())
        : new LogView(entry.getKey(), entry.getValue(), spilledBytes, copyTail());
  }

  /** Returns the first indexed position at or after {@code minOffset}, or else the log's end. */
  LogPosition findBoundary(LogPosition start, long minOffset) {
    for (var entry : offsetsBySequence.tailMap(start.messageCount(), false).entrySet()) {
      if (entry.getValue() >= minOffset) {
        return new LogPosition(entry.getKey() - 1, entry.getValue());
      }
    }
    return getEnd();
  }

  /** Copies those of the bytes between two positions that are not spilled. */
  ByteString copyUnspilledBytes(LogPosition start, LogPosition end) {
    long offset = Math.max(start.offset(), spilledBytes);
    return offset < end.offset()
        ? copyBytes(offset, Math.toIntExact(end.offset() - offset))
        : ByteString.EMPTY;
  }

  LogPosition getEnd() {
    return new LogPosition(messageCount, getSizeBytes());
  }

  long getSpilledBytes() {
    return spilledBytes;
  }

  long getSizeBytes() {
    return spilledBytes + tail.getSizeBytes();
  }

  long getMessageCount() {
    return messageCount;
  }
}
