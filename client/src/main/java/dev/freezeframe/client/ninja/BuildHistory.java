package dev.freezeframe.client.ninja;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.BuildState;
import dev.freezeframe.protocol.EdgeRecord;
import dev.freezeframe.workflow.ninja.BuildEdge;
import dev.freezeframe.workflow.ninja.BuildGraph;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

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

  /** Returns the executions as a serialized {@link BuildState}. */
  ByteString serializeState() {
    Map<String, Integer> pathIndexes = new ConcurrentHashMap<>();
    BuildState.Builder pathTable = BuildState.newBuilder();
    Function<String, Integer> addPath =
        path -> {
          synchronized (pathTable) {
            return pathTable.addDiscoveredPaths(path).getDiscoveredPathsCount() - 1;
          }
        };
    // Serialized messages merge when they are concatenated.
    List<ByteString> edges =
        executions.entrySet().parallelStream()
            .map(
                execution -> {
                  EdgeRecord.Builder record =
                      EdgeRecord.newBuilder()
                          .setFingerprint(execution.getValue().fingerprint())
                          .setElapsedMs(execution.getValue().elapsedMs());
                  for (String input : execution.getValue().discoveredInputs()) {
                    // Unlike computeIfAbsent, get takes no lock.
                    Integer index = pathIndexes.get(input);
                    record.addDiscoveredInputs(
                        index != null ? index : pathIndexes.computeIfAbsent(input, addPath));
                  }
                  return BuildState.newBuilder()
                      .putEdges(execution.getKey(), record.build())
                      .build()
                      .toByteString();
                })
            .toList();
    return ByteString.copyFrom(edges).concat(pathTable.build().toByteString());
  }
}
