package dev.freezeframe.worker.sandbox;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.freezeframe.files.FileTrees;
import dev.freezeframe.files.InvalidTreeException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * The private {@code /tmp} and {@code /dev/shm} of a sandbox with namespaces. Both start empty,
 * apart from {@code sharedPaths} and the mount points of the sandbox.
 *
 * @param hostDirectory becomes {@code /tmp}. Without it, {@code /tmp} is in memory.
 * @param sharedPaths the files and directories of the host that are visible in them
 */
public record TemporaryDirectories(Optional<Path> hostDirectory, List<Path> sharedPaths) {
  /** Shares nothing, and keeps both directories in memory. */
  public static final TemporaryDirectories IN_MEMORY =
      new TemporaryDirectories(Optional.empty(), List.of());

  static final Path TMP = Path.of("/tmp");
  static final Path SHARED_MEMORY = Path.of("/dev/shm");

  private static final List<Path> DIRECTORIES = List.of(TMP, SHARED_MEMORY);

  /** Also matches in an option such as {@code -I/tmp/sdk}. */
  private static final Pattern MENTIONED_PATH =
      Pattern.compile("(?:(?<![\\w./-])|(?<=\\s-\\w))/(?:tmp|dev/shm)/[^\\s\"':;,|&<>()$*`]+");

  /**
   * Shares {@code hostPaths}, and each toolchain that {@code searchPath} has in a temporary
   * directory. A task would otherwise find another program of the same name.
   *
   * @param hostPaths absolute paths. One that ends with a slash is created if it is missing.
   * @param roots the directories of the task's own files
   * @throws InvalidTreeException if one of {@code hostPaths} cannot be shared
   */
  public static TemporaryDirectories create(
      Path hostDirectory, List<String> hostPaths, String searchPath, Collection<Path> roots)
      throws InvalidTreeException {
    List<Path> paths = new ArrayList<>();
    for (String hostPath : hostPaths) {
      paths.add(Path.of(hostPath).normalize());
      paths.add(prepareHostPath(hostPath));
    }
    for (String entry : searchPath.split(":", -1)) {
      for (Path directory : DIRECTORIES) {
        if (entry.startsWith(directory + "/")) {
          findToolchain(Path.of(entry).normalize(), directory, roots).ifPresent(paths::add);
        }
      }
    }
    Set<Path> sharedPaths = new TreeSet<>();
    for (Path path : paths) {
      for (Path directory : DIRECTORIES) {
        if (path.startsWith(directory)) {
          sharedPaths.add(path);
        } else if (directory.startsWith(path)) {
          sharedPaths.add(directory);
        }
      }
    }
    return new TemporaryDirectories(
        Optional.of(hostDirectory),
        sharedPaths.stream().filter(path -> !isNested(path, sharedPaths)).toList());
  }

  /** Returns whether the absolute and normalized {@code path} belongs to the sandbox alone. */
  public boolean isPrivate(String path) {
    return (FileTrees.isWithin(path, TMP.toString())
            || FileTrees.isWithin(path, SHARED_MEMORY.toString()))
        && sharedPaths.stream().noneMatch(shared -> FileTrees.isWithin(path, shared.toString()));
  }

  /** Returns whether {@code path} is private and leads to no shared path. */
  public boolean hidesHostPath(String path) {
    return isPrivate(path)
        && DIRECTORIES.stream().noneMatch(directory -> directory.toString().equals(path))
        && sharedPaths.stream().noneMatch(shared -> FileTrees.isWithin(shared.toString(), path));
  }

  /** Returns a path in {@code text} that the host has, and a task with {@code roots} lacks. */
  public Optional<String> findHiddenPath(String text, Collection<Path> roots) {
    return MENTIONED_PATH
        .matcher(text)
        .results()
        .map(MatchResult::group)
        .filter(path -> isHiddenHostFile(path, roots))
        .findFirst();
  }

  private boolean isHiddenHostFile(String text, Collection<Path> roots) {
    try {
      Path path = Path.of(text).normalize();
      return hidesHostPath(path.toString())
          && !path.startsWith(MountPlanner.SANDBOX_ROOT)
          && roots.stream().noneMatch(root -> path.startsWith(root) || root.startsWith(path))
          && Files.exists(path, NOFOLLOW_LINKS);
    } catch (InvalidPathException _) {
      return false;
    }
  }

  /** Returns whether {@code path} is below another of {@code paths}. */
  static boolean isNested(Path path, Collection<Path> paths) {
    return paths.stream().anyMatch(other -> !other.equals(path) && path.startsWith(other));
  }

  /** Returns the real path, since a link elsewhere can lead into a temporary directory. */
  private static Path prepareHostPath(String hostPath) throws InvalidTreeException {
    Path path = Path.of(hostPath).normalize();
    if (path.startsWith(MountPlanner.SANDBOX_ROOT)) {
      throw new InvalidTreeException(
          "the host path %s is in the sandbox's own directory".formatted(hostPath));
    }
    try {
      return (hostPath.endsWith("/") ? Files.createDirectories(path) : path).toRealPath();
    } catch (IOException e) {
      throw new InvalidTreeException(
          "the host path %s is missing or inaccessible on the worker (%s); a directory is created only if its path ends with \"/\""
              .formatted(hostPath, e));
    }
  }

  /** Returns the child of {@code directory} that contains {@code programDirectory}. */
  private static Optional<Path> findToolchain(
      Path programDirectory, Path directory, Collection<Path> roots) {
    return programDirectory.startsWith(directory)
            && !programDirectory.equals(directory)
            && !programDirectory.startsWith(MountPlanner.SANDBOX_ROOT)
            && roots.stream().noneMatch(programDirectory::startsWith)
            && Files.isDirectory(programDirectory)
        ? Optional.of(directory.resolve(programDirectory.getName(directory.getNameCount())))
        : Optional.empty();
  }
}
