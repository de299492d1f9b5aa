package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.freezeframe.action.UnknownAnswerException;
import dev.freezeframe.files.FileStatus;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** Calls {@code lstat} without the JDK's exception for each absent file. Not thread-safe. */
public final class FileStatusReader {
  private static final int AT_SYMLINK_NOFOLLOW = 0x100;
  private static final int BLOCK_BYTES = 512;
  private static final int MAX_BYTES_PER_CHARACTER = 3;

  // The layout of struct stat, which starts with the device.
  private static final int STATUS_BYTES = 144;
  private static final int INODE_OFFSET = 8;
  private static final int MODE_OFFSET = SystemCall.isX86() ? 24 : 16;
  private static final int SIZE_OFFSET = 48;
  private static final int BLOCK_COUNT_OFFSET = 64;
  private static final int MODIFIED_TIME_OFFSET = 88;
  private static final int CHANGE_TIME_OFFSET = 104;

  /** The status, and then the path. */
  private final MemorySegment buffer =
      Arena.ofAuto()
          .allocate(STATUS_BYTES + MAX_BYTES_PER_CHARACTER * ProcessMemory.PATH_MAX, Long.BYTES);

  /** Returns nothing if {@code path} is absent, or in a directory that may not be searched. */
  public Optional<FileStatus> findStatus(String path) throws UnknownAnswerException {
    if (path.length() >= ProcessMemory.PATH_MAX) {
      throw new UnknownAnswerException("the path " + path + " exceeds PATH_MAX");
    }
    buffer.setString(STATUS_BYTES, path);
    int errno =
        (int)
            -SystemCall.NEWFSTATAT.tryInvoke(
                Descriptor.AT_FDCWD,
                buffer.address() + STATUS_BYTES,
                buffer.address(),
                AT_SYMLINK_NOFOLLOW);
    if (errno == ErrnoException.ENOENT || errno == ErrnoException.EACCES) {
      return Optional.empty();
    }
    if (errno != 0) {
      throw new UnknownAnswerException(
          "cannot read the status of " + path + ": " + Libc.describeErrno(errno));
    }
    return Optional.of(
        new FileStatus(
            Path.of(path),
            buffer.get(JAVA_INT, MODE_OFFSET),
            buffer.get(JAVA_LONG, SIZE_OFFSET),
            getTimeNanos(MODIFIED_TIME_OFFSET),
            getTimeNanos(CHANGE_TIME_OFFSET),
            buffer.get(JAVA_LONG, 0),
            buffer.get(JAVA_LONG, INODE_OFFSET)));
  }

  /**
   * Returns the space that {@code file} lacks to have no hole and at least {@code minSizeBytes}, or
   * nothing if it has no readable status. Follows links.
   */
  public OptionalLong findMissingBytes(Path file, long minSizeBytes) {
    buffer.setString(STATUS_BYTES, file.toString());
    if (SystemCall.NEWFSTATAT.tryInvoke(
            Descriptor.AT_FDCWD, buffer.address() + STATUS_BYTES, buffer.address(), 0)
        != 0) {
      return OptionalLong.empty();
    }
    long sizeBytes = Math.max(minSizeBytes, buffer.get(JAVA_LONG, SIZE_OFFSET));
    return OptionalLong.of(
        Math.max(0, sizeBytes - buffer.get(JAVA_LONG, BLOCK_COUNT_OFFSET) * BLOCK_BYTES));
  }

  /** Saturates after the year 2262, as {@link FileStatus#readStatus} does. */
  private long getTimeNanos(long offset) {
    return TimeUnit.NANOSECONDS.convert(
        Duration.ofSeconds(
            buffer.get(JAVA_LONG, offset), buffer.get(JAVA_LONG, offset + Long.BYTES)));
  }
}
