package dev.freezeframe.worker.sandbox;

import java.nio.file.Path;
import java.util.List;

/**
 * An overlay file system inside a sandbox. All directories except {@code target} must exist.
 *
 * @param lowerDirectories read-only layers, topmost first
 * @param upperDirectory receives everything that the task writes below {@code target}
 * @param workDirectory an empty directory on the file system of {@code upperDirectory}
 * @param target an absolute path that need not exist; the overlay hides it if it does. The host
 *     working directory stands for the path at which the task sees that directory.
 */
public record OverlayMount(
    List<Path> lowerDirectories, Path upperDirectory, Path workDirectory, Path target) {
  public OverlayMount {
    lowerDirectories = List.copyOf(lowerDirectories);
  }
}
