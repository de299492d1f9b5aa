package dev.freezeframe.worker.sandbox;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.files.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * Provides mount points for overlay targets that do not exist on this machine.
 *
 * <p>Below a writable directory such as {@code /var/tmp}, which must stay shared with the host, the
 * target is created on the host as an empty directory. A directory that the worker cannot write, or
 * that has a dangling link in the way, is replaced inside the sandbox by a {@link Skeleton}.
 */
final class MountPoints {
  /** Where the old root goes when a skeleton replaces it. */
  static final String OLD_ROOT_NAME = ".host";

  /**
   * A directory with a mount point for every entry of {@code replacedDirectory} and for the targets
   * that are missing below it.
   */
  record Skeleton(Path replacedDirectory, Path hostDirectory, Set<Entry> entries) {
    /**
     * Returns whether {@code target} is in this directory, and not in one of the host's entries.
     */
    boolean providesMountPoint(Path target) {
      return target.startsWith(replacedDirectory)
          && entries.stream()
              .noneMatch(entry -> target.startsWith(replacedDirectory.resolve(entry.name())));
    }
  }

  record Entry(Path name, Optional<Path> linkTarget, boolean isDirectory) {}

  private record Listing(Path directory, Set<Entry> entries) {}

  private static final String SKELETON_PREFIX = "skeleton-";

  private final Path stateDirectory;
  private final Predicate<Path> isWritable;
  private final Predicate<Path> isReadable;
  private final Map<Listing, Skeleton> skeletonsByListing = new HashMap<>();

  MountPoints(Path stateDirectory, Predicate<Path> isWritable) throws IOException {
    this(stateDirectory, isWritable, Files::isReadable);
  }

  /** Deletes the skeletons of earlier processes. */
  MountPoints(Path stateDirectory, Predicate<Path> isWritable, Predicate<Path> isReadable)
      throws IOException {
    this.isReadable = isReadable;
    this.stateDirectory = stateDirectory;
    this.isWritable = isWritable;
    for (Path child : LocalFiles.listChildren(stateDirectory)) {
      if (child.getFileName().toString().startsWith(SKELETON_PREFIX)) {
        LocalFiles.deleteRecursively(child);
      }
    }
  }

  /** Creates the missing mount points, which are not nested, and returns their skeletons. */
  synchronized Set<Skeleton> prepareTargets(Set<Path> targets) throws IOException {
    Map<Path, List<Path>> targetsByAncestor = new HashMap<>();
    for (Path target : targets) {
      if (Files.exists(target)) {
        continue;
      }
      Path ancestor = target;
      while (!Files.exists(ancestor)) {
        ancestor = requireNonNull(ancestor.getParent(), "An overlay target must be absolute");
      }
      if (isWritable.test(ancestor) && !Files.isSymbolicLink(resolveChild(ancestor, target))) {
        Files.createDirectories(target);
      } else {
        targetsByAncestor.computeIfAbsent(ancestor, _ -> new ArrayList<>()).add(target);
      }
    }
    Set<Skeleton> skeletons = new HashSet<>();
    for (Map.Entry<Path, List<Path>> group : targetsByAncestor.entrySet()) {
      skeletons.add(prepareSkeleton(group.getKey(), group.getValue()));
    }
    return skeletons;
  }

  /** Returns the child of {@code ancestor} that leads to {@code target}. */
  private static Path resolveChild(Path ancestor, Path target) {
    return ancestor.resolve(target.getName(ancestor.getNameCount()));
  }

  /**
   * Returns a skeleton with the present entries of {@code directory}. Running tasks may have
   * mounted an earlier one, so other entries get another skeleton.
   */
  private Skeleton prepareSkeleton(Path directory, List<Path> targets) throws IOException {
    Set<Entry> entries = new HashSet<>();
    for (Path child : listAccessibleChildren(directory, targets.getFirst())) {
      // A dangling link in the way of a target is replaced.
      if (targets.stream().noneMatch(target -> target.startsWith(child))) {
        readEntry(child).ifPresent(entries::add);
      }
    }
    Listing listing = new Listing(directory, entries);
    Skeleton skeleton = skeletonsByListing.get(listing);
    if (skeleton == null) {
      skeleton = new Skeleton(directory, createSkeletonDirectory(listing), entries);
      skeletonsByListing.put(listing, skeleton);
    }
    for (Path target : targets) {
      Files.createDirectories(skeleton.hostDirectory().resolve(directory.relativize(target)));
    }
    return skeleton;
  }

  /** Refuses a directory whose entries a task could reach, but a skeleton would hide. */
  private List<Path> listAccessibleChildren(Path directory, Path target) throws IOException {
    if (!Files.isExecutable(directory)) {
      return List.of();
    }
    if (!isReadable.test(directory)) {
      throw new IOException(
          ("the worker lacks the directory %s and may not list %s, so it cannot provide both to a"
                  + " task; create the first as an empty directory on the worker, or make the second"
                  + " readable")
              .formatted(target, directory));
    }
    return LocalFiles.listChildren(directory);
  }

  /** Returns nothing if {@code path} has been deleted. */
  private static Optional<Entry> readEntry(Path path) throws IOException {
    try {
      var attributes =
          Files.readAttributes(path, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
      return Optional.of(
          new Entry(
              path.getFileName(),
              attributes.isSymbolicLink()
                  ? Optional.of(Files.readSymbolicLink(path))
                  : Optional.empty(),
              attributes.isDirectory()));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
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
