package dev.freezeframe.worker.overlay;

import dev.freezeframe.action.DigestCache;
import dev.freezeframe.action.FileView;
import dev.freezeframe.action.LocalFileView;
import dev.freezeframe.files.FileStatus;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.worker.overlay.LayerIndex.Node;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** The roots of a build as an attempt's read-only layers show them. Not thread-safe. */
public final class LayerView implements FileView {
  private final List<String> roots = new ArrayList<>();
  private final List<Layer> layers;
  private final DigestCache digestCache;
  private final Map<String, Optional<FileEntry>> entries = new HashMap<>();

  /** The merged parts of each directory among {@link #entries}, topmost first. */
  private final Map<String, List<Node>> directories = new HashMap<>();

  /** {@code layers} are topmost first. */
  public LayerView(
      LayerLayout layout, List<Layer> layers, LayerIndex index, DigestCache digestCache)
      throws IOException {
    this.layers = layers;
    this.digestCache = digestCache;
    List<Node> lowerLayers = new ArrayList<>();
    for (Path directory : Layer.listDirectories(layers)) {
      lowerLayers.add(index.getRoot(directory));
    }
    for (Path root : layout.getRoots()) {
      String path = root.toString();
      roots.add(path);
      directories.put(
          path, mergeSubdirectories(lowerLayers, layout.resolveRoot(Path.of(""), root).toString()));
      entries.put(
          path,
          Optional.of(
              FileEntry.newBuilder()
                  .setPath(path)
                  .setDirectory(Digest.getDefaultInstance())
                  .build()));
    }
  }

  @Override
  public boolean covers(String path) {
    for (String root : roots) {
      if (FileTrees.isWithin(path, root)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public Optional<FileEntry> findEntry(String path) throws IOException {
    Optional<FileEntry> entry = entries.get(path);
    if (entry == null) {
      entry = covers(path) ? readEntry(path) : Optional.empty();
      entries.put(path, entry);
    }
    return entry;
  }

  @Override
  public List<FileEntry> listEntries(String directory) throws IOException {
    List<FileEntry> children = new ArrayList<>();
    findEntry(directory);
    List<Node> parts = directories.getOrDefault(directory, List.of());
    Set<String> names = new TreeSet<>();
    for (Node part : parts) {
      names.addAll(part.listNames());
    }
    for (String name : names) {
      Optional<Node> child = findChild(parts, name);
      if (child.isPresent()) {
        children.add(
            LocalFileView.describeFile(child.get().getStatus(), _ -> Digest.getDefaultInstance())
                .toBuilder()
                .setPath(name)
                .build());
      }
    }
    return children;
  }

  /** Returns where the regular file {@code path} is in the layers. */
  public Path locateFile(String path) throws IOException {
    int separator = path.lastIndexOf('/');
    findEntry(path.substring(0, separator));
    return findChild(
            directories.getOrDefault(path.substring(0, separator), List.of()),
            path.substring(separator + 1))
        .orElseThrow(() -> new NoSuchFileException(path))
        .getStatus()
        .path();
  }

  private Optional<FileEntry> readEntry(String path) throws IOException {
    int separator = path.lastIndexOf('/');
    String parentPath = path.substring(0, separator);
    List<Node> parent = directories.get(parentPath);
    if (parent == null) {
      Optional<FileEntry> parentEntry = findEntry(parentPath);
      parent = directories.get(parentPath);
      if (parent == null) {
        return parentEntry.filter(FileEntry::hasSymlinkTarget);
      }
    }
    String name = path.substring(separator + 1);
    Optional<Node> file = findChild(parent, name);
    if (file.isEmpty()) {
      return Optional.empty();
    }
    FileEntry entry = file.get().describeFile(path, this::getDigest);
    if (entry.hasDirectory()) {
      directories.put(path, mergeSubdirectories(parent, name));
    }
    return Optional.of(entry);
  }

  /** Returns the topmost file of that name, unless it has been deleted. */
  private static Optional<Node> findChild(List<Node> parts, String name) throws IOException {
    for (Node part : parts) {
      Optional<Node> child = part.findChild(name);
      if (child.isPresent()) {
        return child.get().isWhiteout() ? Optional.empty() : child;
      }
    }
    return Optional.empty();
  }

  private static List<Node> mergeSubdirectories(List<Node> parts, String name) throws IOException {
    List<Node> subdirectories = new ArrayList<>();
    for (Node part : parts) {
      Optional<Node> child = part.findChild(name);
      if (child.isPresent()) {
        if (!child.get().getStatus().isDirectory()) {
          break;
        }
        subdirectories.add(child.get());
      }
    }
    return subdirectories;
  }

  private Digest getDigest(FileStatus file) throws IOException {
    for (Layer layer : layers) {
      Digest digest = layer.largeFileDigests().get(file.path());
      if (digest != null) {
        return digest;
      }
    }
    return digestCache.getImmutableDigest(file);
  }
}
