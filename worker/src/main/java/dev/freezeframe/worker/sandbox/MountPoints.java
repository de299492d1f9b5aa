package dev.freezeframe.worker.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Provides mount points for overlay targets that do not exist on this machine.
 *
 * <p>Below a writable directory such as {@code /tmp}, which must stay shared with the host, the
 * target is created on the host as an empty directory. A directory that the worker cannot write is
 * replaced inside the sandbox by a {@link Skeleton}.
 */
final class MountPoints {
  /** Where the old root goes when a skeleton replaces it. */
  static final String OLD_ROOT_NAME = ".host";

  /**
   * A directory with a mount point for every entry of {@code replacedDirectory} and for the targets
   * that are missing below it.
   */
  record Skeleton(Path replacedDirectory, Path hostDirectory) {}

  private final Path stateDirectory;

  MountPoints(Path stateDirectory) {
    this.stateDirectory = stateDirectory;
  }

  /** Creates the missing mount points, and returns the skeletons that they need. */
  synchronized Set<Skeleton> prepareTargets(Set<Path> targets) throws IOException {
    Set<Skeleton> skeletons = new HashSet<>();
    for (Path target : targets) {
      boolean nested =
          targets.stream().anyMatch(other -> !other.equals(target) && target.startsWith(other));
      if (nested || Files.exists(target)) {
        continue;
      }
      Path ancestor = target;
      while (!Files.exists(ancestor)) {
        ancestor = requireNonNull(ancestor.getParent(), "An overlay target must be absolute");
      }
      if (Files.isWritable(ancestor)) {
        Files.createDirectories(target);
      } else {
        Skeleton skeleton = updateSkeleton(ancestor);
        Files.createDirectories(skeleton.hostDirectory().resolve(ancestor.relativize(target)));
        skeletons.add(skeleton);
      }
    }
    return skeletons;
  }

  /** Returns the entries of {@code directory}, or none if the worker may not list them. */
  static List<Path> listChildren(Path directory) throws IOException {
    if (!Files.isReadable(directory) || !Files.isExecutable(directory)) {
      return List.of();
    }
    try (Stream<Path> children = Files.list(directory)) {
      return children.toList();
    }
  }

  private Skeleton updateSkeleton(Path directory) throws IOException {
    Path skeleton =
        stateDirectory.resolve(
            "skeleton-" + UUID.nameUUIDFromBytes(directory.toString().getBytes(UTF_8)));
    Files.createDirectories(
        directory.getParent() == null ? skeleton.resolve(OLD_ROOT_NAME) : skeleton);
    for (Path child : listChildren(directory)) {
      Path mountPoint = skeleton.resolve(child.getFileName());
      if (Files.exists(mountPoint, LinkOption.NOFOLLOW_LINKS)) {
        continue;
      }
      if (Files.isSymbolicLink(child)) {
        Files.createSymbolicLink(mountPoint, Files.readSymbolicLink(child));
      } else if (Files.isDirectory(child)) {
        Files.createDirectory(mountPoint);
      } else {
        Files.createFile(mountPoint);
      }
    }
    return new Skeleton(directory, skeleton);
  }
}
