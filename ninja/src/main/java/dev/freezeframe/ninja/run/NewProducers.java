package dev.freezeframe.ninja.run;

import dev.freezeframe.ninja.local.NinjaState;
import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.state.BuildHistory;
import dev.freezeframe.protocol.EdgeRecord;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * A record lists only those inputs of its depfile that had a producer when it was made. If a header
 * has become the output of a new edge since then, its readers must follow that edge, as in Ninja.
 */
final class NewProducers {
  private NewProducers() {}

  /** Returns whether it has changed {@code history}. */
  static boolean orderReaders(BuildGraph graph, BuildHistory history, NinjaState ninja)
      throws IOException {
    if (history.getTableDigests().isEmpty()) {
      return false;
    }
    Set<String> newOutputs =
        graph.getEdges().parallelStream()
            .filter(edge -> !edge.isPhony() && history.findRecord(edge.getName()).isEmpty())
            .filter(edge -> !graph.isManifestProducer(edge))
            .flatMap(edge -> edge.outputs().stream())
            .map(output -> graph.getBuildDirectory().resolve(output).normalize().toString())
            .collect(Collectors.toSet());
    Map<String, BuildHistory.NewRecord> records = new HashMap<>();
    for (Map.Entry<String, List<String>> reader : history.findReaders(newOutputs).entrySet()) {
      EdgeRecord record = history.findRecord(reader.getKey()).orElseThrow();
      Optional<BuildEdge> edge = graph.findProducer(reader.getKey()).filter(BuildEdge::hasDepfile);
      Set<String> missing = new TreeSet<>();
      reader.getValue().forEach(path -> missing.add(graph.unifyPath(path)));
      record.getGeneratedInputsList().forEach(missing::remove);
      edge.ifPresent(found -> found.listPrerequisites().forEach(missing::remove));
      // A read that the depfile lacks may be that of a descendant's output, and would form a cycle.
      if (edge.isPresent() && !missing.isEmpty()) {
        missing.retainAll(ninja.findInputs(edge.get()).orElse(Set.of()));
        if (!missing.isEmpty()) {
          records.put(
              reader.getKey(),
              new BuildHistory.NewRecord(
                  record.toBuilder().addAllGeneratedInputs(missing).build(),
                  history.listObservations(record)));
        }
      }
    }
    if (!records.isEmpty()) {
      history.updateRecords(records, graph);
    }
    return !records.isEmpty();
  }
}
