package dev.freezeframe.worker.channel.endpoint;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.SavedChannel;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The format of a channel log: records that each hold a 32-bit payload length, a 64-bit epoch and
 * the payload. Integers are big-endian. Offsets count from the first record.
 */
public final class LogFormat {
  /** Precedes the records in a file. The digits are the format version. */
  public static final ByteString FILE_HEADER = ByteString.copyFromUtf8("FFCHAN01");

  public static final int RECORD_HEADER_BYTES = Integer.BYTES + Long.BYTES;
  static final int MAX_RECORD_BYTES = RECORD_HEADER_BYTES + TaskLimits.MAX_PAYLOAD_BYTES;

  private LogFormat() {}

  /** Returns the size of the record at {@code index}, its header included. */
  public static int getRecordBytes(ByteBuffer records, int index) {
    int payloadBytes = records.getInt(index);
    if (payloadBytes < 0 || payloadBytes > TaskLimits.MAX_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          "channel log record has invalid payload length " + payloadBytes);
    }
    return RECORD_HEADER_BYTES + payloadBytes;
  }

  /** Returns the size of all records of a finished sender's log. */
  public static long getSavedBytes(SavedChannel saved) {
    return saved.getState().getLog().getSizeBytes() - FILE_HEADER.size();
  }

  static Epoch getEpoch(ByteBuffer records, int index) {
    return new Epoch(records.getLong(index + Integer.BYTES));
  }

  static ByteBuffer encodeRecordHeader(Epoch epoch, int payloadBytes) {
    return ByteBuffer.allocate(RECORD_HEADER_BYTES)
        .putInt(payloadBytes)
        .putLong(epoch.value())
        .flip();
  }

  /** Returns the payloads of whole records. */
  static List<ByteString> splitPayloads(ByteString records) {
    ByteBuffer buffer = records.asReadOnlyByteBuffer().slice();
    List<ByteString> payloads = new ArrayList<>();
    for (int start = 0; start < records.size(); ) {
      int end = start + getRecordBytes(buffer, start);
      payloads.add(records.substring(start + RECORD_HEADER_BYTES, end));
      start = end;
    }
    return payloads;
  }

  /** Counts the records, and refuses bytes that do not end at a record boundary. */
  static int countRecords(ByteString records) {
    ByteBuffer buffer = records.asReadOnlyByteBuffer().slice();
    int recordCount = 0;
    int index = 0;
    for (; index + RECORD_HEADER_BYTES <= records.size(); recordCount++) {
      index += getRecordBytes(buffer, index);
    }
    if (index != records.size()) {
      throw new IllegalArgumentException(
          "channel data of %d bytes ends inside a record".formatted(records.size()));
    }
    return recordCount;
  }
}
