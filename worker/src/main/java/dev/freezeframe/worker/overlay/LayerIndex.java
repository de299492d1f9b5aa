package dev.freezeframe.worker.overlay;

import dev.freezeframe.action.DigestSource;
import dev.freezeframe.action.LocalFileView;
import dev.freezeframe.files.FileStatus;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.worker.linux.OverlayMarkers;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the parts of read-only layers that tasks have looked up. A compile tests hundreds of
 * absent paths, which then take no system call. Thread-safe.
 */
public final class LayerIndex {
  private static final long MAX_SIZE_BYTES = 20 << 20;

  // Estimates of the heap usage.
  private static final int NAME_BYTES = 80;
  private static final int NODE_BYTES = 600;

  /** A file, directory, link or whiteout of one layer. Racing threads store equal values. */
  final class Node {
    private final FileStatus status;
    private final boolean isWhiteout;
    private final Map<String, Node> children = new ConcurrentHashMap<>();
    private volatile @Nullable Set<String> names;
    private volatile @Nullable FileEntry entry;

    private Node(Path path) throws IOException {
      status = FileStatus.readStatus(path);
      isWhiteout =
          !status.isRegularFile() && !status.isDirectory() && OverlayMarkers.isWhiteout(path);
      sizeBytes.addAndGet(NODE_BYTES);
    }

    FileStatus getStatus() {
      return status;
    }

    boolean isWhiteout() {
      return isWhiteout;
    }

    /** Returns the names in this directory, including those of whiteouts. */
    Set<String> listNames() throws IOException {
      Set<String> listed = names;
      if (listed == null) {
        listed =
            LocalFiles.listChildren(status.path()).stream()
                .map(child -> child.getFileName().toString())
                .collect(Collectors.toSet());
        sizeBytes.addAndGet((long) listed.size() * NAME_BYTES);
        names = listed;
      }
      return listed;
    }

    Optional<Node> findChild(String name) throws IOException {
      if (!listNames().contains(name)) {
        return Optional.empty();
      }
      Node child = children.get(name);
      if (child == null) {
        child = new Node(status.path().resolve(name));
        children.put(name, child);
      }
      return Optional.of(child);
    }

    /** Returns the entry of this file, which a task sees at {@code path}. */
    FileEntry describeFile(String path, DigestSource digests) throws IOException {
      FileEntry described = entry;
      if (described == null || !described.getPath().equals(path)) {
        described = LocalFileView.describeFile(status, digests).toBuilder().setPath(path).build();
        entry = described;
      }
      return described;
    }
  }

  private final Map<Path, Node> roots = new ConcurrentHashMap<>();
  private final AtomicLong sizeBytes = new AtomicLong();

  /** {@code directory} belongs to a complete layer, and is never used for another one. */
  Node getRoot(Path directory) throws IOException {
    if (sizeBytes.get() > MAX_SIZE_BYTES) {
      sizeBytes.set(0);
      roots.clear();
    }
    Node root = roots.get(directory);
    if (root == null) {
      root = new Node(directory);
      roots.put(directory, root);
    }
    return root;
  }
}
