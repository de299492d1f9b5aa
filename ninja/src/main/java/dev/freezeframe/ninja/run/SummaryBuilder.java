package dev.freezeframe.ninja.run;

import dev.freezeframe.action.LocalFileView;
import dev.freezeframe.action.Observations;
import dev.freezeframe.action.PathResolver;
import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.plan.NeededEdges;
import dev.freezeframe.ninja.plan.RecipeHashes;
import dev.freezeframe.ninja.state.BuildHistory;
import dev.freezeframe.ninja.state.FileDigests;
import dev.freezeframe.ninja.state.HistoryCheck;
import dev.freezeframe.ninja.state.StateDirectory;
import dev.freezeframe.ninja.state.SummaryWriter;
import dev.freezeframe.protocol.BuildSummary;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.protocol.ObservationSubset;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Repeats the decisions of a build under the assumption that the history is valid. If no edge is
 * outdated then, the history and the files behind those decisions are the summary. Single use.
 */
final class SummaryBuilder {
  private final BuildGraph graph;
  private final BuildHistory history;
  private final FileDigests digests;
  private final LocalFileView localFiles;
  private final List<Observation> observations = new ArrayList<>();
  private final List<ObservationSubset> subsets = new ArrayList<>();

  SummaryBuilder(BuildGraph graph, BuildHistory history, FileDigests digests) {
    this.graph = graph;
    this.history = history;
    this.digests = digests;
    this.localFiles = new LocalFileView(digests::getCurrentDigest);
  }

  /**
   * Returns whether the manifest is still the one in the graph, and needs no regeneration.
   *
   * @param loadTime precedes the first read of the manifest
   */
  boolean observeManifest(StateDirectory stateDirectory, Instant loadTime)
      throws IOException, InterruptedException {
    for (Path file : graph.getManifestFiles()) {
      for (String step : observePath(file.toString(), Observation.Kind.ENTRY)) {
        if (localFiles
            .findStatus(step)
            .filter(status -> status.isStableSince(loadTime))
            .isEmpty()) {
          return false;
        }
      }
    }
    for (String path : ManifestRegenerator.listExaminedPaths(graph)) {
      observePath(path, Observation.Kind.ENTRY, Observation.Kind.TIMESTAMP);
      // No observation has the modification time of a directory.
      if (graph.isDirectoryInput(path)
          || observations.getLast().getType() == Observation.Type.DIRECTORY) {
        return false;
      }
    }
    // Renaming a directory replaces its files without changing their ctimes.
    return graph.areManifestFilesUnchanged()
        && ManifestRegenerator.isManifestCurrent(stateDirectory, graph);
  }

  /** Returns whether the targets are up to date wherever the history is valid. */
  boolean observeTargets(List<String> targets, RecipeHashes recipes) throws IOException {
    // The meaning of "FILE^" can depend on symbolic links that no edge has observed.
    if (targets.stream().anyMatch(target -> target.endsWith("^"))) {
      return false;
    }
    for (String path : graph.listDyndepFiles()) {
      observePath(path, Observation.Kind.ENTRY);
    }

    NeededEdges edges =
        new NeededEdges(
            graph,
            history,
            HistoryCheck.assumeNoDifferences(history),
            _ -> true,
            recipes,
            /* isLocal= */ _ -> false,
            /* rebuild= */ false,
            graph.resolveTargets(targets));
    if (!edges.listOutdatedEdges().isEmpty()) {
      return false;
    }
    for (Map.Entry<String, Boolean> existence : edges.getExistenceByPath().entrySet()) {
      observePath(existence.getKey(), Observation.Kind.ENTRY);
      if (existence.getValue() == (observations.getLast().getType() == Observation.Type.ABSENT)) {
        return false;
      }
    }

    List<String> namesWithoutSubstitutes = new ArrayList<>();
    for (BuildEdge edge : edges.listCurrentEdges()) {
      Map<Observation, Observation> substitutes = edges.findSubstitutes(edge);
      if (substitutes.isEmpty()) {
        namesWithoutSubstitutes.add(edge.getName());
      } else {
        history
            .listObservations(history.findRecord(edge.getName()).orElseThrow())
            .forEach(recorded -> observations.add(substitutes.getOrDefault(recorded, recorded)));
      }
    }
    subsets.addAll(history.collectSubsets(namesWithoutSubstitutes));
    return true;
  }

  /** Takes the parts that have not changed from {@code earlier}. */
  BuildSummary buildSummary(String commandKey, BuildSummary earlier) {
    return new SummaryWriter(history, digests, graph.getBuildDirectory(), earlier)
        .createSummary(commandKey, observations, subsets);
  }

  /** Observes and returns each link on the way to {@code path}, and last its real path. */
  private List<String> observePath(String path, Observation.Kind... kinds) throws IOException {
    List<String> steps =
        PathResolver.tracePath(localFiles, graph.getBuildDirectory().resolve(path));
    for (String step : steps) {
      for (Observation.Kind kind : kinds) {
        observations.add(Observations.observePath(localFiles, step, kind));
      }
    }
    return steps;
  }
}
