package dev.freezeframe.coordinator.applier;

import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.GraphChanges;
import dev.freezeframe.coordinator.state.ReleasedRule;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.protocol.AddedInputs;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.FailurePolicy;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.Termination;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Orders independent tasks that write one path, as tests do with a coverage file. Each has its own
 * view of the files, so otherwise all versions but one would be dropped.
 */
public final class WriteConflicts {
  private static final Logger LOGGER = LoggerFactory.getLogger(WriteConflicts.class);

  private WriteConflicts() {}

  /**
   * Makes {@code task}, which has just succeeded, depend on the writers that preceded it. Its
   * result becomes stale, so it executes again only if it has observed something that they changed.
   */
  public static void orderAfterOtherWriters(Run run, int task, ClusterState cluster) {
    BitSet writers =
        cluster.followsRule(ReleasedRule.ONLY_EQUAL_PATHS_CONFLICT)
            ? run.findOtherWriters(task)
            : run.findOverlappingWriters(task);
    if (writers.isEmpty()) {
      return;
    }
    TaskGraph graph = run.getGraph();
    InferredOrder.removeSequentialWriters(run, task, writers);
    retainUnorderedWriters(writers, task, graph);
    if (!writers.isEmpty()) {
      LOGGER
          .atInfo()
          .addKeyValue("run", run.getId())
          .addKeyValue("task", graph.getTaskName(task))
          .addKeyValue("writer", graph.getTaskName(writers.nextSetBit(0)))
          .log("ordering a task after another writer of its outputs");
      Supersession.invalidateView(run, task, cluster);
      run.replaceGraph(
          GraphChanges.addEarlierWriters(graph, task, writers.stream().boxed().toList()));
    }
  }

  /**
   * Executes each failed task again that has not seen the other writers of its files, since no task
   * may follow it instead. Call it once no other task can make progress, so that one rerun
   * suffices.
   */
  static void repeatFailedWriters(Run run, ClusterState cluster) {
    if (cluster.followsRule(ReleasedRule.ONLY_EQUAL_PATHS_CONFLICT)
        || !run.getHeader().getOrdersConflictingWrites()
        // The sandbox of the failure is what that policy is for.
        || run.getHeader().getFailurePolicy() == FailurePolicy.FAILURE_POLICY_HOLD) {
      return;
    }
    IntPredicate hasFailed = task -> run.getTask(task).getPhase() == TaskState.Phase.FAILED;
    for (int task : run.getTasksWithDiagnostics().filter(hasFailed).toArray()) {
      BitSet writers = new BitSet();
      run.findOverlappingWriters(task).stream()
          .filter(writer -> run.getTask(writer).getPhase() == TaskState.Phase.SUCCEEDED)
          .forEach(writers::set);
      if (!writers.isEmpty()) {
        retainUnorderedWriters(writers, task, run.getGraph());
      }
      if (!writers.isEmpty()) {
        Supersession.supersedeWithConsumers(
            run,
            List.of(task),
            AttemptState.SupersessionCause.FAILED_BEFORE_OTHER_WRITERS,
            cluster);
        Supersession.invalidateView(run, task, cluster);
        run.replaceGraph(
            GraphChanges.addEarlierWriters(
                run.getGraph(), task, writers.stream().boxed().toList()));
      }
    }
  }

  /** Returns {@code result}, or its files with the failure that its attempt only repeats. */
  static AttemptResult keepRepeatedFailure(TaskState state, AttemptResult result) {
    if (state.getEarlierCount() == 0
        || result.getTermination().getCause() != Termination.Cause.SUCCESS) {
      return result;
    }
    return state.getEarlierList().reversed().stream()
        .dropWhile(WriteConflicts::wasInterrupted)
        .findFirst()
        .filter(
            attempt ->
                attempt.getSupersessionCause()
                    == AttemptState.SupersessionCause.FAILED_BEFORE_OTHER_WRITERS)
        .map(
            failed -> {
              Termination termination = failed.getResult().getTermination();
              String message =
                  "attempt %d %s, although it passed when it was repeated after the other writers of its files"
                      .formatted(failed.getNumber(), termination.getMessage());
              return result.toBuilder()
                  .setTermination(termination.toBuilder().setMessage(message))
                  .clearPurity()
                  .build();
            })
        .orElse(result);
  }

  private static boolean wasInterrupted(AttemptState attempt) {
    return attempt.getSupersessionCause() == AttemptState.SupersessionCause.WORKER_LOST
        || attempt.getSupersessionCause() == AttemptState.SupersessionCause.RETRIED;
  }

  private static void retainUnorderedWriters(BitSet writers, int task, TaskGraph graph) {
    writers.andNot(graph.findAncestors(IntStream.of(task)));
    writers.andNot(graph.findDownstreamTasks(task));
    // Depending on the last of a chain is enough, and keeps the number of edges linear.
    writers.andNot(graph.findAncestors(writers.stream()));
  }

  /**
   * Revokes the order of writers downstream of {@code task} if {@code added} would otherwise close
   * a cycle. That order was arbitrary, and the writers get another one when they succeed again. The
   * caller must have superseded {@code task} or invalidated its view.
   */
  public static void revokeOpposingOrder(Run run, int task, AddedInputs added) {
    TaskGraph graph = run.getGraph();
    BitSet downstream = graph.findDownstreamTasks(task);
    if (added.getDependenciesList().stream().anyMatch(downstream::get)) {
      run.replaceGraph(GraphChanges.removeEarlierWriters(graph, downstream));
    }
  }
}
