package dev.freezeframe.coordinator.scheduler;

import dev.freezeframe.coordinator.state.Proposals;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.StateListener;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskState;

/**
 * Stops a run that is resumed while a task that failed under a step has not been restarted. The
 * resume itself cannot do that, because release 0.1.0 applies the same record and lets the run go
 * on.
 */
public final class DeferredFailureStop implements StateListener {
  private final Proposals proposals;
  private final ControlThread thread;

  public DeferredFailureStop(Proposals proposals, ControlThread thread) {
    this.proposals = proposals;
    this.thread = thread;
  }

  @Override
  public void onRunAdded(Run run) {
    if (run.getHeader().getFailedStepTasksCount() > 0) {
      // The record that is being applied may still restart the task or finish the run.
      thread.execute(() -> stopIfStillFailed(run));
    }
  }

  @Override
  public void onHeaderChanged(Run run, RunHeader previous) {
    if (previous.getEpoch() != run.getHeader().getEpoch()) {
      onRunAdded(run);
    }
  }

  private void stopIfStillFailed(Run run) {
    RunHeader header = run.getHeader();
    if (RunStates.isRunning(header)
        && header.getFailedStepTasksList().stream()
            .anyMatch(task -> run.getTask(task).getPhase() == TaskState.Phase.FAILED)) {
      proposals.propose(
          LogRecord.newBuilder().setRun(run.getId()).setRunStoppedEpoch(header.getEpoch()));
    }
  }
}
