package dev.freezeframe.transport.netty;

import dev.freezeframe.transport.BulkFrames;
import dev.freezeframe.transport.FrameConnection;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.net.ProtocolException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Splits bytes into length-prefixed frames. Unlike Netty's own decoder it copies bytes straight to
 * the frame's array, so a large frame never accumulates in direct memory.
 */
final class FrameDecoder extends ByteToMessageDecoder {
  private byte @Nullable [] frame;
  private int filledBytes;

  @Override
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
      frame = BulkFrames.allocateFrame((int) length);
      filledBytes = 0;
    }
    int byteCount = Math.min(input.readableBytes(), frame.length - filledBytes);
    input.readBytes(frame, filledBytes, byteCount);
    filledBytes += byteCount;
    if (filledBytes == frame.length) {
      frames.add(frame);
      frame = null;
    }
  }

  static String describeOversizedFrame(long length) {
    return "frame of %d bytes exceeds the limit of %d bytes"
        .formatted(length, FrameConnection.MAX_FRAME_BYTES);
  }
}
