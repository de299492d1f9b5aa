package dev.freezeframe.ninja.result;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import dev.freezeframe.files.AtomicFiles;
import dev.freezeframe.files.FileMetadata;
import dev.freezeframe.files.FileStatus;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.files.SymbolicLinks;
import dev.freezeframe.ninja.state.FileDigests;
import dev.freezeframe.ninja.state.RestrictedOutputs;
import dev.freezeframe.protocol.FileEntry;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Applies changes that have passed a {@link ConflictCheck} to the directories of this machine. It
 * changes no other existing path, and replaces a file or link atomically.
 */
final class ChangeWriter implements Closeable {
  private static final int OWNER_ACCESS_BITS = 0700;

  private final FileDigests digests;
  private final RestrictedOutputs restricted;
  private final Set<Path> createdDirectories = new HashSet<>();

  /** By task index and {@code hard_link_id}. */
  private final Map<List<Long>, Path> firstNames = new HashMap<>();

  /** Children first. They are set last, because a mode may forbid the other changes. */
  private final Map<Path, Integer> directoryModes = new TreeMap<>(Comparator.reverseOrder());

  ChangeWriter(FileDigests digests, RestrictedOutputs restricted) {
    this.restricted = restricted;
    this.digests = digests;
  }

  void writeChange(LocalChange change) throws IOException {
    FileEntry entry = change.entry();
    Path file = change.getFile();
    prepareDirectory(requireNonNull(file.getParent()));
    boolean isDirectory = Files.isDirectory(file, NOFOLLOW_LINKS);
    if (entry.hasDirectory()) {
      if (!isDirectory) {
        Files.deleteIfExists(file);
        createdDirectories.add(Files.createDirectory(file));
      }
      if (entry.hasMode()) {
        directoryModes.put(file, entry.getMode());
        restricted.discardMode(file);
      }
      return;
    }
    if (isDirectory) {
      // The task has deleted each file that it saw. Any other was excluded or is new.
      if (change.isDeletion() && !LocalFiles.listChildren(file).isEmpty()) {
        return;
      }
      Files.delete(file);
      directoryModes.remove(file);
      restricted.discardMode(file);
    }
    if (entry.hasFile()) {
      writeFile(change);
      digests.replaceDigest(file, entry.getFile());
    } else if (entry.hasSymlinkTarget()) {
      AtomicFiles.replaceFile(
          file,
          link -> {
            SymbolicLinks.createLink(link, entry.getSymlinkTarget());
            FileMetadata.applyModifiedTime(entry, link);
          });
    } else {
      Files.deleteIfExists(file);
      restricted.discardMode(file);
    }
  }

  /** Call it after all changes below {@code directory}. */
  void applyModifiedTime(LocalChange directory) throws IOException {
    if (createdDirectories.contains(directory.getFile())) {
      FileMetadata.applyModifiedTime(directory.entry(), directory.getFile());
    }
  }

  @Override
  public void close() throws IOException {
    for (Map.Entry<Path, Integer> directory : directoryModes.entrySet()) {
      restricted.restoreModesBelow(directory.getKey());
      try {
        FileMetadata.setPermissions(directory.getKey(), directory.getValue());
      } catch (FileSystemException _) {
        // Another user owns the directory, which the task has emptied and created again.
      }
    }
  }

  /** Creates {@code directory}, or makes it writable until this writer is closed. */
  private void prepareDirectory(Path directory) throws IOException {
    if (Files.isWritable(directory)) {
      return;
    }
    if (Files.exists(directory, NOFOLLOW_LINKS)) {
      int mode = FileMetadata.readMode(directory);
      directoryModes.putIfAbsent(directory, mode);
      FileMetadata.setPermissions(directory, mode | OWNER_ACCESS_BITS);
    } else {
      prepareDirectory(requireNonNull(directory.getParent()));
      Files.createDirectory(directory);
    }
  }

  private void writeFile(LocalChange change) throws IOException {
    FileEntry entry = change.entry();
    Path file = change.getFile();
    Path stagedFile = change.stagedFile().orElseThrow();
    if (entry.getHardLinkId() != 0) {
      Path firstName =
          firstNames.putIfAbsent(List.of((long) change.task(), entry.getHardLinkId()), file);
      // A task that links to a source reports it too. Its inode is kept, as editors and Git expect.
      if ((firstName != null && tryLinkFile(file, firstName))
          || isIdentical(file, entry, stagedFile)) {
        return;
      }
    }
    FileMetadata.applyModifiedTime(entry, stagedFile);
    AtomicFiles.moveFile(stagedFile, file);
    restricted.discardMode(file);
  }

  private boolean isIdentical(Path file, FileEntry entry, Path stagedFile) throws IOException {
    if (!Files.isRegularFile(file, NOFOLLOW_LINKS)) {
      return false;
    }
    FileStatus status = FileStatus.readStatus(file);
    return status.modifiedTimeNanos() == entry.getModifiedTimeNs()
        && restricted.getMode(status) == FileMetadata.readMode(stagedFile)
        && digests.readCurrentDigest(file).equals(entry.getFile());
  }

  /** Fails if the names are on different file systems here. */
  private static boolean tryLinkFile(Path link, Path existing) throws IOException {
    if (Files.isRegularFile(link, NOFOLLOW_LINKS) && Files.isSameFile(link, existing)) {
      return true;
    }
    try {
      AtomicFiles.replaceFile(link, name -> Files.createLink(name, existing));
      return true;
    } catch (FileSystemException _) {
      return false;
    }
  }
}
