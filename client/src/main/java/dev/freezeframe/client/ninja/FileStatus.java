package dev.freezeframe.client.ninja;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The result of one {@code lstat} call. */
record FileStatus(
    Path path, int mode, long sizeBytes, long modifiedTimeNanos, long changeTimeNanos, long inode) {
  private static final int TYPE_MASK = 0xF000;
  private static final int REGULAR_FILE_TYPE = 0x8000;
  private static final int DIRECTORY_TYPE = 0x4000;
  private static final int SYMBOLIC_LINK_TYPE = 0xA000;
  private static final int OWNER_EXECUTE_BIT = 0x40;

  static FileStatus readStatus(Path path) throws IOException {
    Map<String, Object> attributes =
        Files.readAttributes(path, "unix:mode,size,lastModifiedTime,ctime,ino", NOFOLLOW_LINKS);
    return new FileStatus(
        path,
        (int) requireNonNull(attributes.get("mode")),
        (long) requireNonNull(attributes.get("size")),
        ((FileTime) requireNonNull(attributes.get("lastModifiedTime"))).to(TimeUnit.NANOSECONDS),
        ((FileTime) requireNonNull(attributes.get("ctime"))).to(TimeUnit.NANOSECONDS),
        (long) requireNonNull(attributes.get("ino")));
  }

  boolean isRegularFile() {
    return (mode & TYPE_MASK) == REGULAR_FILE_TYPE;
  }

  boolean isDirectory() {
    return (mode & TYPE_MASK) == DIRECTORY_TYPE;
  }

  boolean isSymbolicLink() {
    return (mode & TYPE_MASK) == SYMBOLIC_LINK_TYPE;
  }

  boolean isExecutable() {
    return (mode & OWNER_EXECUTE_BIT) != 0;
  }
}
