package dev.freezeframe.files;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The result of one {@code lstat} call. */
public record FileStatus(
    Path path,
    int mode,
    long sizeBytes,
    long modifiedTimeNanos,
    long changeTimeNanos,
    long device,
    long inode) {
  private static final int TYPE_MASK = 0xF000;
  private static final int REGULAR_FILE_TYPE = 0x8000;
  private static final int DIRECTORY_TYPE = 0x4000;
  private static final int SYMBOLIC_LINK_TYPE = 0xA000;
  private static final int OWNER_EXECUTE_BIT = 0x40;

  private static final long SECOND_NANOS = 1_000_000_000;

  /** Two ticks of the kernel's coarse clock at its lowest frequency. */
  private static final long FINE_GRANULARITY_NANOS = 20_000_000;

  /** The granularity of the file systems that store whole seconds. */
  private static final long COARSE_GRANULARITY_NANOS = 2 * SECOND_NANOS;

  public static FileStatus readStatus(Path path) throws IOException {
    Map<String, Object> attributes =
        Files.readAttributes(path, "unix:mode,size,lastModifiedTime,ctime,dev,ino", NOFOLLOW_LINKS);
    return new FileStatus(
        path,
        (int) requireNonNull(attributes.get("mode")),
        (long) requireNonNull(attributes.get("size")),
        ((FileTime) requireNonNull(attributes.get("lastModifiedTime"))).to(TimeUnit.NANOSECONDS),
        ((FileTime) requireNonNull(attributes.get("ctime"))).to(TimeUnit.NANOSECONDS),
        (long) requireNonNull(attributes.get("dev")),
        (long) requireNonNull(attributes.get("ino")));
  }

  /**
   * Returns whether the last change precedes {@code time} by so much that any change after {@code
   * time} gets another ctime.
   */
  public boolean isStableSince(Instant time) {
    long granularityNanos =
        changeTimeNanos % SECOND_NANOS == 0 ? COARSE_GRANULARITY_NANOS : FINE_GRANULARITY_NANOS;
    return changeTimeNanos + granularityNanos
        < time.getEpochSecond() * SECOND_NANOS + time.getNano();
  }

  public boolean isRegularFile() {
    return (mode & TYPE_MASK) == REGULAR_FILE_TYPE;
  }

  public boolean isDirectory() {
    return (mode & TYPE_MASK) == DIRECTORY_TYPE;
  }

  public boolean isSymbolicLink() {
    return (mode & TYPE_MASK) == SYMBOLIC_LINK_TYPE;
  }

  public boolean isExecutable() {
    return (mode & OWNER_EXECUTE_BIT) != 0;
  }
}
