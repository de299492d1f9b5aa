package dev.freezeframe.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FrameWriterTest {
  private static final int MAX_BUFFER_BYTES = 1000;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failedAllocationIsReportedAndNoLaterFrameIsWritten(boolean isCopiedBySender) {
    var channel = new EmbeddedChannel();
    channel.config().setAllocator(new LimitedAllocator());
    List<Throwable> failures = new ArrayList<>();
    var writer = new FrameWriter(channel, () -> {}, failures::add);
    byte[] largeFrame = new byte[FrameWriter.BATCH_BYTES];

    writer.enqueueFrame(new byte[] {1});
    channel.runPendingTasks();
    if (isCopiedBySender) {
      writer.enqueueFrame(new byte[0], ByteBuffer.wrap(largeFrame));
    } else {
      writer.enqueueFrame(largeFrame);
    }
    channel.runPendingTasks();
    writer.enqueueFrame(new byte[] {3});
    channel.runPendingTasks();

    assertThat(failures).singleElement().isInstanceOf(OutOfMemoryError.class);
    assertThat(channel.outboundMessages())
        .containsExactly(Unpooled.buffer().writeInt(1).writeByte(1));
  }

  private static final class LimitedAllocator extends AbstractByteBufAllocator {
    @Override
    protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
      return Unpooled.buffer(initialCapacity, maxCapacity);
    }

    @Override
    protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
      if (initialCapacity > MAX_BUFFER_BYTES) {
        throw new OutOfMemoryError("initialCapacity " + initialCapacity + " exceeds the limit");
      }
      return newHeapBuffer(initialCapacity, maxCapacity);
    }

    @Override
    public boolean isDirectBufferPooled() {
      return false;
    }
  }
}
