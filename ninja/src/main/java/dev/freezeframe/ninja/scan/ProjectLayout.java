package dev.freezeframe.ninja.scan;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.api.Json;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.manifest.EdgePaths;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Where the sources of a build are.
 *
 * @param directory the Git work tree, or else the generator's source directory, or else the build
 *     directory
 */
record ProjectLayout(Path buildDirectory, Path directory, boolean isWorkTree) {
  /** A compiled source can include the headers beside it, which the manifest does not name. */
  private record Reference(String path, boolean isCompiled) {}

  private static final Pattern INCLUDE_OPTION =
      Pattern.compile("\\s-(?:I|isystem|iquote|idirafter|include) ?(?:\"([^\"]+)\"|(\\S+))");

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

  static ProjectLayout detectLayout(Path buildDirectory) throws IOException {
    Path start = findGeneratorSourceDirectory(buildDirectory).orElse(buildDirectory);
    Optional<Path> workTree =
        listAncestors(start)
            .takeWhile(directory -> !isShared(directory))
            .filter(directory -> Files.exists(directory.resolve(".git")))
            .findFirst();
    return new ProjectLayout(buildDirectory, workTree.orElse(start), workTree.isPresent());
  }

  /**
   * Returns the real path of the Git directory of a linked work tree or a submodule, in which
   * {@code .git} is a file. See gitrepository-layout(5).
   */
  static Optional<Path> findExternalRepository(Path workTree) throws IOException {
    Path link = workTree.resolve(".git");
    if (!Files.isRegularFile(link)) {
      return Optional.empty();
    }
    Path repository = workTree.resolve(Files.readString(link).replaceFirst("^gitdir:", "").strip());
    Path commonLink = repository.resolve("commondir");
    if (Files.isRegularFile(commonLink)) {
      repository = repository.resolve(Files.readString(commonLink).strip());
    }
    return Files.isRegularFile(repository.resolve("HEAD"))
        ? Optional.of(repository.toRealPath())
        : Optional.empty();
  }

  /** Returns the real paths of the files and directories near the project that the edges use. */
  Set<Path> listExternalPaths(BuildGraph graph) throws IOException {
    Set<Path> paths = new HashSet<>();
    for (Reference reference : listReferences(graph)) {
      Path written = Path.of(reference.path());
      Path path = buildDirectory.resolve(written).normalize();
      if (!path.startsWith(buildDirectory)
          && !path.startsWith(directory)
          && (!written.isAbsolute() || isNearProject(path))) {
        addExternalPath(path, reference.isCompiled(), paths);
      }
    }
    return paths;
  }

  private Set<Reference> listReferences(BuildGraph graph) {
    return graph.getEdges().parallelStream()
        .filter(edge -> !edge.isPhony() && !graph.isManifestProducer(edge))
        .collect(
            LinkedHashSet::new, (references, edge) -> addReferences(edge, references), Set::addAll);
  }

  private void addReferences(BuildEdge edge, Set<Reference> references) {
    EdgePaths paths = edge.statement().getPaths();
    boolean hasDepfile = !edge.statement().expandVariable("depfile").isEmpty();
    paths.explicitInputs().forEach(input -> references.add(new Reference(input, hasDepfile)));
    Stream.concat(paths.implicitInputs().stream(), isWorkTree ? Stream.of() : listOtherPaths(edge))
        .forEach(path -> references.add(new Reference(path, false)));
  }

  /** Returns the relative outputs outside the build directory, and the paths of include options. */
  private static Stream<String> listOtherPaths(BuildEdge edge) {
    return Stream.concat(
        edge.statement().getPaths().listOutputs().stream().filter(path -> path.startsWith("../")),
        listIncludePaths(edge.statement().getCommand()).stream());
  }

  /** Skips from hyphen to hyphen, since a pattern's search is slow until it has been optimized. */
  private static List<String> listIncludePaths(String command) {
    List<String> paths = new ArrayList<>();
    Matcher option = INCLUDE_OPTION.matcher(command);
    for (int index = command.indexOf('-', 1); index > 0; index = command.indexOf('-', index + 1)) {
      if ((command.startsWith("I", index + 1) || command.startsWith("i", index + 1))
          && option.region(index - 1, command.length()).lookingAt()) {
        paths.add(option.group(option.group(1) == null ? 2 : 1));
        index = option.end();
      }
    }
    return paths;
  }

  private boolean isNearProject(Path path) {
    return !isWorkTree
        && !isShared(listAncestors(directory).filter(path::startsWith).findFirst().orElseThrow());
  }

  /** Adds the directory of {@code path}, unless that would add the project's siblings. */
  private void addExternalPath(Path path, boolean isCompiled, Set<Path> paths) throws IOException {
    Path existing = listAncestors(path).filter(Files::isDirectory).findFirst().orElseThrow();
    Path parent = existing.toRealPath();
    if (isShared(parent)) {
      return;
    }
    // Only the manifest says where the project of a handwritten one is.
    boolean isHandwritten = !isWorkTree && directory.equals(buildDirectory);
    if (!isAboveProject(parent) || (isHandwritten && isCompiled)) {
      // A program in a Python virtual environment imports from that environment.
      Path prefix = parent.resolveSibling("");
      boolean isEnvironment = !isAboveProject(prefix) && Files.exists(prefix.resolve("pyvenv.cfg"));
      paths.add(isEnvironment ? prefix : parent);
    } else if (!existing.equals(path)
        && paths.add(parent.resolve(existing.relativize(path).getName(0)))
        && (isHandwritten || isCompiled)) {
      LocalFiles.listChildren(parent).stream()
          .filter(sibling -> !Files.isDirectory(sibling))
          .forEach(paths::add);
    }
  }

  private boolean isAboveProject(Path path) {
    return buildDirectory.startsWith(path) || directory.startsWith(path);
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
  static Stream<Path> listAncestors(Path directory) {
    return Stream.iterate(directory, Objects::nonNull, Path::getParent);
  }
}
