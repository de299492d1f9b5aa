package dev.freezeframe.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.EpochReport;
import dev.freezeframe.protocol.WorkerFrame;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorkerFrameSenderTest {
  private final SlowConnection connection = new SlowConnection();
  private final WorkerFrameSender sender = new WorkerFrameSender(connection);

  @Test
  void oversizedReportArrivesWholeAndInOrder() {
    List<WorkerFrame> frames =
        List.of(
            createReport(1, 0),
            createReport(2, FrameConnection.MAX_FRAME_BYTES),
            createReport(3, 0));

    frames.forEach(sender::sendFrame);
    while (connection.unsentBytes > 0) {
      assertThat(connection.unsentBytes).isLessThan(2 << 20);
      connection.unsentBytes = 0;
      sender.sendPendingFrames();
    }

    // A failed isEqualTo would print 64 MiB.
    assertThat(connection.receivedFrames.equals(frames)).isTrue();
  }

  @Test
  void acknowledgementsOvertakeALargeReport() {
    EpochReport acknowledgement = EpochReport.newBuilder().setEpoch(2).build();
    WorkerFrame.Builder later = createReport(2, 0).toBuilder();
    later.getReportBuilder().addEpochs(acknowledgement);

    sender.sendFrame(createReport(1, 8 << 20));
    sender.sendFrame(later.build());

    assertThat(connection.receivedFrames)
        .extracting(frame -> frame.getRelayed().getReportsList())
        .containsExactly(List.of(acknowledgement));
    while (connection.unsentBytes > 0) {
      connection.unsentBytes = 0;
      sender.sendPendingFrames();
    }
    assertThat(connection.receivedFrames).hasSize(3).endsWith(createReport(2, 0));
  }

  @Test
  void closesAConnectionThatNeverBecomesWritable() {
    sender.sendFrame(createReport(1, FrameConnection.MAX_FRAME_BYTES));
    for (int sequence = 2; sequence < 5000; sequence++) {
      sender.sendFrame(createReport(sequence, 0));
    }

    assertThat(connection.closed).isTrue();
    assertThat(connection.receivedFrames).isEmpty();
  }

  private static WorkerFrame createReport(int sequence, int paddingBytes) {
    WorkerFrame.Builder frame = WorkerFrame.newBuilder();
    frame
        .getReportBuilder()
        .setSequence(sequence)
        .addReapedBuilder()
        .setRun("r".repeat(paddingBytes));
    return frame.build();
  }

  /** A connection whose send queue drains only when the test resets {@code unsentBytes}. */
  private static final class SlowConnection implements FrameConnection {
    final WorkerFrameAssembler assembler = new WorkerFrameAssembler();
    final List<WorkerFrame> receivedFrames = new ArrayList<>();
    int unsentBytes;
    boolean closed;

    @Override
    public NodeIdentity getPeer() {
      return NodeIdentity.ofCoordinator("coordinator-1");
    }

    @Override
    public boolean send(byte[] frame) {
      unsentBytes += frame.length;
      try {
        assembler.parseFrame(frame).ifPresent(receivedFrames::add);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return true;
    }

    @Override
    public boolean isWritable() {
      return unsentBytes <= WRITABLE_LIMIT_BYTES;
    }

    @Override
    public void close() {
      closed = true;
    }
  }
}
