package dev.freezeframe.worker.overlay;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;

import dev.freezeframe.worker.linux.OverlayMarkers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * One directory as a task has left it, read from the layers after the overlay has been unmounted.
 *
 * @param upper its path in the upper layer
 * @param lower the lower directories that show through it, which after a rename have another path
 */
record OverlayDirectory(Path upper, MergedDirectory lower, MergedDirectory lowerRoot) {
  static OverlayDirectory openRoot(Path upperLayer, MergedDirectory lowerRoot) {
    return new OverlayDirectory(upperLayer, lowerRoot, lowerRoot);
  }

  /**
   * Returns the upper file of that name, unless it has been deleted. A lower file is copied, so
   * that the blob store, which may link to an output, shares no inode with a layer.
   */
  Optional<Path> copyUpChild(Path name) throws IOException {
    Path child = upper.resolve(name);
    if (Files.exists(child, NOFOLLOW_LINKS)) {
      return OverlayMarkers.isWhiteout(child) ? Optional.empty() : Optional.of(child);
    }
    Optional<Path> original = lower.findChild(name);
    return original.isEmpty()
        ? original
        : Optional.of(Files.copy(original.get(), child, COPY_ATTRIBUTES, NOFOLLOW_LINKS));
  }

  OverlayDirectory getSubdirectory(Path name) {
    Path child = upper.resolve(name);
    if (OverlayMarkers.isOpaque(child)) {
      return new OverlayDirectory(child, new MergedDirectory(List.of()), lowerRoot);
    }
    Path origin = OverlayMarkers.findRedirect(child).orElse(name);
    return new OverlayDirectory(
        child, (origin.isAbsolute() ? lowerRoot : lower).getDescendant(origin), lowerRoot);
  }

  /** Returns the sorted names in the upper layer, including those of deleted files. */
  Set<Path> listUpperNames() throws IOException {
    return new MergedDirectory(List.of(upper)).listNames();
  }
}
