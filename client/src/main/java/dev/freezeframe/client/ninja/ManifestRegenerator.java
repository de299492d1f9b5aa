package dev.freezeframe.client.ninja;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.workflow.InvalidWorkflowException;
import dev.freezeframe.workflow.ninja.BuildEdge;
import dev.freezeframe.workflow.ninja.BuildGraph;
import dev.freezeframe.workflow.ninja.EdgeSorter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Brings the manifest itself up to date. A generator probes this machine and leaves files that
 * {@code ninja} must accept too, so its edges run locally and are compared by modification time.
 */
final class ManifestRegenerator {
  private static final int MAX_REGENERATION_COUNT = 10;

  /** {@code hasRunCommands} tells whether files may have changed while the graph was loaded. */
  record Result(BuildGraph graph, boolean hasRunCommands) {}

  private final BuildGraph graph;
  private final Consumer<String> printLine;
  private boolean hasRunCommand;

  /** The outputs of the phony edges that have inputs, with the time of the newest. */
  private final Map<String, Long> phonyTimesNanos = new HashMap<>();

  private ManifestRegenerator(BuildGraph graph, Consumer<String> printLine) {
    this.graph = graph;
    this.printLine = printLine;
  }

  static Result loadCurrentGraph(
      Path buildDirectory, String manifestName, Consumer<String> printLine)
      throws IOException, InterruptedException {
    for (int count = 0; count < MAX_REGENERATION_COUNT; count++) {
      FileTime loadedTime = Files.getLastModifiedTime(buildDirectory.resolve(manifestName));
      BuildGraph graph = BuildGraph.loadGraph(buildDirectory, manifestName);
      ManifestRegenerator regenerator = new ManifestRegenerator(graph, printLine);
      regenerator.updateManifest(graph.unifyPath(manifestName));
      if (Files.getLastModifiedTime(buildDirectory.resolve(manifestName)).equals(loadedTime)) {
        return new Result(graph, count > 0 || regenerator.hasRunCommand);
      }
    }
    throw new InvalidWorkflowException(
        "%s is still out of date after %d regenerations; check for inputs with modification times in the future"
            .formatted(manifestName, MAX_REGENERATION_COUNT));
  }

  private void updateManifest(String manifest) throws IOException, InterruptedException {
    for (BuildEdge edge : EdgeSorter.sortEdges(graph, List.of(manifest), _ -> List.of())) {
      long newestInputNanos = Long.MIN_VALUE;
      for (String input : listInputs(edge)) {
        newestInputNanos = Math.max(newestInputNanos, findTimeNanos(input).orElse(Long.MAX_VALUE));
      }
      if (!edge.isPhony()) {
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

  private List<String> listInputs(BuildEdge edge) throws IOException {
    Path depfile =
        graph.getBuildDirectory().resolve(edge.statement().expandPathVariable("depfile"));
    return edge.withDiscoveredInputs(Depfiles.readInputs(depfile, edge, graph).orElse(List.of()))
        .inputs();
  }

  private Optional<Long> findTimeNanos(String path) throws IOException {
    Path file = graph.getBuildDirectory().resolve(path);
    return phonyTimesNanos.containsKey(path) || !Files.exists(file)
        ? Optional.ofNullable(phonyTimesNanos.get(path))
        : Optional.of(Files.getLastModifiedTime(file).to(TimeUnit.NANOSECONDS));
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
    Path buildDirectory = graph.getBuildDirectory();
    EdgeRecipe recipe = EdgeRecipe.expandRecipe(edge);
    for (String output : edge.outputs()) {
      Files.createDirectories(buildDirectory.resolve(output).resolveSibling(""));
    }
    if (!recipe.responseFile().isEmpty()) {
      Files.writeString(
          buildDirectory.resolve(recipe.responseFile()), recipe.responseFileContent());
    }
    hasRunCommand = true;
    printLine.accept("Updating " + edge.getName() + " on this machine");
    Process process =
        new ProcessBuilder("/bin/sh", "-c", recipe.command())
            .directory(buildDirectory.toFile())
            .redirectErrorStream(true)
            .start();
    process.getOutputStream().close();
    process.inputReader(UTF_8).lines().forEach(printLine);
    if (process.waitFor() != 0) {
      throw new IOException(
          "the command that updates "
              + edge.getName()
              + " exited with code "
              + process.exitValue());
    }
  }
}
