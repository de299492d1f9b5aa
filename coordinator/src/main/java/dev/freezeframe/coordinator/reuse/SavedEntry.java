package dev.freezeframe.coordinator.reuse;

import com.google.protobuf.ByteString;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.SavedBundle;
import java.io.IOException;
import java.util.List;

/**
 * A file or tree, and the bundle that has its blobs.
 *
 * @param path the path of {@code entry}, or the path below it that is needed
 */
public record SavedEntry(String path, FileEntry entry, SavedBundle saved) {
  public static SavedEntry of(FileEntry entry, SavedBundle saved) {
    return new SavedEntry(entry.getPath(), entry, saved);
  }

  /** Returns the files that restarts have put in place of the submitted sources. */
  public static List<SavedEntry> listOverrides(RunHeader header) {
    return header.getSourceOverridesList().stream()
        .map(
            override ->
                of(
                    override,
                    header.getSourceBundlesList().reversed().stream()
                        .filter(saved -> saved.getBundle().getEntriesList().contains(override))
                        .findFirst()
                        .orElseThrow()))
        .toList();
  }

  /** Reads a regular file that is small enough to hold in memory. */
  ByteString readContent(BundleReader bundles) throws IOException {
    if (entry.hasInlineContent()) {
      return entry.getInlineContent();
    }
    ByteString blob =
        bundles.openBundle(saved).readContent(FileTrees.findBlob(entry).orElseThrow());
    int start = Math.toIntExact(entry.getPacked().getOffsetBytes());
    return blob.substring(start, start + Math.toIntExact(entry.getFile().getSizeBytes()));
  }
}
