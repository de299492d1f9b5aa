package dev.freezeframe.coordinator.scheduler;

import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.Termination;
import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Judges machines by the results of their attempts. Nothing of it is replicated, so a new leader
 * begins with all machines in use.
 */
final class MachineHealth {
  private static final long MIN_FAILED_WORKER_BACKOFF_MS = 250;
  private static final int MAX_BACKOFF_DOUBLINGS = 5;

  final RetryPlacement retries;
  final SlowMachines slowMachines;

  private final WorkerPool workers;
  private final RunSchedule.Timers timers;
  private final FailingMachines failingMachines;

  MachineHealth(WorkerPool workers, RunSchedule.Timers timers) {
    this.workers = workers;
    this.timers = timers;
    this.failingMachines = new FailingMachines(workers, timers);
    this.slowMachines = new SlowMachines(workers, timers);
    this.retries = new RetryPlacement(workers, failingMachines, slowMachines, timers);
  }

  /** Records the result of the attempt of {@code state} on {@code worker}. */
  void recordResult(TaskState state, WorkerId worker, AttemptResult result) {
    MachineId machine = workers.getMachine(worker);
    Termination termination = result.getTermination();
    if (termination.getCause() == Termination.Cause.SUCCESS) {
      failingMachines.recordSuccess(machine);
      // The save time of an early start includes its wait for the producers.
      if (state.getCurrent().getUncommittedInputsCount() == 0) {
        recordSave(machine, result);
      }
      for (WorkerId failedWorker : EarlierAttempts.listFailedWorkers(state)) {
        failingMachines.recordRefutedFailure(workers.getMachine(failedWorker));
      }
    } else if (termination.getWorkerFailed() && !termination.getHostChanged()) {
      failingMachines.recordWorkerFailure(machine);
      // Without a delay, a brief fault would use up the task's retries.
      long backoffMs =
          MIN_FAILED_WORKER_BACKOFF_MS
              << Math.min(state.getLostAttemptCount(), MAX_BACKOFF_DOUBLINGS);
      workers.changeBackoffCount(worker, 1);
      timers.schedule(Duration.ofMillis(backoffMs), () -> workers.changeBackoffCount(worker, -1));
    } else if (EarlierAttempts.isTaskFailure(termination)) {
      failingMachines.recordTaskFailure(machine);
    }
  }

  private void recordSave(MachineId producer, AttemptResult result) {
    slowMachines.recordSave(
        producer,
        result.getSaved().getHoldersList().stream()
            .map(holder -> workers.getMachine(WorkerId.of(holder)))
            .filter(machine -> !machine.equals(producer))
            .findFirst(),
        InputLocality.sumFileBytes(result.getSaved().getBundle().getEntriesList()),
        result.getPhaseTimes().getSaveMs());
  }

  /** Returns why each avoided machine is avoided. */
  Map<MachineId, String> describeAvoidedMachines() {
    Map<MachineId, String> reasons = new HashMap<>(slowMachines.getReasons());
    reasons.putAll(failingMachines.getAvoidanceReasons());
    return reasons;
  }
}
