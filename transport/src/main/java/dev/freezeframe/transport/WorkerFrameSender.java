package dev.freezeframe.transport;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.RelayedReports;
import dev.freezeframe.protocol.WorkerFrame;
import dev.freezeframe.protocol.WorkerReport;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Sends a worker's frames over one open connection. A large report goes in fragments, which a
 * {@link WorkerFrameAssembler} joins. Frames keep their order, but the answers to directives, which
 * need none, overtake whatever waits here. Confined to the event loop.
 */
public final class WorkerFrameSender {
  private static final int FRAGMENT_BYTES = 512 << 10;
  private static final int MAX_PENDING_FRAMES = 4096;

  private final FrameConnection connection;
  private final Queue<WorkerFrame> pendingFrames = new ArrayDeque<>();

  public WorkerFrameSender(FrameConnection connection) {
    this.connection = connection;
  }

  public void sendFrame(WorkerFrame frame) {
    WorkerReport report = frame.getReport();
    boolean mustWait = !pendingFrames.isEmpty() || frame.getSerializedSize() > FRAGMENT_BYTES;
    if (frame.hasRelayed() && frame.getSerializedSize() <= FrameConnection.MAX_FRAME_BYTES) {
      connection.send(frame);
    } else if (mustWait && report.getEpochsCount() > 0 && report.getHitsCount() == 0) {
      // With hits, they stay together, so that the frozen status lists those.
      sendFrame(
          WorkerFrame.newBuilder()
              .setRelayed(RelayedReports.newBuilder().addAllReports(report.getEpochsList()))
              .build());
      sendFrame(WorkerFrame.newBuilder().setReport(report.toBuilder().clearEpochs()).build());
    } else if (pendingFrames.size() >= MAX_PENDING_FRAMES) {
      connection.close();
    } else if (frame.getSerializedSize() > FRAGMENT_BYTES) {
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
