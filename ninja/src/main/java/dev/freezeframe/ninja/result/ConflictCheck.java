package dev.freezeframe.ninja.result;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.freezeframe.files.FileStatus;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.ninja.state.FileDigests;
import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Compares the paths of this machine with the versions that a change may replace. */
final class ConflictCheck {
  private final FileDigests digests;
  private final LocalChanges earlierChanges;
  private final Set<Path> realDirectories = new HashSet<>();

  /** {@code earlierChanges} have passed the check, and count as applied. */
  ConflictCheck(FileDigests digests, LocalChanges earlierChanges) {
    this.digests = digests;
    this.earlierChanges = earlierChanges;
  }

  /** Returns the entry at {@code file}, unless it is absent or behind a symbolic link. */
  Optional<FileStatus> findStatus(Path file) throws IOException {
    return findNonDirectoryAncestor(file).isPresent() ? Optional.empty() : readStatus(file);
  }

  /**
   * Returns whether {@code change} would destroy nothing but one of {@code versions}. A deletion
   * among those stands for an absent path.
   */
  boolean isReplaceable(LocalChange change, List<FileEntry> versions) throws IOException {
    Optional<Path> ancestor = findNonDirectoryAncestor(change.getFile());
    if (ancestor.isPresent() && earlierChanges.findChange(ancestor.get().toString()).isEmpty()) {
      return false;
    }
    Optional<FileStatus> status = findStatus(change.getFile());
    if (status.isEmpty()) {
      return versions.stream().anyMatch(FileEntry::getDeleted);
    }
    for (FileEntry version : versions) {
      if (isVersion(status.get(), version)) {
        return !version.hasDirectory() || !change.isFileOrLink() || isEmptied(change.getFile());
      }
    }
    return false;
  }

  private boolean isVersion(FileStatus status, FileEntry version) throws IOException {
    return switch (version.getContentCase()) {
      case FILE ->
          status.isRegularFile()
              && status.isExecutable() == version.getExecutable()
              && status.sizeBytes() == version.getFile().getSizeBytes()
              && digests.readCurrentDigest(status.path()).equals(version.getFile());
      case DIRECTORY -> status.isDirectory();
      case SYMLINK_TARGET ->
          status.isSymbolicLink()
              && Files.readSymbolicLink(status.path())
                  .toString()
                  .equals(version.getSymlinkTarget());
      case DELETED, CONTENT_NOT_SET -> false;
    };
  }

  private boolean isEmptied(Path directory) throws IOException {
    Deque<Path> pending = new ArrayDeque<>(LocalFiles.listChildren(directory));
    while (!pending.isEmpty()) {
      Path file = pending.remove();
      if (earlierChanges.findChange(file.toString()).filter(LocalChange::isDeletion).isEmpty()) {
        return false;
      }
      if (Files.isDirectory(file, NOFOLLOW_LINKS)) {
        pending.addAll(LocalFiles.listChildren(file));
      }
    }
    return true;
  }

  private Optional<Path> findNonDirectoryAncestor(Path file) throws IOException {
    Deque<Path> unknown = new ArrayDeque<>();
    for (Path parent = file.getParent();
        parent != null && !realDirectories.contains(parent);
        parent = parent.getParent()) {
      unknown.push(parent);
    }
    for (Path ancestor : unknown) {
      Optional<FileStatus> status = readStatus(ancestor);
      if (status.isEmpty() || !status.get().isDirectory()) {
        return status.map(FileStatus::path);
      }
      realDirectories.add(ancestor);
    }
    return Optional.empty();
  }

  private static Optional<FileStatus> readStatus(Path file) throws IOException {
    try {
      return Optional.of(FileStatus.readStatus(file));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }
}
