package dev.freezeframe.coordinator.node;

import dev.freezeframe.protocol.CoordinatorFrame;
import dev.freezeframe.transport.FrameConnection;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;

/**
 * Sends frames to one worker in order, and no faster than its connection takes them. The fragments
 * of a large state would otherwise overflow the send queue. Confined to the control thread.
 */
final class PacedSender {
  /** Frames stay in the connection's own queue up to this size, which spares a wakeup for each. */
  private static final long BURST_BYTES = FrameConnection.MAX_QUEUED_BYTES / 8;

  /** Bounds the queue of a worker that does not keep up, which then resynchronizes. */
  private static final Duration MAX_BACKLOG_DURATION = Duration.ofMinutes(2);

  private final FrameConnection connection;
  private final LongSupplier nanoClock;
  private final Queue<CoordinatorFrame> pendingFrames = new ArrayDeque<>();
  private long bytesSinceWritable;
  private long backlogStartNanos;

  PacedSender(FrameConnection connection, LongSupplier nanoClock) {
    this.connection = connection;
    this.nanoClock = nanoClock;
  }

  FrameConnection getConnection() {
    return connection;
  }

  void sendFrame(CoordinatorFrame frame) {
    if (pendingFrames.isEmpty()) {
      backlogStartNanos = nanoClock.getAsLong();
    } else if (nanoClock.getAsLong() - backlogStartNanos > MAX_BACKLOG_DURATION.toNanos()) {
      connection.close();
      return;
    }
    pendingFrames.add(frame);
    sendPendingFrames();
  }

  /** Must be called whenever the connection becomes writable. */
  void sendPendingFrames() {
    while (!pendingFrames.isEmpty()) {
      if (connection.isWritable()) {
        bytesSinceWritable = 0;
      } else if (bytesSinceWritable >= BURST_BYTES) {
        return;
      }
      CoordinatorFrame frame = pendingFrames.remove();
      bytesSinceWritable += frame.getSerializedSize();
      connection.send(frame);
    }
  }
}
