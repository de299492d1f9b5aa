package dev.freezeframe.coordinator.control;

import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The workers and the run headers at one instant. Immutable.
 *
 * @param reachableWorkers workers that have a session and are renewing their lease
 * @param runs in order of submission
 * @param leavingWorkers workers that are about to exit
 * @param avoidedMachines why the scheduler avoids each of these machines
 * @param workersLowOnDiskSpace workers that have less than half of their headroom free
 */
public record ClusterView(
    Map<WorkerId, WorkerState> workers,
    Set<WorkerId> reachableWorkers,
    Set<MachineId> drainedMachines,
    List<RunHeader> runs,
    Set<WorkerId> leavingWorkers,
    Map<MachineId, String> avoidedMachines,
    Set<WorkerId> workersLowOnDiskSpace) {
  /** Describes a cluster in which every worker is in normal use. */
  public ClusterView(
      Map<WorkerId, WorkerState> workers,
      Set<WorkerId> reachableWorkers,
      Set<MachineId> drainedMachines,
      List<RunHeader> runs) {
    this(workers, reachableWorkers, drainedMachines, runs, Set.of(), Map.of(), Set.of());
  }

  public ClusterView withReachableWorkers(Set<WorkerId> reachable) {
    return new ClusterView(
        workers,
        reachable,
        drainedMachines,
        runs,
        leavingWorkers,
        avoidedMachines,
        workersLowOnDiskSpace);
  }
}
