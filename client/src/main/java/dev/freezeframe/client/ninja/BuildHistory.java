package dev.freezeframe.client.ninja;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.BuildState;
import dev.freezeframe.protocol.EdgeRecord;
import dev.freezeframe.workflow.ninja.BuildEdge;
import dev.freezeframe.workflow.ninja.BuildGraph;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** The last successful execution of each edge. Thread-safe. */
final class BuildHistory {
  /** {@code fingerprint} is empty if the edge must run again. */
  record Execution(ByteString fingerprint, List<String> discoveredInputs, long elapsedMs) {}

  private final Map<String, Execution> executions = new ConcurrentHashMap<>();

  /** Drops the records of edges that {@code graph} no longer has. */
  BuildHistory(BuildState state, BuildGraph graph) {
    state
        .getEdgesMap()
        .forEach(
            (name, record) -> {
              if (graph.isGenerated(name)) {
                putExecution(
                    name,
                    new Execution(
                        record.getFingerprint(),
                        record.getDiscoveredInputsList().stream()
                            .map(state::getDiscoveredPaths)
                            .toList(),
                        record.getElapsedMs()));
              }
            });
  }

  Optional<Execution> findExecution(BuildEdge edge) {
    return Optional.ofNullable(executions.get(edge.getName()));
  }

  List<String> getDiscoveredInputs(BuildEdge edge) {
    return findExecution(edge).map(Execution::discoveredInputs).orElse(List.of());
  }

  void putExecution(String edgeName, Execution execution) {
    executions.put(edgeName, execution);
  }

  void writeTo(BuildState.Builder state) {
    Map<String, Integer> pathIndexes = new LinkedHashMap<>();
    executions.forEach(
        (name, execution) -> {
          EdgeRecord.Builder record =
              EdgeRecord.newBuilder()
                  .setFingerprint(execution.fingerprint())
                  .setElapsedMs(execution.elapsedMs());
          for (String input : execution.discoveredInputs()) {
            record.addDiscoveredInputs(pathIndexes.computeIfAbsent(input, _ -> pathIndexes.size()));
          }
          state.putEdges(name, record.build());
        });
    state.addAllDiscoveredPaths(pathIndexes.keySet());
  }
}
