package dev.freezeframe.worker.sandbox;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.files.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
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

  private record Entry(Path name, Optional<Path> linkTarget, boolean isDirectory) {}

  private record Listing(Path directory, Set<Entry> entries) {}

  private static final String SKELETON_PREFIX = "skeleton-";

  private final Path stateDirectory;
  private final Predicate<Path> isWritable;
  private final Map<Listing, Skeleton> skeletonsByListing = new HashMap<>();

  /** Deletes the skeletons of earlier processes. */
  MountPoints(Path stateDirectory, Predicate<Path> isWritable) throws IOException {
    this.stateDirectory = stateDirectory;
    this.isWritable = isWritable;
    for (Path child : listChildren(stateDirectory)) {
      if (child.getFileName().toString().startsWith(SKELETON_PREFIX)) {
        LocalFiles.deleteRecursively(child);
      }
    }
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
      if (isWritable.test(ancestor)) {
        Files.createDirectories(target);
      } else {
        Skeleton skeleton = prepareSkeleton(ancestor);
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

  /**
   * Returns a skeleton with the present entries of {@code directory}. Running tasks may have
   * mounted an earlier one, so other entries get another skeleton.
   */
  private Skeleton prepareSkeleton(Path directory) throws IOException {
    List<Entry> entries = new ArrayList<>();
    for (Path child : listChildren(directory)) {
      entries.add(
          new Entry(
              child.getFileName(),
              Files.isSymbolicLink(child)
                  ? Optional.of(Files.readSymbolicLink(child))
                  : Optional.empty(),
              Files.isDirectory(child, LinkOption.NOFOLLOW_LINKS)));
    }
    Listing listing = new Listing(directory, Set.copyOf(entries));
    Skeleton skeleton = skeletonsByListing.get(listing);
    if (skeleton == null) {
      skeleton = new Skeleton(directory, createSkeletonDirectory(listing));
      skeletonsByListing.put(listing, skeleton);
    }
    return skeleton;
  }

  private Path createSkeletonDirectory(Listing listing) throws IOException {
    Path skeleton = stateDirectory.resolve(SKELETON_PREFIX + UUID.randomUUID());
    Files.createDirectories(
        listing.directory().getParent() == null ? skeleton.resolve(OLD_ROOT_NAME) : skeleton);
    for (Entry entry : listing.entries()) {
      Path mountPoint = skeleton.resolve(entry.name());
      if (entry.linkTarget().isPresent()) {
        Files.createSymbolicLink(mountPoint, entry.linkTarget().get());
      } else if (entry.isDirectory()) {
        Files.createDirectories(mountPoint);
      } else {
        Files.createFile(mountPoint);
      }
    }
    return skeleton;
  }
}
