package dev.freezeframe.coordinator.blocking;

import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.control.RunReport;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Prepares the reports that clients see, away from the control thread. */
public final class RunReports {
  private static final Duration RECHECK_INTERVAL = Duration.ofMillis(250);

  private RunReports() {}

  public static RunReport readReport(CoordinatorService service, String run)
      throws InterruptedException {
    return completeReport(service, Futures.await(service.getReport(run)));
  }

  /** Applies {@link #awaitFreezeCommit}, and adds the lost tasks. */
  public static RunReport completeReport(CoordinatorService service, RunReport first)
      throws InterruptedException {
    RunReport report = awaitFreezeCommit(service, first);
    RunHeader header = report.run().header();
    if (RunStates.isRunning(header) || RunStates.isFinished(header)) {
      return report;
    }
    Map<WorkerId, WorkerState> workers = Futures.await(service.getWorkers());
    List<TaskState> tasks = report.run().tasks();
    Set<Integer> lostTasks = new HashSet<>(report.lostTasks());
    for (int task = 0; task < tasks.size(); task++) {
      TaskState state = tasks.get(task);
      if (state.getPhase() == TaskState.Phase.ASSIGNED && isLost(state.getCurrent(), workers)) {
        lostTasks.add(task);
      }
    }
    return report.withLostTasks(lostTasks);
  }

  /**
   * Between the last acknowledgement and its commit, a run is neither frozen nor missing a task. A
   * report from that interval is replaced by the next one.
   */
  public static RunReport awaitFreezeCommit(CoordinatorService service, RunReport first)
      throws InterruptedException {
    RunReport report = first;
    while (isFreezing(report.run().header()) && report.missingTasks().isEmpty()) {
      RunHeader seen = report.run().header();
      report =
          Futures.await(
              service.awaitRun(
                  seen.getId(),
                  header -> !isFreezing(header) || header.getEpoch() != seen.getEpoch(),
                  RECHECK_INTERVAL));
    }
    return report;
  }

  private static boolean isFreezing(RunHeader header) {
    return header.getState() == RunHeader.State.PARTIALLY_FROZEN;
  }

  private static boolean isLost(AttemptState attempt, Map<WorkerId, WorkerState> workers) {
    WorkerState worker = workers.get(WorkerId.of(attempt.getWorker()));
    return worker == null
        || worker.getFenced()
        || !worker.getRegistration().getIncarnation().equals(attempt.getWorker());
  }
}
