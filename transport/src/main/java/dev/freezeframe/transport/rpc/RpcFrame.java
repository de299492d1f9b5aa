package dev.freezeframe.transport.rpc;

import dev.freezeframe.transport.FrameBuffer;
import java.net.ProtocolException;
import java.nio.ByteBuffer;

/** One frame of the RPC service: a type byte, an eight-byte stream ID and a payload. */
record RpcFrame(byte type, long streamId, FrameBuffer buffer) {
  /** Starts a stream; the payload is an {@code RpcOpen}. */
  static final byte OPEN = 1;

  static final byte DATA = 2;

  /** Ends the sender's output. */
  static final byte END = 3;

  /** Lets the receiver of this frame send {@link MultiplexedStream#CREDIT_BYTES} more bytes. */
  static final byte CREDIT = 4;

  /** The sender's last frame of the stream; the payload is an {@code RpcClose}. */
  static final byte CLOSE = 5;

  /** Like {@link #DATA}, but the payload is one zstd frame. The window counts its content. */
  static final byte COMPRESSED_DATA = 6;

  /** Permits {@link #COMPRESSED_DATA} on the connection, in the opposite direction. */
  static final byte ACCEPT_COMPRESSION = 7;

  static final int HEADER_BYTES = 1 + Long.BYTES;

  static RpcFrame decode(FrameBuffer frame) throws ProtocolException {
    ByteBuffer content = frame.getContent();
    if (content.remaining() < HEADER_BYTES) {
      throw new ProtocolException("RPC frame of " + content.remaining() + " bytes has no header");
    }
    return new RpcFrame(content.get(), content.getLong(), frame);
  }

  ByteBuffer getPayload() {
    return buffer.getContent();
  }

  static byte[] encode(byte type, long streamId, byte... payload) {
    byte[] frame = new byte[HEADER_BYTES + payload.length];
    ByteBuffer.wrap(frame).put(type).putLong(streamId).put(payload);
    return frame;
  }
}
