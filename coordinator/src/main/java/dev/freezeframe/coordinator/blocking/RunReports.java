package dev.freezeframe.coordinator.blocking;

import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.control.RunReport;
import dev.freezeframe.protocol.RunHeader;
import java.time.Duration;

/** Prepares the reports that clients see, away from the control thread. */
public final class RunReports {
  private static final Duration RECHECK_INTERVAL = Duration.ofMillis(250);

  private RunReports() {}

  public static RunReport readReport(CoordinatorService service, String run)
      throws InterruptedException {
    return awaitFreezeCommit(service, Futures.await(service.getReport(run)));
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
}
