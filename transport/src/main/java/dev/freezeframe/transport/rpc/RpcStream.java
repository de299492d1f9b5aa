package dev.freezeframe.transport.rpc;

import dev.freezeframe.files.ChunkHandler;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/**
 * A bidirectional byte stream with flow control, for one reading and one writing thread. Reads and
 * writes block, and fail with {@link RpcException}.
 */
public interface RpcStream extends AutoCloseable {
  /** Returns the peer's bytes. It ends only if the peer ended its output without an error. */
  InputStream getInputStream();

  /** Returns the unbuffered output. Closing it signals end of stream and leaves the input open. */
  OutputStream getOutputStream();

  /**
   * Passes the next {@code byteCount} bytes of the input to {@code consumer}, in the buffers in
   * which they arrived.
   *
   * @throws java.io.EOFException if the input ends earlier
   */
  void receiveChunks(long byteCount, ChunkHandler consumer) throws IOException;

  /**
   * Appends {@code byteCount} bytes to the output, in direct buffers that {@code producer} fills.
   */
  void sendChunks(long byteCount, ChunkHandler producer) throws IOException;

  /**
   * Compresses further output where that pays, once the peer has called this for any stream of the
   * connection. The reader does not notice it.
   */
  default void enableCompression() {}

  /** Releases the stream, from any thread. A direction that has not ended is cancelled. */
  @Override
  void close();
}
