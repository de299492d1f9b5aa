package dev.freezeframe.coordinator.control;

import dev.freezeframe.coordinator.epoch.FreezeTiming;
import dev.freezeframe.coordinator.epoch.MissingTask;
import dev.freezeframe.coordinator.scheduler.SchedulingView;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * A run's replicated state together with what only the leader knows about it. Immutable.
 *
 * @param taskCounts the number of tasks in each phase
 * @param tasksWithDiagnostics tasks that have failed, or have an override, an extra retry or a
 *     suspended or unreaped attempt
 * @param missingTasks empty unless the run is partially frozen
 * @param unconfirmedWorkers workers that have not confirmed the current epoch and breakpoints
 * @param freezeTiming present if this leader completed the freeze of the current epoch
 * @param lostTasks assigned tasks whose worker has reported them lost, or has been fenced or
 *     restarted. Finding the latter visits every task, so the control thread leaves them out.
 */
public record RunReport(
    RunView run,
    Map<TaskState.Phase, Integer> taskCounts,
    List<Integer> tasksWithDiagnostics,
    List<MissingTask> missingTasks,
    List<WorkerId> unconfirmedWorkers,
    Optional<FreezeTiming> freezeTiming,
    SchedulingView scheduling,
    Set<Integer> lostTasks) {

  public RunReport(
      RunView run,
      Map<TaskState.Phase, Integer> taskCounts,
      List<Integer> tasksWithDiagnostics,
      List<MissingTask> missingTasks,
      List<WorkerId> unconfirmedWorkers,
      Optional<FreezeTiming> freezeTiming,
      SchedulingView scheduling) {
    this(
        run,
        taskCounts,
        tasksWithDiagnostics,
        missingTasks,
        unconfirmedWorkers,
        freezeTiming,
        scheduling,
        Set.of());
  }

  public RunReport withLostTasks(Set<Integer> tasks) {
    return new RunReport(
        run,
        taskCounts,
        tasksWithDiagnostics,
        missingTasks,
        unconfirmedWorkers,
        freezeTiming,
        scheduling,
        Set.copyOf(tasks));
  }

  /**
   * Returns the tasks whose unreaped attempt or unconfirmed suspension keeps the restart of {@code
   * epoch} pending. The restart is acknowledged when there are none.
   */
  public List<Integer> getUnreapedTasks(Epoch epoch) {
    return tasksWithDiagnostics.stream()
        .filter(
            task ->
                RunStates.isUnreapedThrough(run.tasks().get(task), epoch)
                    || isSuspensionUnconfirmed(task))
        .toList();
  }

  private boolean isSuspensionUnconfirmed(int task) {
    AttemptState attempt = run.tasks().get(task).getCurrent();
    return attempt.getSuspended()
        && !lostTasks.contains(task)
        && unconfirmedWorkers.contains(WorkerId.of(attempt.getWorker()));
  }
}
