package dev.freezeframe.ninja.result;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import dev.freezeframe.files.FileMetadata;
import dev.freezeframe.files.FileStatus;
import dev.freezeframe.files.InvalidTreeException;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.files.ScannedBlobs;
import dev.freezeframe.files.TreeWriter;
import dev.freezeframe.protocol.FileEntry;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Applies the changes of one task, in order, to the directories of this machine. */
final class ChangeWriter implements Closeable {
  private static final int OWNER_ACCESS_BITS = 0700;

  private final List<Path> roots;
  private final Map<Long, Path> filesByHardLinkId = new HashMap<>();

  /** Children first. They are set last, because a mode may forbid the other changes. */
  private final Map<Path, Integer> directoryModes = new TreeMap<>(Comparator.reverseOrder());

  ChangeWriter(List<Path> roots) {
    this.roots = roots;
  }

  /**
   * @param stagedFile has the content if {@code change} is a regular file
   * @param hasContent whether {@code file} is a regular file with that content already
   */
  void writeChange(FileEntry change, Path file, Path stagedFile, boolean hasContent)
      throws IOException {
    Path root =
        roots.stream()
            .filter(file::startsWith)
            .findFirst()
            .orElseThrow(
                () ->
                    new InvalidTreeException(
                        "output " + file + " is outside the source and build directories"));
    if (change.getDeleted() && !Files.exists(file, NOFOLLOW_LINKS)) {
      return;
    }
    FileEntry entry = change.toBuilder().setPath(root.relativize(file).toString()).build();
    TreeWriter writer = new TreeWriter(root);
    makeWritable(requireNonNull(file.getParent()));
    writer.createParents(entry.getPath());
    if (!entry.hasDirectory() && Files.exists(file) && Files.isDirectory(file, NOFOLLOW_LINKS)) {
      // The task has deleted each file that it saw. Any other was excluded or is new.
      if (entry.getDeleted() && !LocalFiles.listChildren(file).isEmpty()) {
        return;
      }
      Files.delete(file);
      directoryModes.remove(file);
    }
    if (entry.hasFile()) {
      writeFile(entry, file, stagedFile, hasContent);
      return;
    }
    writer.writeEntry(entry, new ScannedBlobs());
    if (entry.hasSymlinkTarget()) {
      FileMetadata.applyModifiedTime(entry, file);
    } else if (entry.hasMode()) {
      directoryModes.put(file, entry.getMode());
    }
  }

  @Override
  public void close() throws IOException {
    for (Map.Entry<Path, Integer> directory : directoryModes.entrySet()) {
      try {
        FileMetadata.setPermissions(directory.getKey(), directory.getValue());
      } catch (FileSystemException _) {
        // Another user owns the directory, which the task has emptied and created again.
      }
    }
  }

  private void makeWritable(Path directory) throws IOException {
    if (!Files.isWritable(directory) && Files.isDirectory(directory, NOFOLLOW_LINKS)) {
      int mode = FileMetadata.readMode(directory);
      directoryModes.putIfAbsent(directory, mode);
      FileMetadata.setPermissions(directory, mode | OWNER_ACCESS_BITS);
    }
  }

  private void writeFile(FileEntry entry, Path file, Path stagedFile, boolean hasContent)
      throws IOException {
    Path firstName =
        entry.getHardLinkId() == 0
            ? null
            : filesByHardLinkId.putIfAbsent(entry.getHardLinkId(), file);
    if (firstName != null && tryLinkFile(file, firstName)) {
      return;
    }
    // A task that links to a source reports it too. Its inode is kept, as editors and Git expect.
    if (!hasContent || entry.getHardLinkId() == 0 || !hasMetadata(file, entry, stagedFile)) {
      FileMetadata.applyModifiedTime(entry, stagedFile);
      moveFile(stagedFile, file);
    }
  }

  private static boolean hasMetadata(Path file, FileEntry entry, Path stagedFile)
      throws IOException {
    FileStatus status = FileStatus.readStatus(file);
    return status.modifiedTimeNanos() == entry.getModifiedTimeNs()
        && status.mode() == FileMetadata.readMode(stagedFile);
  }

  /** Fails if the names are on different file systems here. */
  private static boolean tryLinkFile(Path link, Path existing) throws IOException {
    if (Files.isRegularFile(link, NOFOLLOW_LINKS) && Files.isSameFile(link, existing)) {
      return true;
    }
    Files.deleteIfExists(link);
    try {
      Files.createLink(link, existing);
      return true;
    } catch (FileSystemException _) {
      return false;
    }
  }

  private static void moveFile(Path source, Path target) throws IOException {
    try {
      Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    } catch (AtomicMoveNotSupportedException _) {
      Files.move(source, target, StandardCopyOption.REPLACE_EXISTING);
    }
  }
}
