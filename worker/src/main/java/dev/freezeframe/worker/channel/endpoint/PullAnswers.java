package dev.freezeframe.worker.channel.endpoint;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.ChannelData;
import dev.freezeframe.protocol.ChannelPull;
import dev.freezeframe.protocol.Epoch;
import java.nio.ByteBuffer;
import java.util.Optional;

/** Builds the answer to a pull from the bytes of a log, wherever those are stored. */
final class PullAnswers {
  private PullAnswers() {}

  /** Returns how much to read, which includes the length of the first record that does not fit. */
  static int getReadLength(ChannelPull pull, long endOffset) {
    return Math.clamp(endOffset - pull.getOffset(), 0, getMaxBytes(pull) + Integer.BYTES);
  }

  /** Answers with the whole records in {@code read}, the bytes at the pull's offset. */
  static ChannelData createAnswer(
      ChannelPull pull, Optional<ByteString> read, long logBytes, Optional<Epoch> closeEpoch) {
    if (read.isEmpty()) {
      return createUnavailable(pull);
    }
    ChannelData.Builder data = createBuilder(pull);
    ByteBuffer buffer = read.get().asReadOnlyByteBuffer().slice();
    int maxBytes = Math.min(getMaxBytes(pull), buffer.limit());
    int length = 0;
    while (length + Integer.BYTES <= buffer.limit()) {
      int recordBytes = LogFormat.getRecordBytes(buffer, length);
      if (length + recordBytes > maxBytes) {
        data.setNextRecordBytes(recordBytes);
        break;
      }
      length += recordBytes;
    }
    data.setRecords(read.get().substring(0, length))
        .setBacklogBytes(logBytes - pull.getOffset() - length);
    if (data.getBacklogBytes() == 0) {
      closeEpoch.ifPresent(epoch -> data.setCloseEpoch(epoch.value()));
    }
    return data.build();
  }

  static ChannelData createUnavailable(ChannelPull pull) {
    return createBuilder(pull).setUnavailable(true).build();
  }

  private static int getMaxBytes(ChannelPull pull) {
    return Math.clamp(pull.getMaxBytes(), 0, LogFormat.MAX_RECORD_BYTES);
  }

  private static ChannelData.Builder createBuilder(ChannelPull pull) {
    return ChannelData.newBuilder()
        .setSender(pull.getSender())
        .setReceiver(pull.getReceiver())
        .setSerial(pull.getSerial())
        .setOffset(pull.getOffset());
  }
}
