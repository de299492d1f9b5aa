package dev.freezeframe.transport;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.WorkerFrame;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Sends a worker's frames over one open connection, in order. A report that exceeds the frame limit
 * goes in fragments, which a {@link WorkerFrameAssembler} joins. Confined to the event loop.
 */
public final class WorkerFrameSender {
  private static final int FRAGMENT_BYTES = 1 << 20;
  private static final int MAX_PENDING_FRAMES = 4096;

  private final FrameConnection connection;
  private final Queue<WorkerFrame> pendingFrames = new ArrayDeque<>();

  public WorkerFrameSender(FrameConnection connection) {
    this.connection = connection;
  }

  public void sendFrame(WorkerFrame frame) {
    if (pendingFrames.size() >= MAX_PENDING_FRAMES) {
      connection.close();
    } else if (frame.getSerializedSize() > FrameConnection.MAX_FRAME_BYTES) {
      enqueueFragments(frame.toByteString());
      sendPendingFrames();
    } else if (pendingFrames.isEmpty()) {
      connection.send(frame);
    } else {
      pendingFrames.add(frame);
    }
  }

  /** Must be called whenever the connection becomes writable. */
  public void sendPendingFrames() {
    // All fragments at once would overflow the connection's send queue.
    while (!pendingFrames.isEmpty() && connection.isWritable()) {
      connection.send(pendingFrames.remove());
    }
  }

  private void enqueueFragments(ByteString serialized) {
    for (int start = 0; start < serialized.size(); start += FRAGMENT_BYTES) {
      int end = Math.min(serialized.size(), start + FRAGMENT_BYTES);
      pendingFrames.add(
          WorkerFrame.newBuilder()
              .setFragment(
                  WorkerFrame.Fragment.newBuilder()
                      .setContent(serialized.substring(start, end))
                      .setLast(end == serialized.size()))
              .build());
    }
  }
}
