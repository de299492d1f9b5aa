package dev.freezeframe.artifact.transfer;

import dev.freezeframe.files.ChunkHandler;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Follows the number of bytes that a transfer has written, and may fail it. */
@FunctionalInterface
interface ProgressObserver extends ChunkHandler {
  /** {@code byteCount} is zero if a transfer has stalled. */
  void onWritten(long byteCount) throws IOException;

  @Override
  default void handleChunk(ByteBuffer chunk) throws IOException {
    onWritten(chunk.remaining());
  }
}
