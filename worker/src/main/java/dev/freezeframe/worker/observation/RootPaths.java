package dev.freezeframe.worker.observation;

import dev.freezeframe.files.FileTrees;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Recognizes, without a system call, paths that lead into the roots of a build as long as the task
 * has created no link. Not thread-safe.
 */
public final class RootPaths {
  private final List<String> roots;
  private final List<Set<String>> linkNames;
  private final Map<String, Boolean> resultsByDirectory = new HashMap<>();

  /** {@code linkNames} has the file names of the symbolic links in each layer. */
  public RootPaths(List<String> roots, List<Set<String>> linkNames) {
    this.roots = roots;
    this.linkNames = linkNames.stream().filter(names -> !names.isEmpty()).toList();
  }

  List<String> getRoots() {
    return roots;
  }

  /** {@code path} is absolute, but need not be normalized. Returns false in doubt. */
  boolean containsPath(String path) {
    int separator = path.lastIndexOf('/');
    String directory = path.substring(0, separator);
    Boolean isContained = resultsByDirectory.get(directory);
    if (isContained == null) {
      isContained = containsDirectory(directory);
      resultsByDirectory.put(directory, isContained);
    }
    return isContained
        && !path.endsWith("/..")
        && (linkNames.isEmpty() || !mayBeLink(path.substring(separator + 1)));
  }

  private boolean containsDirectory(String path) {
    String directory = "/";
    for (String name : path.split("/", -1)) {
      if (name.equals("..")) {
        directory = AccessResolver.getParent(directory);
      } else if (!name.isEmpty() && !name.equals(".")) {
        directory = CallArguments.joinPath(directory, name);
        if (isInRoot(directory) ? mayBeLink(name) : !isAboveRoot(directory)) {
          return false;
        }
      }
    }
    return isInRoot(directory);
  }

  private boolean isInRoot(String path) {
    for (String root : roots) {
      if (FileTrees.isWithin(path, root)) {
        return true;
      }
    }
    return false;
  }

  private boolean isAboveRoot(String directory) {
    for (String root : roots) {
      if (FileTrees.isWithin(root, directory)) {
        return true;
      }
    }
    return false;
  }

  private boolean mayBeLink(String name) {
    for (Set<String> names : linkNames) {
      if (names.contains(name)) {
        return true;
      }
    }
    return false;
  }
}
