package dev.freezeframe.coordinator.reuse;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Every version that the tasks of a Ninja build have given to each path, as a tree of names. A
 * version's author is its task's index plus 1, or {@link #RESTART} for a replaced source.
 */
final class OutputIndex {
  static final int RESTART = 0;

  /** {@code position} orders the changes of one author. */
  record Version(int author, int position, SavedEntry change) {}

  static final class Node {
    final Map<String, Node> children = new HashMap<>();

    /** The files, links and deletions, each of which replaces everything at and below the path. */
    final List<Version> replacements = new ArrayList<>(0);

    /** The authors that have created a directory here, or anything below. */
    final Set<Integer> directoryAuthors = new HashSet<>(0);
  }

  final Node root = new Node();

  private final String buildDirectory;
  private final Map<Integer, List<SavedEntry>> changesByAuthor = new HashMap<>();

  OutputIndex(String buildDirectory) {
    this.buildDirectory = buildDirectory;
  }

  /** Replaces the changes of {@code author}. */
  void setChanges(int author, List<SavedEntry> changes) {
    for (SavedEntry removed : changesByAuthor.getOrDefault(author, List.of())) {
      Node node = walkPath(removed.path(), parent -> parent.directoryAuthors.remove(author));
      node.directoryAuthors.remove(author);
      node.replacements.removeIf(version -> version.author() == author);
    }
    changesByAuthor.put(author, changes);
    for (int position = 0; position < changes.size(); position++) {
      SavedEntry change = changes.get(position);
      boolean creates = !change.entry().getDeleted();
      Node node =
          walkPath(
              change.path(),
              parent -> {
                if (creates) {
                  parent.directoryAuthors.add(author);
                }
              });
      if (change.entry().hasDirectory()) {
        node.directoryAuthors.add(author);
      } else {
        node.replacements.add(new Version(author, position, change));
      }
    }
  }

  /** Returns the node of an absolute path, if a task has changed something at or below it. */
  Optional<Node> findNode(String path) {
    Optional<Node> node = Optional.of(root);
    for (Path name : Path.of(path)) {
      node = node.map(parent -> parent.children.get(name.toString()));
    }
    return node;
  }

  private Node walkPath(String path, Consumer<Node> visitParent) {
    Node node = root;
    for (Path name : Path.of(buildDirectory).resolve(path).normalize()) {
      visitParent.accept(node);
      node = node.children.computeIfAbsent(name.toString(), _ -> new Node());
    }
    return node;
  }
}
