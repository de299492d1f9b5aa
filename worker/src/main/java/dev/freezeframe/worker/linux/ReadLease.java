package dev.freezeframe.worker.linux;

import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Semaphore;

/**
 * A read lease of {@code fcntl(2)}. A process that opens the file for writing or calls {@code
 * truncate(2)}, even as root, blocks until the lease is closed or {@code fs.lease-break-time} has
 * passed, which is 45 s by default. Not thread-safe.
 */
public final class ReadLease implements AutoCloseable {
  private static final int F_SETSIG = 10;
  private static final int F_SETLEASE = 1024;
  private static final int F_GETLEASE = 1025;
  private static final int F_RDLCK = 0;
  private static final int SEEK_END = 2;

  /** Announces a writer instead of SIGIO, which would end the JVM. It is ignored by default. */
  private static final int SIGURG = 23;

  /** Each lease holds a descriptor, and the worker needs the other half for itself. */
  private static final Semaphore CAPACITY = new Semaphore(DescriptorTable.getEntryCount() / 2);

  private final Descriptor file;
  private final long sizeBytes;

  private ReadLease(Descriptor file) {
    this.file = file;
    this.sizeBytes = readSizeBytes();
  }

  /** Returns whether this process can currently hold another lease. */
  public static boolean hasCapacity() {
    return CAPACITY.availablePermits() > 0;
  }

  /**
   * Returns nothing if the file is open for writing or belongs to another user, if its file system
   * has no leases, or if this process holds too many.
   */
  public static Optional<ReadLease> tryAcquire(Path path) throws ErrnoException {
    Descriptor file = Descriptor.openFile(path, Descriptor.Access.READ);
    if (trySetLease(file) == 0 && CAPACITY.tryAcquire()) {
      return Optional.of(new ReadLease(file));
    }
    file.close();
    return Optional.empty();
  }

  /** Returns 0 or the negated {@code errno}. */
  private static long trySetLease(Descriptor file) throws ErrnoException {
    SystemCall.FCNTL.invoke(file.getNumber(), F_SETSIG, SIGURG);
    return SystemCall.FCNTL.tryInvoke(file.getNumber(), F_SETLEASE, F_RDLCK);
  }

  /** Returns a path to the leased file that is valid whatever happens to its names. */
  public Path getProcPath() {
    return file.getProcPath();
  }

  /**
   * Returns whether a writer has asked for the file, or the lease is closed. It also notices {@code
   * O_RDONLY | O_TRUNC}, with which Linux truncates a file despite a lease.
   */
  public boolean isBroken() {
    return SystemCall.FCNTL.tryInvoke(file.getNumber(), F_GETLEASE) != F_RDLCK
        || readSizeBytes() != sizeBytes;
  }

  private long readSizeBytes() {
    return SystemCall.LSEEK.tryInvoke(file.getNumber(), 0, SEEK_END);
  }

  @Override
  public void close() {
    if (file.getNumber() >= 0) {
      file.close();
      CAPACITY.release();
    }
  }
}
