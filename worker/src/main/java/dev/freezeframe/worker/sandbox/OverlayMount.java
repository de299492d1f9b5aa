package dev.freezeframe.worker.sandbox;

import java.nio.file.Path;
import java.util.List;

/**
 * An overlay file system inside a sandbox. All directories except {@code target} must exist.
 *
 * @param lowerDirectories read-only layers, topmost first
 * @param upperDirectory receives everything that the task writes below {@code target}
 * @param workDirectory an empty directory on the file system of {@code upperDirectory}
 * @param subdirectory the relative path of the part that appears at {@code target}. Mounts with the
 *     same {@code upperDirectory} are parts of one file system.
 * @param target an absolute path that need not exist; the overlay hides it if it does. The host
 *     working directory stands for the path at which the task sees that directory.
 */
public record OverlayMount(
    List<Path> lowerDirectories,
    Path upperDirectory,
    Path workDirectory,
    Path subdirectory,
    Path target) {
  /** Mounts the whole overlay. */
  public OverlayMount(
      List<Path> lowerDirectories, Path upperDirectory, Path workDirectory, Path target) {
    this(lowerDirectories, upperDirectory, workDirectory, Path.of(""), target);
  }

  public OverlayMount {
    lowerDirectories = List.copyOf(lowerDirectories);
  }
}
