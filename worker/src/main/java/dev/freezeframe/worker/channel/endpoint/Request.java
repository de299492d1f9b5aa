package dev.freezeframe.worker.channel.endpoint;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.OptionalLong;

/** A call of the task API. */
public sealed interface Request {
  /**
   * Returns whether the call waits for an open gate. A preemptive connect does not, because a
   * cooperative task may need a further connection on the way to its safepoint.
   */
  default boolean isGated() {
    return this instanceof Receive
        || this instanceof Safepoint
        || (this instanceof Connect connect && connect.cooperative());
  }

  /**
   * The first call of a connection.
   *
   * @param groupId shared by cooperative connections of which one at a safepoint suffices
   */
  record Connect(boolean cooperative, OptionalLong groupId) implements Request {
    public Connect(boolean cooperative) {
      this(cooperative, OptionalLong.empty());
    }
  }

  /** Waits for a message, and takes up to {@code maxCount}. */
  record Receive(int maxCount, OptionalLong timeoutNanos) implements Request {}

  /** Passes a named location. */
  record Safepoint(String label) implements Request {}

  /** Appends messages to the channel to the task named {@code receiver}. */
  record Send(String receiver, List<ByteString> payloads) implements Request {}

  /** Ends the channel to the task named {@code receiver}. */
  record CloseChannel(String receiver) implements Request {}

  /** Publishes a variable. */
  record SetState(String name, String json) implements Request {}
}
