package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Looks up a file as another thread would, but only in the kernel's caches, so that it never waits
 * for a disk or a file server. Not thread-safe.
 */
public final class CachedFileStatus {
  private static final int O_PATH = 0x200000 | Descriptor.O_CLOEXEC;
  private static final int O_NOFOLLOW = SystemCall.isX86() ? 0x20000 : 0x8000;
  private static final int AT_EMPTY_PATH = 0x1000;
  private static final int AT_STATX_DONT_SYNC = 0x4000;
  private static final int RESOLVE_NO_XDEV = 0x01;
  private static final int RESOLVE_NO_SYMLINKS = 0x04;
  private static final int RESOLVE_IN_ROOT = 0x10;
  private static final int RESOLVE_CACHED = 0x20;
  private static final int ELOOP = 40;

  /** {@code STATX_ATIME | STATX_MTIME | STATX_CTIME | STATX_BTIME}. */
  private static final int STATX_TIMES = 0x8e0;

  private static final int STATX_WORD_COUNT = 32;
  private static final int FIRST_TIME_INDEX = 8;
  private static final int TIME_COUNT = 4;

  private final Arena arena = Arena.ofAuto();
  private final MemorySegment name = arena.allocate(ProcessMemory.PATH_MAX * 3L + 1);
  private final MemorySegment how = arena.allocate(JAVA_LONG, 3);
  private final MemorySegment status = arena.allocate(JAVA_LONG, STATX_WORD_COUNT);

  /**
   * Returns the file's latest timestamp in nanoseconds, 0 if there is no such file, or nothing if
   * the caches do not tell.
   *
   * @param directoryNumber the thread's descriptor, or {@code AT_FDCWD}
   * @param path empty for the descriptor itself
   */
  public OptionalLong findLatestTime(
      int threadId, int directoryNumber, String path, boolean followsLink) {
    boolean isAbsolute = path.startsWith("/");
    String link =
        isAbsolute
            ? "root"
            : directoryNumber == Descriptor.AT_FDCWD ? "cwd" : "fd/" + directoryNumber;
    name.setString(0, "/proc/" + threadId + "/" + link);
    if (path.isEmpty()) {
      return readLatestTime(Descriptor.AT_FDCWD, 0);
    }
    long start = SystemCall.OPENAT.tryInvokeFast(Descriptor.AT_FDCWD, name.address(), O_PATH, 0, 0);
    if (start < 0) {
      return OptionalLong.empty();
    }
    name.setString(0, path);
    how.setAtIndex(JAVA_LONG, 0, O_PATH | (followsLink ? 0 : O_NOFOLLOW));
    int scope = isAbsolute ? RESOLVE_IN_ROOT : 0;
    long file = openFile(start, scope | RESOLVE_NO_SYMLINKS);
    if (file == -ELOOP && isAbsolute) {
      // Links are followed only within one mount, since /proc/self means something else here.
      file = openFile(start, scope | RESOLVE_NO_XDEV);
    }
    SystemCall.CLOSE.tryInvokeFast(start, 0, 0, 0, 0);
    if (file < 0) {
      return file == -ErrnoException.ENOENT ? OptionalLong.of(0) : OptionalLong.empty();
    }
    name.setString(0, "");
    OptionalLong time = readLatestTime(file, AT_EMPTY_PATH);
    SystemCall.CLOSE.tryInvokeFast(file, 0, 0, 0, 0);
    return time;
  }

  private long openFile(long directory, int resolveFlags) {
    how.setAtIndex(JAVA_LONG, 2, resolveFlags | RESOLVE_CACHED);
    return SystemCall.OPENAT2.tryInvoke(directory, name.address(), how.address(), how.byteSize());
  }

  private OptionalLong readLatestTime(long directory, int flags) {
    if (SystemCall.STATX.tryInvokeFast(
            directory, name.address(), flags | AT_STATX_DONT_SYNC, STATX_TIMES, status.address())
        < 0) {
      return OptionalLong.empty();
    }
    long nanos = 0;
    for (int index = FIRST_TIME_INDEX; index < FIRST_TIME_INDEX + 2 * TIME_COUNT; index += 2) {
      // The conversion saturates.
      long wholeNanos = TimeUnit.SECONDS.toNanos(status.getAtIndex(JAVA_LONG, index));
      nanos =
          Math.max(
              nanos, Math.max(wholeNanos, wholeNanos + status.getAtIndex(JAVA_LONG, index + 1L)));
    }
    return OptionalLong.of(nanos);
  }
}
