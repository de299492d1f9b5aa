package dev.freezeframe.transport.netty;

import dev.freezeframe.transport.FrameBuffer;
import dev.freezeframe.transport.FrameConnection;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Splits bytes into length-prefixed frames. Unlike Netty's own decoder it copies bytes straight to
 * the frame's own memory, so they never accumulate in a growing buffer. It emits a {@link
 * FrameBuffer} for a frame of the bulk size, and otherwise an array.
 */
final class FrameDecoder extends ByteToMessageDecoder {
  private @Nullable FrameBuffer frame;

  @Override
  @SuppressWarnings("ByteBufferBackingArray") // The buffer wraps a whole array.
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> frames)
      throws ProtocolException {
    if (frame == null) {
      if (input.readableBytes() < Integer.BYTES) {
        return;
      }
      long length = input.readUnsignedInt();
      if (length > FrameConnection.MAX_FRAME_BYTES) {
        input.skipBytes(input.readableBytes());
        throw new ProtocolException(describeOversizedFrame(length));
      }
      frame =
          length == FrameBuffer.BULK_FRAME_BYTES
              ? FrameBuffer.acquireBulkFrame()
              : FrameBuffer.wrapArray(new byte[(int) length]);
    }
    ByteBuffer content = frame.getContent();
    int byteCount = Math.min(input.readableBytes(), content.remaining());
    if (content.hasArray()) {
      input.readBytes(content.array(), content.position(), byteCount);
    } else {
      input.readBytes(content.slice(content.position(), byteCount));
    }
    if (!content.position(content.position() + byteCount).hasRemaining()) {
      content.flip();
      frames.add(content.hasArray() ? content.array() : frame);
      frame = null;
    }
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    if (frame != null) {
      frame.releaseMemory();
    }
  }

  static String describeOversizedFrame(long length) {
    return "frame of %d bytes exceeds the limit of %d bytes"
        .formatted(length, FrameConnection.MAX_FRAME_BYTES);
  }
}
