package dev.freezeframe.worker.channel.socket;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.worker.channel.endpoint.Reply;
import java.nio.ByteBuffer;
import java.util.List;

/** Encodes the reply frames of the task protocol. */
final class ReplyEncoder {
  private static final int OK = 128;
  private static final int MESSAGES = 129;
  private static final int END_OF_STREAM = 130;
  private static final int TIMEOUT = 131;
  private static final int ERROR = 132;

  /** The two lengths, the sender's attempt and the sequence number. */
  private static final int MESSAGE_HEADER_BYTES = 3 * Integer.BYTES + Long.BYTES;

  private static final int MAX_UTF8_BYTES_PER_CHAR = 3;

  private ReplyEncoder() {}

  /** Returns the whole frame, ready to be read. */
  static ByteBuffer encodeReply(Reply reply) {
    ByteBuffer frame =
        switch (reply) {
          case Reply.Status status -> allocateFrame(getType(status), 0);
          case Reply.Messages(List<Reply.Message> messages) -> encodeMessages(messages);
          case Reply.Refusal(String reason) ->
              putString(allocateFrame(ERROR, Integer.BYTES + getMaxBytes(reason)), reason);
        };
    return frame.putInt(0, frame.position() - Integer.BYTES).flip();
  }

  private static int getType(Reply.Status status) {
    return switch (status) {
      case OK -> OK;
      case END_OF_STREAM -> END_OF_STREAM;
      case TIMEOUT -> TIMEOUT;
    };
  }

  private static ByteBuffer encodeMessages(List<Reply.Message> messages) {
    int maxBodyBytes = Integer.BYTES;
    for (Reply.Message message : messages) {
      maxBodyBytes +=
          MESSAGE_HEADER_BYTES + getMaxBytes(message.sender()) + message.payload().size();
    }
    ByteBuffer frame = allocateFrame(MESSAGES, maxBodyBytes).putInt(messages.size());
    for (Reply.Message message : messages) {
      putString(frame, message.sender())
          .putInt(message.senderAttempt())
          .putLong(message.sequence())
          .putInt(message.payload().size());
      message.payload().copyTo(frame);
    }
    return frame;
  }

  private static ByteBuffer allocateFrame(int type, int maxBodyBytes) {
    return ByteBuffer.allocate(Integer.BYTES + 1 + maxBodyBytes)
        .position(Integer.BYTES)
        .put((byte) type);
  }

  private static int getMaxBytes(String text) {
    return text.length() * MAX_UTF8_BYTES_PER_CHAR;
  }

  private static ByteBuffer putString(ByteBuffer frame, String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return frame.putInt(bytes.length).put(bytes);
  }
}
