package dev.freezeframe.worker.overlay;

import com.google.protobuf.ByteString;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * The changes that turn one version of the source directories into another. After an edit, a layer
 * of these above the earlier version costs far less than a new copy of all files.
 */
final class TreeDelta {
  /** Beyond this, the new version is written in full, and later ones are compared with it. */
  private static final int MAX_CHANGE_COUNT = 1024;

  interface DirectoryReader {
    List<FileEntry> listChildren(FileEntry directory) throws IOException, InterruptedException;
  }

  private final DirectoryReader earlierReader;
  private final DirectoryReader laterReader;
  private final List<FileEntry> changes = new ArrayList<>();

  TreeDelta(DirectoryReader earlierReader, DirectoryReader laterReader) {
    this.earlierReader = earlierReader;
    this.laterReader = laterReader;
  }

  /**
   * Takes two lists of roots with the same paths. Returns nothing if there are too many changes, or
   * one has a hard link.
   */
  Optional<List<FileEntry>> findChanges(List<FileEntry> earlierRoots, List<FileEntry> laterRoots)
      throws IOException, InterruptedException {
    return addChanges(earlierRoots, laterRoots) ? Optional.of(changes) : Optional.empty();
  }

  private boolean addChanges(List<FileEntry> earlierEntries, List<FileEntry> laterEntries)
      throws IOException, InterruptedException {
    Map<String, FileEntry> unmatched = new HashMap<>();
    earlierEntries.forEach(entry -> unmatched.put(entry.getPath(), entry));
    for (FileEntry later : laterEntries) {
      FileEntry earlier =
          Objects.requireNonNullElse(
              unmatched.remove(later.getPath()), FileEntry.getDefaultInstance());
      if (!isSameEntry(earlier, later) && !addChange(earlier, later)) {
        return false;
      }
    }
    unmatched
        .keySet()
        .forEach(
            path -> changes.add(FileEntry.newBuilder().setPath(path).setDeleted(true).build()));
    return changes.size() <= MAX_CHANGE_COUNT;
  }

  private boolean addChange(FileEntry earlier, FileEntry later)
      throws IOException, InterruptedException {
    if (!later.hasDirectory()) {
      changes.add(later);
      return later.getHardLinkId() == 0;
    }
    // The topmost directory decides the mode and the time.
    changes.add(
        later.toBuilder()
            .setDirectory(Digests.computeDigest(ByteString.EMPTY))
            .setInlineContent(ByteString.EMPTY)
            .build());
    return addChanges(earlierReader.listChildren(earlier), laterReader.listChildren(later));
  }

  /** An edit moves the neighbors of a file to another pack. */
  private static boolean isSameEntry(FileEntry first, FileEntry second) {
    return first.equals(second)
        || first.toBuilder().clearPacked().build().equals(second.toBuilder().clearPacked().build());
  }
}
