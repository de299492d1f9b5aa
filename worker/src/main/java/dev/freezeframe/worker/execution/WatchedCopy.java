package dev.freezeframe.worker.execution;

import dev.freezeframe.files.BlobSource;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.protocol.FileEntry;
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
 * write through a hard link in another one. The cost of a check depends only on what has changed.
 */
final class WatchedCopy {
  /** An original directory. Its {@code path} is relative to the root of the copy. */
  private record Directory(Path path, int childCount) {}

  private final InodeEvents events;
  private final Set<Directory> changedDirectories = ConcurrentHashMap.newKeySet();
  private final InodeEvents.Listener fileListener = (_, _) -> hasChangedInode = true;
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
      watchTree(input, root, root, InodeEvents.CHANGED, blobs, inodeIds);
    } catch (IOException | RuntimeException e) {
      inodeIds.build().forEach(events::removeListener);
      throw e;
    }
    this.sortedInodeIds = inodeIds.build().sorted().toArray();
  }

  private void watchTree(
      FileEntry entry,
      Path path,
      Path root,
      int mask,
      BlobSource blobs,
      LongStream.Builder inodeIds)
      throws IOException {
    if (!entry.hasDirectory()) {
      inodeIds.add(events.watchInode(path, mask, fileListener));
      return;
    }
    List<FileEntry> children = FileTrees.readEntries(entry, blobs);
    var directory = new Directory(root.relativize(path), children.size());
    inodeIds.add(
        events.watchInode(
            path,
            mask | InodeEvents.ENTRIES_CHANGED | InodeEvents.ON_DIRECTORY,
            (eventMask, _) -> recordEvent(directory, eventMask)));
    for (FileEntry child : children) {
      watchTree(
          child,
          path.resolve(child.getPath()),
          root,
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
      return !hasChangedInode && events.readInodeId(root) == rootId;
    } catch (ErrnoException _) {
      // The root has been deleted or renamed.
      return false;
    }
  }

  /** Precedes the deletion of the files. */
  void stopWatching() {
    Arrays.stream(sortedInodeIds).forEach(events::removeListener);
  }
}
