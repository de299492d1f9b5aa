package dev.freezeframe.coordinator.reuse;

import dev.freezeframe.action.ReadPathIds;
import dev.freezeframe.coordinator.state.GraphChanges;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.ninja.manifest.NinjaPaths;
import dev.freezeframe.protocol.AddedInputs;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Observation;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the outputs that a task of a Ninja build has looked at without following their producers.
 * It has seen the previous build's version of those.
 */
final class UnorderedReads {
  private UnorderedReads() {}

  /** Returns the paths that the stale result of {@code task} has observed. */
  static Set<String> loadObservedPaths(RunFiles files, int task) throws IOException {
    return files
        .loadObservations(files.getRun().tasks().get(task).getRevalidation().getStale().getResult())
        .stream()
        .map(Observation::getPath)
        .map(path -> NinjaPaths.unifyPath(files.getBuildDirectory(), path))
        .collect(Collectors.toSet());
  }

  /**
   * Returns the sorted IDs of the paths at which a change concerns the stale result of {@code
   * task}.
   */
  static List<Long> computeReadPathIds(RunFiles files, int task) throws IOException {
    AttemptResult result =
        files.getRun().tasks().get(task).getRevalidation().getStale().getResult();
    return ReadPathIds.computeReadIds(
        files.loadObservations(result),
        files.getRun().graph().getPlan().getSettings().getWorkspace());
  }

  /** Returns the inputs that {@code task} needs for {@code observedPaths}. */
  static AddedInputs findMissingInputs(RunView run, int task, Set<String> observedPaths) {
    TaskGraph graph = run.graph();
    BitSet ordered = GraphChanges.findOrderedTasks(graph, task);
    AddedInputs.Builder added = AddedInputs.newBuilder();
    for (int other = 0; other < graph.getTaskCount(); other++) {
      int producer = other;
      if (!ordered.get(producer) && !graph.getTask(producer).getEdge().getPhony()) {
        listOutputs(run, producer)
            .filter(observedPaths::contains)
            .findFirst()
            .ifPresent(path -> added.mergeFrom(RestartFiles.createArtifactInput(producer, path)));
      }
    }
    return added.build();
  }

  /** Returns the declared outputs, and the files that the latest result has changed. */
  private static Stream<String> listOutputs(RunView run, int task) {
    return Stream.concat(
        run.graph().getTask(task).getOutputsList().stream(),
        TaskStates.getLatestAttempt(run.tasks().get(task))
            .getResult()
            .getSaved()
            .getBundle()
            .getEntriesList()
            .stream()
            .filter(entry -> !entry.hasDirectory())
            .map(FileEntry::getPath));
  }
}
