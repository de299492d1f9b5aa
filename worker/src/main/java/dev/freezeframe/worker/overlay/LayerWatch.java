package dev.freezeframe.worker.overlay;

import dev.freezeframe.files.FileStatus;
import dev.freezeframe.worker.linux.InodeEvents;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Tells without reading a layer that none of its inodes has changed. Thread-safe. */
final class LayerWatch {
  private static final int FILE_EVENTS = InodeEvents.CHANGED | InodeEvents.MOVED;
  private static final int DIRECTORY_EVENTS =
      FILE_EVENTS | InodeEvents.ENTRIES_CHANGED | InodeEvents.ON_DIRECTORY;

  private final InodeEvents events;
  private final Set<Long> inodeIds = ConcurrentHashMap.newKeySet();
  private final InodeEvents.Listener listener = (_, _) -> mayHaveChanged = true;
  private volatile boolean mayHaveChanged;

  /** {@code events} must have no other listener for the inodes of layers. */
  LayerWatch(InodeEvents events) {
    this.events = events;
  }

  /** Call it before the content or the entries of {@code file} are read. */
  void addFile(FileStatus file) {
    try {
      if (!mayHaveChanged) {
        int mask = file.isDirectory() ? DIRECTORY_EVENTS : FILE_EVENTS;
        inodeIds.add(events.watchInode(file.path(), mask, listener));
      }
    } catch (IOException _) {
      // The limit on watches has been reached, so the layer has to be read each time.
      mayHaveChanged = true;
    }
  }

  boolean mayHaveChanged() {
    events.deliverEvents();
    return mayHaveChanged;
  }

  void removeListeners() {
    mayHaveChanged = true;
    inodeIds.forEach(events::removeListener);
    inodeIds.clear();
  }
}
