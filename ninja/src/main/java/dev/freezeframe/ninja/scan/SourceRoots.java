package dev.freezeframe.ninja.scan;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.stream.Collectors.joining;

import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.workflow.InvalidWorkflowException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * What the tasks of a build get from this machine. All paths are real paths.
 *
 * @param uploadedPaths disjoint files and directories, which are uploaded whole
 * @param roots disjoint directories that contain those. A file's directory is a root without its
 *     other entries.
 */
public record SourceRoots(List<Path> uploadedPaths, List<Path> roots) {

  public static SourceRoots selectRoots(BuildGraph graph, List<Path> sourceDirectories)
      throws IOException {
    Path buildDirectory = graph.getBuildDirectory();
    if (!sourceDirectories.isEmpty()) {
      return predictRoots(buildDirectory, sourceDirectories);
    }
    ProjectLayout project = ProjectLayout.detectLayout(buildDirectory);
    List<Path> paths = new ArrayList<>(project.listExternalPaths(graph));
    paths.add(buildDirectory);
    paths.add(resolveSourceDirectory(project.directory()));
    return combinePaths(paths);
  }

  /** Returns what {@link #selectRoots} returns unless the manifest names paths near the project. */
  static SourceRoots predictRoots(Path buildDirectory, List<Path> sourceDirectories)
      throws IOException {
    List<Path> paths = new ArrayList<>(List.of(buildDirectory));
    for (Path directory :
        sourceDirectories.isEmpty()
            ? List.of(ProjectLayout.detectLayout(buildDirectory).directory())
            : sourceDirectories) {
      paths.add(resolveSourceDirectory(directory));
    }
    return combinePaths(paths);
  }

  /** Returns one line for each root. */
  public List<String> describeUploads() {
    return roots.stream()
        .map(root -> uploadedPaths.contains(root) ? root.toString() : describePartialRoot(root))
        .map("Uploading what has changed in "::concat)
        .toList();
  }

  private String describePartialRoot(Path root) {
    return uploadedPaths.stream()
        .filter(path -> path.startsWith(root))
        .map(path -> root.relativize(path).toString())
        .collect(joining(",", root + "/{", "}"));
  }

  /** Returns the entries inside the roots that neither are nor lead to an uploaded path. */
  Set<Path> listUnrelatedPaths() throws IOException {
    Set<Path> partialDirectories = new HashSet<>();
    for (Path path : uploadedPaths) {
      ProjectLayout.listAncestors(path)
          .skip(1)
          .filter(directory -> roots.stream().anyMatch(directory::startsWith))
          .forEach(partialDirectories::add);
    }
    Set<Path> entries = new HashSet<>();
    for (Path directory : partialDirectories) {
      entries.addAll(LocalFiles.listChildren(directory));
    }
    entries.removeAll(partialDirectories);
    uploadedPaths.forEach(entries::remove);
    return entries;
  }

  /** Also uploads those of {@code files} that exist inside the roots, without a link on the way. */
  SourceRoots addFiles(List<Path> files) throws IOException {
    List<Path> paths = new ArrayList<>(uploadedPaths);
    for (Path file : files) {
      if (uploadedPaths.stream().noneMatch(file::startsWith)
          && roots.stream().anyMatch(file::startsWith)
          && Files.exists(file, NOFOLLOW_LINKS)
          && !Files.isDirectory(file, NOFOLLOW_LINKS)
          && file.resolveSibling("").toRealPath().equals(file.getParent())) {
        paths.add(file);
      }
    }
    return new SourceRoots(removeNestedPaths(paths), roots);
  }

  private static Path resolveSourceDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      throw new InvalidWorkflowException(
          "the source directory " + directory + " is not a directory");
    }
    return directory.toRealPath();
  }

  private static SourceRoots combinePaths(List<Path> paths) throws IOException {
    List<Path> withRepositories = new ArrayList<>(paths);
    for (Path path : paths) {
      ProjectLayout.findExternalRepository(path).ifPresent(withRepositories::add);
    }
    List<Path> uploadedPaths = removeNestedPaths(withRepositories);
    return new SourceRoots(
        uploadedPaths,
        removeNestedPaths(
            uploadedPaths.stream()
                .map(path -> Files.isDirectory(path) ? path : path.resolveSibling(""))
                .toList()));
  }

  private static List<Path> removeNestedPaths(Collection<Path> paths) {
    Set<Path> sorted = new TreeSet<>(paths);
    return sorted.stream()
        .filter(path -> ProjectLayout.listAncestors(path).skip(1).noneMatch(sorted::contains))
        .toList();
  }
}
