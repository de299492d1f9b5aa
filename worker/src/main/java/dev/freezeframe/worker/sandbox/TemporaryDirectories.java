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
 * @param sharedPaths the files, directories and symbolic links of the host that are visible in them
 */
public record TemporaryDirectories(Optional<Path> hostDirectory, List<Path> sharedPaths) {
  /** Shares nothing, and keeps both directories in memory. */
  public static final TemporaryDirectories IN_MEMORY =
      new TemporaryDirectories(Optional.empty(), List.of());

  static final Path TMP = Path.of("/tmp");
  static final Path SHARED_MEMORY = Path.of("/dev/shm");

  static final Set<Path> DIRECTORIES = Set.of(TMP, SHARED_MEMORY);

  /** Also matches in an option such as {@code -I/tmp/sdk}. */
  private static final Pattern MENTIONED_PATH =
      Pattern.compile("(?:(?<![\\w./-])|(?<=\\s-\\w))/(?:tmp|dev/shm)/[^\\s\"':;,|&<>()$*`]+");

  /** Others, such as {@code LOG_PATH}, usually name a file that the task writes. */
  private static final String SEARCH_VARIABLE =
      "\\b(?:C|CLASS|GO|PYTHON|\\w*(?:COMPILER|GEM|INCLUDE|LIBRARY|MODULE|NODE|PKG_CONFIG|PREFIX)_)?PATH";

  /**
   * Ends where a path is an entry of a search path, such as {@code CPATH=}, or follows {@code -I}.
   */
  private static final Pattern SEARCH_PATH_PREFIX =
      Pattern.compile(
          "(?:(?:^|\\s)(?:-[BIL]|-isystem|-iquote|-idirafter|--sysroot=?) *[\"']?|%s= ?[\"']?|PATH= ?\\S*:)\\z"
              .formatted(SEARCH_VARIABLE));

  private static final int MAX_PREFIX_LENGTH = 4096;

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
      paths.addAll(prepareHostPath(hostPath));
    }
    for (String entry : searchPath.split(":", -1)) {
      if (entry.startsWith("/")) {
        paths.addAll(listToolchains(entry, roots));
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

  /**
   * Returns a directory in the host's {@code /tmp} that {@code text} only searches, and that a task
   * with {@code roots} has neither seen nor created. A program skips it without an error.
   */
  public Optional<String> findHiddenSearchPath(String text, Collection<Path> roots) {
    if (hostDirectory.isEmpty() || !text.contains(TMP + "/")) {
      return Optional.empty();
    }
    List<String> searchedPaths = new ArrayList<>();
    List<String> otherPaths = new ArrayList<>();
    for (MatchResult mention : MENTIONED_PATH.matcher(text).results().toList()) {
      boolean isSearched =
          SEARCH_PATH_PREFIX
              .matcher(text)
              .region(Math.max(0, mention.start() - MAX_PREFIX_LENGTH), mention.start())
              .find();
      (isSearched ? searchedPaths : otherPaths).add(mention.group());
    }
    return searchedPaths.stream()
        .filter(path -> path.startsWith(TMP + "/") && isHiddenHostFile(path, roots))
        .filter(
            path ->
                otherPaths.stream()
                    .noneMatch(other -> path.startsWith(other) || other.startsWith(path)))
        .filter(
            path ->
                !Files.exists(
                    hostDirectory.get().resolve(TMP.relativize(Path.of(path))), NOFOLLOW_LINKS))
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

  private static List<Path> prepareHostPath(String hostPath) throws InvalidTreeException {
    Path path = Path.of(hostPath).normalize();
    if (path.startsWith(MountPlanner.SANDBOX_ROOT)) {
      throw new InvalidTreeException(
          "the host path %s is in the sandbox's own directory".formatted(hostPath));
    }
    try {
      if (hostPath.endsWith("/")) {
        Files.createDirectories(path);
      }
      // Refuses a missing file.
      var _ = path.toRealPath();
      return traceLookup(path);
    } catch (IOException e) {
      throw new InvalidTreeException(
          "the host path %s is missing or inaccessible on the worker (%s); a directory is created only if its path ends with \"/\""
              .formatted(hostPath, e));
    }
  }

  /** Returns the children of the temporary directories through which {@code entry} leads. */
  private static List<Path> listToolchains(String entry, Collection<Path> roots) {
    try {
      Path path = Path.of(entry);
      if (!Files.isDirectory(path)
          || (findTopLevelEntry(path).isEmpty()
              && findTopLevelEntry(path.toRealPath()).isEmpty())) {
        return List.of();
      }
      return traceLookup(path).stream()
          .filter(step -> roots.stream().noneMatch(step::startsWith))
          .flatMap(step -> findTopLevelEntry(step).stream())
          .filter(toolchain -> !toolchain.equals(MountPlanner.SANDBOX_ROOT))
          .toList();
    } catch (IOException | InvalidPathException _) {
      return List.of();
    }
  }

  /** Returns the child of a temporary directory that is or contains {@code path}. */
  private static Optional<Path> findTopLevelEntry(Path path) {
    return DIRECTORIES.stream()
        .filter(directory -> path.startsWith(directory) && !path.equals(directory))
        .map(directory -> directory.resolve(path.getName(directory.getNameCount())))
        .findFirst();
  }

  /**
   * Returns the symbolic links that the lookup of {@code path} follows, and then its result. A link
   * must stay one in the sandbox, since a mount of its target would bypass the overlays there.
   */
  private static List<Path> traceLookup(Path path) throws IOException {
    List<Path> steps = new ArrayList<>();
    steps.add(resolvePath(Path.of("/"), path, steps));
    return steps;
  }

  private static Path resolvePath(Path start, Path path, List<Path> links) throws IOException {
    Path current = path.isAbsolute() ? Path.of("/") : start;
    for (Path name : path) {
      Path child = current.resolve(name).normalize();
      if (Files.isSymbolicLink(child) && !DIRECTORIES.contains(child)) {
        if (links.size() == HostPathMonitor.MAX_LINK_DEPTH) {
          throw new IOException("the lookup of " + path + " follows a cycle of links");
        }
        links.add(child);
        child = resolvePath(current, Files.readSymbolicLink(child), links);
      }
      current = child;
    }
    return current;
  }
}
