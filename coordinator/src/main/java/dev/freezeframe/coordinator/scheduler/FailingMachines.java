package dev.freezeframe.coordinator.scheduler;

import com.google.common.collect.Comparators;
import dev.freezeframe.protocol.MachineId;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Avoids a machine on which a worker has lost an attempt to its own error, since the workers of a
 * machine usually share a disk. The avoidance doubles each time, until an attempt succeeds there.
 */
final class FailingMachines {
  private static final Duration FIRST_AVOIDANCE = Duration.ofMinutes(1);
  private static final Duration MAX_AVOIDANCE = Duration.ofMinutes(16);

  private final WorkerPool workers;
  private final RunSchedule.Timers timers;
  private final Map<MachineId, Duration> nextAvoidances = new HashMap<>();

  FailingMachines(WorkerPool workers, RunSchedule.Timers timers) {
    this.workers = workers;
    this.timers = timers;
  }

  void recordFailure(MachineId machine) {
    if (workers.setMachineFailing(machine, true)) {
      Duration avoidance = nextAvoidances.getOrDefault(machine, FIRST_AVOIDANCE);
      nextAvoidances.put(machine, Comparators.min(avoidance.multipliedBy(2), MAX_AVOIDANCE));
      timers.schedule(avoidance, () -> workers.setMachineFailing(machine, false));
    }
  }

  void recordSuccess(MachineId machine) {
    nextAvoidances.remove(machine);
  }
}
