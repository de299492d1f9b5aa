package dev.freezeframe.coordinator.applier;

import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.GraphChanges;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.protocol.AddedInputs;
import dev.freezeframe.protocol.ArtifactInput;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.TaskState;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * Orders a task with a restart's override after the independent writers of the paths that it has
 * observed. An undeclared output is known only once its writer has succeeded, which may be later.
 */
public final class ReadConflicts {
  private ReadConflicts() {}

  public static long computePathId(String path) {
    var checksum = new CRC32C();
    checksum.update(path.getBytes(StandardCharsets.UTF_8));
    return (long) path.hashCode() << Integer.SIZE | checksum.getValue();
  }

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
    List<ArtifactInput> reads =
        writers
            .filter(writer -> run.getTask(writer).getPhase() == TaskState.Phase.SUCCEEDED)
            .boxed()
            .flatMap(
                writer ->
                    findWrittenPath(run.getTask(writer).getCurrent(), pathIds).stream()
                        .map(
                            path ->
                                ArtifactInput.newBuilder()
                                    .setProducer(writer)
                                    .setPath(path)
                                    .build()))
            .toList();
    if (reads.isEmpty()) {
      return;
    }
    BitSet ordered = GraphChanges.findOrderedTasks(run.getGraph(), reader);
    AddedInputs.Builder added = AddedInputs.newBuilder();
    reads.stream()
        .filter(read -> !ordered.get(read.getProducer()))
        .forEach(read -> added.addDependencies(read.getProducer()).addArtifactInputs(read));
    if (added.getDependenciesCount() > 0) {
      Supersession.invalidateView(run, reader, cluster);
      WriteConflicts.revokeOpposingOrder(run, reader, added.build());
      run.replaceGraph(GraphChanges.addInputs(run.getGraph(), reader, added.build()));
    }
  }

  private static Optional<String> findWrittenPath(AttemptState writer, List<Long> pathIds) {
    return writer.getResult().getSaved().getBundle().getEntriesList().stream()
        .filter(entry -> !entry.hasDirectory())
        .map(FileEntry::getPath)
        .filter(path -> Collections.binarySearch(pathIds, computePathId(path)) >= 0)
        .findFirst();
  }
}
