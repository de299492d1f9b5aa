package dev.freezeframe.files;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Consumes or fills the successive chunks of a transfer, without a copy on the heap. */
@FunctionalInterface
public interface ChunkHandler {
  /** Handles all remaining bytes of {@code chunk}, which is valid only during the call. */
  void handleChunk(ByteBuffer chunk) throws IOException;

  /** Returns a handler that passes the same bytes to this handler and then to {@code next}. */
  default ChunkHandler andThen(ChunkHandler next) {
    return chunk -> {
      int position = chunk.position();
      handleChunk(chunk);
      next.handleChunk(chunk.position(position));
    };
  }
}
