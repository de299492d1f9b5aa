package dev.freezeframe.files;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermission;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** The modes, times and hard links that entries record besides content. */
public final class FileMetadata {
  /** A time that is further ahead of a machine's clock has been set explicitly, and is kept. */
  public static final Duration MAX_CLOCK_SKEW = Duration.ofHours(1);

  /** The set-ID bits are excluded, because the file would belong to the worker's user. */
  public static final int PERMISSION_BITS = 01777;

  private static final int ACCESS_BITS = 0777;
  private static final int READ_WRITE_BITS = 0666;

  private static final int OWNER_READ_WRITE_BITS = 0600;

  /** From the highest bit of a mode to the lowest. */
  private static final List<PosixFilePermission> PERMISSION_ORDER =
      List.of(PosixFilePermission.values());

  public static final int OWNER_READ_BIT = 0400;
  public static final int OWNER_SEARCH_BIT = 0100;

  private FileMetadata() {}

  public static long getCurrentTimeNanos() {
    return FileTime.from(Instant.now()).to(TimeUnit.NANOSECONDS);
  }

  /** Records {@code mode} unless a new file or directory would get it under {@code umask}. */
  public static FileEntry.Builder recordMode(FileEntry.Builder entry, int mode, int umask) {
    int defaultMode =
        (entry.hasDirectory() || entry.getExecutable() ? ACCESS_BITS : READ_WRITE_BITS) & ~umask;
    return entry.hasSymlinkTarget() || (mode & PERMISSION_BITS) == defaultMode
        ? entry
        : entry.setMode(mode & PERMISSION_BITS);
  }

  /**
   * Records the mode of a file or directory that others may not read, so that no copy is more
   * accessible. The owner of a copy may always read and write it.
   */
  static FileEntry.Builder recordPrivateMode(
      FileEntry.Builder entry, Set<PosixFilePermission> permissions) {
    if (entry.hasSymlinkTarget() || permissions.contains(PosixFilePermission.OTHERS_READ)) {
      return entry;
    }
    int mode = OWNER_READ_WRITE_BITS | (entry.hasDirectory() ? OWNER_SEARCH_BIT : 0);
    for (PosixFilePermission permission : permissions) {
      mode |= OWNER_READ_BIT >> PERMISSION_ORDER.indexOf(permission);
    }
    return entry.setMode(mode);
  }

  /**
   * Returns whether the owner can still create entries in a directory with the mode of {@code
   * entry}.
   */
  static boolean hasWritableDirectoryMode(FileEntry entry) {
    int requiredBits = OWNER_READ_WRITE_BITS | OWNER_SEARCH_BIT;
    return entry.hasMode() && (entry.getMode() & requiredBits) == requiredBits;
  }

  /** Returns a value for {@code hard_link_id} that every name of one version of a file gets. */
  public static long computeHardLinkId(String firstPath, long modifiedTimeNanos) {
    FileEntry identity =
        FileEntry.newBuilder().setPath(firstPath).setModifiedTimeNs(modifiedTimeNanos).build();
    return Digests.computeId(identity.toByteString());
  }

  /** Returns all bits of the mode, including the type. */
  public static int readMode(Path file) throws IOException {
    return (int) Files.getAttribute(file, "unix:mode", NOFOLLOW_LINKS);
  }

  /** Keeps the other bits of the mode, such as a shared directory's set-group-ID bit. */
  public static void setPermissions(Path file, int permissions) throws IOException {
    int mode = readMode(file);
    if (((mode ^ permissions) & PERMISSION_BITS) != 0) {
      Files.setAttribute(
          file, "unix:mode", (mode & ~PERMISSION_BITS) | (permissions & PERMISSION_BITS));
    }
  }

  /**
   * Lets the owner read a regular file, or read and search a directory, if this process cannot.
   *
   * @return whether it has changed the mode
   */
  public static boolean grantOwnerAccess(Path file) throws IOException {
    boolean isDirectory = Files.isDirectory(file, NOFOLLOW_LINKS);
    if (Files.isReadable(file) && (!isDirectory || Files.isExecutable(file))) {
      return false;
    }
    setPermissions(file, readMode(file) | OWNER_READ_BIT | (isDirectory ? OWNER_SEARCH_BIT : 0));
    return true;
  }

  public static void applyMode(FileEntry entry, Path file) throws IOException {
    if (entry.hasMode()) {
      setPermissions(file, entry.getMode());
    }
  }

  public static void applyModifiedTime(FileEntry entry, Path file) throws IOException {
    if (entry.hasModifiedTimeNs()) {
      FileTime time = FileTime.from(entry.getModifiedTimeNs(), TimeUnit.NANOSECONDS);
      BasicFileAttributeView view =
          Files.getFileAttributeView(file, BasicFileAttributeView.class, NOFOLLOW_LINKS);
      try {
        // Without an access time, the JDK would first read the file's.
        view.setTimes(time, time, null);
      } catch (AccessDeniedException _) {
        // The JDK opens the file for reading.
        int mode = readMode(file);
        setPermissions(file, mode | OWNER_READ_BIT);
        view.setTimes(time, time, null);
        setPermissions(file, mode);
      }
    }
  }
}
