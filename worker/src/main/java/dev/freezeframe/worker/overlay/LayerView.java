package dev.freezeframe.worker.overlay;

import dev.freezeframe.action.DigestCache;
import dev.freezeframe.action.DigestSource;
import dev.freezeframe.action.FileStatus;
import dev.freezeframe.action.FileView;
import dev.freezeframe.action.LocalFileView;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The roots of a build as an attempt's read-only layers show them. Not thread-safe. */
public final class LayerView implements FileView {
  private final List<String> roots = new ArrayList<>();
  private final List<Layer> layers;
  private final DigestCache digestCache;
  private final Map<String, Optional<FileEntry>> entries = new HashMap<>();

  /** Has an element for each directory among {@link #entries}. */
  private final Map<String, MergedDirectory> directories = new HashMap<>();

  /** {@code layers} are topmost first. */
  public LayerView(LayerLayout layout, List<Layer> layers, DigestCache digestCache) {
    this.layers = layers;
    this.digestCache = digestCache;
    List<Path> lowerLayers = Layer.listDirectories(layers);
    for (Path root : layout.getRoots()) {
      String path = root.toString();
      roots.add(path);
      directories.put(path, new MergedDirectory(layout.resolveRoots(lowerLayers, root)));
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
    MergedDirectory merged = findEntry(directory).isPresent() ? directories.get(directory) : null;
    if (merged != null) {
      for (Path name : merged.listNames()) {
        Optional<Path> child = merged.findChild(name);
        if (child.isPresent()) {
          children.add(
              describeFile(child.get(), name.toString(), _ -> Digest.getDefaultInstance()));
        }
      }
    }
    return children;
  }

  private Optional<FileEntry> readEntry(String path) throws IOException {
    int separator = path.lastIndexOf('/');
    Optional<FileEntry> parentEntry = findEntry(path.substring(0, separator));
    MergedDirectory parent = directories.get(path.substring(0, separator));
    if (parent == null) {
      return parentEntry.filter(FileEntry::hasSymlinkTarget);
    }
    Path name = Path.of(path.substring(separator + 1));
    Optional<Path> file = parent.findChild(name);
    if (file.isEmpty()) {
      return Optional.empty();
    }
    FileEntry entry = describeFile(file.get(), path, this::getDigest);
    if (entry.hasDirectory()) {
      directories.put(path, parent.getSubdirectory(name));
    }
    return Optional.of(entry);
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

  private static FileEntry describeFile(Path file, String path, DigestSource digests)
      throws IOException {
    return LocalFileView.describeFile(FileStatus.readStatus(file), digests).toBuilder()
        .setPath(path)
        .build();
  }
}
