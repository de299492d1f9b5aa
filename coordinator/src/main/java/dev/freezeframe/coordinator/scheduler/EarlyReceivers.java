package dev.freezeframe.coordinator.scheduler;

import dev.freezeframe.coordinator.state.Reachability;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.PhaseTimes;
import dev.freezeframe.protocol.TaskState;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Finds the receivers of one run that are early relative to a rerun upstream.
 *
 * <p>A task's <em>offset</em> is the longest chain of execution times among its ancestors, so it is
 * the task's start on an idle cluster. A receiver's timeouts may rely on its offset being larger
 * than that of a task upstream. If only that task runs again, the receiver is early until the
 * difference has passed since the new start. A rerun that may in turn wait for the receiver does
 * not count, because holding the receiver could block or repeat it without end.
 */
public final class EarlyReceivers {
  /** Bounds the dispatch and the commit of an attempt, which its worker does not measure. */
  private static final long MAX_UNMEASURED_MS = 5000;

  /** A running time that is further behind a recorded one shows that the clock was set back. */
  private static final long CLOCK_TOLERANCE_MS = 1000;

  /** {@code lagMs} is the start of the task's current attempt minus its offset. */
  private record Rerun(int task, long lagMs) {}

  private final Run run;
  private final WaitGraph waitGraph;

  public EarlyReceivers(Run run) {
    this.run = run;
    this.waitGraph = new WaitGraph(run);
  }

  /**
   * Returns the early receivers at the wall-clock time {@code logTimeMs}. A step of that clock,
   * which a new leader cannot always detect, must not extend a hold.
   */
  public BitSet findReceivers(long logTimeMs, IntPredicate isDeferred) {
    BitSet early = new BitSet();
    long nowMs = RunStates.getRunningTimeMs(run.getHeader(), logTimeMs);
    if (run.getHeader().getSupersessionCount() == 0
        || logTimeMs + CLOCK_TOLERANCE_MS < run.getHeader().getTransitionTimeMs()
        || listTasks().noneMatch(this::isUnfinishedDependentReceiver)) {
      return early;
    }
    long[] offsetsMs = computeOffsetsMs(nowMs);
    BitSet visited = new BitSet();
    // The largest lag reaches each task first.
    for (Rerun rerun : listReruns(nowMs, offsetsMs, isDeferred)) {
      int component = waitGraph.getComponent(rerun.task());
      Reachability.addReachableTasks(
          IntStream.of(rerun.task()),
          task -> {
            listReceivers(task)
                .filter(_ -> run.getTask(task).getPhase() != TaskState.Phase.SUCCEEDED)
                .filter(receiver -> waitGraph.getComponent(receiver) != component)
                .filter(this::isUnfinishedDependentReceiver)
                .filter(receiver -> offsetsMs[receiver] + rerun.lagMs() > nowMs)
                .forEach(early::set);
            return IntStream.concat(
                Arrays.stream(run.getGraph().getDependents(task)), listReceivers(task));
          },
          visited);
    }
    return early;
  }

  /** Returns whether {@code task} may wait for a task that in turn waits for it. */
  public boolean isOnCycle(int task) {
    return waitGraph.isOnCycle(task);
  }

  private List<Rerun> listReruns(long nowMs, long[] offsetsMs, IntPredicate isDeferred) {
    return listTasks()
        .filter(task -> run.getTask(task).getEarlierCount() > 0)
        .filter(
            task ->
                run.getTask(task).getCurrent().hasWorker()
                    || (run.isReady(task) && !isDeferred.test(task)))
        .filter(
            task ->
                run.getTask(task).getCurrent().getAssignedAtRunningTimeMs()
                    <= nowMs + CLOCK_TOLERANCE_MS)
        .mapToObj(
            task -> {
              AttemptState attempt = run.getTask(task).getCurrent();
              long startMs = attempt.hasWorker() ? attempt.getAssignedAtRunningTimeMs() : nowMs;
              return new Rerun(task, startMs - offsetsMs[task]);
            })
        .sorted(Comparator.comparingLong(Rerun::lagMs).reversed())
        .toList();
  }

  /** An unfinished ancestor counts with its time so far, so the result is known before a start. */
  private long[] computeOffsetsMs(long nowMs) {
    TaskGraph graph = run.getGraph();
    long[] offsetsMs = new long[graph.getTaskCount()];
    graph
        .sortTopologically(listTasks())
        .forEachOrdered(
            task -> {
              long endMs = offsetsMs[task] + getExecutionMs(task, nowMs);
              for (int dependent : graph.getDependents(task)) {
                offsetsMs[dependent] = Math.max(offsetsMs[dependent], endMs);
              }
            });
    return offsetsMs;
  }

  private long getExecutionMs(int task, long nowMs) {
    AttemptState attempt = TaskStates.getLatestAttempt(run.getTask(task));
    long endMs = attempt.hasEndedAtRunningTimeMs() ? attempt.getEndedAtRunningTimeMs() : nowMs;
    long maxMs =
        attempt.hasResult()
            ? getMeasuredMs(attempt.getResult()) + MAX_UNMEASURED_MS
            : Long.MAX_VALUE;
    return attempt.hasWorker()
        ? Math.clamp(endMs - attempt.getAssignedAtRunningTimeMs(), 0, maxMs)
        : 0;
  }

  /** Returns the time that the attempt's worker has measured with its monotonic clock. */
  private static long getMeasuredMs(AttemptResult result) {
    PhaseTimes phases = result.getPhaseTimes();
    return phases.getInputMs()
        + phases.getSlotWaitMs()
        + result.getElapsedMs()
        + phases.getSaveMs();
  }

  private boolean isUnfinishedDependentReceiver(int task) {
    TaskState.Phase phase = run.getTask(task).getPhase();
    return (phase == TaskState.Phase.PENDING || phase == TaskState.Phase.ASSIGNED)
        && run.getGraph().getDependencyCount(task) > 0
        && waitGraph.isReceiver(task);
  }

  private IntStream listTasks() {
    return IntStream.range(0, run.getGraph().getTaskCount());
  }

  private IntStream listReceivers(int task) {
    return run.getGraph().getTask(task).getReceiversList().stream().mapToInt(Integer::intValue);
  }
}
