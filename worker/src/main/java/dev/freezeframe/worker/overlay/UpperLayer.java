package dev.freezeframe.worker.overlay;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.freezeframe.protocol.files.TreeScanner;
import dev.freezeframe.worker.linux.OverlayMarkers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** The writable layer of one attempt, which receives everything that the task changes. */
public final class UpperLayer {
  /**
   * A path that the task has changed.
   *
   * @param file empty if the path was deleted; a directory stands for itself without its children
   */
  public record Change(String path, Optional<Path> file) {}

  private final Path directory;
  private final LayerLayout layout;
  private final List<Path> lowerLayers;

  /** {@code lowerLayers} are topmost first. */
  public UpperLayer(Path directory, LayerLayout layout, List<Path> lowerLayers) {
    this.directory = directory;
    this.layout = layout;
    this.lowerLayers = lowerLayers;
  }

  /**
   * Returns the directory of {@code path}, relative to a layer. Returns nothing for a path outside
   * the roots, or behind a symbolic link of {@code lowerLayers}, which a directory above them would
   * hide.
   */
  public static Optional<Path> findParent(String path, LayerLayout layout, List<Path> lowerLayers)
      throws IOException {
    Path parent = layout.findLayerPath(path).map(Path::getParent).orElse(null);
    if (parent == null) {
      return Optional.empty();
    }
    MergedDirectory lower = new MergedDirectory(lowerLayers);
    for (Path name : parent) {
      MergedDirectory subdirectory = lower.getSubdirectory(name);
      if (subdirectory.parts().isEmpty()
          && lower.findChild(name).filter(Files::isSymbolicLink).isPresent()) {
        return Optional.empty();
      }
      lower = subdirectory;
    }
    return Optional.of(parent);
  }

  /** Lists the changes in the order in which to apply them. Each deleted descendant is listed. */
  public List<Change> listChanges() throws IOException {
    List<Change> changes = new ArrayList<>();
    for (Path root : layout.getRoots()) {
      compareDirectory(
          root,
          layout.resolveRoot(directory, root),
          new MergedDirectory(layout.resolveRoots(lowerLayers, root)),
          /* opaque= */ false,
          changes);
    }
    return changes;
  }

  private void compareDirectory(
      Path path, Path upper, MergedDirectory lower, boolean opaque, List<Change> changes)
      throws IOException {
    Set<Path> upperNames = new MergedDirectory(List.of(upper)).listNames();
    Set<Path> names = new TreeSet<>(upperNames);
    if (opaque) {
      names.addAll(lower.listNames());
    }
    for (Path name : names) {
      Path file = upper.resolve(name);
      Path childPath = path.resolve(TreeScanner.decodePath(name, path.resolve(name)));
      if (!upperNames.contains(name)) {
        deleteTree(childPath, lower, changes);
        continue;
      }
      BasicFileAttributes attributes =
          Files.readAttributes(file, BasicFileAttributes.class, NOFOLLOW_LINKS);
      if (attributes.isDirectory()) {
        MergedDirectory subdirectory = lower.getSubdirectory(name);
        if (subdirectory.parts().isEmpty()) {
          changes.add(new Change(layout.toBuildPath(childPath), Optional.of(file)));
        }
        compareDirectory(
            childPath, file, subdirectory, opaque || OverlayMarkers.isOpaque(file), changes);
      } else if (!attributes.isOther() || !OverlayMarkers.isWhiteout(file)) {
        deleteChildren(childPath, lower.getSubdirectory(name), changes);
        // A socket or FIFO is of no use to another task.
        if (!attributes.isOther()) {
          changes.add(new Change(layout.toBuildPath(childPath), Optional.of(file)));
        }
      } else {
        deleteTree(childPath, lower, changes);
      }
    }
  }

  private void deleteTree(Path path, MergedDirectory parent, List<Change> changes)
      throws IOException {
    if (parent.findChild(path.getFileName()).isPresent()) {
      deleteChildren(path, parent.getSubdirectory(path.getFileName()), changes);
      changes.add(new Change(layout.toBuildPath(path), Optional.empty()));
    }
  }

  private void deleteChildren(Path path, MergedDirectory lower, List<Change> changes)
      throws IOException {
    for (Path name : lower.listNames()) {
      deleteTree(path.resolve(name), lower, changes);
    }
  }
}
