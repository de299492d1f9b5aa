package dev.freezeframe.benchmarks.run;

import dev.freezeframe.benchmarks.verification.FreezeWindow;
import dev.freezeframe.benchmarks.verification.HeartbeatCheck;

/**
 * One cycle of freeze, inspect, restart and resume.
 *
 * @param startDelayMs from the resume until the new attempt had started
 */
public record DebugCycle(
    Freeze freeze,
    double inspectMs,
    double restartMs,
    int supersededCount,
    FreezeWindow window,
    long startDelayMs) {
  /** Completes the cycle that {@code freeze} began, and waits for the start of the new attempt. */
  public static DebugCycle complete(BenchmarkRun run, Freeze freeze, String taskId)
      throws InterruptedException {
    double inspectMs = Stopwatch.measureMs(() -> run.inspectTask(taskId));
    Stopwatch stopwatch = Stopwatch.start();
    int supersededCount = run.restartTask(taskId).superseded().size();
    double restartMs = stopwatch.getElapsedMs();
    FreezeWindow window = run.holdAndResume(freeze);
    run.waitForCondition(
        taskId + " has started", () -> run.findLoggedTimeMs(taskId, "started").isPresent());
    long startDelayMs =
        run.findLoggedTimeMs(taskId, "started").orElseThrow() - window.resumeTimeMs();
    return new DebugCycle(freeze, inspectMs, restartMs, supersededCount, window, startDelayMs);
  }

  /**
   * Returns the time until every task ran again, without the time that the freeze was only held.
   */
  public double computeTotalMs(HeartbeatCheck heartbeats) {
    if (freeze.isMiss()) {
      return Double.POSITIVE_INFINITY;
    }
    return freeze.latencyMs()
        + inspectMs
        + restartMs
        + Math.max(startDelayMs, heartbeats.getThawDelayMs(window));
  }
}
