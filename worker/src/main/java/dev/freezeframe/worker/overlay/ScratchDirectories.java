package dev.freezeframe.worker.overlay;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.worker.linux.OverlayMarkers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lends trees of empty directories to attempts. Successive tasks mostly need the same directories,
 * and creating and deleting those costs more than a short task's other file operations.
 * Thread-safe.
 */
public final class ScratchDirectories {
  /** The subdirectory that gets the mode of {@code /tmp}. */
  public static final Path TEMPORARY_DIRECTORY = Path.of("tmp");

  private static final int TEMPORARY_DIRECTORY_MODE = 01777;
  private static final Logger LOGGER = LoggerFactory.getLogger(ScratchDirectories.class);
  private static final Duration FIRST_RETRY_DELAY = Duration.ofSeconds(1);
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
  public void releaseTree(Tree tree) {
    Optional<Tree> discarded = Optional.of(tree);
    try {
      if (tryRestoreTree(tree)) {
        discarded = addIdleTree(tree);
      }
    } catch (IOException e) {
      LOGGER.debug("cannot restore the sandbox {}", tree.root(), e);
    }
    discarded.ifPresent(this::discardTree);
  }

  /** Deletes {@code tree}, which is never lent again. A failed deletion is retried. */
  public void discardTree(Tree tree) {
    try {
      LocalFiles.deleteRecursively(tree.root());
    } catch (IOException e) {
      LOGGER.warn("cannot delete the sandbox {}; trying again later", tree.root(), e);
      Thread.ofVirtual().name("sandbox-deletion").start(() -> retryDeletion(tree.root()));
    }
  }

  /** The delay doubles without limit, since some files can be deleted only by their owner. */
  private static void retryDeletion(Path root) {
    for (Duration delay = FIRST_RETRY_DELAY; ; delay = delay.multipliedBy(2)) {
      try {
        Thread.sleep(delay);
        LocalFiles.deleteRecursively(root);
        return;
      } catch (IOException e) {
        LOGGER.debug("cannot delete the sandbox {}", root, e);
      } catch (InterruptedException _) {
        return;
      }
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
      if (subdirectory.startsWith(TEMPORARY_DIRECTORY)) {
        Files.setAttribute(
            root.resolve(TEMPORARY_DIRECTORY), "unix:mode", TEMPORARY_DIRECTORY_MODE);
      }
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
