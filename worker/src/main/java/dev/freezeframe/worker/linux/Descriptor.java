package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/** An owned file descriptor, which is closed on exec. Blocking calls pin a virtual thread. */
public final class Descriptor implements AutoCloseable {
  static final int O_CLOEXEC = 0x80000;

  static final int AT_FDCWD = -100;
  static final int POLLIN = 1;
  static final int POLLHUP = 0x10;
  private static final int CREATION_MODE = 0666;
  private static final int MFD_CLOEXEC = 1;
  private static final int FIONREAD = 0x541B;
  private static final int F_DUPFD_CLOEXEC = 1030;
  private static final int F_OFD_SETLK = 37;
  private static final int F_SETSIG = 10;
  private static final int F_SETLEASE = 1024;
  private static final int SIGURG = 23;
  private static final int F_WRLCK = 1;
  private static final int F_UNLCK = 2;
  private static final int LOCK_SH = 1;
  private static final int LOCK_EX = 2;
  private static final int LOCK_NB = 4;
  private static final int FALLOC_FL_KEEP_SIZE = 1;
  private static final int FALLOC_FL_PUNCH_HOLE = 2;
  private static final int SEEK_DATA = 3;
  private static final int SEEK_HOLE = 4;
  private static final int AT_EMPTY_PATH = 0x1000;
  private static final int STATX_BLOCKS = 0x400;
  private static final int STATX_BYTES = 256;
  private static final int STATX_BLOCKS_OFFSET = 48;
  private static final int STATX_BLOCK_BYTES = 512;
  private static final int POSIX_FADV_DONTNEED = 4;
  private static final int SYNC_FILE_RANGE_WAIT_BEFORE = 1;
  private static final int SYNC_FILE_RANGE_WRITE = 2;

  /** How a file is opened. */
  public enum Access {
    /** {@code O_RDONLY}. */
    READ(0),
    /** {@code O_WRONLY}. */
    WRITE(0x1),

    /** {@code O_RDWR | O_NOCTTY}. */
    READ_WRITE(0x102),
    /** {@code O_WRONLY | O_CREAT | O_APPEND}. */
    APPEND(0x441);

    final int flags;

    Access(int flags) {
      this.flags = flags | O_CLOEXEC;
    }
  }

  /** The two ends of a pipe. */
  public record Pipe(Descriptor readEnd, Descriptor writeEnd) implements AutoCloseable {
    @Override
    public void close() {
      readEnd.close();
      writeEnd.close();
    }
  }

  /** Becomes -1 on close, so that a late call fails instead of reaching a reused number. */
  private final AtomicInteger number;

  Descriptor(long number) {
    this.number = new AtomicInteger((int) number);
  }

  public static Descriptor openFile(Path path, Access access) throws ErrnoException {
    return openAt(AT_FDCWD, path.toString(), access);
  }

  public static Descriptor openNullDevice() throws ErrnoException {
    return openAt(AT_FDCWD, "/dev/null", Access.READ_WRITE);
  }

  /** Creates an anonymous file in memory, whose I/O never waits for a disk. */
  public static Descriptor createMemoryFile(String name, String content) throws ErrnoException {
    try (Arena arena = Arena.ofConfined()) {
      var file =
          new Descriptor(
              SystemCall.MEMFD_CREATE.invoke(arena.allocateFrom(name).address(), MFD_CLOEXEC));
      file.writeFully(content.getBytes(UTF_8));
      return file;
    }
  }

  public static Pipe createPipe() throws ErrnoException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment ends = arena.allocate(JAVA_INT, 2);
      SystemCall.PIPE2.invoke(ends.address(), O_CLOEXEC);
      return new Pipe(
          new Descriptor(ends.getAtIndex(JAVA_INT, 0)),
          new Descriptor(ends.getAtIndex(JAVA_INT, 1)));
    }
  }

  private static Descriptor openAt(int directory, String path, Access access)
      throws ErrnoException {
    try (Arena arena = Arena.ofConfined()) {
      long result =
          SystemCall.OPENAT.tryInvoke(
              directory, arena.allocateFrom(path).address(), access.flags, CREATION_MODE);
      if (result < 0) {
        throw new ErrnoException("cannot open " + path, (int) -result);
      }
      return new Descriptor(result);
    }
  }

  /** Opens a file below this directory for reading. */
  public Descriptor openChild(String relativePath) throws ErrnoException {
    return openAt(getNumber(), relativePath, Access.READ);
  }

  /** Blocks until there are bytes to return, and returns none at the end of the stream. */
  public byte[] readBytes(int maxBytes) throws ErrnoException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment buffer = arena.allocate(maxBytes);
      long result = SystemCall.READ.tryInvoke(getNumber(), buffer.address(), maxBytes);
      // A pseudo-terminal reports the end of its stream as EIO.
      long byteCount = result == -ErrnoException.EIO ? 0 : SystemCall.READ.checkResult(result);
      return buffer.asSlice(0, byteCount).toArray(JAVA_BYTE);
    }
  }

  /** Reads with one system call, which for a regular file stops early only at its end. */
  public byte[] readAt(long offset, int maxBytes) throws ErrnoException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment buffer = arena.allocate(maxBytes);
      long byteCount = SystemCall.PREAD64.invoke(getNumber(), buffer.address(), maxBytes, offset);
      return buffer.asSlice(0, byteCount).toArray(JAVA_BYTE);
    }
  }

  public void writeFully(byte[] bytes) throws ErrnoException {
    try (Arena arena = Arena.ofConfined()) {
      long address = arena.allocateFrom(JAVA_BYTE, bytes).address();
      long offset = 0;
      while (offset < bytes.length) {
        offset += SystemCall.WRITE.invoke(getNumber(), address + offset, bytes.length - offset);
      }
    }
  }

  /** Writes a short record at {@code offset} with one system call. */
  public void writeAt(long offset, byte[] bytes) throws ErrnoException {
    try (Arena arena = Arena.ofConfined()) {
      SystemCall.PWRITE64.invoke(
          getNumber(), arena.allocateFrom(JAVA_BYTE, bytes).address(), bytes.length, offset);
    }
  }

  /** Allocates blocks without changing the file's size, and returns whether that succeeded. */
  public boolean tryPreallocate(long lengthBytes) {
    return SystemCall.FALLOCATE.tryInvoke(getNumber(), FALLOC_FL_KEEP_SIZE, 0, lengthBytes) == 0;
  }

  /** Frees the blocks of a range without changing the size, and returns whether that succeeded. */
  public boolean tryDeallocate(long offsetBytes, long lengthBytes) {
    return SystemCall.FALLOCATE.tryInvoke(
            getNumber(), FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE, offsetBytes, lengthBytes)
        == 0;
  }

  /** Returns the disk space of this file, including the blocks beyond its size. */
  public long measureAllocatedBytes() throws ErrnoException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment status = arena.allocate(STATX_BYTES, Long.BYTES);
      SystemCall.STATX.invoke(
          getNumber(),
          arena.allocateFrom("").address(),
          AT_EMPTY_PATH,
          STATX_BLOCKS,
          status.address());
      return STATX_BLOCK_BYTES * status.get(JAVA_LONG, STATX_BLOCKS_OFFSET);
    }
  }

  /**
   * Returns the size of this file without its holes, and moves the file offset. A preallocated
   * block is a hole unless it has been written or is in the page cache.
   */
  public long measureDataBytes() throws ErrnoException {
    long dataBytes = 0;
    long endOffset = 0;
    while (true) {
      long startOffset = SystemCall.LSEEK.tryInvoke(getNumber(), endOffset, SEEK_DATA);
      if (startOffset == -ErrnoException.ENXIO) {
        return dataBytes;
      }
      SystemCall.LSEEK.checkResult(startOffset);
      endOffset = SystemCall.LSEEK.invoke(getNumber(), startOffset, SEEK_HOLE);
      dataBytes += endOffset - startOffset;
    }
  }

  /** Asks the kernel to start writing the dirty pages among the first {@code lengthBytes}. */
  public void startWriteback(long lengthBytes) {
    SystemCall.SYNC_FILE_RANGE.tryInvoke(getNumber(), 0, lengthBytes, SYNC_FILE_RANGE_WRITE);
  }

  /** Waits for the write-back in progress, and throws the error of any that has failed. */
  public void awaitWriteback() throws ErrnoException {
    SystemCall.SYNC_FILE_RANGE.invoke(getNumber(), 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE);
  }

  /** Syncs the whole file system, and ignores the write-back error that this reports. */
  public void acknowledgeWriteErrors() {
    var _ = trySyncFileSystem();
  }

  /** Returns false if any write-back of the file system has failed since the previous call. */
  public boolean trySyncFileSystem() {
    return SystemCall.SYNCFS.tryInvoke(getNumber()) == 0;
  }

  /** Like {@link #startWriteback}, and also frees the pages that are clean. */
  public void dropCachedPages(long lengthBytes) {
    SystemCall.FADVISE64.tryInvoke(getNumber(), 0, lengthBytes, POSIX_FADV_DONTNEED);
  }

  /** Returns whether this descriptor became readable within {@code timeout}. */
  public boolean waitUntilReadable(Duration timeout) throws ErrnoException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment request = arena.allocateFrom(JAVA_INT, getNumber(), POLLIN);
      MemorySegment timespec =
          arena.allocateFrom(JAVA_LONG, timeout.toSeconds(), timeout.toNanosPart());
      return SystemCall.PPOLL.invoke(request.address(), 1, timespec.address()) > 0;
    }
  }

  /** Returns how many bytes this pipe holds, or 0 if the descriptor is closed. */
  public int getReadableByteCount() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment byteCount = arena.allocate(JAVA_INT);
      SystemCall.IOCTL.tryInvoke(getNumber(), FIONREAD, byteCount.address());
      return byteCount.get(JAVA_INT, 0);
    }
  }

  /** Returns whether every write end of this pipe is closed. */
  public boolean isHungUp() throws ErrnoException {
    try (Arena arena = Arena.ofConfined()) {
      // POLLHUP is reported without being requested.
      MemorySegment request = arena.allocateFrom(JAVA_INT, getNumber(), 0);
      return SystemCall.PPOLL.invoke(request.address(), 1, arena.allocate(JAVA_LONG, 2).address())
          > 0;
    }
  }

  /**
   * Returns whether the kernel confirms that no other descriptor or mapping refers to this file. It
   * grants a write lease only then.
   */
  public boolean isOnlyOpenFile() {
    // An open during the lease sends a signal, and the default one would end the worker.
    return SystemCall.FCNTL.tryInvoke(getNumber(), F_SETSIG, SIGURG) == 0
        && SystemCall.FCNTL.tryInvoke(getNumber(), F_SETLEASE, F_WRLCK) == 0
        && SystemCall.FCNTL.tryInvoke(getNumber(), F_SETLEASE, F_UNLCK) == 0;
  }

  public boolean isOpen() {
    return getNumber() >= 0;
  }

  /** Takes a {@code flock} lock until this descriptor is closed; returns false on a conflict. */
  public boolean tryLock(boolean exclusive) throws ErrnoException {
    long result =
        SystemCall.FLOCK.tryInvoke(getNumber(), (exclusive ? LOCK_EX : LOCK_SH) | LOCK_NB);
    return result != -ErrnoException.EAGAIN && SystemCall.FLOCK.checkResult(result) == 0;
  }

  /**
   * Locks the bytes from {@code start} up to, but excluding, {@code end} until this descriptor and
   * its duplicates are closed, and returns whether that succeeded.
   */
  boolean tryLockRange(long start, long end) {
    return trySetRangeLock(F_WRLCK, start, end);
  }

  void unlockRange(long start, long end) {
    trySetRangeLock(F_UNLCK, start, end);
  }

  private boolean trySetRangeLock(int type, long start, long end) {
    try (Arena arena = Arena.ofConfined()) {
      // A little-endian struct flock: the type and SEEK_SET, the start, the length and the PID.
      MemorySegment lock = arena.allocateFrom(JAVA_LONG, type, start, end - start, 0);
      return SystemCall.FCNTL.tryInvoke(getNumber(), F_OFD_SETLK, lock.address()) == 0;
    }
  }

  /** Returns a duplicate whose number is at least {@code minimumNumber}. */
  public Descriptor duplicate(int minimumNumber) throws ErrnoException {
    return new Descriptor(SystemCall.FCNTL.invoke(getNumber(), F_DUPFD_CLOEXEC, minimumNumber));
  }

  /** Returns a path by which other processes of this user reach the file while it is open. */
  public Path getProcPath() {
    return Path.of("/proc/" + ProcessHandle.current().pid() + "/fd/" + getNumber());
  }

  int getNumber() {
    return number.get();
  }

  @Override
  public void close() {
    int closedNumber = number.getAndSet(-1);
    if (closedNumber >= 0) {
      SystemCall.CLOSE.tryInvoke(closedNumber);
    }
  }
}
