package dev.freezeframe.worker.observation;

import dev.freezeframe.action.LocalFileView;
import dev.freezeframe.files.FileStatus;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.worker.linux.RootDirectory.FileVersion;
import java.io.IOException;
import java.time.Instant;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** Tells whether the host's files, as {@code host} shows them now, are what a task has seen. */
final class HostChanges {
  /**
   * Tools keep their caches in hidden directories, but programs are installed in {@code .local}.
   */
  private static final Pattern TRANSIENT_PATH =
      Pattern.compile(
          "/(tmp|var/tmp|var/cache|dev/shm)/.*|.*/\\.(?!local/)[^/]*/.*", Pattern.DOTALL);

  private final LocalFileView host;
  private final Instant startTime;

  /** The files and directories whose whole content is the task's own. */
  private final Set<String> ownPaths = new HashSet<>();

  private final Set<String> writtenPaths = new HashSet<>();

  private final Set<String> deletedPaths = new HashSet<>();

  HostChanges(LocalFileView host, Instant startTime) {
    this.host = host;
    this.startTime = startTime;
  }

  /** Records a write to {@code path}, which found the state {@code lookup} there. */
  void addWrite(String path, FileAccess.Lookup lookup, boolean replacesContent) throws IOException {
    writtenPaths.add(path);
    // A write that has left the file unchanged has failed.
    if (lookup.version().isEmpty()
        || (replacesContent && !matchesLookup(path, Observation.Kind.ENTRY, lookup))) {
      ownPaths.add(path);
    }
  }

  /**
   * Returns whether the task has tried a change that replaces the answer about {@code path}. The
   * {@code mkdir} of an existing directory leaves its listing.
   */
  boolean isWritten(String path, Observation.Kind kind) {
    return deletedPaths.contains(path)
        || isOwnPath(path)
        || (kind == Observation.Kind.ENTRY && writtenPaths.contains(path));
  }

  /**
   * Returns the first file that the task has left on the host, other than a temporary or cache
   * file.
   */
  Optional<String> findLastingWrite() throws IOException {
    for (String path :
        writtenPaths.stream()
            .filter(path -> !TRANSIENT_PATH.matcher(path).matches())
            .sorted()
            .toList()) {
      if (host.findStatus(path)
          .filter(status -> !status.isDirectory() && !status.isStableSince(startTime))
          .isPresent()) {
        return Optional.of(path);
      }
    }
    return Optional.empty();
  }

  /** Records a deletion, which may also be that of a file that does not exist. */
  void addDeletion(String path) {
    deletedPaths.add(path);
  }

  /** Returns whether a recorded write has created {@code path} or one of its ancestors. */
  boolean isOwnPath(String path) {
    return !ownPaths.isEmpty()
        && (ownPaths.contains(path)
            || (path.length() > 1 && isOwnPath(AccessResolver.getParent(path))));
  }

  /** Returns whether the answer about {@code path} is the one that it had at {@code lookup}. */
  boolean matchesLookup(String path, Observation.Kind kind, FileAccess.Lookup lookup)
      throws IOException {
    Optional<FileStatus> current = host.findStatus(path);
    if (current.isEmpty() || lookup.version().isEmpty()) {
      return current.isEmpty() && lookup.version().isEmpty();
    }
    FileStatus status = current.get();
    FileVersion version = lookup.version().get();
    return status.inode() == version.inode()
        && (isTypeSufficient(status, kind)
            || (status.changeTimeNanos() == version.changeTimeNanos()
                && status.isStableSince(lookup.time())));
  }

  /**
   * Returns whether the answer about {@code path} has been the same since before the task. For an
   * absent path, that takes an unchanged directory.
   */
  boolean isUnchangedSinceStart(String path, Observation.Kind kind) throws IOException {
    Optional<FileStatus> current = host.findStatus(path);
    return current.isEmpty()
        ? isUnchangedSinceStart(AccessResolver.getParent(path), Observation.Kind.LISTING)
        : isTypeSufficient(current.get(), kind) || current.get().isStableSince(startTime);
  }

  private static boolean isTypeSufficient(FileStatus status, Observation.Kind kind) {
    return status.isDirectory() && kind == Observation.Kind.ENTRY;
  }
}
