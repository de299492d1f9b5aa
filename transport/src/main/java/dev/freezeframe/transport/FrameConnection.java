package dev.freezeframe.transport;

import com.google.protobuf.MessageLite;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;

/** An ordered sequence of frames in each direction. All methods are thread-safe and never block. */
public interface FrameConnection extends AutoCloseable {
  int MAX_FRAME_BYTES = 64 << 20;

  /** Above this many unsent bytes the connection is not writable. */
  int WRITABLE_LIMIT_BYTES = 512 << 10;

  /** A send that finds this many unsent bytes closes the connection. */
  int MAX_QUEUED_BYTES = 64 << 20;

  /** Returns the peer's identity, which is verified before {@link FrameHandler#onOpen}. */
  NodeIdentity getPeer();

  /**
   * Queues a frame, which the caller must not modify afterwards. The peer receives a prefix of the
   * queued frames: a frame is lost only together with the connection.
   *
   * @return false if the frame was dropped because the connection is not open yet or is closed
   */
  boolean send(byte[] frame);

  /** Queues one frame of two parts. It copies them, so the caller may reuse both. */
  default boolean send(byte[] header, ByteBuffer payload) {
    byte[] frame = new byte[header.length + payload.remaining()];
    ByteBuffer.wrap(frame).put(header).put(payload);
    return send(frame);
  }

  /**
   * Queues a {@linkplain FrameBuffer#acquireBulkFrame bulk frame} up to its limit, and takes
   * ownership.
   */
  default boolean send(FrameBuffer frame) {
    return send(frame.moveToArray());
  }

  default boolean send(MessageLite message) {
    return send(message.toByteArray());
  }

  /** Queues small frames that should reach the peer together. */
  default void sendAll(List<byte[]> frames) {
    frames.forEach(this::send);
  }

  /** Returns whether it is open and has at most {@link #WRITABLE_LIMIT_BYTES} unsent bytes. */
  boolean isWritable();

  /** Returns the {@link System#nanoTime} at which bytes, even of a partial frame, last arrived. */
  default OptionalLong findLastReadNanos() {
    return OptionalLong.empty();
  }

  /** Closes the connection. Unsent frames may be lost. */
  @Override
  void close();
}
