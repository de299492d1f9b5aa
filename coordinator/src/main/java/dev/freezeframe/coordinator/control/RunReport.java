package dev.freezeframe.coordinator.control;

import dev.freezeframe.coordinator.epoch.FreezeStatus;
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
 * @param unconfirmedWorkers workers that have not confirmed the current epoch and breakpoints
 * @param resumeTimeMs the wall time at which this leader will end a timed pause
 */
public record RunReport(
    RunView run,
    Map<TaskState.Phase, Integer> taskCounts,
    List<Integer> tasksWithDiagnostics,
    List<WorkerId> unconfirmedWorkers,
    SchedulingView scheduling,
    FreezeStatus freeze,
    Optional<Long> resumeTimeMs) {
  public List<MissingTask> missingTasks() {
    return freeze.missingTasks();
  }

  public Set<Integer> lostTasks() {
    return freeze.lostTasks();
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
    WorkerId worker = WorkerId.of(attempt.getWorker());
    return attempt.getSuspended()
        && !lostTasks().contains(task)
        && unconfirmedWorkers.contains(worker)
        && freeze.unreachableWorkers().stream()
            .noneMatch(
                unreachable -> unreachable.isFenced() && unreachable.worker().equals(worker));
  }
}
