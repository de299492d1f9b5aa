package dev.freezeframe.coordinator.state;

import dev.freezeframe.protocol.OutboundState;
import dev.freezeframe.protocol.TaskState;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Indexes of a run's tasks by phase, from which readiness and the end of the run follow. */
final class RunProgress {
  private TaskGraph graph;
  private final List<TaskState> tasks;
  private final Map<TaskState.Phase, Integer> counts = new EnumMap<>(TaskState.Phase.class);
  private int[] succeededDependencyCounts;
  private final BitSet unfinished = new BitSet();
  private final BitSet failed = new BitSet();

  /** Failed tasks, and the unfinished ones that wait for their outputs or messages. */
  private final BitSet blocked = new BitSet();

  RunProgress(TaskGraph graph, List<TaskState> tasks) {
    this.graph = graph;
    this.tasks = tasks;
    this.succeededDependencyCounts = new int[tasks.size()];
    for (TaskState.Phase phase :
        List.of(TaskState.Phase.ASSIGNED, TaskState.Phase.SUCCEEDED, TaskState.Phase.FAILED)) {
      counts.put(phase, 0);
    }
    counts.put(TaskState.Phase.PENDING, tasks.size());
    unfinished.set(0, tasks.size());
  }

  /** Adds the last task of {@code extended} as a pending one. */
  void appendTask(TaskGraph extended) {
    graph = extended;
    int task = graph.getTaskCount() - 1;
    if (task == succeededDependencyCounts.length) {
      succeededDependencyCounts = Arrays.copyOf(succeededDependencyCounts, 2 * task + 1);
    }
    for (int dependency : graph.getTask(task).getDependenciesList()) {
      if (tasks.get(dependency).getPhase() == TaskState.Phase.SUCCEEDED) {
        succeededDependencyCounts[task]++;
      }
      // The next search does not traverse the tasks that are known to be blocked.
      if (blocked.get(dependency)) {
        blocked.set(task);
      }
    }
    counts.merge(TaskState.Phase.PENDING, 1, Integer::sum);
    unfinished.set(task);
  }

  void changePhase(
      int task, TaskState.Phase from, TaskState.Phase to, IntConsumer onReadinessChanged) {
    if (from == TaskState.Phase.FAILED) {
      // A task that stays failed can lose its closed channels, which blocks their receivers.
      blocked.clear();
    }
    if (from == to) {
      return;
    }
    counts.merge(from, -1, Integer::sum);
    counts.merge(to, 1, Integer::sum);
    // The cache must equal what a replica restored from a snapshot would compute.
    if (!unfinished.get(task) || blocked.get(task)) {
      blocked.clear();
    }
    unfinished.set(task, to == TaskState.Phase.PENDING || to == TaskState.Phase.ASSIGNED);
    failed.set(task, to == TaskState.Phase.FAILED);
    if (from == TaskState.Phase.SUCCEEDED || to == TaskState.Phase.SUCCEEDED) {
      for (int dependent : graph.getDependents(task)) {
        boolean hadAllInputs = haveDependenciesSucceeded(dependent);
        succeededDependencyCounts[dependent] += to == TaskState.Phase.SUCCEEDED ? 1 : -1;
        if (hadAllInputs != haveDependenciesSucceeded(dependent)) {
          onReadinessChanged.accept(dependent);
        }
      }
    }
  }

  boolean haveDependenciesSucceeded(int task) {
    return succeededDependencyCounts[task] == graph.getDependencyCount(task);
  }

  int getCount(TaskState.Phase phase) {
    return counts.getOrDefault(phase, 0);
  }

  Map<TaskState.Phase, Integer> getCounts() {
    return Map.copyOf(counts);
  }

  boolean hasFailures() {
    return !failed.isEmpty();
  }

  boolean hasUnblockedTasks() {
    if (failed.isEmpty()) {
      return !unfinished.isEmpty();
    }
    BitSet unblocked = (BitSet) unfinished.clone();
    unblocked.andNot(getBlockedTasks());
    return !unblocked.isEmpty();
  }

  /** The caller must not modify the set. */
  BitSet getBlockedTasks() {
    Reachability.addReachableTasks(failed.stream(), this::getWaitingSuccessors, blocked);
    return blocked;
  }

  private IntStream getWaitingSuccessors(int task) {
    return IntStream.concat(Arrays.stream(graph.getDependents(task)), getOpenReceivers(task))
        .filter(unfinished::get);
  }

  private IntStream getOpenReceivers(int sender) {
    Set<Integer> receivers = new LinkedHashSet<>(graph.getTask(sender).getReceiversList());
    for (OutboundState channel :
        tasks.get(sender).getCurrent().getResult().getEndpoint().getOutboundList()) {
      if (channel.getClosed() && TaskStates.isReadable(channel)) {
        receivers.remove(channel.getReceiver());
      }
    }
    return receivers.stream().mapToInt(Integer::intValue);
  }
}
