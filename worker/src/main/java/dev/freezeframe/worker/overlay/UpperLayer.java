package dev.freezeframe.worker.overlay;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.freezeframe.files.FileMetadata;
import dev.freezeframe.files.TreeScanner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** The writable layer of one attempt, which receives everything that the task changes. */
public final class UpperLayer {
  /**
   * A path that the task has changed.
   *
   * @param file empty if the path was deleted; a directory stands for itself without its children
   */
  public record Change(String path, Optional<Path> file, Kind kind) {}

  /** Why a path is among the changes. */
  public enum Kind {
    /** It has been created, written or deleted. */
    CONTENT,
    /** The directory has been removed, and a new or a renamed one has its path. */
    REPLACEMENT,
    /** The directory has another mode than before. */
    MODE,
    /** The directory has kept a mode that it would lose in a layer with changes below it. */
    PARENT
  }

  /** The limit of Linux. */
  private static final int MAX_FOLLOWED_LINK_COUNT = 40;

  private final Path directory;
  private final LayerLayout layout;
  private final MergedDirectory lowerRoot;

  /** By path on disk, the modes of the directories that have been made accessible to the worker. */
  private final Map<Path, Integer> restrictedModes;

  /** {@code lowerLayers} are topmost first. */
  UpperLayer(
      Path directory,
      LayerLayout layout,
      List<Path> lowerLayers,
      Map<Path, Integer> restrictedModes) {
    this.restrictedModes = new HashMap<>(restrictedModes);
    this.directory = directory;
    this.layout = layout;
    this.lowerRoot = new MergedDirectory(lowerLayers);
  }

  /**
   * Returns the directory of {@code path}, relative to a layer, after following the symbolic links
   * of {@code lowerLayers}. Returns nothing if it is outside the roots.
   */
  static Optional<Path> findParent(String path, LayerLayout layout, List<Path> lowerLayers)
      throws IOException {
    MergedDirectory lowerRoot = new MergedDirectory(lowerLayers);
    Path file = layout.getBuildDirectory().resolve(path).normalize();
    Deque<Path> names = new ArrayDeque<>();
    file.resolveSibling("").forEach(names::add);
    Path resolved = file.getRoot();
    int linkCount = 0;
    while (!names.isEmpty()) {
      Path next = resolved.resolve(names.remove()).normalize();
      Optional<Path> layerPath = layout.findLayerPath(next.toString());
      Optional<Path> link =
          layerPath.isEmpty()
              ? layerPath
              : lowerRoot.findDescendant(layerPath.get()).filter(Files::isSymbolicLink);
      if (link.isEmpty()) {
        resolved = next;
      } else if (++linkCount > MAX_FOLLOWED_LINK_COUNT) {
        return Optional.empty();
      } else {
        Path target = Files.readSymbolicLink(link.get());
        for (int index = target.getNameCount() - 1; index >= 0; index--) {
          names.push(target.getName(index));
        }
        resolved = target.isAbsolute() ? target.getRoot() : resolved;
      }
    }
    return layout.findLayerPath(resolved.toString());
  }

  /**
   * Gives {@code subdirectories} and their ancestors the modes of their lower directories, since an
   * overlay shows the attributes of the topmost one.
   */
  void copyLowerModes(Set<Path> subdirectories) throws IOException {
    // Children first, since a mode may forbid the search of a directory.
    Map<Path, Path> originals = new TreeMap<>(Comparator.reverseOrder());
    for (Path subdirectory : subdirectories) {
      Path upper = directory;
      MergedDirectory lower = lowerRoot;
      for (Path name : subdirectory) {
        upper = upper.resolve(name);
        lower = lower.getSubdirectory(name);
        if (lower.parts().isEmpty()) {
          break;
        }
        originals.put(upper, lower.parts().getFirst());
      }
    }
    for (Map.Entry<Path, Path> original : originals.entrySet()) {
      FileMetadata.setPermissions(original.getKey(), readMode(original.getValue()));
    }
  }

  /** Returns the mode that a task sees, or has left, on a file of any layer. */
  int readMode(Path file) throws IOException {
    Integer mode = restrictedModes.get(file);
    return mode != null ? mode : FileMetadata.readMode(file) & FileMetadata.PERMISSION_BITS;
  }

  private void grantAccess(Path upperDirectory) throws IOException {
    int mode = readMode(upperDirectory);
    if (FileMetadata.grantOwnerAccess(upperDirectory)) {
      restrictedModes.put(upperDirectory, mode);
    }
  }

  /** Returns the lower file that the task found at {@code path}. */
  Optional<Path> findOriginal(String path) throws IOException {
    return lowerRoot.findDescendant(layout.findLayerPath(path).orElseThrow());
  }

  /** Returns the file that the task has left at {@code path}. */
  Optional<Path> findCurrent(String path) throws IOException {
    Path layerPath = layout.findLayerPath(path).orElseThrow();
    OverlayDirectory parent = OverlayDirectory.openRoot(directory, lowerRoot);
    for (Path name : layerPath.resolveSibling("")) {
      Path child = parent.upper().resolve(name);
      if (Files.exists(child, NOFOLLOW_LINKS) && !Files.isDirectory(child, NOFOLLOW_LINKS)) {
        return Optional.empty();
      }
      parent = parent.getSubdirectory(name);
    }
    List<Path> parts = new ArrayList<>(List.of(parent.upper()));
    parts.addAll(parent.lower().parts());
    return new MergedDirectory(parts).findChild(layerPath.getFileName());
  }

  /** Lists the changes in the order in which to apply them. Each deleted descendant is listed. */
  List<Change> listChanges() throws IOException {
    List<Change> changes = new ArrayList<>();
    OverlayDirectory overlay = OverlayDirectory.openRoot(directory, lowerRoot);
    for (Path root : layout.getRoots()) {
      Path name = layout.resolveRoot(Path.of(""), root);
      compareDirectory(
          root, overlay.getSubdirectory(name), lowerRoot.getSubdirectory(name), changes);
    }
    return changes;
  }

  private void compareDirectory(
      Path path, OverlayDirectory current, MergedDirectory original, List<Change> changes)
      throws IOException {
    Set<Path> names = current.listUpperNames();
    if (!current.lower().equals(original)) {
      // The directory has been replaced by a new or a renamed one.
      names.addAll(current.lower().listNames());
      names.addAll(original.listNames());
    }
    for (Path name : names) {
      Path childPath = path.resolve(TreeScanner.decodePath(name, path.resolve(name)));
      Optional<Path> file = current.copyUpChild(name);
      if (file.isEmpty()) {
        deleteTree(childPath, original, changes);
        continue;
      }
      BasicFileAttributes attributes =
          Files.readAttributes(file.get(), BasicFileAttributes.class, NOFOLLOW_LINKS);
      if (attributes.isOther()) {
        // A socket or FIFO is of no use to another task.
        deleteTree(childPath, original, changes);
        continue;
      }
      MergedDirectory originalChild = original.getSubdirectory(name);
      String buildPath = layout.toBuildPath(childPath);
      if (attributes.isDirectory()) {
        grantAccess(file.get());
        OverlayDirectory currentChild = current.getSubdirectory(name);
        classifyDirectory(currentChild, originalChild)
            .ifPresent(kind -> changes.add(new Change(buildPath, file, kind)));
        compareDirectory(childPath, currentChild, originalChild, changes);
      } else {
        deleteChildren(childPath, originalChild, changes);
        changes.add(new Change(buildPath, file, Kind.CONTENT));
      }
    }
  }

  private Optional<Kind> classifyDirectory(OverlayDirectory current, MergedDirectory original)
      throws IOException {
    if (original.parts().isEmpty()) {
      return Optional.of(Kind.CONTENT);
    }
    if (!current.lower().equals(original)) {
      return Optional.of(Kind.REPLACEMENT);
    }
    int mode = readMode(current.upper());
    if (mode != readMode(original.parts().getFirst())) {
      return Optional.of(Kind.MODE);
    }
    return mode == readMode(directory) ? Optional.empty() : Optional.of(Kind.PARENT);
  }

  private void deleteTree(Path path, MergedDirectory parent, List<Change> changes)
      throws IOException {
    if (parent.findChild(path.getFileName()).isPresent()) {
      deleteChildren(path, parent.getSubdirectory(path.getFileName()), changes);
      changes.add(new Change(layout.toBuildPath(path), Optional.empty(), Kind.CONTENT));
    }
  }

  private void deleteChildren(Path path, MergedDirectory lower, List<Change> changes)
      throws IOException {
    for (Path name : lower.listNames()) {
      deleteTree(path.resolve(name), lower, changes);
    }
  }
}
