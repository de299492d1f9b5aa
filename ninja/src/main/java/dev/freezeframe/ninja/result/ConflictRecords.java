package dev.freezeframe.ninja.result;

import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.state.BuildHistory;
import dev.freezeframe.protocol.EdgeRecord;
import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** An edge is not up to date while the new version of one of its files has been left out. */
public final class ConflictRecords {
  private ConflictRecords() {}

  /** Call it when {@code results} have been recorded and published. */
  public static void invalidateWriters(
      BuildGraph graph, BuildHistory history, List<StagedResult> results, OutputPublisher publisher)
      throws IOException {
    Set<String> stalePaths = new HashSet<>(publisher.listStalePaths());
    stalePaths.addAll(publisher.listWithheldPaths());
    Set<String> repatchedPaths = publisher.listConflicts(SourceGuard.Objection.REPEATED_PATCH);
    SourceCreators creators = new SourceCreators(graph, history::findRecord);
    Map<String, String> pathsByEdge = new HashMap<>();
    for (StagedResult staged : results) {
      String name = staged.result().getTaskName();
      for (FileEntry output : staged.result().getOutputsList()) {
        String path = graph.getBuildDirectory().resolve(output.getPath()).normalize().toString();
        if (stalePaths.contains(path)) {
          pathsByEdge.putIfAbsent(name, path);
        }
        if (repatchedPaths.contains(path)) {
          // They write the version to which the patch applies.
          creators
              .listCreatingAncestors(name, path)
              .forEach(creator -> pathsByEdge.putIfAbsent(creator, path));
        }
      }
    }
    addUndoneWriters(graph, history, results, publisher.getUndonePaths(), pathsByEdge);
    pathsByEdge.replaceAll((_, path) -> "the last build could not write " + path);
    invalidateEdges(graph, history, pathsByEdge);
  }

  /** An earlier publication has recorded these edges, which do not observe those paths. */
  private static void addUndoneWriters(
      BuildGraph graph,
      BuildHistory history,
      List<StagedResult> results,
      Set<String> undonePaths,
      Map<String, String> pathsByEdge) {
    SourceCreators writers =
        new SourceCreators(graph, history::findRecord, EdgeRecord::getSourceTreeOutputsList);
    Set<String> currentEdges = new HashSet<>();
    results.forEach(staged -> currentEdges.add(staged.result().getTaskName()));
    for (String path : undonePaths) {
      for (int end = path.length(); end > 0; end = path.lastIndexOf('/', end - 1)) {
        writers.listCreators(path.substring(0, end)).stream()
            .filter(name -> !currentEdges.contains(name))
            .forEach(name -> pathsByEdge.putIfAbsent(name, path));
      }
    }
  }

  /** Makes the recorded edges among the keys of {@code reasonsByEdge} execute in the next build. */
  public static void invalidateEdges(
      BuildGraph graph, BuildHistory history, Map<String, String> reasonsByEdge)
      throws IOException {
    Map<String, BuildHistory.NewRecord> records = new HashMap<>();
    reasonsByEdge.forEach(
        (name, reason) ->
            history
                .findRecord(name)
                .map(record -> record.toBuilder().setExecutionReason(reason).build())
                .ifPresent(
                    record -> records.put(name, new BuildHistory.NewRecord(record, List.of()))));
    history.updateRecords(records, graph);
  }
}
