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
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The dyndep files that the build directory holds at one time, up to date or not. Immutable. */
public final class DyndepFiles {
  private final BuildGraph graph;
  private final Map<String, DyndepParser.Dyndeps> statementsByEdge = new HashMap<>();
  private final Map<String, String> edgesByImplicitOutput = new HashMap<>();

  public DyndepFiles(BuildGraph graph) {
    this(graph, Map.of());
  }

  /** {@code newFiles} have the content of those dyndep files that are about to be replaced. */
  public DyndepFiles(BuildGraph graph, Map<String, Path> newFiles) {
    this.graph = graph;
    for (String file : graph.listDyndepFiles()) {
      readFile(file, newFiles.getOrDefault(file, graph.getBuildDirectory().resolve(file)))
          .forEach((output, dyndeps) -> addStatement(file, output, dyndeps));
    }
  }

  /** Returns {@code edge} with the inputs and outputs that its dyndep file declares. */
  public BuildEdge completeEdge(BuildEdge edge) {
    if (!hasStatement(edge)) {
      return edge;
    }
    DyndepParser.Dyndeps statement = getStatement(edge);
    return new BuildEdge(
        edge.index(),
        edge.statement(),
        Stream.concat(edge.outputs().stream(), statement.implicitOutputs().stream()).toList(),
        Stream.concat(edge.inputs().stream(), statement.implicitInputs().stream()).toList(),
        edge.orderOnlyInputs(),
        edge.validations(),
        edge.dyndep());
  }

  /** Returns the names of the edges that produce the implicit inputs of {@code edge}. */
  List<String> listProducers(BuildEdge edge) {
    return getStatement(edge).implicitInputs().stream()
        .map(input -> edgesByImplicitOutput.getOrDefault(input, input))
        .flatMap(output -> graph.findProducer(output).stream())
        .map(BuildEdge::getName)
        .toList();
  }

  /** Returns an edge that is not among {@code edges}, but produces an implicit input of one. */
  public Optional<String> findOmittedProducer(List<BuildEdge> edges) {
    Set<String> names = edges.stream().map(BuildEdge::getName).collect(Collectors.toSet());
    return edges.stream()
        .flatMap(edge -> listProducers(edge).stream())
        .filter(name -> !names.contains(name))
        .filter(name -> !graph.isManifestProducer(graph.findProducer(name).orElseThrow()))
        .findFirst();
  }

  /** Throws if an implicit output of one of {@code edges} is also an output of another edge. */
  public void checkOutputsDistinct(List<BuildEdge> edges) {
    Map<String, String> producers = new HashMap<>();
    for (BuildEdge edge : edges) {
      for (String output : getStatement(edge).implicitOutputs()) {
        String producer =
            graph.isGenerated(output)
                ? graph.findProducer(output).orElseThrow().getName()
                : producers.computeIfAbsent(output, _ -> edge.getName());
        if (!producer.equals(edge.getName())) {
          throw edge.statement()
              .getLocation()
              .createError(DyndepParser.describeDuplicateOutput(output));
        }
      }
    }
  }

  boolean hasStatement(BuildEdge edge) {
    return statementsByEdge.containsKey(edge.getName());
  }

  /** Returns the implicit inputs of {@code edge} that are no implicit outputs. */
  List<String> listOrdinaryInputs(BuildEdge edge) {
    return getStatement(edge).implicitInputs().stream()
        .filter(input -> !edgesByImplicitOutput.containsKey(input))
        .toList();
  }

  private DyndepParser.Dyndeps getStatement(BuildEdge edge) {
    return statementsByEdge.getOrDefault(
        edge.getName(), new DyndepParser.Dyndeps(List.of(), List.of()));
  }

  private void addStatement(String file, String output, DyndepParser.Dyndeps dyndeps) {
    graph
        .findProducer(output)
        .filter(edge -> edge.dyndep().equals(Optional.of(file)))
        .map(BuildEdge::getName)
        .ifPresent(
            name -> {
              statementsByEdge.put(name, dyndeps);
              dyndeps.implicitOutputs().forEach(path -> edgesByImplicitOutput.put(path, name));
            });
  }

  private Map<String, DyndepParser.Dyndeps> readFile(String path, Path content) {
    Path buildDirectory = graph.getBuildDirectory();
    try {
      String text = new String(Files.readAllBytes(content), UTF_8);
      return DyndepParser.parseDyndeps(buildDirectory.toString(), path, text);
    } catch (IOException | InvalidWorkflowException _) {
      // The build writes the file. If it is malformed then, the tasks that need it fail.
      return Map.of();
    }
  }
}
