package dev.freezeframe.action;

import dev.freezeframe.files.BlobSource;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;

/**
 * Merkle trees at given paths. It covers those paths and everything below them. Where the trees are
 * nested, the innermost one answers. Thread-safe.
 */
public final class TreeView implements FileView {
  /** The cache of paths and the cache of directories are each cleared at this many entries. */
  static final int MAX_CACHED_ENTRY_COUNT = 200_000;

  static final int MIN_CACHED_DIRECTORY_COUNT = 8;

  private final Map<String, FileEntry> roots = new HashMap<>();

  /** Spares {@link #findRoot} from copying and hashing most prefixes of a path. */
  private final BitSet rootPathLengths = new BitSet();

  private final BlobSource blobs;
  private final LoadingMap<Digest, Map<String, FileEntry>> directories = new LoadingMap<>();
  private final AtomicInteger cachedChildCount = new AtomicInteger();
  private final Map<String, Optional<FileEntry>> entriesByPath = new ConcurrentHashMap<>();

  /** Of {@code roots} with the same path, the last one counts. */
  public TreeView(List<FileEntry> roots, BlobSource blobs) {
    roots.forEach(root -> this.roots.put(root.getPath(), root));
    roots.forEach(root -> rootPathLengths.set(root.getPath().length()));
    this.blobs = blobs;
  }

  @Override
  public boolean covers(String path) {
    return findRoot(path).isPresent();
  }

  @Override
  public Optional<FileEntry> findEntry(String path) throws IOException {
    Optional<FileEntry> entry = entriesByPath.get(path);
    if (entry == null) {
      entry = resolvePath(path);
      if (entriesByPath.size() >= MAX_CACHED_ENTRY_COUNT) {
        entriesByPath.clear();
      }
      entriesByPath.put(path, entry);
    }
    return entry;
  }

  private Optional<FileEntry> resolvePath(String path) throws IOException {
    Optional<FileEntry> root = findRoot(path);
    if (root.isEmpty()) {
      return root;
    }
    FileEntry entry = root.get();
    int end = entry.getPath().length();
    while (end < path.length() && !entry.hasSymlinkTarget()) {
      int start = end + 1;
      int separator = path.indexOf('/', start);
      end = separator < 0 ? path.length() : separator;
      entry = entry.hasDirectory() ? readChildren(entry).get(path.substring(start, end)) : null;
      if (entry == null) {
        return Optional.empty();
      }
    }
    return Optional.of(entry.toBuilder().setPath(path.substring(0, end)).build());
  }

  @Override
  public List<FileEntry> listEntries(String directory) throws IOException {
    Optional<FileEntry> entry = findEntry(directory).filter(FileEntry::hasDirectory);
    return entry.isEmpty() ? List.of() : List.copyOf(readChildren(entry.get()).values());
  }

  private Optional<FileEntry> findRoot(String path) {
    for (int end = rootPathLengths.previousSetBit(path.length());
        end > 0;
        end = rootPathLengths.previousSetBit(end - 1)) {
      boolean endsName = end == path.length() || path.charAt(end) == '/';
      FileEntry root = endsName ? roots.get(path.substring(0, end)) : null;
      if (root != null) {
        return Optional.of(root);
      }
    }
    return Optional.empty();
  }

  private Map<String, FileEntry> readChildren(FileEntry directory) throws IOException {
    return directories.getOrLoad(directory.getDirectory(), () -> loadChildren(directory));
  }

  private Map<String, FileEntry> loadChildren(FileEntry directory) throws IOException {
    List<FileEntry> children = FileTrees.readEntries(directory, blobs);
    // At their full weight, two very large directories would evict each other at every lookup.
    int weight = Math.min(children.size(), MAX_CACHED_ENTRY_COUNT / MIN_CACHED_DIRECTORY_COUNT);
    if (cachedChildCount.addAndGet(weight) > MAX_CACHED_ENTRY_COUNT) {
      cachedChildCount.set(weight);
      directories.clear();
    }
    return children.stream()
        .collect(Collectors.toMap(FileEntry::getPath, entry -> entry, (_, later) -> later));
  }
}
