package dev.freezeframe.worker.overlay;

import dev.freezeframe.files.FileMetadata;
import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The directories of a layer whose modes would lock out a worker that is not root. They stay
 * accessible on disk. Tasks see their modes on empty directories, which are mounted above the
 * layer.
 */
final class RestrictedDirectories {
  private RestrictedDirectories() {}

  /**
   * Makes such directories accessible, and creates {@code modeDirectory} if there is one.
   *
   * @param entries each after its ancestors
   * @return their modes by absolute path
   */
  static Map<Path, Integer> moveModes(Path layer, Path modeDirectory, List<FileEntry> entries)
      throws IOException {
    Map<Path, Integer> modes = new HashMap<>();
    // Children first, since they need their directory to be writable.
    Map<Path, Path> copies = new TreeMap<>(Comparator.reverseOrder());
    for (FileEntry entry : entries) {
      Path directory = layer.resolve(entry.getPath());
      if (entry.hasDirectory() && entry.hasMode() && FileMetadata.grantOwnerAccess(directory)) {
        modes.put(directory, entry.getMode());
        Files.createDirectories(modeDirectory.resolve(entry.getPath()));
        for (Path path = Path.of(entry.getPath()); path != null; path = path.getParent()) {
          copies.put(layer.resolve(path), modeDirectory.resolve(path));
        }
      }
    }
    for (Map.Entry<Path, Path> copy : copies.entrySet()) {
      Path original = copy.getKey();
      Files.setLastModifiedTime(copy.getValue(), Files.getLastModifiedTime(original));
      FileMetadata.setPermissions(
          copy.getValue(), modes.getOrDefault(original, FileMetadata.readMode(original)));
    }
    return modes;
  }
}
