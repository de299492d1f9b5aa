package dev.freezeframe.transport.netty;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.transport.FrameBuffer;
import dev.freezeframe.transport.FrameConnection;
import dev.freezeframe.transport.FrameHandler;
import dev.freezeframe.transport.NodeIdentity;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.DecoderException;
import java.io.EOFException;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The last handler of a channel's pipeline, which adapts it to a {@link FrameHandler}. */
final class NettyConnection extends ChannelInboundHandlerAdapter implements FrameConnection {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyConnection.class);

  private final EventLoop eventLoop;
  private final NodeIdentity peer;
  private final FrameHandler handler;

  /** Present from the end of the handshake. */
  private volatile @Nullable FrameWriter writer;

  /** Set by any thread, so that no frame is accepted or delivered after one was dropped. */
  private volatile boolean closing;

  private volatile Runnable sendListener = () -> {};
  private volatile OptionalLong lastReadNanos = OptionalLong.empty();

  // Confined to the event loop.
  private @Nullable Channel channel;
  private boolean closeReported;

  NettyConnection(EventLoop eventLoop, NodeIdentity peer, FrameHandler handler) {
    this.eventLoop = eventLoop;
    this.peer = peer;
    this.handler = handler;
  }

  @Override
  public NodeIdentity getPeer() {
    return peer;
  }

  @Override
  public boolean send(byte[] frame) {
    FrameWriter currentWriter = findWriter(frame.length);
    if (currentWriter != null) {
      currentWriter.enqueueFrame(frame);
    }
    return currentWriter != null;
  }

  @Override
  public boolean send(byte[] header, ByteBuffer payload) {
    if (payload.remaining() < FrameWriter.BATCH_BYTES) {
      return FrameConnection.super.send(header, payload);
    }
    FrameWriter currentWriter = findWriter(header.length + payload.remaining());
    if (currentWriter != null) {
      currentWriter.enqueueFrame(header, payload);
    }
    return currentWriter != null;
  }

  @Override
  public boolean send(FrameBuffer frame) {
    FrameWriter currentWriter = findWriter(frame.getContent().limit());
    if (currentWriter == null) {
      frame.releaseMemory();
    } else {
      currentWriter.enqueueFrame(frame);
    }
    return currentWriter != null;
  }

  @Override
  public void sendAll(List<byte[]> frames) {
    int maxFrameBytes = 0;
    for (byte[] frame : frames) {
      maxFrameBytes = Math.max(maxFrameBytes, frame.length);
    }
    FrameWriter currentWriter = findWriter(maxFrameBytes);
    if (currentWriter != null) {
      currentWriter.enqueueFrames(frames);
    }
  }

  /** Returns the writer, or null if a frame of {@code frameBytes} must be dropped. */
  private @Nullable FrameWriter findWriter(int frameBytes) {
    if (frameBytes > MAX_FRAME_BYTES) {
      throw new IllegalArgumentException(FrameDecoder.describeOversizedFrame(frameBytes));
    }
    FrameWriter currentWriter = writer;
    if (currentWriter == null || closing) {
      return null;
    }
    if (currentWriter.getUnsentBytes() >= MAX_QUEUED_BYTES) {
      scheduleClose("the send queue exceeds " + MAX_QUEUED_BYTES + " bytes");
      return null;
    }
    sendListener.run();
    return currentWriter;
  }

  @Override
  public boolean isWritable() {
    FrameWriter currentWriter = writer;
    return currentWriter != null
        && !closing
        && currentWriter.getUnsentBytes() <= WRITABLE_LIMIT_BYTES;
  }

  @Override
  public OptionalLong findLastReadNanos() {
    return writer == null || closing ? OptionalLong.empty() : lastReadNanos;
  }

  @Override
  public void close() {
    scheduleClose("connection closed locally");
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    channel = context.channel();
    if (closing) {
      var _ = context.close();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object frame) throws IOException {
    if (frame instanceof FrameBuffer bulkFrame) {
      deliverBulkFrame(bulkFrame);
    } else if (!closing) {
      handler.onFrame(this, (byte[]) frame);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    lastReadNanos = OptionalLong.of(System.nanoTime());
  }

  private void deliverBulkFrame(FrameBuffer frame) throws IOException {
    try {
      if (closing) {
        frame.releaseMemory();
      } else if (writer == null) {
        throw new ProtocolException("a bulk frame arrived before the end of the handshake");
      } else {
        handler.onBulkFrame(this, frame);
      }
    } catch (IOException | RuntimeException e) {
      frame.releaseMemory();
      throw e;
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    closeWithFailure(new EOFException("connection closed by " + peer.nodeId()));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeWithFailure(
        cause instanceof DecoderException && cause.getCause() != null ? cause.getCause() : cause);
  }

  /** Calls {@code listener} on the sender's thread before each frame is queued. */
  void setSendListener(Runnable listener) {
    sendListener = listener;
  }

  /** Returns whether sent bytes have timed out repeatedly. Runs on the event loop. */
  boolean isRetransmitting() {
    return channel != null && channel.isActive() && SocketOptions.isRetransmitting(channel);
  }

  /** Completes the handshake. Runs on the event loop. */
  void open() {
    if (!closing) {
      writer =
          new FrameWriter(
              requireNonNull(channel),
              () -> runCallback(() -> handler.onWritable(this)),
              this::closeWithFailure);
      runCallback(() -> handler.onOpen(this));
    }
  }

  /** Closes the channel and reports the first cause to the handler. Runs on the event loop. */
  void closeWithFailure(Throwable cause) {
    if (closeReported) {
      return;
    }
    closeReported = true;
    closing = true;
    if (channel != null) {
      var _ = channel.close();
    }
    if (cause instanceof IOException ioException) {
      handler.onClosed(this, ioException);
    } else {
      LOGGER.atError().addKeyValue("peer", peer.nodeId()).setCause(cause).log("connection failed");
      handler.onClosed(this, new IOException(cause));
    }
  }

  private void runCallback(Runnable callback) {
    try {
      if (!closing) {
        callback.run();
      }
    } catch (RuntimeException e) {
      closeWithFailure(e);
    }
  }

  /** Always defers, so that {@code onClosed} never runs inside a call from the handler. */
  private void scheduleClose(String reason) {
    closing = true;
    EventLoops.executeUnlessShutDown(eventLoop, () -> closeWithFailure(new IOException(reason)));
  }
}
