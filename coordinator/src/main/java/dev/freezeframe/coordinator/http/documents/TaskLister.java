package dev.freezeframe.coordinator.http.documents;

import dev.freezeframe.api.task.TaskInfo;
import dev.freezeframe.api.task.TaskList;
import dev.freezeframe.api.task.TaskNeighbors;
import dev.freezeframe.api.task.TaskQuery;
import dev.freezeframe.api.task.TaskStatus;
import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.coordinator.control.RunReport;
import dev.freezeframe.coordinator.inspection.TaskStatuses;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.TaskGlob;
import dev.freezeframe.protocol.TaskState;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Answers queries over the tasks of one run at one instant. */
public final class TaskLister {

  private final RunView run;
  private final TaskStatuses statuses;
  private final WaitExplainer waits;
  private final long runningTimeMs;

  public TaskLister(RunReport report, ClusterView cluster, long wallTimeMs) {
    this.run = report.run();
    this.statuses = new TaskStatuses(report);
    this.waits = new WaitExplainer(report, cluster);
    this.runningTimeMs = RunStates.getRunningTimeMs(run.header(), wallTimeMs);
  }

  public TaskList listTasks(TaskQuery query) {
    String glob = query.glob();
    // Only the tasks on the page are described, since explaining a wait costs more than sorting.
    int[] matches =
        IntStream.range(0, run.tasks().size())
            .filter(task -> query.state() == null || statuses.getStatus(task) == query.state())
            .filter(task -> glob == null || TaskGlob.matches(glob, run.graph().getTaskName(task)))
            .filter(
                task ->
                    query.waitingOn() == null
                        || describeTask(task).waitingOn() == query.waitingOn())
            .toArray();
    int pageEnd = (int) Math.min(matches.length, (long) query.offset() + query.limit());
    Stream<Integer> sorted =
        switch (query.sort()) {
          case INDEX -> Arrays.stream(matches).boxed();
          case NAME -> selectFirstTasks(matches, run.graph()::getTaskName, pageEnd);
          case ELAPSED -> selectFirstTasks(matches, task -> -getElapsedMs(task), pageEnd);
        };
    return new TaskList(
        run.header().getEpoch(),
        matches.length,
        sorted.skip(query.offset()).limit(query.limit()).map(this::describeTask).toList());
  }

  /** Returns the {@code count} tasks with the least keys, in order of key and then of index. */
  private static <K extends Comparable<K>> Stream<Integer> selectFirstTasks(
      int[] tasks, IntFunction<K> getKey, int count) {
    record Entry<K>(K key, int task) {}
    Comparator<Entry<K>> order =
        Comparator.<Entry<K>, K>comparing(Entry::key).thenComparingInt(Entry::task);
    PriorityQueue<Entry<K>> selected = new PriorityQueue<>(order.reversed());
    for (int task : tasks) {
      Entry<K> entry = new Entry<>(getKey.apply(task), task);
      if (selected.size() < count) {
        selected.add(entry);
      } else if (count > 0 && order.compare(entry, selected.element()) < 0) {
        selected.remove();
        selected.add(entry);
      }
    }
    return selected.stream().sorted(order).map(Entry::task);
  }

  /** Applies {@code offset} and {@code limit} to each of the four lists. */
  public TaskNeighbors listNeighbors(String taskName, int offset, int limit) {
    TaskGraph graph = run.graph();
    int task = graph.getTaskIndex(taskName);
    return new TaskNeighbors(
        describeTask(task),
        listNeighborPage(graph.getTask(task).getDependenciesList(), offset, limit),
        listNeighborPage(IntStream.of(graph.getDependents(task)).boxed().toList(), offset, limit),
        listNeighborPage(IntStream.of(graph.getSenders(task)).boxed().toList(), offset, limit),
        listNeighborPage(graph.getTask(task).getReceiversList(), offset, limit));
  }

  /** Puts succeeded tasks last, so the one unfinished input among 17,000 is on the first page. */
  private TaskList listNeighborPage(List<Integer> tasks, int offset, int limit) {
    return new TaskList(
        run.header().getEpoch(),
        tasks.size(),
        tasks.stream()
            .sorted(Comparator.comparing(task -> statuses.getStatus(task) == TaskStatus.SUCCEEDED))
            .skip(offset)
            .limit(limit)
            .map(this::describeTask)
            .toList());
  }

  private TaskInfo describeTask(int task) {
    AttemptState attempt = run.tasks().get(task).getCurrent();
    Optional<WaitExplainer.Wait> wait = waits.explainWait(task);
    return new TaskInfo(
        run.graph().getTaskName(task),
        attempt.getNumber(),
        statuses.getStatus(task),
        attempt.hasWorker() ? attempt.getWorker().getWorker() : null,
        getElapsedMs(task),
        wait.map(WaitExplainer.Wait::reason).orElse(null),
        wait.map(WaitExplainer.Wait::detail).orElse(null),
        isStopped(run.tasks().get(task))
            ? run.tasks().get(task).getEarlierList().getLast().getNumber()
            : null,
        LateAttemptLister.listLateAttempts(run.tasks().get(task)));
  }

  private boolean isStopped(TaskState state) {
    return RunStates.isFinished(run.header())
        && !TaskStates.hasStarted(state)
        && state.getEarlierCount() > 0
        && state.getEarlierList().getLast().getSupersessionCause()
            == AttemptState.SupersessionCause.RUN_ENDED;
  }

  private long getElapsedMs(int task) {
    AttemptState attempt = run.tasks().get(task).getCurrent();
    if (attempt.hasResult()) {
      return attempt.getResult().getElapsedMs();
    }
    return attempt.hasWorker()
        ? Math.max(0, runningTimeMs - attempt.getAssignedAtRunningTimeMs())
        : 0;
  }
}
