package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Semaphore;

/** Writes a file with {@code O_DIRECT}. Only the thread that opened it may use it. */
public final class DirectFileOutputStream extends OutputStream {
  private static final int BUFFER_BYTES = 1 << 20;
  private static final int ALIGNMENT_BYTES = 4096;
  private static final int F_SETFL = 4;
  private static final Semaphore BUFFER_PERMITS = new Semaphore(4);

  private final Descriptor file;
  private final Arena arena = Arena.ofConfined();
  private final MemorySegment buffer = arena.allocate(BUFFER_BYTES, ALIGNMENT_BYTES);
  private int bufferedBytes;

  private DirectFileOutputStream(Descriptor file) {
    this.file = file;
  }

  /** Returns empty if the file system lacks direct I/O, or too many such streams are open. */
  public static Optional<OutputStream> tryOpen(Path path) {
    if (!BUFFER_PERMITS.tryAcquire()) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          new DirectFileOutputStream(Descriptor.openFile(path, Descriptor.Access.WRITE_DIRECT)));
    } catch (ErrnoException _) {
      BUFFER_PERMITS.release();
      return Optional.empty();
    }
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value});
  }

  @Override
  public void write(byte[] source, int offset, int length) throws IOException {
    for (int copiedBytes = 0; copiedBytes < length; ) {
      int count = Math.min(length - copiedBytes, BUFFER_BYTES - bufferedBytes);
      MemorySegment.copy(source, offset + copiedBytes, buffer, JAVA_BYTE, bufferedBytes, count);
      copiedBytes += count;
      bufferedBytes += count;
      if (bufferedBytes == BUFFER_BYTES) {
        writeBuffer();
      }
    }
  }

  @Override
  public void close() throws IOException {
    if (arena.scope().isAlive()) {
      try (file;
          arena) {
        writeBuffer();
      } finally {
        BUFFER_PERMITS.release();
      }
    }
  }

  /** What the kernel refuses, such as an unaligned end of the file, goes through the page cache. */
  private void writeBuffer() throws ErrnoException {
    long writtenBytes =
        Math.max(0, SystemCall.WRITE.tryInvoke(file.getNumber(), buffer.address(), bufferedBytes));
    while (writtenBytes < bufferedBytes) {
      SystemCall.FCNTL.invoke(file.getNumber(), F_SETFL, 0);
      writtenBytes +=
          SystemCall.WRITE.invoke(
              file.getNumber(), buffer.address() + writtenBytes, bufferedBytes - writtenBytes);
    }
    bufferedBytes = 0;
  }
}
