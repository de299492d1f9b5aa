package dev.freezeframe.ninja.result;

import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.state.HistoryCheck;
import dev.freezeframe.protocol.ObservationSubset;
import java.util.List;
import java.util.Optional;

/**
 * What the planning of a run has found, which only the submitting command knows.
 *
 * @param omittedEdges the edges that are up to date and have no task
 * @param omittedObservations what those edges have observed
 * @param check compares the history with the submitted files
 */
public record RunBaseline(
    List<BuildEdge> omittedEdges,
    List<ObservationSubset> omittedObservations,
    Optional<HistoryCheck> check) {
  public static final RunBaseline UNKNOWN = new RunBaseline(List.of(), List.of(), Optional.empty());

  public List<String> listOmittedNames() {
    return omittedEdges.stream().map(BuildEdge::getName).toList();
  }
}
