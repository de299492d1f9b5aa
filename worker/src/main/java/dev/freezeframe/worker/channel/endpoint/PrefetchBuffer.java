package dev.freezeframe.worker.channel.endpoint;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.ConsumedPrefix;
import dev.freezeframe.protocol.Epoch;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;

/** The records of one channel that have been fetched and not yet delivered. */
final class PrefetchBuffer {
  /** The heap that a chunk occupies besides its records, which dominates for single messages. */
  private static final int CHUNK_OVERHEAD_BYTES = 128;

  /** The position of {@code cursor} is the next undelivered record. */
  private record Chunk(ByteString records, ByteBuffer cursor, int chargedBytes) {}

  private final ReceiveWindow window;
  private final Queue<Chunk> chunks = new ArrayDeque<>(1);
  private final PrefixChecksum checksum = new PrefixChecksum();
  private long memoryBytes;
  private long receivedBytes;

  PrefetchBuffer(ReceiveWindow window) {
    this.window = window;
  }

  void addRecords(ByteString records) {
    int chargedBytes = memoryBytes + records.size() > window.getShareBytes() ? records.size() : 0;
    window.chargeBuffer(chargedBytes);
    chunks.add(new Chunk(records, records.asReadOnlyByteBuffer().slice(), chargedBytes));
    memoryBytes += records.size() + CHUNK_OVERHEAD_BYTES;
  }

  boolean isEmpty() {
    return chunks.isEmpty();
  }

  long getMemoryBytes() {
    return memoryBytes;
  }

  /** Returns the number of messages taken so far. */
  long getReceivedCount() {
    return checksum.getMessageCount();
  }

  /** Describes the messages taken so far. */
  ConsumedPrefix.Builder describePrefix() {
    return checksum.describePrefix();
  }

  /** Returns the size in the log of the messages taken so far. */
  long getReceivedBytes() {
    return receivedBytes;
  }

  Epoch getNextEpoch() {
    ByteBuffer cursor = chunks.element().cursor();
    return LogFormat.getEpoch(cursor, cursor.position());
  }

  ByteString takePayload() {
    Chunk chunk = chunks.element();
    int start = chunk.cursor().position();
    int end = start + LogFormat.getRecordBytes(chunk.cursor(), start);
    if (!chunk.cursor().position(end).hasRemaining()) {
      removeChunk();
    }
    receivedBytes += end - start;
    ByteString payload = chunk.records().substring(start + LogFormat.RECORD_HEADER_BYTES, end);
    checksum.addMessage(payload);
    return payload;
  }

  void clear() {
    while (!chunks.isEmpty()) {
      removeChunk();
    }
  }

  private void removeChunk() {
    Chunk chunk = chunks.remove();
    memoryBytes -= chunk.records().size() + CHUNK_OVERHEAD_BYTES;
    window.releaseBuffer(chunk.chargedBytes());
  }
}
