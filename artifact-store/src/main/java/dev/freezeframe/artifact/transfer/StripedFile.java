package dev.freezeframe.artifact.transfer;

import dev.freezeframe.files.ChunkHandler;
import dev.freezeframe.files.Chunks;
import dev.freezeframe.protocol.ByteRange;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/** A file whose stripes arrive in any order. Thread-safe. */
final class StripedFile {
  static final int STRIPE_BYTES = 1 << 20;

  private final Path path;
  private final long sizeBytes;

  /**
   * Writes to one file exclude each other in the kernel too, but there the waiting threads spin.
   */
  private final Lock writeLock = new ReentrantLock();

  StripedFile(Path path, long sizeBytes) {
    this.path = path;
    this.sizeBytes = sizeBytes;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Each route has its own channel, and so its own position. */
  FileChannel openChannel() throws IOException {
    return FileChannel.open(path, StandardOpenOption.WRITE);
  }

  void receiveStripe(PeerStream stream, ByteRange stripe, FileChannel channel) throws IOException {
    ChunkHandler writer = Chunks.createWriter(channel.position(stripe.getOffsetBytes()));
    stream.receiveChunks(
        stripe.getLengthBytes(),
        chunk -> {
          writeLock.lock();
          try {
            writer.handleChunk(chunk);
          } finally {
            writeLock.unlock();
          }
        });
  }
}
