package dev.freezeframe.coordinator.reuse;

import dev.freezeframe.action.FileView;
import dev.freezeframe.files.FileMetadata;
import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Records the newest modification time that a view has returned. Not thread-safe. */
final class InputTimeView implements FileView {
  private final FileView view;
  private long newestTimeNanos = FileMetadata.getCurrentTimeNanos();

  /** A later time has been set on purpose, and not by a clock that is ahead. */
  private final long maxTimeNanos = newestTimeNanos + FileMetadata.MAX_CLOCK_SKEW.toNanos();

  InputTimeView(FileView view) {
    this.view = view;
  }

  /** Returns the present, or a time just after the newest input if that is later. */
  long getOutputTimeNanos() {
    return newestTimeNanos + 1;
  }

  @Override
  public boolean covers(String path) {
    return view.covers(path);
  }

  @Override
  public Optional<FileEntry> findEntry(String path) throws IOException {
    Optional<FileEntry> entry = view.findEntry(path);
    if (entry.isPresent() && entry.get().getModifiedTimeNs() <= maxTimeNanos) {
      newestTimeNanos = Math.max(newestTimeNanos, entry.get().getModifiedTimeNs());
    }
    return entry;
  }

  @Override
  public List<FileEntry> listEntries(String directory) throws IOException {
    return view.listEntries(directory);
  }

  @Override
  public Set<String> listRequiredPaths() {
    return view.listRequiredPaths();
  }
}
