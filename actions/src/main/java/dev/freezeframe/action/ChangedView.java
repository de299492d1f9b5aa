package dev.freezeframe.action;

import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A view with the outputs of tasks on top. Once all changes have been applied, several threads may
 * read it.
 */
public final class ChangedView implements FileView {
  private static final FileEntry DIRECTORY =
      FileEntry.newBuilder().setDirectory(Digest.getDefaultInstance()).build();

  /** A changed path, or a directory above one. */
  private static final class Node {
    FileEntry entry = DIRECTORY;
    final Map<String, Node> children = new HashMap<>();

    /** A change has removed whatever the base view has below this path. */
    boolean opaque;
  }

  private final FileView base;
  private final Node root = new Node();

  public ChangedView(FileView base) {
    this.base = base;
  }

  /** Returns {@code base} without the absolute {@code paths} and everything below them. */
  public static FileView hidePaths(FileView base, List<Path> paths) {
    ChangedView view = new ChangedView(base);
    for (Path path : paths) {
      view.applyChange(FileEntry.newBuilder().setPath(path.toString()).setDeleted(true).build());
    }
    return view;
  }

  /**
   * Writes or deletes the absolute path of {@code change}, and creates its parent directories. A
   * directory keeps its entries.
   */
  public void applyChange(FileEntry change) {
    Node node = root;
    for (String name : splitPath(change.getPath())) {
      if (change.getDeleted() && !node.entry.hasDirectory()) {
        return;
      }
      node.entry = DIRECTORY;
      Node parent = node;
      node = parent.children.computeIfAbsent(name, _ -> new Node());
      node.opaque |= parent.opaque;
    }
    if (change.hasDirectory()) {
      node.entry = change.toBuilder().setDirectory(Digest.getDefaultInstance()).build();
    } else {
      node.entry = change;
      node.children.clear();
      node.opaque = true;
    }
  }

  @Override
  public boolean covers(String path) {
    return base.covers(path);
  }

  @Override
  public Optional<FileEntry> findEntry(String path) throws IOException {
    Node node = root;
    int end = 0;
    while (end < path.length() && !node.entry.hasSymlinkTarget()) {
      int separator = path.indexOf('/', end + 1);
      String name = path.substring(end + 1, separator < 0 ? path.length() : separator);
      Node child = node.children.get(name);
      if (child == null) {
        // A link that the base has in place of a changed directory has been replaced.
        int changedLength = end;
        return node.opaque
            ? Optional.empty()
            : base.findEntry(path).filter(entry -> entry.getPath().length() > changedLength);
      }
      node = child;
      end += 1 + name.length();
    }
    return node.entry.getDeleted()
        ? Optional.empty()
        : Optional.of(node.entry.toBuilder().setPath(path.substring(0, end)).build());
  }

  @Override
  public List<FileEntry> listEntries(String directory) throws IOException {
    Node node = root;
    for (String name : splitPath(directory)) {
      Node child = node.children.get(name);
      if (child == null) {
        return node.opaque ? List.of() : base.listEntries(directory);
      }
      node = child;
    }
    Map<String, FileEntry> entries = new HashMap<>();
    if (!node.opaque) {
      base.listEntries(directory).forEach(entry -> entries.put(entry.getPath(), entry));
    }
    node.children.forEach(
        (name, child) -> entries.put(name, child.entry.toBuilder().setPath(name).build()));
    return entries.values().stream().filter(entry -> !entry.getDeleted()).toList();
  }

  private static String[] splitPath(String path) {
    return path.substring(1).split("/", -1);
  }
}
