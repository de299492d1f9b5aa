package dev.freezeframe.worker.execution;

import dev.freezeframe.files.BlobSource;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.ErrnoException;
import dev.freezeframe.worker.linux.InodeEvents;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;

/**
 * The copy of one input, with a watch on each of its inodes. A watch on each directory would miss a
 * write through a hard link in another one. The cost of a check depends only on the files that were
 * opened or changed.
 */
final class WatchedCopy {
  /** An original directory. Its {@code path} is relative to the root of the copy. */
  private record Directory(Path path, int childCount) {}

  /** An original regular file or symbolic link. */
  private final class WatchedFile implements InodeEvents.Listener {
    /** Relative to the root of the copy. Both are empty if this file is the root. */
    private final Path parent;

    private final String name;

    WatchedFile(Path parent, String name) {
      this.parent = parent;
      this.name = name;
    }

    @Override
    public void onEvent(int mask, boolean isOwnProcess) {
      if ((mask & ~InodeEvents.OPENED) != 0) {
        hasChangedInode = true;
      } else if (!isOwnProcess) {
        openedFiles.add(this);
      }
    }
  }

  private final InodeEvents events;
  private final Set<Directory> changedDirectories = ConcurrentHashMap.newKeySet();
  private final Set<WatchedFile> openedFiles = ConcurrentHashMap.newKeySet();
  private final long rootId;
  private final long[] sortedInodeIds;
  private volatile boolean hasChangedInode;

  /** Watches the files of {@code input}, which have just been written to {@code root}. */
  WatchedCopy(InodeEvents events, FileEntry input, Path root, BlobSource blobs) throws IOException {
    this.events = events;
    this.rootId = events.readInodeId(root);
    LongStream.Builder inodeIds = LongStream.builder();
    try {
      // The root moves from one attempt to the next, so its ID is compared instead.
      watchTree(input, root, Path.of(""), "", InodeEvents.CHANGED, blobs, inodeIds);
    } catch (IOException | RuntimeException e) {
      inodeIds.build().forEach(events::removeListener);
      throw e;
    }
    this.sortedInodeIds = inodeIds.build().sorted().toArray();
  }

  private void watchTree(
      FileEntry entry,
      Path root,
      Path parent,
      String name,
      int mask,
      BlobSource blobs,
      LongStream.Builder inodeIds)
      throws IOException {
    Path relativePath = parent.resolve(name);
    Path path = root.resolve(relativePath);
    if (!entry.hasDirectory()) {
      int fileMask = entry.hasFile() ? mask | InodeEvents.OPENED : mask;
      inodeIds.add(events.watchInode(path, fileMask, new WatchedFile(parent, name)));
      return;
    }
    List<FileEntry> children = FileTrees.readEntries(entry, blobs);
    var directory = new Directory(relativePath, children.size());
    inodeIds.add(
        events.watchInode(
            path,
            mask | InodeEvents.ENTRIES_CHANGED | InodeEvents.ON_DIRECTORY,
            (eventMask, _) -> recordEvent(directory, eventMask)));
    for (FileEntry child : children) {
      watchTree(
          child,
          root,
          relativePath,
          child.getPath(),
          InodeEvents.CHANGED | InodeEvents.MOVED,
          blobs,
          inodeIds);
    }
  }

  private void recordEvent(Directory directory, int mask) {
    if ((mask & (InodeEvents.CHANGED | InodeEvents.MOVED)) != 0) {
      hasChangedInode = true;
    } else {
      changedDirectories.add(directory);
    }
  }

  /** Returns whether this copy is at {@code root}, and nothing in it was changed or added. */
  boolean isUnchanged(Path root) {
    return hasOriginalInodes(root) && changedDirectories.isEmpty();
  }

  /**
   * Deletes what was added to this copy at {@code root}, such as {@code __pycache__}, and returns
   * whether it then {@linkplain #isUnchanged is unchanged}. No process may use it.
   */
  boolean tryRestore(Path root) throws IOException {
    if (!hasOriginalInodes(root)) {
      return false;
    }
    List<Directory> directories = List.copyOf(changedDirectories);
    for (Directory directory : directories) {
      int originalCount = 0;
      for (Path child : LocalFiles.listChildren(root.resolve(directory.path()))) {
        if (Arrays.binarySearch(sortedInodeIds, events.readInodeId(child)) >= 0) {
          originalCount++;
        } else {
          LocalFiles.deleteRecursively(child);
        }
      }
      if (originalCount != directory.childCount()) {
        return false;
      }
    }
    events.deliverEvents();
    directories.forEach(changedDirectories::remove);
    return isUnchanged(root);
  }

  private boolean hasOriginalInodes(Path root) {
    events.deliverEvents();
    try {
      if (hasChangedInode || events.readInodeId(root) != rootId || hasOpenFile(root)) {
        return false;
      }
    } catch (ErrnoException _) {
      // The root has been deleted or renamed.
      return false;
    }
    // The kernel queues the event of a close before it grants a lease.
    events.deliverEvents();
    return !hasChangedInode;
  }

  /**
   * An open file can outlive the sandbox, for example in a process of the host that has received
   * it. It keeps its locks, and a write through its mapping causes no event before its close.
   */
  private boolean hasOpenFile(Path root) throws ErrnoException {
    for (WatchedFile file : List.copyOf(openedFiles)) {
      // Precedes the check, so that a later open is recorded again.
      openedFiles.remove(file);
      boolean isClosed = false;
      try (Descriptor descriptor =
          Descriptor.openFile(
              root.resolve(file.parent).resolve(file.name), Descriptor.Access.READ)) {
        isClosed = descriptor.isOnlyOpenFile();
      } finally {
        if (!isClosed) {
          openedFiles.add(file);
        }
      }
      if (!isClosed) {
        return true;
      }
    }
    return false;
  }

  /** Precedes the deletion of the files. */
  void stopWatching() {
    Arrays.stream(sortedInodeIds).forEach(events::removeListener);
  }
}
