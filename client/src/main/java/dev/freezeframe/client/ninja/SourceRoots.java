package dev.freezeframe.client.ninja;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.api.Json;
import dev.freezeframe.workflow.InvalidWorkflowException;
import dev.freezeframe.workflow.ninja.BuildGraph;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Chooses the directories that the tasks of a build get from this machine. */
final class SourceRoots {
  private static final String CMAKE_SOURCE_PREFIX = "CMAKE_HOME_DIRECTORY:INTERNAL=";

  /** These hold more than one project, as do their ancestors and all top-level directories. */
  private static final List<Path> SHARED_DIRECTORIES =
      Stream.of(
              System.getProperty("user.home"),
              "/usr/local/src",
              "/usr/src",
              "/usr/share",
              "/var/tmp",
              "/var/lib")
          .map(Path::of)
          .toList();

  private SourceRoots() {}

  /** Returns disjoint real paths that contain the build directory and the source directories. */
  static List<Path> selectRoots(BuildGraph graph, List<Path> sourceDirectories) throws IOException {
    return combineDirectories(
        graph.getBuildDirectory(),
        sourceDirectories.isEmpty()
            ? detectDirectories(graph.getBuildDirectory(), listInputDirectories(graph))
            : sourceDirectories);
  }

  /** Returns what {@link #selectRoots} returns unless the manifest's inputs widen the project. */
  static List<Path> predictRoots(Path buildDirectory, List<Path> sourceDirectories)
      throws IOException {
    return combineDirectories(
        buildDirectory,
        sourceDirectories.isEmpty()
            ? detectDirectories(buildDirectory, List.of())
            : sourceDirectories);
  }

  private static List<Path> combineDirectories(Path buildDirectory, List<Path> sourceDirectories)
      throws IOException {
    Set<Path> directories = new TreeSet<>(List.of(buildDirectory));
    for (Path directory : sourceDirectories) {
      if (!Files.isDirectory(directory)) {
        throw new InvalidWorkflowException(
            "the source directory " + directory + " is not a directory");
      }
      directories.add(directory.toRealPath());
    }
    return directories.stream()
        .filter(directory -> listAncestors(directory).skip(1).noneMatch(directories::contains))
        .toList();
  }

  /**
   * Starts from the generator's source directory. In a Git work tree the project is that tree, and
   * otherwise it is the directory that also contains the inputs near it.
   */
  private static List<Path> detectDirectories(Path buildDirectory, List<Path> inputDirectories)
      throws IOException {
    Path start = findGeneratorSourceDirectory(buildDirectory).orElse(buildDirectory);
    Optional<Path> workTree =
        listAncestors(start)
            .takeWhile(directory -> !isShared(directory))
            .filter(directory -> Files.exists(directory.resolve(".git")))
            .findFirst();
    Path project = workTree.orElse(start);
    List<Path> directories = new ArrayList<>();
    for (Path written : inputDirectories) {
      Path directory = buildDirectory.resolve(written).normalize();
      if (directory.startsWith(buildDirectory) || !Files.isDirectory(directory)) {
        continue;
      }
      Path common = listAncestors(project).filter(directory::startsWith).findFirst().orElseThrow();
      if (workTree.isEmpty() && !isShared(common)) {
        project = common;
      } else if (!written.isAbsolute() && !isShared(directory)) {
        directories.add(directory);
      }
    }
    directories.add(project);
    return directories;
  }

  /** Returns the directories of the commands' inputs, as the manifest writes them. */
  private static List<Path> listInputDirectories(BuildGraph graph) {
    return graph.getEdges().stream()
        .filter(edge -> !edge.isPhony() && !graph.isManifestProducer(edge))
        .flatMap(edge -> edge.statement().getPaths().listInputs().stream())
        .map(input -> input.substring(0, input.lastIndexOf('/') + 1))
        .distinct()
        .map(Path::of)
        .toList();
  }

  private static Optional<Path> findGeneratorSourceDirectory(Path buildDirectory)
      throws IOException {
    Path cmakeCache = buildDirectory.resolve("CMakeCache.txt");
    if (Files.exists(cmakeCache)) {
      return new String(Files.readAllBytes(cmakeCache), UTF_8)
          .lines()
          .filter(line -> line.startsWith(CMAKE_SOURCE_PREFIX))
          .findFirst()
          .map(line -> buildDirectory.resolve(line.substring(CMAKE_SOURCE_PREFIX.length())));
    }
    Path mesonInfo = buildDirectory.resolve("meson-info/meson-info.json");
    return Files.exists(mesonInfo)
        ? Optional.of(
            buildDirectory.resolve(
                Json.getMapper().readTree(mesonInfo.toFile()).at("/directories/source").asText()))
        : Optional.empty();
  }

  private static boolean isShared(Path directory) {
    return directory.getNameCount() <= 1
        || SHARED_DIRECTORIES.stream().anyMatch(shared -> shared.startsWith(directory));
  }

  /** Starts with {@code directory} itself. */
  private static Stream<Path> listAncestors(Path directory) {
    return Stream.iterate(directory, Objects::nonNull, Path::getParent);
  }
}
