package dev.freezeframe.ninja.result;

import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.state.BuildHistory;
import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** An edge is not up to date while the new version of one of its files has been left out. */
public final class ConflictRecords {
  private ConflictRecords() {}

  /** Call it when the results of {@code publication} have been recorded and published. */
  public static void invalidateWriters(RunPublication publication) throws IOException {
    RunContext context = publication.getContext();
    Set<String> conflicts = publication.getPublisher().listConflicts();
    Map<String, String> reasonsByEdge = new HashMap<>();
    for (StagedResult staged : publication.getResults()) {
      context.listOutputs(staged).stream()
          .map(FileEntry::getPath)
          .filter(conflicts::contains)
          .findFirst()
          .ifPresent(
              path ->
                  reasonsByEdge.put(
                      staged.result().getTaskName(), "the last build could not write " + path));
    }
    invalidateEdges(context.graph(), context.history(), reasonsByEdge);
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
