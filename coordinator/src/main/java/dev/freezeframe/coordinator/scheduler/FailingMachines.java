package dev.freezeframe.coordinator.scheduler;

import com.google.common.collect.Comparators;
import dev.freezeframe.protocol.MachineId;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/**
 * Avoids a machine on which a worker has lost an attempt to its own error, since the workers of a
 * machine usually share a disk, and one that fails tasks that other machines pass. The avoidance
 * doubles each time, until an attempt succeeds there.
 */
final class FailingMachines {
  private static final Duration FIRST_AVOIDANCE = Duration.ofMinutes(1);
  private static final Duration MAX_AVOIDANCE = Duration.ofMinutes(16);

  /** Fewer failures without a success between them are common with flaky tasks. */
  private static final int MIN_FAILURE_COUNT = 3;

  /** What has happened on one machine since its last success. */
  private static final class History {
    Duration nextAvoidance = FIRST_AVOIDANCE;
    int failureCount;

    /** The failed tasks that have then succeeded on another machine. */
    int refutedFailureCount;
  }

  private final WorkerPool workers;
  private final RunSchedule.Timers timers;
  private final Map<MachineId, History> histories = new HashMap<>();
  private final Map<MachineId, String> avoidanceReasons = new HashMap<>();

  FailingMachines(WorkerPool workers, RunSchedule.Timers timers) {
    this.workers = workers;
    this.timers = timers;
  }

  void recordWorkerFailure(MachineId machine) {
    avoidMachine(machine, "an attempt was lost to an error of its machine");
  }

  /** Records a failure for which the task itself may be at fault. */
  void recordTaskFailure(MachineId machine) {
    getHistory(machine).failureCount++;
    avoidIfBroken(machine);
  }

  /** Records that a task has succeeded elsewhere after it had failed on {@code machine}. */
  void recordRefutedFailure(MachineId machine) {
    History history = getHistory(machine);
    history.refutedFailureCount = Math.min(history.refutedFailureCount + 1, history.failureCount);
    avoidIfBroken(machine);
  }

  void recordSuccess(MachineId machine) {
    histories.remove(machine);
  }

  /** Returns whether the machine's latest tasks have all failed, through whichever fault. */
  boolean isSuspect(MachineId machine) {
    History history = histories.get(machine);
    return history != null && history.failureCount >= MIN_FAILURE_COUNT;
  }

  Map<MachineId, String> getAvoidanceReasons() {
    return Collections.unmodifiableMap(avoidanceReasons);
  }

  /** If half of the machines seem broken, the tasks are more probably flaky. */
  private void avoidIfBroken(MachineId machine) {
    if (getHistory(machine).refutedFailureCount >= MIN_FAILURE_COUNT
        && 2 * (avoidanceReasons.size() + 1) <= workers.getMachineCount()) {
      avoidMachine(machine, "its machine fails tasks that succeed on others");
    }
  }

  private void avoidMachine(MachineId machine, String reason) {
    if (avoidanceReasons.putIfAbsent(machine, reason) != null) {
      return;
    }
    History history = getHistory(machine);
    workers.setMachineFailing(machine, true);
    timers.schedule(
        history.nextAvoidance,
        () -> {
          avoidanceReasons.remove(machine);
          workers.setMachineFailing(machine, false);
        });
    history.nextAvoidance = Comparators.min(history.nextAvoidance.multipliedBy(2), MAX_AVOIDANCE);
  }

  private History getHistory(MachineId machine) {
    return histories.computeIfAbsent(machine, _ -> new History());
  }
}
