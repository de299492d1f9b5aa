package dev.freezeframe.transport;

import java.io.IOException;
import java.time.Duration;

/** Receives a connection's events in order, on its event loop. No method may block. */
public interface FrameHandler {
  /**
   * Returns how long a persistent connection waits between connecting and its TLS handshake. When a
   * partition ends, a delay leaves the CPU to the handshakes that a freeze is waiting for.
   */
  default Duration getHandshakeDelay() {
    return Duration.ZERO;
  }

  /** Called when a persistent connection that is not open has failed to connect or authenticate. */
  default void onAttemptFailed() {}

  /** Called once both ends are authenticated, before any frame. The connection is writable. */
  default void onOpen(FrameConnection connection) {}

  /**
   * Handles a frame, which the handler may keep.
   *
   * @throws IOException if the frame is malformed; any exception closes the connection
   */
  void onFrame(FrameConnection connection, byte[] frame) throws IOException;

  /**
   * Like {@link #onFrame}, for a frame of {@link FrameBuffer#BULK_FRAME_BYTES}, which the handler
   * owns unless it throws.
   */
  default void onBulkFrame(FrameConnection connection, FrameBuffer frame) throws IOException {
    onFrame(connection, frame.moveToArray());
  }

  /** Called when an open connection that was not writable has become writable. */
  default void onWritable(FrameConnection connection) {}

  /** The last event of a connection. Also called, without {@code onOpen}, if connecting fails. */
  default void onClosed(FrameConnection connection, IOException cause) {}
}
