package dev.freezeframe.ninja.result;

import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.state.BuildHistory;
import dev.freezeframe.protocol.EdgeRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the edges that {@code ninja} has run without a later edge that patches their files. No
 * record shows that the patch is gone, since its edge does not observe those files.
 */
public final class PartialNinjaBuilds {
  private PartialNinjaBuilds() {}

  /** Returns why each such edge must execute, by its name. The patch then follows it. */
  public static Map<String, String> explainUnpatchedEdges(BuildGraph graph, BuildHistory history) {
    List<String> patchingEdges =
        graph.getEdges().stream()
            .map(BuildEdge::getName)
            .filter(name -> !getRecord(history, name).getPatchedSourcesList().isEmpty())
            .toList();
    Map<String, Long> timesNanos = patchingEdges.isEmpty() ? Map.of() : readLoggedTimes(graph);
    if (timesNanos.isEmpty()) {
      return Map.of();
    }
    SourceCreators creators = new SourceCreators(graph, history::findRecord);
    Map<String, String> reasonsByEdge = new HashMap<>();
    for (String patchingEdge : patchingEdges) {
      Set<String> paths = new HashSet<>(getRecord(history, patchingEdge).getPatchedSourcesList());
      Set<String> sourceCreators = new HashSet<>();
      paths.forEach(
          path -> sourceCreators.addAll(creators.listCreatingAncestors(patchingEdge, path)));
      for (String ancestor : creators.listAncestors(patchingEdge)) {
        if (timesNanos.getOrDefault(ancestor, 0L) > timesNanos.getOrDefault(patchingEdge, 0L)
            && (sourceCreators.contains(ancestor) || hasOutputAmong(history, ancestor, paths))) {
          reasonsByEdge.put(
              ancestor, "ninja has run it without " + patchingEdge + ", which patches its files");
        }
      }
    }
    return reasonsByEdge;
  }

  private static boolean hasOutputAmong(BuildHistory history, String edge, Set<String> paths) {
    EdgeRecord record = getRecord(history, edge);
    return record.hasObservations()
        && history.listObservations(record).stream()
            .limit(record.getOutputObservationCount())
            .anyMatch(output -> paths.contains(output.getPath()));
  }

  private static EdgeRecord getRecord(BuildHistory history, String edge) {
    return history.findRecord(edge).orElse(EdgeRecord.getDefaultInstance());
  }

  private static Map<String, Long> readLoggedTimes(BuildGraph graph) {
    try {
      return new NinjaLog(graph).readLoggedTimes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
