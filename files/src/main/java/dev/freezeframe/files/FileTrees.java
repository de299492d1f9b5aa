package dev.freezeframe.files;

import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.Directory;
import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;

/** Traverses Merkle trees. Paths are relative and normalized, with "/" separators. */
public final class FileTrees {
  private FileTrees() {}

  /** Returns whether {@code path} is {@code ancestor} or lies below it. */
  public static boolean isWithin(String path, String ancestor) {
    return path.startsWith(ancestor)
        && (path.length() == ancestor.length() || path.charAt(ancestor.length()) == '/');
  }

  /** Removes empty components, "." and each ".." that follows a name, without resolving links. */
  public static String canonicalizePath(String path) {
    if (!path.isEmpty()
        && !path.contains("./")
        && !path.contains("//")
        && !path.endsWith(".")
        && !path.endsWith("/")) {
      return path;
    }
    Deque<String> components = new ArrayDeque<>();
    for (String component : path.split("/", -1)) {
      if (component.equals("..") && !components.isEmpty() && !components.getLast().equals("..")) {
        components.removeLast();
      } else if (!component.isEmpty() && !component.equals(".")) {
        components.add(component);
      }
    }
    String canonical = (path.startsWith("/") ? "/" : "") + String.join("/", components);
    return canonical.isEmpty() ? "." : canonical;
  }

  /** Returns the blob with the content of {@code entry}. A link or an inline entry has none. */
  public static Optional<Digest> findBlob(FileEntry entry) {
    if (entry.hasInlineContent()) {
      return Optional.empty();
    }
    return switch (entry.getContentCase()) {
      case FILE -> Optional.of(entry.hasPacked() ? entry.getPacked().getPack() : entry.getFile());
      case DIRECTORY -> Optional.of(entry.getDirectory());
      case SYMLINK_TARGET, DELETED, CONTENT_NOT_SET -> Optional.empty();
    };
  }

  /** Returns the entries of {@code directory}, whose paths are single names. */
  public static List<FileEntry> readEntries(FileEntry directory, BlobSource blobs)
      throws IOException {
    return (directory.hasInlineContent()
            ? Directory.parseFrom(directory.getInlineContent())
            : blobs.readDirectory(directory.getDirectory()))
        .getEntriesList();
  }

  /** Returns the entries of a directory with their full paths. Other entries have no children. */
  public static List<FileEntry> listChildren(FileEntry parent, BlobSource blobs)
      throws IOException {
    if (!parent.hasDirectory()) {
      return List.of();
    }
    return readEntries(parent, blobs).stream()
        .map(child -> child.toBuilder().setPath(parent.getPath() + "/" + child.getPath()).build())
        .toList();
  }

  /** Returns the child of {@code parent} that is {@code path} or one of its ancestors. */
  public static Optional<FileEntry> findChildToward(FileEntry parent, String path, BlobSource blobs)
      throws IOException {
    return listChildren(parent, blobs).stream()
        .filter(child -> isWithin(path, child.getPath()))
        .findFirst();
  }

  /** Returns every blob of {@code bundle}. */
  public static Set<Digest> listBlobs(Bundle bundle, BlobSource blobs) throws IOException {
    Set<Digest> digests = new LinkedHashSet<>(bundle.getBlobsList());
    // Separate from digests, because a file may have the same content as a serialized directory.
    Set<Digest> visitedDirectories = new HashSet<>();
    Queue<FileEntry> pending = new ArrayDeque<>(bundle.getEntriesList());
    while (!pending.isEmpty()) {
      FileEntry entry = pending.remove();
      findBlob(entry).ifPresent(digests::add);
      if (entry.hasDirectory() && visitedDirectories.add(entry.getDirectory())) {
        pending.addAll(readEntries(entry, blobs));
      }
    }
    return digests;
  }
}
