package dev.freezeframe.benchmarks.run;

import dev.freezeframe.api.run.FreezeTimingInfo;
import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.run.RunStatus;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * One attempt to freeze a run.
 *
 * @param latencyMs from the request until its reply
 * @param replyTimeMs the client's wall clock at the reply
 * @param pausedStatus the full or partial report, or empty if the pause was refused or timed out
 */
public record Freeze(double latencyMs, long replyTimeMs, Optional<RunStatus> pausedStatus) {
  /** Returns nothing for a miss: a pause that was partial, refused or timed out. */
  public Optional<RunStatus> findFrozenStatus() {
    return pausedStatus.filter(status -> status.state() == RunState.FROZEN);
  }

  public List<RunStatus.MissingTask> listMissingTasks() {
    return pausedStatus.map(RunStatus::missingTasks).orElse(List.of());
  }

  /** Returns whether the freeze was partial, and every missing task was on {@code workers}. */
  public boolean isMissingOnly(Set<String> workers) {
    return !listMissingTasks().isEmpty()
        && listMissingTasks().stream().allMatch(task -> workers.contains(task.worker()));
  }

  /** Returns the latency, or infinity for a miss. */
  public double getSampleMs() {
    return isMiss() ? Double.POSITIVE_INFINITY : latencyMs;
  }

  public Optional<FreezeTimingInfo> findTiming() {
    return findFrozenStatus().map(RunStatus::freezeTiming);
  }

  /** Returns one line with the latency and its parts in milliseconds, and the time of the reply. */
  public String describeTiming() {
    return "%.0f ms until %s".formatted(getSampleMs(), Instant.ofEpochMilli(replyTimeMs))
        + findTiming().map(Freeze::describeParts).orElse("");
  }

  private static String describeParts(FreezeTimingInfo timing) {
    return ": commits %.0f and %.0f".formatted(timing.pauseCommitMs(), timing.frozenCommitMs())
        + timing.slowestTasks().stream().findFirst().map(Freeze::describeTask).orElse("");
  }

  private static String describeTask(FreezeTimingInfo.SlowTask task) {
    return "; %s on %s: network %.0f, safepoint %.0f, confirmation %.0f"
        .formatted(
            task.task(),
            task.worker(),
            task.networkMs(),
            task.safepointMs(),
            task.confirmationMs());
  }

  public boolean isMiss() {
    return findFrozenStatus().isEmpty();
  }
}
