package dev.freezeframe.benchmarks.run;

import dev.freezeframe.benchmarks.verification.FreezeWindow;
import dev.freezeframe.benchmarks.verification.HeartbeatCheck;

/**
 * One cycle of freeze, inspect, restart and resume.
 *
 * @param newWorker the worker of the new attempt
 * @param startDelayMs from the resume until the new attempt had started
 */
public record DebugCycle(
    Freeze freeze,
    String taskId,
    String newWorker,
    double inspectMs,
    double restartMs,
    int supersededCount,
    FreezeWindow window,
    long startDelayMs) {
  /** Completes the cycle that {@code freeze} began, and waits for the start of the new attempt. */
  public static DebugCycle completeCycle(BenchmarkRun run, Freeze freeze, String taskId)
      throws InterruptedException {
    double inspectMs = Stopwatch.measureMs(() -> run.inspectTask(taskId));
    Stopwatch stopwatch = Stopwatch.start();
    int supersededCount = run.restartTask(taskId).superseded().size();
    double restartMs = stopwatch.getElapsedMs();
    FreezeWindow window = run.holdAndResume(freeze);
    long startDelayMs = run.waitForLoggedTimeMs(taskId, "started") - window.resumeTimeMs();
    return new DebugCycle(
        freeze,
        taskId,
        run.getWorker(taskId),
        inspectMs,
        restartMs,
        supersededCount,
        window,
        startDelayMs);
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

  /** Returns one line with the time of each step, in milliseconds. */
  public String describeTiming(BenchmarkRun run, HeartbeatCheck heartbeats) {
    String slowestThaw =
        heartbeats
            .findSlowestThaw(window)
            .map(
                thaw ->
                    ", last thaw %d (%s on %s)"
                        .formatted(thaw.delayMs(), thaw.taskId(), run.getWorker(thaw.taskId())))
            .orElse("");
    return "%.0f ms: inspect %.0f, restart %.0f, new attempt %d (%s on %s)%s; freeze %s"
        .formatted(
            computeTotalMs(heartbeats),
            inspectMs,
            restartMs,
            startDelayMs,
            taskId,
            newWorker,
            slowestThaw,
            freeze.describeTiming());
  }
}
