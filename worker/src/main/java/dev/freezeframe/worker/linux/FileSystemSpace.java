package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;

/**
 * What an unprivileged process can still allocate on a file system. Java has no API for inodes.
 *
 * @param freeInodeCount {@link Long#MAX_VALUE} if the file system has no fixed number, as Btrfs
 */
public record FileSystemSpace(long freeBytes, long freeInodeCount) {
  private static final MemorySegment STATVFS = Libc.findFunction("statvfs");

  // struct statvfs, in units of a long.
  private static final int STRUCT_LENGTH = 14;
  private static final int F_FRSIZE = 1;
  private static final int F_BAVAIL = 4;
  private static final int F_FILES = 5;
  private static final int F_FAVAIL = 7;

  /** A file system that cannot be queried has no space, as in {@link java.io.File}. */
  public static FileSystemSpace measureSpace(Path directory) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment fields = arena.allocate(JAVA_LONG, STRUCT_LENGTH);
      long pathAddress = arena.allocateFrom(directory.toString()).address();
      if ((int) Libc.callFunction(STATVFS, pathAddress, fields.address()) != 0) {
        return new FileSystemSpace(0, 0);
      }
      return new FileSystemSpace(
          fields.getAtIndex(JAVA_LONG, F_BAVAIL) * fields.getAtIndex(JAVA_LONG, F_FRSIZE),
          fields.getAtIndex(JAVA_LONG, F_FILES) > 0
              ? fields.getAtIndex(JAVA_LONG, F_FAVAIL)
              : Long.MAX_VALUE);
    }
  }
}
