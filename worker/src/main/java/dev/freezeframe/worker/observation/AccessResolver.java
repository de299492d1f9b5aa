package dev.freezeframe.worker.observation;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Resolves paths as the kernel may have done at any time during a task.
 *
 * <p>It is not known which of the task's changes succeeded, nor how they were ordered with the
 * lookups of other threads. So where the task has put a link or a directory, a lookup continues
 * both through that and through what the task started with, and can have several results.
 */
final class AccessResolver {
  /** Far more than the 40 links of the kernel's limit, since alternatives count too. */
  private static final int MAX_LINKS_PER_LOOKUP = 1000;

  /** The possible results of one lookup. */
  static final class Resolution {
    private Set<String> paths = Set.of();
    private boolean dependsOnChanges;

    /** The last name is that of a link. */
    private boolean followsLink;

    /** Normalized, and empty if the lookup fails at ".." or in a cycle of links. */
    Set<String> getPaths() {
      return paths;
    }

    /** Returns whether the result can have differed before and after a change by the task. */
    boolean dependsOnChanges() {
      return dependsOnChanges;
    }

    /**
     * Nearly every lookup has one result, for which a hash table would cost more than the lookup.
     */
    private void addPath(String path) {
      if (paths.isEmpty()) {
        paths = Set.of(path);
        return;
      }
      if (paths.size() == 1) {
        paths = new HashSet<>(paths);
      }
      paths.add(path);
    }

    private void addResults(Resolution other) {
      other.paths.forEach(this::addPath);
      dependsOnChanges |= other.dependsOnChanges;
    }
  }

  private final InitialFiles files;
  private final CreatedPaths created;
  private final Set<String> traversedPaths = new HashSet<>();
  private final Set<String> indirectPaths = new HashSet<>();
  private final Map<String, Resolution> directories = new HashMap<>();
  private final Set<String> linksInProgress = new HashSet<>();
  private int followedLinkCount;

  /** An addition to {@code created} requires a new resolver. */
  AccessResolver(InitialFiles files, CreatedPaths created) {
    this.files = files;
    this.created = created;
  }

  /** Returns every link that a lookup has followed, and every directory that it left by "..". */
  Set<String> getTraversedPaths() {
    return traversedPaths;
  }

  /** Returns the directories that a lookup has entered other than by spelling their real path. */
  Set<String> getIndirectPaths() {
    return indirectPaths;
  }

  Resolution resolvePath(String path, boolean followsLink) throws IOException {
    followedLinkCount = 0;
    // A lookup that has thrown leaves its links.
    linksInProgress.clear();
    int separator = path.lastIndexOf('/');
    String parent = path.substring(0, separator);
    Resolution directory = directories.get(parent);
    if (directory == null) {
      directory = resolveNames("/", parent);
      directories.put(parent, directory);
    }
    return resolveName(directory, path.substring(separator + 1), followsLink);
  }

  static String getParent(String path) {
    return path.substring(0, Math.max(1, path.lastIndexOf('/')));
  }

  private Resolution resolveNames(String directory, String relativePath) throws IOException {
    var result = new Resolution();
    result.addPath(directory);
    boolean isLiteral = directory.equals("/") && !relativePath.contains("//");
    for (String name : relativePath.split("/", -1)) {
      if (!isLiteral) {
        result.paths.forEach(parent -> indirectPaths.add(CallArguments.joinPath(parent, name)));
      }
      result = resolveName(result, name, /* followsLink= */ true);
      isLiteral &= !name.equals(".") && !name.equals("..") && !result.followsLink;
    }
    return result;
  }

  private Resolution resolveName(Resolution parent, String name, boolean followsLink)
      throws IOException {
    if (name.isEmpty() || name.equals(".")) {
      return parent;
    }
    var result = new Resolution();
    result.dependsOnChanges = parent.dependsOnChanges;
    for (String directory : parent.paths) {
      if (directory.startsWith("/proc/")
          && CallArguments.PROCESS_LINK.matcher(directory).matches()) {
        throw new UnobservableException("it reaches " + directory + " in an indirect way");
      }
      if (name.equals("..")) {
        leaveDirectory(directory, result);
      } else if (followsLink) {
        followLinks(CallArguments.joinPath(directory, name), result);
      } else {
        result.addPath(CallArguments.joinPath(directory, name));
      }
    }
    return result;
  }

  private void leaveDirectory(String directory, Resolution result) throws IOException {
    traversedPaths.add(directory);
    if (files.isDirectory(directory) || files.isPreparedDirectory(directory)) {
      result.addPath(getParent(directory));
    } else if (created.mayBeDirectory(directory)) {
      result.addPath(getParent(directory));
      result.dependsOnChanges = true;
    }
  }

  private void followLinks(String path, Resolution result) throws IOException {
    Optional<String> initialTarget = files.findLinkTarget(path);
    Set<String> createdTargets = created.getLinkTargets(path);
    if (initialTarget.isEmpty() && createdTargets.isEmpty()) {
      result.addPath(path);
      return;
    }
    List<String> targets = new ArrayList<>(createdTargets);
    boolean mayBeReplaced = initialTarget.isPresent() && created.mayBeDirectory(path);
    result.dependsOnChanges |= mayBeReplaced || !targets.isEmpty();
    if (initialTarget.isEmpty() || mayBeReplaced) {
      result.addPath(path);
    }
    initialTarget.ifPresent(targets::add);
    if (targets.isEmpty() || !linksInProgress.add(path)) {
      return;
    }
    traversedPaths.add(path);
    result.followsLink = true;
    for (String target : targets) {
      if (++followedLinkCount > MAX_LINKS_PER_LOOKUP) {
        throw new UnobservableException("a lookup follows over " + MAX_LINKS_PER_LOOKUP + " links");
      }
      result.addResults(resolveNames(target.startsWith("/") ? "/" : getParent(path), target));
    }
    linksInProgress.remove(path);
  }
}
