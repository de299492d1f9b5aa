package dev.freezeframe.coordinator.reuse;

import dev.freezeframe.action.FileView;
import dev.freezeframe.action.PathResolver;
import dev.freezeframe.action.TreeView;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.SavedBundle;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * The files of one task of a Ninja build: the submitted directories, then the sources that restarts
 * have replaced, then the changes of its ancestors. It is what a worker's overlay shows. Not
 * thread-safe.
 */
final class BuildView implements FileView {
  private static final long SUBMITTED_ORDER = -1;

  private final TreeView submitted;
  private final SavedBundle submittedBundle;
  private final OutputIndex outputs;
  private final TaskGraph graph;
  private final IntPredicate isAncestor;

  BuildView(
      TreeView submitted,
      SavedBundle submittedBundle,
      OutputIndex outputs,
      TaskGraph graph,
      IntPredicate isAncestor) {
    this.submitted = submitted;
    this.submittedBundle = submittedBundle;
    this.outputs = outputs;
    this.graph = graph;
    this.isAncestor = isAncestor;
  }

  @Override
  public boolean covers(String path) {
    return submitted.covers(path);
  }

  @Override
  public Optional<FileEntry> findEntry(String path) throws IOException {
    return findSavedEntry(path).map(SavedEntry::entry);
  }

  @Override
  public List<FileEntry> listEntries(String directory) throws IOException {
    Set<String> names = new HashSet<>();
    submitted.listEntries(directory).forEach(entry -> names.add(entry.getPath()));
    outputs.findNode(directory).ifPresent(node -> names.addAll(node.children.keySet()));
    List<FileEntry> entries = new ArrayList<>();
    for (String name : names) {
      findEntry(directory + "/" + name)
          .ifPresent(entry -> entries.add(entry.toBuilder().setPath(name).build()));
    }
    return entries;
  }

  /** Returns the regular file that {@code path} leads to. */
  Optional<SavedEntry> findFile(Path path) throws IOException {
    return findSavedEntry(resolveLinks(path).toString()).filter(file -> file.entry().hasFile());
  }

  /** Normalizes an absolute {@code path} and resolves the symbolic links of this view in it. */
  Path resolveLinks(Path path) throws IOException {
    return Path.of(PathResolver.tracePath(this, path).getLast());
  }

  private Optional<SavedEntry> findSavedEntry(String path) throws IOException {
    OutputIndex.Node node = outputs.root;
    // Whatever is older than the last replacement of a parent directory is gone.
    long replacedOrder = SUBMITTED_ORDER;
    int end = 0;
    while (end < path.length()) {
      int start = end + 1;
      int separator = path.indexOf('/', start);
      end = separator < 0 ? path.length() : separator;
      node = node.children.get(path.substring(start, end));
      if (node == null) {
        return findSubmitted(path, replacedOrder);
      }
      Optional<OutputIndex.Version> version = findLastReplacement(node, replacedOrder);
      if (version.isPresent()) {
        replacedOrder = getOrder(version.get());
        if (!hasDirectoryAuthor(node, replacedOrder)) {
          SavedEntry change = version.get().change();
          boolean answers =
              change.entry().hasSymlinkTarget()
                  || (end == path.length() && change.entry().hasFile());
          return answers
              ? Optional.of(
                  SavedEntry.of(
                      change.entry().toBuilder().setPath(path.substring(0, end)).build(),
                      change.saved()))
              : Optional.empty();
        }
      }
    }
    if (hasDirectoryAuthor(node, replacedOrder)) {
      FileEntry directory =
          FileEntry.newBuilder().setPath(path).setDirectory(Digest.getDefaultInstance()).build();
      return Optional.of(SavedEntry.of(directory, submittedBundle));
    }
    return findSubmitted(path, replacedOrder);
  }

  private Optional<SavedEntry> findSubmitted(String path, long replacedOrder) throws IOException {
    return replacedOrder == SUBMITTED_ORDER
        ? submitted
            .findEntry(path)
            .filter(entry -> !entry.hasSymlinkTarget() || !hasBecomeDirectory(entry.getPath()))
            .map(entry -> SavedEntry.of(entry, submittedBundle))
        : Optional.empty();
  }

  private boolean hasBecomeDirectory(String path) {
    return outputs
        .findNode(path)
        .filter(node -> hasDirectoryAuthor(node, SUBMITTED_ORDER))
        .isPresent();
  }

  private Optional<OutputIndex.Version> findLastReplacement(OutputIndex.Node node, long minOrder) {
    return node.replacements.isEmpty()
        ? Optional.empty()
        : node.replacements.stream()
            .filter(version -> isVisible(version.author()) && getOrder(version) > minOrder)
            .max(Comparator.comparingLong(this::getOrder));
  }

  /** An author that deletes a path and creates something below it has created a directory. */
  private boolean hasDirectoryAuthor(OutputIndex.Node node, long minOrder) {
    return node.directoryAuthors.stream()
        .anyMatch(author -> isVisible(author) && getOrder(author, Integer.MAX_VALUE) > minOrder);
  }

  private boolean isVisible(int author) {
    return author == OutputIndex.RESTART || isAncestor.test(author - 1);
  }

  private long getOrder(OutputIndex.Version version) {
    return getOrder(version.author(), version.position());
  }

  private long getOrder(int author, int position) {
    long rank = author == OutputIndex.RESTART ? 0 : graph.getTopologicalRank(author - 1) + 1L;
    return rank << Integer.SIZE | position;
  }
}
