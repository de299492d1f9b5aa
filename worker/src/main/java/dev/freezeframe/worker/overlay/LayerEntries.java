package dev.freezeframe.worker.overlay;

import dev.freezeframe.files.BlobSource;
import dev.freezeframe.files.FileMetadata;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;

/** Every entry of a layer's trees with its full path, sorted by how it is created. */
final class LayerEntries {
  private final long maxClockTimeNanos =
      FileMetadata.getCurrentTimeNanos() + FileMetadata.MAX_CLOCK_SKEW.toNanos();
  private final List<FileEntry> files = new ArrayList<>();
  private final List<FileEntry> directoriesAndSymbolicLinks = new ArrayList<>();

  /** The names of each file with a {@code hard_link_id}, by its entry without a location. */
  private final Map<FileEntry, List<FileEntry>> linkedFiles = new LinkedHashMap<>();

  private long newestTimeNanos;

  /** Returns the regular files, each under its first name. */
  List<FileEntry> getFiles() {
    return files;
  }

  /** Returns all names of each file that may have several. */
  Collection<List<FileEntry>> getLinkedFiles() {
    return linkedFiles.values();
  }

  /** Returns each entry after its ancestors. */
  List<FileEntry> getDirectoriesAndSymbolicLinks() {
    return directoriesAndSymbolicLinks;
  }

  /** See {@link Layer#newestTimeNanos}. */
  long getNewestTimeNanos() {
    return newestTimeNanos;
  }

  /** See {@link Layer#hardLinks}. */
  SequencedMap<Path, List<Path>> listHardLinks() {
    SequencedMap<Path, List<Path>> hardLinks = new LinkedHashMap<>();
    for (List<FileEntry> entries : linkedFiles.values()) {
      List<Path> names = entries.stream().map(entry -> Path.of(entry.getPath())).toList();
      if (names.size() > 1) {
        names.forEach(name -> hardLinks.put(name, names));
      }
    }
    return hardLinks;
  }

  /** See {@link Layer#linkNames}. */
  Set<String> listLinkNames() {
    return directoriesAndSymbolicLinks.stream()
        .filter(FileEntry::hasSymlinkTarget)
        .map(link -> Path.of(link.getPath()).getFileName().toString())
        .collect(Collectors.toSet());
  }

  void addTree(FileEntry entry, BlobSource blobs) throws IOException {
    if (entry.getModifiedTimeNs() <= maxClockTimeNanos) {
      newestTimeNanos = Math.max(newestTimeNanos, entry.getModifiedTimeNs());
    }
    if (!entry.hasFile()) {
      directoriesAndSymbolicLinks.add(entry);
      for (FileEntry child : FileTrees.listChildren(entry, blobs)) {
        addTree(child, blobs);
      }
    } else if (entry.getHardLinkId() == 0 || addName(entry) == 1) {
      files.add(entry);
    }
  }

  /** Returns how many names the file has so far. */
  private int addName(FileEntry entry) {
    List<FileEntry> names =
        linkedFiles.computeIfAbsent(
            entry.toBuilder().clearPath().clearPacked().clearCreated().build(),
            _ -> new ArrayList<>());
    names.add(entry);
    return names.size();
  }
}
