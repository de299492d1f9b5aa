package dev.freezeframe.ninja.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.manifest.DyndepParser;
import dev.freezeframe.workflow.InvalidWorkflowException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The dyndep files that the build directory holds at one time, up to date or not. Immutable. */
final class DyndepFiles {
  private final BuildGraph graph;
  private final Map<String, List<String>> inputsByEdge = new HashMap<>();
  private final Map<String, String> edgesByImplicitOutput = new HashMap<>();

  DyndepFiles(BuildGraph graph) {
    this.graph = graph;
    graph.listDyndepFiles().forEach(file -> readFile(file).forEach(this::addStatement));
  }

  /** Returns the names of the edges that produce the implicit inputs of {@code edge}. */
  List<String> listProducers(BuildEdge edge) {
    return inputsByEdge.getOrDefault(edge.getName(), List.of()).stream()
        .map(input -> edgesByImplicitOutput.getOrDefault(input, input))
        .flatMap(output -> graph.findProducer(output).stream())
        .map(BuildEdge::getName)
        .toList();
  }

  private void addStatement(String output, DyndepParser.Dyndeps dyndeps) {
    graph
        .findProducer(output)
        .map(BuildEdge::getName)
        .ifPresent(
            name -> {
              inputsByEdge.put(name, dyndeps.implicitInputs());
              dyndeps.implicitOutputs().forEach(path -> edgesByImplicitOutput.put(path, name));
            });
  }

  private Map<String, DyndepParser.Dyndeps> readFile(String path) {
    Path buildDirectory = graph.getBuildDirectory();
    try {
      String text = new String(Files.readAllBytes(buildDirectory.resolve(path)), UTF_8);
      return DyndepParser.parseDyndeps(buildDirectory.toString(), path, text);
    } catch (IOException | InvalidWorkflowException _) {
      // The build writes the file. If it is malformed then, the tasks that need it fail.
      return Map.of();
    }
  }
}
