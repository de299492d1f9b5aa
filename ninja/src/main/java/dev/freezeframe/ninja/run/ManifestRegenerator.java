package dev.freezeframe.ninja.run;

import dev.freezeframe.files.FileMetadata;
import dev.freezeframe.ninja.local.LocalNinja;
import dev.freezeframe.ninja.local.NinjaState;
import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.manifest.Depfiles;
import dev.freezeframe.ninja.manifest.EdgeSorter;
import dev.freezeframe.ninja.plan.EdgeRecipe;
import dev.freezeframe.ninja.run.ManifestStamps.GeneratorStart;
import dev.freezeframe.ninja.state.StateDirectory;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.ManifestStamp;
import dev.freezeframe.workflow.InvalidWorkflowException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Brings the manifest itself up to date. A generator probes this machine and leaves files that
 * {@code ninja} must accept too, so its edges run locally and are compared by modification time.
 */
final class ManifestRegenerator {
  private static final int MAX_REGENERATION_COUNT = 10;

  /** {@code hasRunCommands} tells whether files may have changed while the graph was loaded. */
  record Result(BuildGraph graph, boolean hasRunCommands) {}

  private final StateDirectory stateDirectory;
  private final BuildGraph graph;
  private final Consumer<String> printLine;
  private final boolean dryRun;

  /** By edge name, the hash of the command that has written its outputs. */
  private final Map<String, Digest> commands;

  private boolean hasOutdatedEdge;
  private boolean hasRunCommand;
  private GeneratorStart generatorStart = GeneratorStart.NONE;

  /** The outputs of the phony edges that have inputs, with the time of the newest. */
  private final Map<String, Long> phonyTimesNanos = new HashMap<>();

  private ManifestRegenerator(
      StateDirectory stateDirectory,
      BuildGraph graph,
      Map<String, Digest> commands,
      boolean dryRun,
      Consumer<String> printLine) {
    this.commands = commands;
    this.stateDirectory = stateDirectory;
    this.dryRun = dryRun;
    this.graph = graph;
    this.printLine = printLine;
  }

  /** {@code firstGraph} is the manifest as the command has found it. */
  static Result loadCurrentGraph(
      StateDirectory stateDirectory,
      String manifestName,
      BuildGraph firstGraph,
      boolean dryRun,
      Consumer<String> printLine)
      throws IOException, InterruptedException {
    Path buildDirectory = stateDirectory.getPath().resolveSibling("");
    ManifestStamp stamp = stateDirectory.readManifestStamp();
    GeneratorStart start = GeneratorStart.NONE;
    Map<String, Digest> commands = ManifestStamps.copyCommands(stamp, firstGraph);
    Set<String> earlierOutputs = new HashSet<>(stamp.getOutputsList());
    for (int count = 0; count < MAX_REGENERATION_COUNT; count++) {
      BuildGraph graph =
          count == 0 ? firstGraph : BuildGraph.loadGraph(buildDirectory, manifestName);
      var regenerator = new ManifestRegenerator(stateDirectory, graph, commands, dryRun, printLine);
      List<Optional<Long>> loadedTimes = regenerator.listManifestTimes();
      Set<String> outdatedEdges =
          count == 0
              ? regenerator.listOutdatedEdges(stamp)
              : regenerator.addOutdatedEdges(Set.of(), Set.of());
      if (!dryRun && !ManifestStamps.describesManifest(stamp, graph)) {
        regenerator.deleteDeadOutputs(earlierOutputs, outdatedEdges);
      }
      regenerator.updateManifest(outdatedEdges);
      if (count == 0) {
        start = regenerator.generatorStart;
      }
      if (!regenerator.hasRunCommand || regenerator.listManifestTimes().equals(loadedTimes)) {
        boolean hasRunCommands = count > 0 || regenerator.hasRunCommand;
        if (!dryRun && (hasRunCommands || !ManifestStamps.describesManifest(stamp, graph))) {
          stateDirectory.writeManifestStamp(ManifestStamps.createStamp(graph, stamp, start));
        }
        return new Result(graph, hasRunCommands);
      }
    }
    throw new InvalidWorkflowException(
        "%s is still out of date after %d regenerations; check for inputs with modification times in the future"
            .formatted(manifestName, MAX_REGENERATION_COUNT));
  }

  /** Returns whether the next build would load {@code graph} without running a command. */
  static boolean isManifestCurrent(StateDirectory stateDirectory, BuildGraph graph)
      throws IOException, InterruptedException {
    ManifestStamp stamp = stateDirectory.readManifestStamp();
    Map<String, Digest> commands = ManifestStamps.copyCommands(stamp, graph);
    var regenerator =
        new ManifestRegenerator(stateDirectory, graph, commands, /* dryRun= */ true, _ -> {});
    regenerator.updateManifest(regenerator.listOutdatedEdges(stamp));
    return !regenerator.hasOutdatedEdge;
  }

  /** Returns the paths that {@link #isManifestCurrent} examines, as the manifest names them. */
  static Set<String> listExaminedPaths(BuildGraph graph) throws IOException {
    Set<String> paths = new HashSet<>();
    for (BuildEdge edge : EdgeSorter.sortEdges(graph, List.of(graph.getManifestPath()))) {
      paths.addAll(listInputs(graph, edge));
      paths.addAll(edge.outputs());
      paths.add(edge.statement().expandPathVariable("depfile"));
    }
    paths.remove("");
    return paths;
  }

  /** Returns the real paths of the manifest's files, its inputs and {@code localSources}. */
  static Set<String> listClientInputs(BuildGraph graph, List<String> localSources)
      throws IOException {
    Set<Path> files = new HashSet<>(graph.getManifestFiles());
    Stream.concat(listGeneratorInputs(graph).stream(), localSources.stream())
        .forEach(input -> files.add(graph.getBuildDirectory().resolve(input)));
    return listRealPaths(files);
  }

  /** Returns the files from which the manifest is generated, as it names them. */
  static Set<String> listGeneratorInputs(BuildGraph graph) throws IOException {
    Set<String> inputs = new HashSet<>();
    for (BuildEdge edge : EdgeSorter.sortEdges(graph, List.of(graph.getManifestPath()))) {
      inputs.addAll(listInputs(graph, edge));
    }
    return inputs;
  }

  private static Set<String> listRealPaths(Collection<Path> files) throws IOException {
    Set<String> realPaths = new TreeSet<>();
    for (Path file : files) {
      if (Files.exists(file)) {
        realPaths.add(file.toRealPath().toString());
      }
    }
    return realPaths;
  }

  private List<Optional<Long>> listManifestTimes() throws IOException {
    List<Optional<Long>> times = new ArrayList<>();
    for (Path file : graph.getManifestFiles()) {
      times.add(findFileTimeNanos(file));
    }
    return times;
  }

  /** Returns the names of the edges that must run whatever the modification times say. */
  private Set<String> listOutdatedEdges(ManifestStamp stamp) throws IOException {
    Set<String> names = new HashSet<>(stamp.getUnfinishedEdgesList());
    for (BuildEdge edge : EdgeSorter.sortEdges(graph, List.of(graph.getManifestPath()))) {
      if (lacksFile(edge)) {
        names.add(edge.getName());
      }
    }
    return addOutdatedEdges(names, ManifestStamps.listChangedInputs(stamp, graph));
  }

  /** Adds the edges with another command or one of {@code changedInputs}, and all descendants. */
  private Set<String> addOutdatedEdges(Set<String> knownNames, Set<String> changedInputs)
      throws IOException {
    Set<String> changedPaths = new HashSet<>(changedInputs);
    Set<String> names = new HashSet<>();
    for (BuildEdge edge : EdgeSorter.sortEdges(graph, List.of(graph.getManifestPath()))) {
      if (knownNames.contains(edge.getName())
          || hasOtherCommand(edge)
          || listInputs(graph, edge).stream().anyMatch(changedPaths::contains)
          || (graph.isManifestProducer(edge) && !changedPaths.isEmpty())) {
        names.add(edge.getName());
        changedPaths.addAll(edge.outputs());
      } else if (hasUnknownCommand(edge)) {
        // As in Ninja, the times of its outputs decide whether its descendants run.
        names.add(edge.getName());
      }
    }
    return names;
  }

  private boolean hasOtherCommand(BuildEdge edge) {
    Optional<Digest> known = Optional.ofNullable(commands.get(edge.getName()));
    Optional<Digest> current = ManifestStamps.hashCommand(edge);
    return known.isPresent() && current.isPresent() && !known.equals(current);
  }

  /** A manifest that another program has generated is accepted, but not the tools behind it. */
  private boolean hasUnknownCommand(BuildEdge edge) {
    return !graph.isManifestProducer(edge)
        && !commands.containsKey(edge.getName())
        && ManifestStamps.hashCommand(edge).isPresent();
  }

  /** Without its depfile, which {@code ninja} may have deleted, an edge's inputs are unknown. */
  private boolean lacksFile(BuildEdge edge) throws IOException {
    return !edge.isPhony()
        && (readDepfile(graph, edge).isEmpty()
            || (graph.isManifestProducer(edge)
                && !edge.outputs().stream()
                    .map(graph.getBuildDirectory()::resolve)
                    .allMatch(Files::exists)));
  }

  /** The generator then runs again, because it may now write one of those files itself. */
  private void deleteDeadOutputs(Set<String> earlierOutputs, Set<String> outdatedEdges)
      throws IOException {
    Optional<BuildEdge> producer = graph.findProducer(graph.getManifestPath());
    Set<String> deadOutputs = DeadOutputs.selectDeadOutputs(earlierOutputs, graph);
    if (producer.isPresent() && !deadOutputs.isEmpty()) {
      markUnfinished(producer.get());
      outdatedEdges.add(producer.get().getName());
      earlierOutputs.removeAll(deadOutputs);
      for (String output : deadOutputs) {
        Files.deleteIfExists(graph.getBuildDirectory().resolve(output));
      }
    }
  }

  /** A command that fails or is killed can leave part of an output, with a new time. */
  private void markUnfinished(BuildEdge edge) throws IOException {
    ManifestStamp stamp = stateDirectory.readManifestStamp();
    if (!stamp.getUnfinishedEdgesList().contains(edge.getName())) {
      stateDirectory.writeManifestStamp(
          stamp.toBuilder().addUnfinishedEdges(edge.getName()).build());
    }
  }

  private void updateManifest(Set<String> outdatedEdges) throws IOException, InterruptedException {
    String manifest = graph.getManifestPath();
    for (BuildEdge edge : EdgeSorter.sortEdges(graph, List.of(manifest))) {
      long newestInputNanos = Long.MIN_VALUE;
      for (String input : listInputs(graph, edge)) {
        newestInputNanos = Math.max(newestInputNanos, getInputTimeNanos(input));
      }
      if (outdatedEdges.contains(edge.getName()) && !edge.isPhony()) {
        runEdge(edge);
      } else if (!edge.isPhony()) {
        // CMake lists further outputs, which it leaves untouched if their content is unchanged.
        runIfOlder(
            edge,
            graph.isManifestProducer(edge) ? List.of(manifest) : edge.outputs(),
            newestInputNanos);
      } else if (!edge.listPrerequisites().isEmpty()) {
        for (String output : edge.outputs()) {
          phonyTimesNanos.put(output, newestInputNanos);
        }
      }
    }
  }

  private static List<String> listInputs(BuildGraph graph, BuildEdge edge) throws IOException {
    List<String> inputs = new ArrayList<>(edge.inputs());
    readDepfile(graph, edge).ifPresent(inputs::addAll);
    return inputs;
  }

  private static Optional<List<String>> readDepfile(BuildGraph graph, BuildEdge edge)
      throws IOException {
    String depfile = edge.statement().expandPathVariable("depfile");
    return depfile.isEmpty()
        ? Optional.of(List.of())
        : Depfiles.readInputs(graph.getBuildDirectory().resolve(depfile), edge, graph);
  }

  /** A missing input is newer than any output. A missing directory is as old as its parent. */
  private long getInputTimeNanos(String input) throws IOException {
    Optional<Long> timeNanos = findTimeNanos(input);
    Path path = graph.getBuildDirectory().resolve(input);
    while (timeNanos.isEmpty() && graph.isDirectoryInput(input)) {
      path = path.resolveSibling("");
      timeNanos = findFileTimeNanos(path);
    }
    return timeNanos.orElse(Long.MAX_VALUE);
  }

  private Optional<Long> findTimeNanos(String path) throws IOException {
    return phonyTimesNanos.containsKey(path)
        ? Optional.of(phonyTimesNanos.get(path))
        : findFileTimeNanos(graph.getBuildDirectory().resolve(path));
  }

  private static Optional<Long> findFileTimeNanos(Path file) throws IOException {
    return Files.exists(file)
        ? Optional.of(Files.getLastModifiedTime(file).to(TimeUnit.NANOSECONDS))
        : Optional.empty();
  }

  private void runIfOlder(BuildEdge edge, List<String> outputs, long inputTimeNanos)
      throws IOException, InterruptedException {
    for (String output : outputs) {
      if (findTimeNanos(output).filter(timeNanos -> timeNanos >= inputTimeNanos).isEmpty()) {
        runEdge(edge);
        return;
      }
    }
  }

  private void runEdge(BuildEdge edge) throws IOException, InterruptedException {
    hasOutdatedEdge = true;
    if (dryRun) {
      printLine.accept("A build would first update " + edge.getName() + " on this machine");
      return;
    }
    Path buildDirectory = graph.getBuildDirectory();
    EdgeRecipe recipe = EdgeRecipe.expandRecipe(edge);
    for (String output : edge.outputs()) {
      Files.createDirectories(buildDirectory.resolve(output).resolveSibling(""));
    }
    if (!recipe.responseFile().isEmpty()) {
      Files.writeString(
          buildDirectory.resolve(recipe.responseFile()), recipe.responseFileContent());
    }
    if (!hasRunCommand) {
      generatorStart = ManifestStamps.recordStart(graph);
    }
    hasRunCommand = true;
    markUnfinished(edge);
    ManifestStamps.hashCommand(edge).ifPresent(hash -> commands.put(edge.getName(), hash));
    if (commands.containsKey(edge.getName())) {
      new NinjaState(graph).invalidateEdges(List.of(edge));
    }
    printLine.accept("Updating " + edge.getName() + " on this machine");
    long startTimeNanos = FileMetadata.getCurrentTimeNanos();
    int exitCode =
        LocalNinja.runCommand(
            List.of("/bin/sh", "-c", recipe.command()), buildDirectory, Map.of(), printLine);
    if (exitCode != 0) {
      throw new IOException(
          "the command that updates " + edge.getName() + " exited with code " + exitCode);
    }
    Optional<List<String>> depfileInputs = readDepfile(graph, edge);
    if (depfileInputs.isPresent()) {
      new NinjaState(graph)
          .recordExecutions(
              List.of(new NinjaState.Execution(edge, depfileInputs.get())), startTimeNanos);
    }
  }
}
