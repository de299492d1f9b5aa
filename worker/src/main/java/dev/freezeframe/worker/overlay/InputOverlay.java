package dev.freezeframe.worker.overlay;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.freezeframe.files.FileMetadata;
import dev.freezeframe.files.PathAliases;
import dev.freezeframe.worker.linux.OverlayMarkers;
import dev.freezeframe.worker.sandbox.OverlayMount;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The working directory of a workflow task as an overlay: shared layers with its large inputs,
 * beneath the private directory with all other files.
 */
public final class InputOverlay {
  /** The scanner of the outputs refuses a tree that is less deep. */
  private static final int MAX_DEPTH = 1024;

  private static final int OWNER_WRITE_BIT = 0200;

  private final Path upperDirectory;
  private final MergedDirectory lowerRoot;
  private final PathAliases aliases;

  /** {@code layers} have no path in common, except the directories above their inputs. */
  public InputOverlay(Path upperDirectory, List<Layer> layers, PathAliases aliases) {
    this.upperDirectory = upperDirectory;
    this.lowerRoot = new MergedDirectory(Layer.listDirectories(layers));
    this.aliases = aliases;
  }

  public OverlayMount describeMount(Path workDirectory) {
    return new OverlayMount(lowerRoot.parts(), upperDirectory, workDirectory, upperDirectory);
  }

  /**
   * Gives the private directories above {@code path} the modes of the shared ones that they hide.
   */
  public void copyParentModes(String path) throws IOException {
    Path upper = upperDirectory;
    MergedDirectory lower = lowerRoot;
    for (String name : path.substring(0, Math.max(0, path.lastIndexOf('/'))).split("/", -1)) {
      lower = lower.getSubdirectory(Path.of(name));
      if (name.isEmpty() || lower.parts().isEmpty()) {
        return;
      }
      upper = upper.resolve(name);
      FileMetadata.setPermissions(upper, FileMetadata.readMode(lower.parts().getFirst()));
    }
  }

  /**
   * Copies the shared files that the task has left in {@code outputs} to the private directory.
   * Apart from its {@linkplain #isDeleted deleted files}, that then has the outputs by itself.
   */
  public void copyUpOutputs(List<String> outputs) throws IOException {
    OverlayDirectory root = OverlayDirectory.openRoot(upperDirectory, lowerRoot);
    for (String output : outputs) {
      if (!tryCopyUpPath(root, Path.of(output))) {
        copyUpChildren(root, 0);
        return;
      }
    }
  }

  /** Returns whether {@code file} only marks the deletion of a shared file. */
  public boolean isDeleted(Path file) {
    try {
      return OverlayMarkers.isWhiteout(aliases.shortenPath(file));
    } catch (IOException _) {
      // The caller's own access reports the cause.
      return false;
    }
  }

  /** Returns false if the path leads through a symbolic link, and so to any directory. */
  private boolean tryCopyUpPath(OverlayDirectory root, Path path) throws IOException {
    OverlayDirectory directory = root;
    for (int index = 0; index < path.getNameCount(); index++) {
      Optional<Path> child = copyUpChild(directory, path.getName(index));
      if (child.isEmpty() || !Files.isDirectory(child.get(), NOFOLLOW_LINKS)) {
        return index == path.getNameCount() - 1 || child.filter(Files::isSymbolicLink).isEmpty();
      }
      directory = openSubdirectory(directory, path.getName(index));
    }
    copyUpChildren(directory, 0);
    return true;
  }

  /** A new directory can contain a shared one that the task has moved there. */
  private void copyUpChildren(OverlayDirectory directory, int depth) throws IOException {
    if (depth == MAX_DEPTH || !Files.isReadable(directory.upper().resolve("."))) {
      return;
    }
    Set<Path> names = directory.listUpperNames();
    names.addAll(directory.lower().listNames());
    for (Path name : names) {
      if (copyUpChild(directory, name)
          .filter(child -> Files.isDirectory(child, NOFOLLOW_LINKS))
          .isPresent()) {
        copyUpChildren(openSubdirectory(directory, name), depth + 1);
      }
    }
  }

  private static Optional<Path> copyUpChild(OverlayDirectory directory, Path name)
      throws IOException {
    try {
      return directory.copyUpChild(name);
    } catch (AccessDeniedException _) {
      int mode = FileMetadata.readMode(directory.upper());
      FileMetadata.setPermissions(
          directory.upper(), mode | OWNER_WRITE_BIT | FileMetadata.OWNER_SEARCH_BIT);
      try {
        return directory.copyUpChild(name);
      } finally {
        FileMetadata.setPermissions(directory.upper(), mode);
      }
    }
  }

  private OverlayDirectory openSubdirectory(OverlayDirectory parent, Path name) throws IOException {
    OverlayDirectory child = parent.getSubdirectory(name);
    return new OverlayDirectory(aliases.shortenPath(child.upper()), child.lower(), lowerRoot);
  }
}
