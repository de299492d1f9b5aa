package dev.freezeframe.coordinator.http.documents;

import dev.freezeframe.api.cluster.DrainStatus;
import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.storage.maintenance.BundleReference;
import dev.freezeframe.coordinator.storage.maintenance.UnrecordedLog;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the attempts, held sandboxes and bundles that still depend on one machine. */
public record DrainProgress(MachineId machine, ClusterView cluster) {
  public DrainStatus describeDrain(List<RunView> runs, boolean hostsLeader) {
    List<DrainStatus.LiveTask> tasks = runs.stream().flatMap(this::listLiveTasks).toList();
    int bundleCount = 0;
    List<String> bundleRuns = new ArrayList<>();
    for (RunView run : runs) {
      int runBundleCount = countBundles(run);
      bundleCount += runBundleCount;
      if (runBundleCount > 0) {
        bundleRuns.add(run.header().getId());
      }
    }
    DrainStatus.State state = DrainStatus.State.ACTIVE;
    if (cluster.drainedMachines().contains(machine)) {
      state =
          tasks.isEmpty() && bundleCount == 0 && !hostsLeader
              ? DrainStatus.State.DRAINED
              : DrainStatus.State.DRAINING;
    }
    return new DrainStatus(machine.value(), state, tasks, bundleCount, bundleRuns, hostsLeader);
  }

  private int countBundles(RunView run) {
    List<UnrecordedLog> logs = UnrecordedLog.listLogs(run, cluster);
    logs.removeIf(log -> !isOnMachine(log.writer()));
    return BundleReference.listBundles(run, this::needsMove).size() + logs.size();
  }

  private Stream<DrainStatus.LiveTask> listLiveTasks(RunView run) {
    return IntStream.range(0, run.tasks().size())
        .filter(task -> mayDependOnMachine(run, run.tasks().get(task)))
        .mapToObj(
            task -> {
              AttemptState attempt = run.tasks().get(task).getCurrent();
              return new DrainStatus.LiveTask(
                  run.header().getId(),
                  run.graph().getTaskName(task),
                  attempt.getNumber(),
                  attempt.getWorker().getWorker());
            });
  }

  /** The part of a cut whose worker is lost has only a backup left, which can be on any machine. */
  private boolean mayDependOnMachine(RunView run, TaskState state) {
    Incarnation worker = state.getCurrent().getWorker();
    if (state.getPhase() != TaskState.Phase.ASSIGNED) {
      return state.getCurrent().getSandboxRetained() && isOnMachine(worker);
    }
    return isOnMachine(worker) || (RunStates.isPaused(run.header()) && !isReachable(worker));
  }

  private boolean isReachable(Incarnation incarnation) {
    WorkerState worker = cluster.workers().get(WorkerId.of(incarnation));
    return worker != null
        && worker.getRegistration().getIncarnation().equals(incarnation)
        && cluster.reachableWorkers().contains(WorkerId.of(incarnation));
  }

  /** Repair removes a drained holder only once two intact copies elsewhere are reachable. */
  private boolean needsMove(SavedBundle saved) {
    return saved.getHoldersList().stream().anyMatch(this::isOnMachine);
  }

  private boolean isOnMachine(Incarnation incarnation) {
    WorkerState worker = cluster.workers().get(WorkerId.of(incarnation));
    return worker != null && MachineId.of(worker.getRegistration().getAddress()).equals(machine);
  }
}
