package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;

/** Looks up absolute paths in the mount namespace of another process. Not thread-safe. */
public final class RootDirectory implements AutoCloseable {
  private static final int O_NOCTTY = 0x100;
  private static final int O_NONBLOCK = 0x800;
  private static final int O_NOFOLLOW = SeccompFilter.selectNumber(0x20000, 0x8000);
  private static final int O_PATH = 0x200000;

  /** ENOENT, EACCES, EXDEV (for a link of procfs to an open file), ENOTDIR and ELOOP. */
  private static final Set<Long> LOOKUP_ERRORS = Set.of(2L, 13L, 18L, 20L, 40L);

  private static final int RESOLVE_IN_ROOT = 0x10;
  private static final int AT_SYMLINK_NOFOLLOW = 0x100;
  private static final int AT_NO_AUTOMOUNT = 0x800;
  private static final int S_IFMT = 0xF000;
  private static final int S_IFIFO = 0x1000;
  private static final int S_IFDIR = 0x4000;
  private static final int AT_EMPTY_PATH = 0x1000;
  private static final int STATX_SIZE = 0x200;
  private static final int STATX_TYPE = 0x1;
  private static final int STATX_CTIME = 0x80;
  private static final int STATX_INO = 0x100;

  // The layout of struct statx.
  private static final long STATUS_BYTES = 256;
  private static final long MODE_OFFSET = 28;
  private static final long INODE_OFFSET = 32;
  private static final long SIZE_OFFSET = 40;
  private static final long CHANGE_TIME_OFFSET = 96;

  /** Distinguishes the files that were at one path at different times, and their states. */
  public record FileVersion(long inode, long changeTimeNanos) {}

  /** What {@link #readIdentity} returns. */
  public record FileIdentity(long inode, long sizeBytes, boolean isDirectory) {}

  private final Descriptor directory;
  private final Arena arena = Arena.ofAuto();
  private final MemorySegment status = arena.allocate(STATUS_BYTES, Long.BYTES);

  /** Holds a directory and a relative path of the maximum length each. */
  private final MemorySegment pathBuffer = arena.allocate(2L * ProcessMemory.PATH_MAX + 3);

  private final MemorySegment openOptions =
      arena.allocateFrom(
          JAVA_LONG, Descriptor.O_CLOEXEC | O_NOCTTY | O_NONBLOCK, 0, RESOLVE_IN_ROOT);

  private final MemorySegment lookupOptions =
      arena.allocateFrom(JAVA_LONG, Descriptor.O_CLOEXEC | O_PATH, 0, RESOLVE_IN_ROOT);
  private final MemorySegment linkLookupOptions =
      arena.allocateFrom(JAVA_LONG, Descriptor.O_CLOEXEC | O_PATH | O_NOFOLLOW, 0, RESOLVE_IN_ROOT);

  public RootDirectory(int pid) throws ErrnoException {
    directory = Descriptor.openFile(Path.of("/proc/" + pid + "/root"), Descriptor.Access.READ);
  }

  /**
   * Returns nothing if the lookup fails. An absolute link target is resolved in this process's own
   * namespace, since {@code statx} has no alternative.
   */
  public Optional<FileVersion> findVersion(String path, boolean followsLink) {
    pathBuffer.set(JAVA_BYTE, 0, (byte) '.');
    pathBuffer.setString(1, path);
    int flags = AT_NO_AUTOMOUNT | (followsLink ? 0 : AT_SYMLINK_NOFOLLOW);
    long result =
        SystemCall.STATX.tryInvoke(
            directory.getNumber(),
            pathBuffer.address(),
            flags,
            STATX_TYPE | STATX_CTIME | STATX_INO,
            status.address());
    if (result < 0) {
      return Optional.empty();
    }
    long changeTimeNanos =
        status.get(JAVA_LONG, CHANGE_TIME_OFFSET) * 1_000_000_000
            + status.get(JAVA_INT, CHANGE_TIME_OFFSET + Long.BYTES);
    return Optional.of(new FileVersion(status.get(JAVA_LONG, INODE_OFFSET), changeTimeNanos));
  }

  /** Follows links, like {@link #findVersion}. */
  public boolean isFifo(String path) {
    return findVersion(path, /* followsLink= */ true).isPresent()
        && (status.get(JAVA_INT, MODE_OFFSET) & S_IFMT) == S_IFIFO;
  }

  /**
   * Returns a descriptor of what a call of the process finds at {@code path}, without opening that
   * file. Returns nothing if the lookup fails, or passes {@code /proc/self}.
   */
  public Optional<Descriptor> resolvePath(String path, boolean followsLink) throws ErrnoException {
    long result = openPath(path, followsLink ? lookupOptions : linkLookupOptions);
    return LOOKUP_ERRORS.contains(-result)
        ? Optional.empty()
        : Optional.of(new Descriptor(SystemCall.OPENAT2.checkResult(result)));
  }

  /** Describes a result of {@link #resolvePath}. */
  public FileIdentity readIdentity(Descriptor file) throws ErrnoException {
    pathBuffer.set(JAVA_BYTE, 0, (byte) 0);
    SystemCall.STATX.checkResult(
        SystemCall.STATX.tryInvokeFast(
            file.getNumber(),
            pathBuffer.address(),
            AT_EMPTY_PATH,
            STATX_TYPE | STATX_INO | STATX_SIZE,
            status.address()));
    return new FileIdentity(
        status.get(JAVA_LONG, INODE_OFFSET),
        status.get(JAVA_LONG, SIZE_OFFSET),
        (status.get(JAVA_INT, MODE_OFFSET) & S_IFMT) == S_IFDIR);
  }

  private long openPath(String path, MemorySegment options) {
    pathBuffer.setString(0, path);
    long result;
    do {
      result =
          SystemCall.OPENAT2.tryInvoke(
              directory.getNumber(), pathBuffer.address(), options.address(), options.byteSize());
      // A concurrent rename or mount anywhere on the machine fails a lookup that contains "..".
    } while (result == -ErrnoException.EAGAIN && path.contains(".."));
    return result;
  }

  /** Opens a file for reading. Returns nothing if there is none at {@code path}. */
  public Optional<Descriptor> openFile(String path) throws ErrnoException {
    long result = openPath(path, openOptions);
    if (result == -ErrnoException.ENOENT
        || result == -ErrnoException.ENOTDIR
        || (result < 0 && findVersion(path, /* followsLink= */ true).isEmpty())) {
      return Optional.empty();
    }
    return Optional.of(new Descriptor(SystemCall.OPENAT2.checkResult(result)));
  }

  /**
   * Returns the target of a link in procfs, such as {@code /proc/1/cwd}, or nothing if the link is
   * absent. Invalid UTF-8 becomes U+FFFD.
   *
   * @param link a path in this process's own namespace
   */
  public Optional<String> readProcessLink(String link) throws ErrnoException {
    pathBuffer.setString(0, link);
    long address = pathBuffer.address();
    long length =
        SystemCall.READLINKAT.tryInvoke(
            Descriptor.AT_FDCWD, address, address, ProcessMemory.PATH_MAX);
    if (length == -ErrnoException.ENOENT) {
      return Optional.empty();
    }
    pathBuffer.set(JAVA_BYTE, SystemCall.READLINKAT.checkResult(length), (byte) 0);
    return Optional.of(pathBuffer.getString(0));
  }

  @Override
  public void close() {
    directory.close();
  }
}
