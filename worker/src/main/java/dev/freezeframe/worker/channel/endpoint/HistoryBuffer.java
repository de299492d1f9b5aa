package dev.freezeframe.worker.channel.endpoint;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;

/** The encoded events of one history. */
final class HistoryBuffer extends ByteArrayOutputStream {
  private static final int MAX_CHUNK_BYTES = 64 << 10;

  /** Returns the next chunk from {@code offset} on, which is empty at or beyond the end. */
  ByteString copyChunk(int offset) {
    int start = Math.clamp(offset, 0, count);
    return ByteString.copyFrom(buf, start, Math.min(count - start, MAX_CHUNK_BYTES));
  }
}
