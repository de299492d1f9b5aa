package dev.freezeframe.coordinator.applier;

import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.RestartCommand;
import dev.freezeframe.protocol.Termination;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;

/** Estimates how long a record takes to apply. The estimate never changes the record's effect. */
public final class RecordCosts {
  /** Reading a task takes a fraction of the time that superseding it does. */
  private static final int READS_PER_CHANGE = 8;

  private RecordCosts() {}

  /** Returns whether {@code record} may take longer than changing {@code maxTaskCount} tasks. */
  public static boolean isExpensive(Run run, LogRecord record, int maxTaskCount) {
    TaskGraph graph = run.getGraph();
    return switch (record.getKindCase()) {
      case EPOCH_COMMAND ->
          record.getEpochCommand().hasRestart()
              && isExpensive(run, record.getEpochCommand().getRestart(), maxTaskCount);
      case ARTIFACTS_LOST ->
          hasMoreDescendants(graph, List.of(record.getArtifactsLost().getTask()), maxTaskCount);
      case OUTPUTS_CONFIRMED_SUPERSESSION_COUNT -> isFullScanExpensive(graph, maxTaskCount);
      default -> false;
    };
  }

  /**
   * Returns whether {@code record} may end a run that has more than {@code maxTaskCount} live
   * attempts, and reads none of them afterwards.
   */
  public static boolean mayEndRunInSteps(Run run, LogRecord record, int maxTaskCount) {
    Termination.Cause cause = record.getAttemptFinished().getResult().getTermination().getCause();
    return (record.hasRunCancelled() || cause != Termination.Cause.SUCCESS)
        && run.getLiveAttemptCount() > maxTaskCount;
  }

  /** See {@link #isExpensive(Run, LogRecord, int)}. */
  public static boolean isExpensive(Run run, RestartCommand restart, int maxTaskCount) {
    boolean scansAllTasks = restart.hasAddedInputs() || RunStates.isFinished(run.getHeader());
    if (scansAllTasks && isFullScanExpensive(run.getGraph(), maxTaskCount)) {
      return true;
    }
    List<Integer> restartedTasks = RestartManager.listRestartedTasks(restart);
    if (restart.getSources().getReadersCount() + restartedTasks.size() > maxTaskCount) {
      return true;
    }
    List<Integer> roots = new ArrayList<>(restart.getSources().getReadersList());
    roots.addAll(restartedTasks);
    return hasMoreDescendants(run.getGraph(), roots, maxTaskCount);
  }

  private static boolean isFullScanExpensive(TaskGraph graph, int maxTaskCount) {
    return graph.getTaskCount() / READS_PER_CHANGE > maxTaskCount;
  }

  /** Stops at the limit. Receivers do not count, since a live task is announced in any case. */
  private static boolean hasMoreDescendants(
      TaskGraph graph, List<Integer> roots, int maxTaskCount) {
    Deque<Integer> frontier = new ArrayDeque<>();
    // The applier refuses a record that names an unknown task.
    roots.stream().filter(graph::hasTask).forEach(frontier::add);
    BitSet visited = new BitSet();
    int descendantCount = 0;
    while (!frontier.isEmpty() && descendantCount <= maxTaskCount) {
      int task = frontier.pop();
      if (graph.getDependentCount(task) > maxTaskCount) {
        return true;
      }
      for (int dependent : graph.getDependents(task)) {
        if (!visited.get(dependent)) {
          visited.set(dependent);
          frontier.push(dependent);
          descendantCount++;
        }
      }
    }
    return descendantCount > maxTaskCount;
  }
}
