package dev.freezeframe.coordinator.applier;

import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.GraphChanges;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.protocol.AddedInputs;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.PathIds;
import dev.freezeframe.protocol.TaskState;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Orders a task with a restart's override after the independent writers of the paths that it has
 * observed. An undeclared output is known only once its writer has succeeded, which may be later.
 */
public final class ReadConflicts {
  private ReadConflicts() {}

  /** Compares {@code task}, which has just succeeded, with the others as a reader and a writer. */
  static void orderReadersAfterWriters(Run run, int task, ClusterState cluster) {
    orderReader(run, task, IntStream.range(0, run.getGraph().getTaskCount()), cluster);
    for (int reader : run.getTasksWithReadPaths().toArray()) {
      orderReader(run, reader, IntStream.of(task), cluster);
    }
  }

  private static void orderReader(Run run, int reader, IntStream writers, ClusterState cluster) {
    List<Long> pathIds = run.getTask(reader).getCurrent().getReadPathIdsList();
    if (pathIds.isEmpty() || InferredOrder.isSequential(run, reader)) {
      return;
    }
    int[] concerningWriters =
        writers
            .filter(writer -> run.getTask(writer).getPhase() == TaskState.Phase.SUCCEEDED)
            .filter(
                writer ->
                    findWrittenPath(run.getTask(writer).getCurrent(), pathIds).isPresent()
                        || hasChangedListing(run, writer, pathIds))
            .toArray();
    if (concerningWriters.length == 0) {
      return;
    }
    BitSet ordered = GraphChanges.findOrderedTasks(run.getGraph(), reader);
    AddedInputs.Builder added = AddedInputs.newBuilder();
    for (int writer : concerningWriters) {
      if (!ordered.get(writer)) {
        added.addDependencies(writer);
        findWrittenPath(run.getTask(writer).getCurrent(), pathIds)
            .ifPresent(path -> added.addArtifactInputsBuilder().setProducer(writer).setPath(path));
      }
    }
    if (added.getDependenciesCount() > 0) {
      Supersession.invalidateView(run, reader, cluster);
      WriteConflicts.revokeOpposingOrder(run, reader, added.build());
      run.replaceGraph(GraphChanges.addInputs(run.getGraph(), reader, added.build()));
    }
  }

  private static boolean hasChangedListing(Run run, int writer, List<Long> pathIds) {
    return InferredOrder.listChangedPaths(run, writer).stream()
        .anyMatch(
            path -> Collections.binarySearch(pathIds, PathIds.computeParentListingId(path)) >= 0);
  }

  private static Optional<String> findWrittenPath(AttemptState writer, List<Long> pathIds) {
    return writer.getResult().getSaved().getBundle().getEntriesList().stream()
        .filter(entry -> !entry.hasDirectory())
        .map(FileEntry::getPath)
        .filter(path -> Collections.binarySearch(pathIds, PathIds.computePathId(path)) >= 0)
        .findFirst();
  }
}
