package dev.freezeframe.worker.channel.endpoint;

import com.google.protobuf.ByteString;
import java.util.List;

/** The result of a {@link Request}. */
public sealed interface Reply {
  /** A result without a value. */
  enum Status implements Reply {
    OK,
    END_OF_STREAM,
    TIMEOUT
  }

  /** At least one delivered message. */
  record Messages(List<Message> messages) implements Reply {}

  /** A request that had no effect. */
  record Refusal(String reason) implements Reply {}

  /** A message, numbered from 1 in its channel. */
  record Message(String sender, int senderAttempt, long sequence, ByteString payload) {}
}
