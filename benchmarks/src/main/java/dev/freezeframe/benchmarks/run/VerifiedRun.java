package dev.freezeframe.benchmarks.run;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.benchmarks.verification.HeartbeatCheck;
import dev.freezeframe.benchmarks.verification.TaskReport;
import dev.freezeframe.benchmarks.workload.GeneratedTask;
import java.util.List;
import java.util.Map;

/**
 * The outcome of the checks of one run.
 *
 * @param reports of the succeeded tasks, with only their first and last heartbeats
 */
public record VerifiedRun(
    Map<GeneratedTask, TaskReport> reports, HeartbeatCheck heartbeats, List<String> violations) {
  public TaskReport getReport(GeneratedTask task) {
    return requireNonNull(reports.get(task), () -> task.getId() + " has no report");
  }

  public long getFirstStartTimeMs() {
    return reports.values().stream().mapToLong(TaskReport::getStartTimeMs).min().orElseThrow();
  }

  public long countMessages() {
    return reports.values().stream()
        .flatMap(report -> report.sentCounts().values().stream())
        .mapToLong(Long::longValue)
        .sum();
  }

  public long sumCpuTimeMs() {
    return reports.values().stream().mapToLong(TaskReport::cpuTimeMs).sum();
  }
}
