package dev.freezeframe.artifact.store;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.freezeframe.protocol.PinRecord;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * Finds the intact records of a {@link PinLog}. After damage it searches for the next offset at
 * which a length, the header of a {@link PinRecord} and a CRC-32C agree.
 */
final class PinLogReader {
  static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** The header, and the tag and length of the record's only field. */
  private static final int MAX_PREFIX_BYTES = HEADER_BYTES + 1 + 5;

  private final RandomAccessFile file;
  private final long sizeBytes;
  private final ByteBuffer window;
  private long windowOffset;

  /** Reads the first {@code sizeBytes} of {@code file}, at least {@code windowBytes} at a time. */
  PinLogReader(RandomAccessFile file, long sizeBytes, int windowBytes) throws IOException {
    this.file = file;
    this.sizeBytes = Math.min(sizeBytes, file.length());
    this.window = ByteBuffer.allocate(Math.max(windowBytes, MAX_PREFIX_BYTES)).limit(0);
  }

  /** Returns the offset at which the last intact record ends. */
  long replayRecords(PinLog.ReplayConsumer replay) throws IOException {
    long endOffset = 0;
    boolean followsDamage = false;
    for (long offset = 0; sizeBytes - offset > HEADER_BYTES; ) {
      Optional<PinRecord> record = findRecord(offset);
      if (record.isEmpty()) {
        followsDamage = true;
        offset++;
        continue;
      }
      replay.acceptRecord(record.get(), offset, followsDamage);
      offset += getRecordBytes(record.get());
      endOffset = offset;
    }
    return endOffset;
  }

  /** Returns the record at {@code offset} if it is intact. */
  Optional<PinRecord> findRecord(long offset) throws IOException {
    if (sizeBytes - offset <= HEADER_BYTES) {
      return Optional.empty();
    }
    ByteBuffer prefix = readRange(offset, (int) Math.min(MAX_PREFIX_BYTES, sizeBytes - offset));
    int length = prefix.getInt();
    int checksum = prefix.getInt();
    if (length <= 0 || length > sizeBytes - offset - HEADER_BYTES || !hasLength(prefix, length)) {
      return Optional.empty();
    }
    ByteBuffer payload = readRange(offset + HEADER_BYTES, length);
    try {
      return computeChecksum(payload.duplicate()) == checksum
          ? Optional.of(PinRecord.parseFrom(payload))
          : Optional.empty();
    } catch (InvalidProtocolBufferException _) {
      // The search has found a record of another format in the content of a blob.
      return Optional.empty();
    }
  }

  static long getRecordBytes(PinRecord record) {
    return HEADER_BYTES + (long) record.getSerializedSize();
  }

  static int computeChecksum(ByteBuffer payload) {
    CRC32C checksum = new CRC32C();
    checksum.update(payload);
    return (int) checksum.getValue();
  }

  /** Keeps the search linear, which a checksum for each plausible length would not. */
  private static boolean hasLength(ByteBuffer payloadPrefix, int length) throws IOException {
    CodedInputStream input = CodedInputStream.newInstance(payloadPrefix);
    try {
      input.readRawByte();
      return input.readRawVarint32() + input.getTotalBytesRead() == length;
    } catch (InvalidProtocolBufferException _) {
      return false;
    }
  }

  private ByteBuffer readRange(long offset, int length) throws IOException {
    if (length > window.capacity()) {
      return fillBuffer(ByteBuffer.allocate(length), offset);
    }
    if (offset < windowOffset || offset + length > windowOffset + window.limit()) {
      windowOffset = offset;
      fillBuffer(window.limit((int) Math.min(window.capacity(), sizeBytes - offset)), offset);
    }
    return window.slice((int) (offset - windowOffset), length);
  }

  private ByteBuffer fillBuffer(ByteBuffer buffer, long offset) throws IOException {
    file.seek(offset);
    file.readFully(buffer.array(), buffer.arrayOffset(), buffer.limit());
    return buffer;
  }
}
