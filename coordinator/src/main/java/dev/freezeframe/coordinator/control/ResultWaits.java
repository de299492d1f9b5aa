package dev.freezeframe.coordinator.control;

import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Postpones the verdicts of tasks while another run executes an identical task. A task waits at
 * most once, so tasks whose results cannot be reused do not execute in series. Debugging either run
 * ends the wait, and so does a timeout.
 */
final class ResultWaits {
  /** The other task may be far back in the queue of its run, or beyond its user's quota. */
  private static final Duration ASSIGNMENT_TIMEOUT = Duration.ofSeconds(1);

  /** The other execution may hang. A wait may last this long, or a multiple of a known duration. */
  private static final Duration MIN_RESULT_TIMEOUT = Duration.ofMinutes(2);

  private static final int RESULT_TIMEOUT_FACTOR = 3;

  private record RunTask(Run run, int task) {
    TaskState.Phase getPhase() {
      return run.getTask(task).getPhase();
    }
  }

  private static final class RunWaits {
    final BitSet waitingTasks = new BitSet();
    final BitSet startedTasks = new BitSet();

    /** The tasks of other runs that wait, by the task of this run that they wait for. */
    final Map<Integer, List<RunTask>> waitersByTask = new LinkedHashMap<>();
  }

  private final ClusterState cluster;
  private final ControlThread thread;
  private final Consumer<Run> endListener;
  private final Map<Run, RunWaits> waitsByRun = new HashMap<>();

  /** {@code endListener} gets the run of each task whose wait has ended. */
  ResultWaits(ClusterState cluster, ControlThread thread, Consumer<Run> endListener) {
    this.cluster = cluster;
    this.thread = thread;
    this.endListener = endListener;
  }

  boolean isWaiting(Run run, int task) {
    RunWaits waits = waitsByRun.get(run);
    return waits != null && waits.waitingTasks.get(task);
  }

  /** Returns whether {@code task} needs another verdict, once {@link #isWaiting} is false. */
  boolean tryBeginWait(Run run, int task, AttemptId identicalAttempt) {
    Optional<RunTask> execution =
        cluster
            .findRun(identicalAttempt.getRun())
            .filter(other -> other.getGraph().hasTask(identicalAttempt.getTask()))
            .map(other -> new RunTask(other, identicalAttempt.getTask()));
    RunTask waiter = new RunTask(run, task);
    if (execution.isEmpty() || !isUndisturbed(waiter) || getWaits(run).startedTasks.get(task)) {
      return false;
    }
    getWaits(run).startedTasks.set(task);
    RunTask awaited = execution.get();
    if (!isUndisturbed(awaited) || hasEnded(awaited)) {
      // It may have succeeded since the lookup.
      return awaited.getPhase() == TaskState.Phase.SUCCEEDED;
    }
    getWaits(run).waitingTasks.set(task);
    getWaits(awaited.run())
        .waitersByTask
        .computeIfAbsent(awaited.task(), _ -> new ArrayList<>())
        .add(waiter);
    if (awaited.getPhase() == TaskState.Phase.PENDING) {
      thread.schedule(ASSIGNMENT_TIMEOUT, () -> endWaitsUnlessAssigned(awaited));
    }
    thread.schedule(
        getResultTimeout(run.getGraph().getTask(task)), () -> endWaits(List.of(waiter)));
    return true;
  }

  private static Duration getResultTimeout(TaskPlan task) {
    long estimateMs = task.getIsDurationGuessed() ? 0 : task.getEstimatedDurationMs();
    return Duration.ofMillis(
        Math.max(MIN_RESULT_TIMEOUT.toMillis(), RESULT_TIMEOUT_FACTOR * estimateMs));
  }

  void onTaskChanged(Run run, int task, TaskState previous) {
    if (!waitsByRun.isEmpty() && previous.getPhase() != run.getTask(task).getPhase()) {
      endWaitsUnlessAssigned(new RunTask(run, task));
    }
  }

  void onHeaderChanged(Run run, RunHeader previous) {
    RunHeader header = run.getHeader();
    RunWaits waits = waitsByRun.get(run);
    if (waits == null
        || (header.getDirectiveVersion() == previous.getDirectiveVersion()
            && header.getState() == previous.getState())) {
      return;
    }
    waits.waitingTasks.clear();
    endListener.accept(run);
    waits.waitersByTask.values().forEach(this::endWaits);
    waits.waitersByTask.clear();
    if (RunStates.isFinished(header)) {
      waitsByRun.remove(run);
    }
  }

  private static boolean isUndisturbed(RunTask task) {
    RunHeader header = task.run().getHeader();
    return RunStates.isRunning(header)
        && !RunStates.hasBreakpoint(header, task.run().getGraph().getTaskName(task.task()));
  }

  private static boolean hasEnded(RunTask task) {
    return task.getPhase() != TaskState.Phase.PENDING
        && task.getPhase() != TaskState.Phase.ASSIGNED;
  }

  private void endWaitsUnlessAssigned(RunTask awaited) {
    RunWaits waits = waitsByRun.get(awaited.run());
    if (waits != null
        && waits.waitersByTask.containsKey(awaited.task())
        && awaited.getPhase() != TaskState.Phase.ASSIGNED) {
      endWaits(waits.waitersByTask.remove(awaited.task()));
    }
  }

  private void endWaits(List<RunTask> waiters) {
    for (RunTask waiter : waiters) {
      RunWaits waits = waitsByRun.get(waiter.run());
      if (waits != null && waits.waitingTasks.get(waiter.task())) {
        waits.waitingTasks.clear(waiter.task());
        endListener.accept(waiter.run());
      }
    }
  }

  private RunWaits getWaits(Run run) {
    return waitsByRun.computeIfAbsent(run, _ -> new RunWaits());
  }
}
