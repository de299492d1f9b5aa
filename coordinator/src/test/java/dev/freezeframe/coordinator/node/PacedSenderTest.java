package dev.freezeframe.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.freezeframe.protocol.CoordinatorFrame;
import dev.freezeframe.protocol.DesiredState;
import dev.freezeframe.transport.FrameConnection;
import dev.freezeframe.transport.NodeIdentity;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PacedSenderTest {
  private static final int FRAGMENT_COUNT = 200;
  private static final ByteString FRAGMENT = ByteString.copyFrom(new byte[1 << 20]);

  private final SlowConnection connection = new SlowConnection();
  private long nowNanos;
  private final PacedSender sender = new PacedSender(connection, () -> nowNanos);

  @Test
  void stateAboveTheQueueLimitArrivesInOrder() {
    sendFragments();
    while (connection.queuedBytes > 0) {
      connection.queuedBytes = 0;
      sender.sendPendingFrames();
    }

    assertThat(connection.isClosed).isFalse();
    assertThat(connection.sequences)
        .isEqualTo(LongStream.range(0, FRAGMENT_COUNT).boxed().toList());
  }

  @Test
  void workerThatDoesNotKeepUpIsDisconnected() {
    sendFragments();
    nowNanos += Duration.ofMinutes(3).toNanos();

    sender.sendFrame(CoordinatorFrame.getDefaultInstance());

    assertThat(connection.isClosed).isTrue();
  }

  private void sendFragments() {
    for (int sequence = 0; sequence < FRAGMENT_COUNT; sequence++) {
      var fragment = DesiredState.newBuilder().setSequence(sequence).setFragment(FRAGMENT);
      sender.sendFrame(CoordinatorFrame.newBuilder().setDesired(fragment).build());
    }
  }

  private static final class SlowConnection implements FrameConnection {
    final List<Long> sequences = new ArrayList<>();
    long queuedBytes;
    boolean isClosed;

    @Override
    public NodeIdentity getPeer() {
      return NodeIdentity.ofWorker("worker-1");
    }

    @Override
    public boolean send(MessageLite message) {
      isClosed |= queuedBytes >= MAX_QUEUED_BYTES;
      queuedBytes += message.getSerializedSize();
      return sequences.add(((CoordinatorFrame) message).getDesired().getSequence());
    }

    @Override
    public boolean send(byte[] frame) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean isWritable() {
      return queuedBytes <= WRITABLE_LIMIT_BYTES;
    }

    @Override
    public void close() {
      isClosed = true;
    }
  }
}
