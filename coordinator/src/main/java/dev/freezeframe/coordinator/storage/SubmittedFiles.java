package dev.freezeframe.coordinator.storage;

import dev.freezeframe.protocol.BuildWorkspace;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.files.BlobSource;
import dev.freezeframe.protocol.files.FileTrees;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Looks up absolute paths in the submitted directories of a Ninja build. Thread-safe. */
final class SubmittedFiles {
  /** Linux follows as many links in one path. */
  private static final int MAX_LINK_COUNT = 40;

  private final BlobSource blobs;
  private final Map<Path, FileEntry> roots = new HashMap<>();
  private final Map<Digest, Map<String, FileEntry>> directories = new ConcurrentHashMap<>();

  SubmittedFiles(BuildWorkspace workspace, BlobSource blobs) {
    this.blobs = blobs;
    workspace.getRootsList().forEach(root -> roots.put(Path.of(root.getPath()), root));
  }

  /** Returns the entry at a normalized {@code path}, without following links. */
  Optional<FileEntry> findEntry(Path path) throws IOException {
    Path parentPath = path.getParent();
    if (parentPath == null || roots.containsKey(path)) {
      return Optional.ofNullable(roots.get(path));
    }
    Optional<FileEntry> parent = findEntry(parentPath).filter(FileEntry::hasDirectory);
    return parent.isEmpty()
        ? parent
        : Optional.ofNullable(readChildren(parent.get()).get(path.getFileName().toString()));
  }

  /** Normalizes {@code path} and resolves the submitted symbolic links in it. */
  Path resolveLinks(Path path) throws IOException {
    Deque<Path> remaining = new ArrayDeque<>();
    path.forEach(remaining::add);
    Path resolved = Path.of("/");
    for (int linkCount = 0; !remaining.isEmpty(); ) {
      Path next = resolved.resolve(remaining.pop()).normalize();
      Optional<FileEntry> link = findEntry(next).filter(FileEntry::hasSymlinkTarget);
      if (link.isPresent() && ++linkCount <= MAX_LINK_COUNT) {
        Path target = resolved.resolve(link.get().getSymlinkTarget());
        for (int index = target.getNameCount() - 1; index >= 0; index--) {
          remaining.push(target.getName(index));
        }
        next = Path.of("/");
      }
      resolved = next;
    }
    return resolved;
  }

  private Map<String, FileEntry> readChildren(FileEntry directory) throws IOException {
    Map<String, FileEntry> children = directories.get(directory.getDirectory());
    if (children == null) {
      children =
          FileTrees.readEntries(directory, blobs).stream()
              .collect(Collectors.toMap(FileEntry::getPath, entry -> entry, (_, later) -> later));
      directories.put(directory.getDirectory(), children);
    }
    return children;
  }
}
