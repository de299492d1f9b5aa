package dev.freezeframe.coordinator.applier;

import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.GraphChanges;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.protocol.AddedInputs;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.PathIds;
import dev.freezeframe.protocol.TaskState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Orders a sequential task after the earlier ones whose changes concern it. A task with an override
 * whose reads are unknown is ordered after all independent writers. Either executes again unless
 * its observations are still valid.
 */
public final class InferredOrder {
  private InferredOrder() {}

  /** Must precede the storing of a {@code result} that {@code task} has just produced. */
  static void recordUnknownReads(Run run, int task, AttemptResult result) {
    boolean ordersOverride =
        run.getGraph().getPlan().getSettings().getOrdersUnobservedReads()
            && run.getTask(task).hasOverride();
    if (!result.hasObservations() && (ordersOverride || isSequential(run, task))) {
      run.updateAttempt(task, attempt -> attempt.addAllReadPathIds(PathIds.UNKNOWN_READS));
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
      addDependencies(run, task, findWriters(run, others), cluster);
    }
    for (int reader : run.getTasksWithReadPaths().toArray()) {
      if (isUnobservedOverride(run, reader)) {
        addDependencies(run, reader, findWriters(run, IntStream.of(task)), cluster);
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
    int[] sequence =
        IntStream.range(0, run.getGraph().getTaskCount())
            .filter(other -> isSequential(run, other) && !blocked.get(other))
            .toArray();
    if (IntStream.of(sequence).anyMatch(other -> other < task && !hasSucceeded(run, other))) {
      return;
    }
    BitSet earlier = new BitSet();
    Map<Long, List<Integer>> writersByPathId = new HashMap<>();
    for (int reader : sequence) {
      if (reader >= task && hasSucceeded(run, reader)) {
        BitSet writers = run.findOverlappingWriters(reader);
        writers.and(earlier);
        for (long pathId : run.getTask(reader).getCurrent().getReadPathIdsList()) {
          writersByPathId.getOrDefault(pathId, List.of()).forEach(writers::set);
        }
        addDependencies(run, reader, writers, cluster);
      }
      if (!hasSucceeded(run, reader)) {
        return;
      }
      earlier.set(reader);
      for (String path : listChangedPaths(run, reader)) {
        for (long pathId : listMatchingIds(path)) {
          writersByPathId.computeIfAbsent(pathId, _ -> new ArrayList<>()).add(reader);
        }
      }
    }
  }

  /**
   * Checks each failure of a sequential task once all earlier ones have ended. The task executes
   * again if it has not seen a change of theirs that concerns it.
   *
   * @return a task whose failure has thereby become final
   */
  static OptionalInt checkFailures(Run run, ClusterState cluster) {
    OptionalInt confirmed = OptionalInt.empty();
    for (int task :
        run.getTasksWithDiagnostics().filter(other -> hasUncheckedFailure(run, other)).toArray()) {
      BitSet blocked = run.getBlockedTasks();
      int[] earlier =
          IntStream.range(0, task)
              .filter(other -> isSequential(run, other) && !blocked.get(other))
              .toArray();
      if (!IntStream.of(earlier).allMatch(other -> hasSucceeded(run, other))) {
        break;
      }
      BitSet writers = findUnseenWriters(run, task, earlier);
      run.updateAttempt(
          task,
          attempt ->
              attempt.setResult(attempt.getResult().toBuilder().clearUncheckedReadPathIds()));
      if (!writers.isEmpty()) {
        Supersession.supersedeWithConsumers(
            run, List.of(task), AttemptState.SupersessionCause.INPUTS_CHANGED, cluster);
        addDependencies(run, task, writers, cluster);
        break;
      }
      confirmed = confirmed.isPresent() ? confirmed : OptionalInt.of(task);
    }
    return confirmed;
  }

  static boolean hasUncheckedFailure(Run run, int task) {
    return run.getTask(task).getPhase() == TaskState.Phase.FAILED
        && run.getTask(task).getCurrent().getResult().getUncheckedReadPathIdsCount() > 0;
  }

  /** Returns the independent {@code candidates} with a change that concerns the failed task. */
  private static BitSet findUnseenWriters(Run run, int failedTask, int[] candidates) {
    Set<Long> pathIds =
        Set.copyOf(run.getTask(failedTask).getCurrent().getResult().getUncheckedReadPathIdsList());
    BitSet writers = new BitSet();
    for (int candidate : candidates) {
      if (listChangedPaths(run, candidate).stream()
          .flatMap(path -> listMatchingIds(path).stream())
          .anyMatch(pathIds::contains)) {
        writers.set(candidate);
      }
    }
    if (!writers.isEmpty()) {
      writers.andNot(GraphChanges.findOrderedTasks(run.getGraph(), failedTask));
    }
    return writers;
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
        && run.getTask(task).getCurrent().getReadPathIdsList().equals(PathIds.UNKNOWN_READS);
  }

  /** Returns the succeeded {@code candidates} that have changed a path. */
  private static BitSet findWriters(Run run, IntStream candidates) {
    BitSet writers = new BitSet();
    candidates
        .filter(other -> hasSucceeded(run, other) && !listChangedPaths(run, other).isEmpty())
        .forEach(writers::set);
    return writers;
  }

  /** Each test creates the directories of its runner's logs, so those are left out. */
  static List<String> listChangedPaths(Run run, int task) {
    List<String> scratchGlobs =
        run.getGraph().getPlan().getSettings().getWorkspace().getScratchGlobsList();
    List<String> paths = new ArrayList<>();
    for (FileEntry change :
        run.getTask(task).getCurrent().getResult().getSaved().getBundle().getEntriesList()) {
      String path = change.getPath();
      if (!change.hasDirectory()
          || (change.getCreated()
              && scratchGlobs.stream().noneMatch(glob -> glob.startsWith(path + "/")))) {
        paths.add(path);
      }
    }
    return paths;
  }

  /** Returns the read path IDs that a change of {@code path} concerns. */
  private static List<Long> listMatchingIds(String path) {
    return List.of(
        PathIds.computePathId(path),
        PathIds.computeParentListingId(path),
        PathIds.UNKNOWN_READS.getFirst());
  }

  private static void addDependencies(Run run, int reader, BitSet writers, ClusterState cluster) {
    TaskGraph graph = run.getGraph();
    // These are the usual writers, and excluding them needs no walk of the graph.
    writers.clear(reader);
    graph.getTask(reader).getDependenciesList().forEach(writers::clear);
    if (writers.isEmpty()) {
      return;
    }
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
}
