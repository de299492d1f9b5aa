package dev.freezeframe.worker.overlay;

import dev.freezeframe.protocol.BuildWorkspace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Maps the paths of a build to paths in a layer, which has one numbered directory for each root.
 */
public final class LayerLayout {
  private final Path buildDirectory;
  private final List<Path> roots;

  public LayerLayout(BuildWorkspace workspace) {
    this.buildDirectory = Path.of(workspace.getBuildDirectory());
    this.roots = workspace.getRootsList().stream().map(root -> Path.of(root.getPath())).toList();
  }

  public Path getBuildDirectory() {
    return buildDirectory;
  }

  public List<Path> getRoots() {
    return roots;
  }

  /** Returns the directory of {@code layer} that is mounted at {@code root}. */
  public Path resolveRoot(Path layer, Path root) {
    return layer.resolve(Integer.toString(roots.indexOf(root)));
  }

  public void createRoots(Path layer) throws IOException {
    for (Path root : roots) {
      Files.createDirectories(resolveRoot(layer, root));
    }
  }

  /** Returns the path relative to a layer, unless {@code buildPath} is outside all roots. */
  public Optional<Path> findLayerPath(String buildPath) {
    Path file = buildDirectory.resolve(buildPath).normalize();
    return roots.stream()
        .filter(file::startsWith)
        .findFirst()
        .map(root -> resolveRoot(Path.of(""), root).resolve(root.relativize(file)));
  }

  /** Is the inverse of {@link #findLayerPath}. */
  Path toAbsolutePath(Path layerPath) {
    Path rootName = layerPath.getName(0);
    return roots.get(Integer.parseInt(rootName.toString())).resolve(rootName.relativize(layerPath));
  }

  /** Returns the name that a plan has for the absolute path {@code file}. */
  String toBuildPath(Path file) {
    boolean inside = file.startsWith(buildDirectory) && !file.equals(buildDirectory);
    return (inside ? buildDirectory.relativize(file) : file).toString();
  }
}
