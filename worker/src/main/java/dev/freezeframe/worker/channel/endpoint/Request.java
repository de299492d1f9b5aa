package dev.freezeframe.worker.channel.endpoint;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.OptionalLong;

/** A call of the task API. */
public sealed interface Request {
  /** A call that is answered only while the gate is open. */
  sealed interface Gated extends Request {}

  /** The first call of a connection. */
  record Connect(boolean cooperative) implements Gated {}

  /** Waits for a message, and takes up to {@code maxCount}. */
  record Receive(int maxCount, OptionalLong timeoutNanos) implements Gated {}

  /** Passes a named location. */
  record Safepoint(String label) implements Gated {}

  /** Appends messages to the channel to the task named {@code receiver}. */
  record Send(String receiver, List<ByteString> payloads) implements Request {}

  /** Ends the channel to the task named {@code receiver}. */
  record CloseChannel(String receiver) implements Request {}

  /** Publishes a variable. */
  record SetState(String name, String json) implements Request {}
}
