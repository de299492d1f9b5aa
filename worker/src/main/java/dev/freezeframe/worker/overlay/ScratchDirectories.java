package dev.freezeframe.worker.overlay;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.worker.linux.OverlayMarkers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Lends trees of empty directories to attempts. Successive tasks mostly need the same directories,
 * and creating and deleting those costs more than a short task's other file operations.
 * Thread-safe.
 */
public final class ScratchDirectories {
  private static final int MAX_IDLE_TREES = 256;

  /**
   * From this many on, an idle tree is adapted to other directories instead of creating one more.
   */
  static final int SUFFICIENT_IDLE_TREES = 128;

  /**
   * What a task could have changed about a directory that it has not replaced, besides its extended
   * attributes.
   */
  private static final String COMPARED_ATTRIBUTES = "unix:mode,uid,gid";

  /**
   * A tree that one attempt may change in any way until it releases it.
   *
   * @param subdirectories the relative paths that were requested
   * @param attributesByDirectory the original attributes of every directory in the tree
   */
  public record Tree(
      Path root, Set<Path> subdirectories, Map<Path, Map<String, Object>> attributesByDirectory) {}

  private final Path directory;
  private final AtomicLong treeCount = new AtomicLong();

  /** Most recently released first. */
  private final Deque<Tree> idleTrees = new ArrayDeque<>();

  /** Deletes the trees of the previous incarnation. */
  public ScratchDirectories(Path directory) throws IOException {
    LocalFiles.deleteRecursively(directory);
    this.directory = directory;
  }

  /** Returns a tree that contains only {@code subdirectories} and their ancestors. */
  public Tree acquireTree(Set<Path> subdirectories) throws IOException {
    Optional<Tree> idle = takeIdleTree(subdirectories);
    if (idle.isEmpty()) {
      return createTree(
          directory.resolve(Long.toString(treeCount.incrementAndGet())), subdirectories);
    }
    return idle.get().subdirectories().equals(subdirectories)
        ? idle.get()
        : adaptTree(idle.get(), subdirectories);
  }

  /** Deletes everything that was added to {@code tree}, which no process may use any more. */
  public void releaseTree(Tree tree) throws IOException {
    Optional<Tree> discarded = tryRestoreTree(tree) ? addIdleTree(tree) : Optional.of(tree);
    if (discarded.isPresent()) {
      LocalFiles.deleteRecursively(discarded.get().root());
    }
  }

  private Tree adaptTree(Tree tree, Set<Path> subdirectories) throws IOException {
    for (Path path : tree.attributesByDirectory().keySet()) {
      if (!path.equals(tree.root())
          && subdirectories.stream()
              .map(tree.root()::resolve)
              .noneMatch(needed -> needed.startsWith(path))) {
        LocalFiles.deleteRecursively(path);
      }
    }
    return createTree(tree.root(), subdirectories);
  }

  private Tree createTree(Path root, Set<Path> subdirectories) throws IOException {
    Map<Path, Map<String, Object>> attributesByDirectory = new HashMap<>();
    for (Path subdirectory : subdirectories) {
      Files.createDirectories(root.resolve(subdirectory));
      for (Path path = root.resolve(subdirectory);
          !path.equals(directory);
          path = requireNonNull(path.getParent())) {
        attributesByDirectory.put(path, readAttributes(path));
      }
    }
    return new Tree(root, Set.copyOf(subdirectories), attributesByDirectory);
  }

  /** Returns false if one of the original directories has been changed, replaced or deleted. */
  private static boolean tryRestoreTree(Tree tree) throws IOException {
    int intactCount = 0;
    Deque<Path> pending = new ArrayDeque<>(List.of(tree.root()));
    while (!pending.isEmpty()) {
      Path path = pending.pop();
      Map<String, Object> original = tree.attributesByDirectory().get(path);
      if (original != null && original.equals(readAttributes(path))) {
        intactCount++;
        pending.addAll(LocalFiles.listChildren(path));
      } else {
        LocalFiles.deleteRecursively(path);
      }
    }
    return intactCount == tree.attributesByDirectory().size();
  }

  private static Map<String, Object> readAttributes(Path path) throws IOException {
    Map<String, Object> attributes =
        new HashMap<>(Files.readAttributes(path, COMPARED_ATTRIBUTES, NOFOLLOW_LINKS));
    attributes.put("extended", OverlayMarkers.listEffectiveAttributes(path));
    return attributes;
  }

  private synchronized Optional<Tree> takeIdleTree(Set<Path> subdirectories) {
    for (Iterator<Tree> iterator = idleTrees.iterator(); iterator.hasNext(); ) {
      Tree tree = iterator.next();
      if (tree.subdirectories().equals(subdirectories)) {
        iterator.remove();
        return Optional.of(tree);
      }
    }
    return idleTrees.size() >= SUFFICIENT_IDLE_TREES
        ? Optional.of(idleTrees.removeLast())
        : Optional.empty();
  }

  /** Returns the tree that no longer fits. */
  private synchronized Optional<Tree> addIdleTree(Tree tree) {
    idleTrees.addFirst(tree);
    return idleTrees.size() > MAX_IDLE_TREES
        ? Optional.of(idleTrees.removeLast())
        : Optional.empty();
  }
}
