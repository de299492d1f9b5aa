package dev.freezeframe.worker.overlay;

import dev.freezeframe.artifact.transfer.RemoteTree;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The net effect of an ordered list of changes: first delete some paths with everything below them,
 * then write some entries.
 */
final class NetChanges {
  private final NavigableMap<String, RemoteTree> entries = new TreeMap<>();

  /** None of them is below another. */
  private final NavigableSet<String> deletedPaths = new TreeSet<>();

  /** The path of {@code change} is relative and normalized. */
  void addChange(RemoteTree change) {
    String path = change.entry().getPath();
    List<String> ancestors = listAncestors(path);
    if (change.entry().getDeleted()) {
      if (ancestors.stream().noneMatch(this::isFileOrLink)) {
        deleteTree(path);
      }
      return;
    }
    ancestors.stream().filter(this::isFileOrLink).forEach(this::deleteTree);
    if (!change.entry().hasDirectory()) {
      // In an overlay, a file hides a lower directory without a whiteout.
      discardTree(path);
    } else if (isFileOrLink(path)) {
      deleteTree(path);
    }
    entries.put(path, change);
  }

  /** Returns the entries to write, each after its ancestors. */
  List<RemoteTree> listEntries() {
    return List.copyOf(entries.values());
  }

  List<String> listDeletedPaths() {
    return List.copyOf(deletedPaths);
  }

  private boolean isFileOrLink(String path) {
    RemoteTree tree = entries.get(path);
    return tree != null && !tree.entry().hasDirectory();
  }

  private void deleteTree(String path) {
    discardTree(path);
    if (listAncestors(path).stream().noneMatch(deletedPaths::contains)) {
      deletedPaths.add(path);
    }
  }

  private void discardTree(String path) {
    for (NavigableSet<String> paths : List.of(entries.navigableKeySet(), deletedPaths)) {
      paths.remove(path);
      // '0' follows '/', so this range is everything below the path.
      paths.subSet(path + "/", path + "0").clear();
    }
  }

  private static List<String> listAncestors(String path) {
    List<String> ancestors = new ArrayList<>();
    for (int end = path.indexOf('/'); end > 0; end = path.indexOf('/', end + 1)) {
      ancestors.add(path.substring(0, end));
    }
    return ancestors;
  }
}
