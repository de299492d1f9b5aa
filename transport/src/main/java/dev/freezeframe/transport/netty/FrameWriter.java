package dev.freezeframe.transport.netty;

import static dev.freezeframe.transport.FrameConnection.WRITABLE_LIMIT_BYTES;

import com.google.protobuf.MessageLite;
import dev.freezeframe.transport.FrameBuffer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * The send queue of one channel. Frames that are queued together share a TLS record and a system
 * call. Writing to the channel directly would also let a frame sent on the event loop overtake an
 * earlier one from another thread.
 */
final class FrameWriter {
  static final int BATCH_BYTES = 32 << 10;

  private sealed interface QueuedFrame {}

  @SuppressWarnings("ArrayRecordComponent") // Frames are never compared.
  private record HeapFrame(byte[] content) implements QueuedFrame {}

  /** A large frame with its length prefix, which its sender has copied to direct memory. */
  private record DirectFrame(ByteBuf encoded, Runnable onWriteEnded) implements QueuedFrame {}

  /** Takes the position of a frame that its sender could not copy. */
  private record FailedFrame(Throwable cause) implements QueuedFrame {}

  private final Channel channel;
  private final Runnable writableListener;
  private final Consumer<Throwable> failureListener;
  private final Queue<QueuedFrame> queue = new ConcurrentLinkedQueue<>();
  private final AtomicLong unsentBytes = new AtomicLong();
  private final AtomicBoolean flushScheduled = new AtomicBoolean();

  /** Whether a frame was lost, after which no other may be written. Used on the event loop. */
  private boolean failed;

  FrameWriter(Channel channel, Runnable writableListener, Consumer<Throwable> failureListener) {
    this.channel = channel;
    this.writableListener = writableListener;
    this.failureListener = failureListener;
  }

  /** Writes a handshake frame, before the channel has a queue. */
  static ChannelFuture writeMessage(Channel channel, MessageLite message) {
    byte[] frame = message.toByteArray();
    return channel.writeAndFlush(channel.alloc().buffer().writeInt(frame.length).writeBytes(frame));
  }

  long getUnsentBytes() {
    return unsentBytes.get();
  }

  void enqueueFrame(byte[] frame) {
    addFrame(new HeapFrame(frame), frame.length);
    scheduleFlush();
  }

  void enqueueFrames(List<byte[]> frames) {
    for (byte[] frame : frames) {
      addFrame(new HeapFrame(frame), frame.length);
    }
    scheduleFlush();
  }

  void enqueueFrame(byte[] header, ByteBuffer payload) {
    int frameBytes = header.length + payload.remaining();
    try {
      ByteBuf encoded = channel.alloc().directBuffer(Integer.BYTES + frameBytes);
      addFrame(
          new DirectFrame(
              encoded.writeInt(frameBytes).writeBytes(header).writeBytes(payload), () -> {}),
          frameBytes);
    } catch (OutOfMemoryError e) {
      addFrame(new FailedFrame(e), frameBytes);
    }
    scheduleFlush();
  }

  void enqueueFrame(FrameBuffer frame) {
    addFrame(
        new DirectFrame(Unpooled.wrappedBuffer(frame.addLengthPrefix()), frame::releaseMemory),
        frame.getContent().limit());
    scheduleFlush();
  }

  private void addFrame(QueuedFrame frame, int frameBytes) {
    unsentBytes.addAndGet((long) Integer.BYTES + frameBytes);
    queue.add(frame);
  }

  private void scheduleFlush() {
    if (!flushScheduled.getAndSet(true)) {
      EventLoops.executeUnlessShutDown(channel.eventLoop(), this::flushQueue);
    }
  }

  private void flushQueue() {
    flushScheduled.set(false);
    while (!queue.isEmpty()) {
      if (failed) {
        discardFrame(queue.remove());
      } else {
        try {
          writeNextFrames();
        } catch (RuntimeException | Error e) {
          // Netty would only log this, and the connection would continue without the frames.
          fail(e);
        }
      }
    }
    channel.flush();
  }

  private void writeNextFrames() {
    switch (queue.element()) {
      case DirectFrame(ByteBuf encoded, Runnable onWriteEnded) -> {
        queue.remove();
        writeBuffer(encoded, onWriteEnded);
      }
      case HeapFrame _ -> writeBatch();
      case FailedFrame(Throwable cause) -> fail(cause);
    }
  }

  private void fail(Throwable cause) {
    failed = true;
    failureListener.accept(cause);
  }

  private static void discardFrame(QueuedFrame frame) {
    if (frame instanceof DirectFrame(ByteBuf encoded, Runnable onWriteEnded)) {
      encoded.release();
      onWriteEnded.run();
    }
  }

  private void writeBatch() {
    List<byte[]> frames = new ArrayList<>();
    int byteCount = 0;
    while (byteCount < BATCH_BYTES && queue.peek() instanceof HeapFrame(byte[] content)) {
      queue.remove();
      frames.add(content);
      byteCount += Integer.BYTES + frames.getLast().length;
    }
    ByteBuf batch = channel.alloc().directBuffer(byteCount);
    frames.forEach(frame -> batch.writeInt(frame.length).writeBytes(frame));
    writeBuffer(batch, () -> {});
  }

  private void writeBuffer(ByteBuf buffer, Runnable onWriteEnded) {
    int byteCount = buffer.readableBytes();
    channel
        .write(buffer)
        .addListener(
            result -> {
              onWriteEnded.run();
              if (result.isSuccess()) {
                recordSentBytes(byteCount);
              } else {
                fail(result.cause());
              }
            });
  }

  private void recordSentBytes(int byteCount) {
    long previousBytes = unsentBytes.getAndAdd(-byteCount);
    if (previousBytes > WRITABLE_LIMIT_BYTES && previousBytes - byteCount <= WRITABLE_LIMIT_BYTES) {
      writableListener.run();
    }
  }
}
