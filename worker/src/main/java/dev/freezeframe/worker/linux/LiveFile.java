package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/**
 * Reads a file that a task may be writing, without changing its links or times. Not thread-safe.
 */
public final class LiveFile implements AutoCloseable {
  private static final int O_NOCTTY = 0x100;
  private static final int O_NONBLOCK = 0x800;
  private static final int O_NOATIME = 0x40000;
  private static final int RESOLVE_NO_SYMLINKS = 0x04;
  private static final int RESOLVE_BENEATH = 0x08;

  private final Descriptor file;

  private LiveFile(Descriptor file) {
    this.file = file;
  }

  /** Follows no symbolic link in {@code relativePath}, and waits for neither a FIFO nor a lease. */
  public static LiveFile openBeneath(Path directory, String relativePath) throws ErrnoException {
    try (Descriptor parent = Descriptor.openFile(directory, Descriptor.Access.READ);
        Arena arena = Arena.ofConfined()) {
      MemorySegment options =
          arena.allocateFrom(
              JAVA_LONG,
              Descriptor.O_CLOEXEC | O_NOCTTY | O_NONBLOCK | O_NOATIME,
              0,
              RESOLVE_NO_SYMLINKS | RESOLVE_BENEATH);
      long number =
          SystemCall.OPENAT2.invoke(
              parent.getNumber(),
              arena.allocateFrom(relativePath).address(),
              options.address(),
              options.byteSize());
      return new LiveFile(new Descriptor(number));
    }
  }

  public void setPosition(long offsetBytes) throws ErrnoException {
    SystemCall.LSEEK.invoke(file.getNumber(), offsetBytes, 0);
  }

  /** Fills {@code directBuffer}, or throws {@link EOFException}. */
  public void readFully(ByteBuffer directBuffer) throws IOException {
    while (directBuffer.hasRemaining()) {
      long byteCount =
          SystemCall.READ.invoke(
              file.getNumber(),
              MemorySegment.ofBuffer(directBuffer).address(),
              directBuffer.remaining());
      if (byteCount == 0) {
        throw new EOFException("the file has been truncated");
      }
      directBuffer.position(directBuffer.position() + (int) byteCount);
    }
  }

  /** See {@link Descriptor#startWriteback}. */
  public void startWriteback(long lengthBytes) {
    file.startWriteback(lengthBytes);
  }

  @Override
  public void close() {
    file.close();
  }
}
