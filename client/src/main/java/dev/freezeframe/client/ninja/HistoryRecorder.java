package dev.freezeframe.client.ninja;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.EdgeResult;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.workflow.ninja.BuildEdge;
import dev.freezeframe.workflow.ninja.BuildGraph;
import dev.freezeframe.workflow.ninja.EdgeSorter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Adds the tasks of a run, whose outputs have been published, to the history of its build
 * directory.
 */
final class HistoryRecorder {
  private final BuildGraph graph;
  private final List<StagedResult> results;

  /** The submitted files that tasks have changed, with the last task that did. */
  private final Map<String, Integer> writersByPath = new HashMap<>();

  private final Map<Integer, BitSet> descendantsByWriter = new ConcurrentHashMap<>();

  /** {@code submittedDigests} must not include the outputs of {@code results} yet. */
  HistoryRecorder(BuildGraph graph, List<StagedResult> results, FileDigests submittedDigests) {
    this.graph = graph;
    this.results = results;
    for (StagedResult staged : results) {
      for (FileEntry output : staged.result().getOutputsList()) {
        if (submittedDigests
            .findDigest(graph.getBuildDirectory().resolve(output.getPath()))
            .filter(digest -> !digest.equals(output.getFile()))
            .isPresent()) {
          writersByPath.put(output.getPath(), staged.result().getTask());
        }
      }
    }
  }

  void recordExecutions(
      List<StagedResult> published, Fingerprints fingerprints, BuildHistory history) {
    Map<String, StagedResult> executed = new LinkedHashMap<>();
    published.stream()
        .filter(staged -> !staged.result().getSkipped() && !staged.result().getEdge().getPhony())
        .forEach(staged -> executed.put(staged.result().getTaskName(), staged));
    // Only the few discovered inputs that have a producer can affect the order.
    Map<String, List<String>> producedInputs =
        executed.entrySet().parallelStream()
            .collect(
                Collectors.toConcurrentMap(
                    Map.Entry::getKey, entry -> listProducedInputs(entry.getValue())));
    List<BuildEdge> edges =
        EdgeSorter.sortEdges(
            graph,
            List.copyOf(executed.keySet()),
            edge -> producedInputs.getOrDefault(edge.getName(), List.of()));
    edges.stream().filter(BuildEdge::isPhony).forEachOrdered(fingerprints::addPhonyEdge);
    edges.parallelStream()
        .filter(edge -> !edge.isPhony())
        .forEach(
            edge -> {
              StagedResult staged = executed.get(edge.getName());
              if (staged != null) {
                BuildEdge complete =
                    graph
                        .getEdges()
                        .get(edge.index())
                        .withDiscoveredInputs(staged.discoveredInputs().orElse(List.of()));
                history.putExecution(
                    edge.getName(), describeExecution(complete, staged, fingerprints));
              }
            });
  }

  private List<String> listProducedInputs(StagedResult staged) {
    List<String> inputs = new ArrayList<>(staged.discoveredInputs().orElse(List.of()));
    inputs.removeIf(input -> graph.findProducer(input).isEmpty());
    return inputs;
  }

  private BuildHistory.Execution describeExecution(
      BuildEdge edge, StagedResult staged, Fingerprints fingerprints) {
    EdgeResult result = staged.result();
    ByteString fingerprint =
        staged.discoveredInputs().isPresent() && hasSeenLastVersions(result, edge.inputs())
            ? fingerprints.computeFingerprint(edge, result.getEdge().getRecipeHash())
            : ByteString.EMPTY;
    return new BuildHistory.Execution(
        fingerprint, staged.discoveredInputs().orElse(List.of()), result.getElapsedMs());
  }

  /**
   * If the manifest lacks a dependency, a task reads the submitted version of a regenerated file.
   */
  private boolean hasSeenLastVersions(EdgeResult result, List<String> inputs) {
    if (writersByPath.isEmpty()) {
      return true;
    }
    Set<Integer> dependencies = new HashSet<>(result.getDependenciesList());
    return inputs.stream()
        .map(writersByPath::get)
        .filter(Objects::nonNull)
        .allMatch(
            writer ->
                dependencies.contains(writer)
                    || descendantsByWriter
                        .computeIfAbsent(writer, this::findDescendants)
                        .get(result.getTask()));
  }

  /** Includes {@code writer}. */
  private BitSet findDescendants(int writer) {
    BitSet descendants = new BitSet();
    descendants.set(writer);
    for (StagedResult staged : results) {
      if (staged.result().getDependenciesList().stream().anyMatch(descendants::get)) {
        descendants.set(staged.result().getTask());
      }
    }
    return descendants;
  }
}
