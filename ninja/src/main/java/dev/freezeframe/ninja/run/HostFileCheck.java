package dev.freezeframe.ninja.run;

import dev.freezeframe.action.FileView;
import dev.freezeframe.action.Observations;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.toolchain.HostFileClient;
import dev.freezeframe.ninja.result.StagedResult;
import dev.freezeframe.ninja.state.BuildHistory;
import dev.freezeframe.protocol.EdgeRecord;
import dev.freezeframe.protocol.Observation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Checks observations of host files. One holds if this machine gives its answer, or else if the
 * workers with {@code labels} do.
 *
 * @param roots covers the paths that are not host paths
 */
record HostFileCheck(
    FileView roots, Map<String, String> labels, Supplier<Optional<FreezeframeClient>> findClient) {
  /** Returns those of the observations that are of host files and hold on the workers. */
  Set<Observation> confirmOnWorkers(List<Observation> locallyChanged) throws IOException {
    List<Observation> questions =
        locallyChanged.stream()
            .filter(recorded -> recorded.getType() != Observation.Type.UNKNOWN)
            .filter(recorded -> !roots.covers(recorded.getPath()))
            .toList();
    Optional<FreezeframeClient> client = questions.isEmpty() ? Optional.empty() : findClient.get();
    return client.isEmpty()
        ? Set.of()
        : new HostFileClient(client.get().getConnection()).confirmObservations(questions, labels);
  }

  /** Returns whether each of {@code results} is known to have read the present host files. */
  boolean areResultsCurrent(List<StagedResult> results, BuildHistory history, FileView localFiles)
      throws IOException {
    Set<Observation> observations = new HashSet<>();
    for (StagedResult staged : results) {
      if (staged.observations().isPresent()) {
        observations.addAll(staged.observations().get());
      } else if (staged.result().getSkipped()) {
        history
            .findRecord(staged.result().getTaskName())
            .filter(EdgeRecord::hasObservations)
            .map(history::listObservations)
            .ifPresent(observations::addAll);
      } else if (!staged.result().getEdge().getPhony()) {
        return false;
      }
    }
    List<Observation> changed = new ArrayList<>();
    for (Observation observation : observations) {
      if (!roots.covers(observation.getPath())
          && Observations.findDifference(List.of(observation), localFiles).isPresent()) {
        changed.add(observation);
      }
    }
    return confirmOnWorkers(changed).containsAll(changed);
  }
}
