package dev.freezeframe.ninja.manifest;

import dev.freezeframe.files.FileStatus;
import dev.freezeframe.workflow.InvalidWorkflowException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** The edges of a manifest, linked by their files. */
public final class BuildGraph {
  private final Path buildDirectory;
  private final String manifestPath;
  private final Path logFile;
  private final Map<String, Integer> poolDepths;
  private final List<String> defaultTargets;
  private final Map<Path, FileStatus> manifestFiles;
  private final Set<String> directoryInputs;
  private final List<BuildEdge> edges = new ArrayList<>();
  private final Map<String, BuildEdge> producers = new HashMap<>();
  private final Set<String> dyndepFiles = new LinkedHashSet<>();

  /** Most paths appear in many edges or depfiles, and are converted and stored once. */
  private final Map<String, String> unifiedPaths = new ConcurrentHashMap<>();

  private BuildGraph(Path buildDirectory, String manifestName, NinjaManifest manifest) {
    this.buildDirectory = buildDirectory;
    this.manifestPath = unifyPath(manifestName);
    this.logFile = buildDirectory.resolve(manifest.logDirectory()).resolve(".ninja_log");
    this.poolDepths = manifest.poolDepths();
    this.manifestFiles = manifest.files();
    this.directoryInputs = Set.copyOf(unifyPaths(List.copyOf(manifest.directoryInputs())));
    manifest.edges().forEach(this::addEdge);
    this.defaultTargets =
        manifest.defaultTargets().isEmpty()
            ? listFinalOutputs()
            : unifyPaths(manifest.defaultTargets());
  }

  /** {@code buildDirectory} must be a real path. */
  public static BuildGraph loadGraph(Path buildDirectory, String manifestName) throws IOException {
    return new BuildGraph(
        buildDirectory, manifestName, ManifestParser.parseManifest(buildDirectory, manifestName));
  }

  public Path getBuildDirectory() {
    return buildDirectory;
  }

  public List<BuildEdge> getEdges() {
    return edges;
  }

  public List<String> listDyndepFiles() {
    return List.copyOf(dyndepFiles);
  }

  /** Returns the file in which {@code ninja} records the commands that it has run. */
  public Path getLogFile() {
    return logFile;
  }

  public String getManifestPath() {
    return manifestPath;
  }

  /** Returns the manifest and the files that it includes. */
  public Set<Path> getManifestFiles() {
    return manifestFiles.keySet();
  }

  /** Returns whether each of {@link #getManifestFiles} has the status with which it was parsed. */
  public boolean areManifestFilesUnchanged() throws IOException {
    for (Map.Entry<Path, FileStatus> file : manifestFiles.entrySet()) {
      if (!FileStatus.readStatus(file.getKey().toRealPath()).equals(file.getValue())) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether the manifest writes {@code path} with a trailing "/", so it may be missing. */
  public boolean isDirectoryInput(String path) {
    return directoryInputs.contains(path);
  }

  /** Returns 0 for a pool without a limit. */
  public int getPoolDepth(String pool) {
    return poolDepths.getOrDefault(pool, 0);
  }

  public Optional<BuildEdge> findProducer(String path) {
    return Optional.ofNullable(producers.get(path));
  }

  /** Returns whether {@code edge} regenerates the manifest. */
  public boolean isManifestProducer(BuildEdge edge) {
    return !edge.isPhony() && edge.outputs().contains(manifestPath);
  }

  /** Returns whether a command declares {@code path} as its output. */
  public boolean isGenerated(String path) {
    return findProducer(path).filter(producer -> !producer.isPhony()).isPresent();
  }

  /** Returns the unified {@code path} as its build statement first writes it, as Ninja requires. */
  public String spellPath(String path) {
    BuildEdge producer = producers.get(path);
    return producer == null
        ? path
        : producer.statement().getPaths().listOutputs().stream()
            .filter(output -> unifyPath(output).equals(path))
            .findFirst()
            .orElseThrow();
  }

  public String unifyPath(String path) {
    String unified = unifiedPaths.get(path);
    if (unified == null) {
      unified = NinjaPaths.unifyPath(buildDirectory.toString(), path);
      unifiedPaths.put(path, unified);
    }
    return unified;
  }

  /**
   * Returns the paths of the {@code requested} targets or, if there are none, the default targets.
   */
  public List<String> resolveTargets(List<String> requested) {
    return resolveTargets(requested, _ -> Optional.empty());
  }

  /** {@code findReader} returns an edge that reads a path which the manifest does not name. */
  public List<String> resolveTargets(
      List<String> requested, Function<String, Optional<BuildEdge>> findReader) {
    if (!requested.isEmpty()) {
      return requested.stream().map(target -> resolveTarget(target, findReader)).toList();
    }
    return defaultTargets;
  }

  private List<String> listFinalOutputs() {
    Set<String> consumed = HashSet.newHashSet(2 * edges.size());
    List<String> outputs = new ArrayList<>();
    for (BuildEdge edge : edges) {
      consumed.addAll(edge.listPrerequisites());
      outputs.addAll(edge.outputs());
    }
    List<String> unconsumed =
        outputs.stream().filter(output -> !consumed.contains(output)).toList();
    // If every output is consumed there is a cycle, which sorting the edges reports.
    return unconsumed.isEmpty() ? outputs : unconsumed;
  }

  /** As in Ninja, {@code FILE^} names the first output that is made from a file. */
  private String resolveTarget(String target, Function<String, Optional<BuildEdge>> findReader) {
    boolean namesConsumer = target.endsWith("^");
    String path = unifyPath(namesConsumer ? target.substring(0, target.length() - 1) : target);
    if (!namesConsumer && producers.containsKey(path)) {
      return path;
    }
    return edges.stream()
        .filter(edge -> edge.listPrerequisites().contains(path))
        .findFirst()
        .or(() -> namesConsumer ? findReader.apply(path) : Optional.empty())
        .map(consumer -> namesConsumer ? consumer.getName() : path)
        .orElseThrow(() -> new InvalidWorkflowException("unknown target \"" + target + "\""));
  }

  private void addEdge(NinjaEdge statement) {
    EdgePaths paths = statement.getPaths();
    List<String> outputs = unifyPaths(paths.listOutputs());
    List<String> inputs = unifyPaths(paths.listInputs());
    if (statement.isPhony() && outputs.size() == 1) {
      // Old versions of CMake write phony edges that depend on themselves, and Ninja accepts them.
      inputs = inputs.stream().filter(input -> !outputs.contains(input)).toList();
    }
    BuildEdge edge =
        new BuildEdge(
            edges.size(),
            statement,
            outputs,
            inputs,
            unifyPaths(paths.orderOnlyInputs()),
            unifyPaths(paths.validations()),
            Optional.of(statement.expandPathVariable("dyndep"))
                .filter(path -> !path.isEmpty())
                .map(this::unifyPath));
    if (edge.dyndep().filter(path -> !edge.listPrerequisites().contains(path)).isPresent()) {
      throw statement
          .getLocation()
          .createError("the dyndep file \"" + edge.dyndep().get() + "\" is not an input");
    }
    for (String output : outputs) {
      producers.merge(output, edge, (other, _) -> chooseProducer(output, other, edge));
    }
    edge.dyndep().ifPresent(dyndepFiles::add);
    edges.add(edge);
  }

  /** To Ninja two spellings are two files, so one may be a phony alias of the other. */
  private static BuildEdge chooseProducer(String output, BuildEdge earlier, BuildEdge later) {
    if (later.isPhony() && later.listPrerequisites().isEmpty()) {
      return earlier;
    }
    if (earlier.isPhony() && earlier.listPrerequisites().isEmpty()) {
      return later;
    }
    throw later.statement().createDuplicateOutputError(output, earlier.statement());
  }

  private List<String> unifyPaths(List<String> paths) {
    if (paths.size() <= 1) {
      return paths.isEmpty() ? List.of() : List.of(unifyPath(paths.getFirst()));
    }
    Set<String> unified = LinkedHashSet.newLinkedHashSet(paths.size());
    for (String path : paths) {
      unified.add(unifyPath(path));
    }
    return List.copyOf(unified);
  }
}
