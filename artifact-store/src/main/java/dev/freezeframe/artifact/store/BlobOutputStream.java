package dev.freezeframe.artifact.store;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicLong;

/** Writes a new file of known size, and accounts for the bytes that are still to come. */
final class BlobOutputStream extends OutputStream {
  private final FileChannel file;
  private final AtomicLong storeUnwrittenBytes;
  private long remainingBytes;

  BlobOutputStream(Path path, long sizeBytes, AtomicLong storeUnwrittenBytes) throws IOException {
    this.file = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    this.storeUnwrittenBytes = storeUnwrittenBytes;
    addRemainingBytes(sizeBytes);
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value});
  }

  @Override
  public void write(byte[] buffer, int offset, int length) throws IOException {
    for (ByteBuffer bytes = ByteBuffer.wrap(buffer, offset, length); bytes.hasRemaining(); ) {
      addRemainingBytes(-file.write(bytes));
    }
  }

  @Override
  public void close() throws IOException {
    addRemainingBytes(-remainingBytes);
    file.close();
  }

  private void addRemainingBytes(long byteCount) {
    remainingBytes += byteCount;
    storeUnwrittenBytes.addAndGet(byteCount);
  }
}
