package dev.freezeframe.worker.channel.endpoint;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * Successive calls of one kind on one channel. An attempt's <em>history</em> is a sequence of
 * these, each encoded as two varints: {@code task} with {@code kind} in the two lowest bits, and
 * {@code count}.
 *
 * @param task the task at the other end of the channel
 */
record HistoryEvent(Kind kind, int task, long count) {
  enum Kind {
    /** The close of a channel counts as one more message. */
    SENT,
    RECEIVED,
    END_OF_STREAM,
    /** No call: the next send came {@code count} seconds after the last, which is a new maximum. */
    SEND_INTERVAL
  }

  /** By their codes. */
  private static final List<Kind> KINDS =
      List.of(Kind.SENT, Kind.RECEIVED, Kind.END_OF_STREAM, Kind.SEND_INTERVAL);

  byte[] encode() {
    long tag = (long) task << 2 | KINDS.indexOf(kind);
    byte[] bytes =
        new byte
            [CodedOutputStream.computeUInt64SizeNoTag(tag)
                + CodedOutputStream.computeUInt64SizeNoTag(count)];
    try {
      CodedOutputStream output = CodedOutputStream.newInstance(bytes);
      output.writeUInt64NoTag(tag);
      output.writeUInt64NoTag(count);
    } catch (IOException e) {
      throw new IllegalStateException("the event does not fit into " + bytes.length + " bytes", e);
    }
    return bytes;
  }

  /** Returns nothing at the end of the history, which may be in the middle of an event. */
  static Optional<HistoryEvent> readEvent(CodedInputStream input) {
    try {
      if (input.isAtEnd()) {
        return Optional.empty();
      }
      long tag = input.readUInt64();
      return Optional.of(
          new HistoryEvent(KINDS.get((int) (tag & 3)), (int) (tag >> 2), input.readUInt64()));
    } catch (IOException e) {
      return Optional.empty();
    }
  }
}
