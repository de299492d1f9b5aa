package dev.freezeframe.artifact.transfer;

import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.ByteRange;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/** Lets the routes of one download write to its file in turn. Thread-safe. */
final class StripeWriter {
  private final Path file;

  /**
   * Writes to one file exclude each other in the kernel too, but there the waiting threads spin.
   */
  private final Lock writeLock = new ReentrantLock();

  StripeWriter(Path file) {
    this.file = file;
  }

  /** Each route has its own channel, and so its own position. */
  FileChannel openChannel() throws IOException {
    return FileChannel.open(file, StandardOpenOption.WRITE);
  }

  void copyStripe(InputStream input, ByteRange stripe, FileChannel channel) throws IOException {
    OutputStream output = Channels.newOutputStream(channel.position(stripe.getOffsetBytes()));
    Digests.copyBytes(
        input,
        stripe.getLengthBytes(),
        new FilterOutputStream(output) {
          @Override
          public void write(byte[] buffer, int offset, int length) throws IOException {
            writeLock.lock();
            try {
              out.write(buffer, offset, length);
            } finally {
              writeLock.unlock();
            }
          }
        });
  }
}
