package dev.freezeframe.artifact.transfer;

import dev.freezeframe.files.ChunkHandler;
import dev.freezeframe.files.Chunks;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;

/** An open file whose ranges are sent to one requester. */
public interface RangeSource extends Closeable {
  /** Opens the file for each requester. */
  @FunctionalInterface
  interface Opener {
    RangeSource openSource() throws IOException;
  }

  /**
   * Returns a handler that fills chunks from {@code offsetBytes} on, or throws at the file's end.
   */
  ChunkHandler createReader(long offsetBytes) throws IOException;

  /** Takes ownership of {@code file}. */
  static RangeSource wrapChannel(FileChannel file) {
    return new RangeSource() {
      @Override
      public ChunkHandler createReader(long offsetBytes) throws IOException {
        return Chunks.createReader(file, offsetBytes);
      }

      @Override
      public void close() throws IOException {
        file.close();
      }
    };
  }
}
