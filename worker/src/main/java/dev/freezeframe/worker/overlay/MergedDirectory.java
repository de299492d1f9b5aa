package dev.freezeframe.worker.overlay;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.worker.linux.OverlayMarkers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * One directory as an overlay of read-only layers shows it. No symbolic link is followed.
 *
 * @param parts the directories that are merged, topmost first; none if the directory does not exist
 */
record MergedDirectory(List<Path> parts) {
  MergedDirectory getSubdirectory(Path name) {
    List<Path> subdirectories = new ArrayList<>();
    for (Path part : parts) {
      Path child = part.resolve(name);
      if (Files.isDirectory(child, NOFOLLOW_LINKS)) {
        subdirectories.add(child);
      } else if (Files.exists(child, NOFOLLOW_LINKS)) {
        break;
      }
    }
    return new MergedDirectory(subdirectories);
  }

  /** Resolves the names of {@code path} from this directory, even if it is absolute. */
  MergedDirectory getDescendant(Path path) {
    MergedDirectory descendant = this;
    for (Path name : path) {
      descendant = descendant.getSubdirectory(name);
    }
    return descendant;
  }

  /** Like {@link #findChild}, for a relative path. */
  Optional<Path> findDescendant(Path path) throws IOException {
    Path parent = path.getParent();
    return (parent == null ? this : getDescendant(parent)).findChild(path.getFileName());
  }

  /** Returns the topmost file of that name, unless it has been deleted. */
  Optional<Path> findChild(Path name) throws IOException {
    for (Path part : parts) {
      Path child = part.resolve(name);
      if (Files.exists(child, NOFOLLOW_LINKS)) {
        return OverlayMarkers.isWhiteout(child) ? Optional.empty() : Optional.of(child);
      }
    }
    return Optional.empty();
  }

  /** Returns the sorted names in all parts, including those of deleted files. */
  Set<Path> listNames() throws IOException {
    Set<Path> names = new TreeSet<>();
    for (Path part : parts) {
      LocalFiles.listChildren(part).forEach(child -> names.add(child.getFileName()));
    }
    return names;
  }
}
