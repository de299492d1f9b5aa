package dev.freezeframe.coordinator.applier;

import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.GraphChanges;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.protocol.AddedInputs;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.TaskState;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Orders a sequential task after the earlier ones whose changes concern it. A task with an override
 * whose reads are unknown is ordered after all independent writers. Either executes again unless
 * its observations are still valid.
 */
public final class InferredOrder {
  /** The read path IDs of a result without observations, which every change matches. */
  private static final List<Long> UNKNOWN_READS = List.of(ReadConflicts.computePathId("\0"));

  private InferredOrder() {}

  /** Returns the ID that matches a change of any entry of {@code directory}. */
  public static long computeListingId(String directory) {
    return ReadConflicts.computePathId(directory + "/");
  }

  /** Must precede the storing of a {@code result} that {@code task} has just produced. */
  static void recordUnknownReads(Run run, int task, AttemptResult result) {
    boolean ordersOverride =
        run.getGraph().getPlan().getSettings().getOrdersUnobservedReads()
            && run.getTask(task).hasOverride();
    if (!result.hasObservations() && (ordersOverride || isSequential(run, task))) {
      run.updateAttempt(task, attempt -> attempt.addAllReadPathIds(UNKNOWN_READS));
    }
  }

  static boolean isSequential(Run run, int task) {
    return run.getGraph().getTask(task).getEdge().getIsSequential();
  }

  /** Compares {@code task}, which has just succeeded, with the others as a reader and a writer. */
  static void orderAfterWriters(Run run, int task, ClusterState cluster) {
    orderSequence(run, task, cluster);
    if (isUnobservedOverride(run, task)) {
      IntStream others = IntStream.range(0, run.getGraph().getTaskCount());
      addDependencies(run, task, findWriters(run, task, others), cluster);
    }
    for (int reader : run.getTasksWithReadPaths().toArray()) {
      if (isUnobservedOverride(run, reader)) {
        addDependencies(run, reader, findWriters(run, reader, IntStream.of(task)), cluster);
      }
    }
  }

  /**
   * Checks the sequential tasks from {@code task} on, which has just succeeded or failed. Each is
   * checked only once all earlier ones have ended, since it could fail with a file that one of
   * those has yet to replace.
   */
  static void orderSequence(Run run, int task, ClusterState cluster) {
    if (!isSequential(run, task)) {
      return;
    }
    BitSet blocked = run.getBlockedTasks();
    BitSet earlier = new BitSet();
    for (int reader = 0; reader < run.getGraph().getTaskCount(); reader++) {
      if (!isSequential(run, reader) || blocked.get(reader)) {
        continue;
      }
      if (reader >= task && hasSucceeded(run, reader)) {
        BitSet writers = run.findOverlappingWriters(reader);
        writers.and(earlier);
        writers.or(findWriters(run, reader, earlier.stream()));
        addDependencies(run, reader, writers, cluster);
      }
      if (!hasSucceeded(run, reader)) {
        return;
      }
      earlier.set(reader, !listChanges(run, reader).isEmpty());
    }
  }

  /** Removes those of {@code writers} that {@link #orderSequence} compares with {@code task}. */
  static void removeSequentialWriters(Run run, int task, BitSet writers) {
    if (isSequential(run, task)) {
      IntStream.of(writers.stream().toArray())
          .filter(writer -> isSequential(run, writer))
          .forEach(writers::clear);
    }
  }

  private static boolean hasSucceeded(Run run, int task) {
    return run.getTask(task).getPhase() == TaskState.Phase.SUCCEEDED;
  }

  private static boolean isUnobservedOverride(Run run, int task) {
    return !isSequential(run, task)
        && run.getTask(task).getCurrent().getReadPathIdsList().equals(UNKNOWN_READS);
  }

  /** Returns the succeeded {@code candidates} that have changed what {@code reader} has read. */
  private static BitSet findWriters(Run run, int reader, IntStream candidates) {
    List<Long> pathIds = run.getTask(reader).getCurrent().getReadPathIdsList();
    List<String> scratchGlobs =
        run.getGraph().getPlan().getSettings().getWorkspace().getScratchGlobsList();
    BitSet writers = new BitSet();
    candidates
        .filter(other -> other != reader && hasSucceeded(run, other))
        .filter(
            other ->
                listChanges(run, other).stream()
                    .anyMatch(change -> isRelevant(change, pathIds, scratchGlobs)))
        .forEach(writers::set);
    return writers;
  }

  /** Each test creates the directories of its runner's logs, so those order none. */
  private static boolean isRelevant(
      FileEntry change, List<Long> pathIds, List<String> scratchGlobs) {
    String path = change.getPath();
    if (change.hasDirectory()
        && (!change.getCreated()
            || scratchGlobs.stream().anyMatch(glob -> glob.startsWith(path + "/")))) {
      return false;
    }
    int separatorIndex = path.lastIndexOf('/');
    String parent = separatorIndex < 0 ? "." : path.substring(0, separatorIndex);
    return pathIds.equals(UNKNOWN_READS)
        || Collections.binarySearch(pathIds, ReadConflicts.computePathId(path)) >= 0
        || Collections.binarySearch(pathIds, computeListingId(parent)) >= 0;
  }

  private static void addDependencies(Run run, int reader, BitSet writers, ClusterState cluster) {
    if (writers.isEmpty()) {
      return;
    }
    TaskGraph graph = run.getGraph();
    writers.andNot(GraphChanges.findOrderedTasks(graph, reader));
    // Depending on the last of a chain is enough, and keeps the number of edges linear.
    writers.andNot(graph.findAncestors(writers.stream()));
    if (!writers.isEmpty()) {
      AddedInputs added =
          AddedInputs.newBuilder().addAllDependencies(writers.stream().boxed().toList()).build();
      Supersession.invalidateView(run, reader, cluster);
      WriteConflicts.revokeOpposingOrder(run, reader, added);
      run.replaceGraph(GraphChanges.addInputs(run.getGraph(), reader, added));
    }
  }

  private static List<FileEntry> listChanges(Run run, int task) {
    return run.getTask(task).getCurrent().getResult().getSaved().getBundle().getEntriesList();
  }
}
