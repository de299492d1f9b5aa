package dev.freezeframe.benchmarks;

import dev.freezeframe.benchmarks.report.Figures;
import dev.freezeframe.benchmarks.report.RunFigures;
import dev.freezeframe.benchmarks.run.BenchmarkRun;
import dev.freezeframe.benchmarks.run.Freeze;
import dev.freezeframe.benchmarks.run.VerifiedRun;
import dev.freezeframe.benchmarks.verification.FreezeWindow;
import dev.freezeframe.benchmarks.verification.TaskReport;
import dev.freezeframe.benchmarks.workload.GeneratedTask;
import dev.freezeframe.benchmarks.workload.TaskOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** Freezes that a safepoint breakpoint triggers, timed from the call inside the task. */
final class BreakpointFreezes {
  private final BenchmarkRun run;
  private final List<Freeze> freezes = new ArrayList<>();
  private final List<FreezeWindow> windows = new ArrayList<>();

  BreakpointFreezes(BenchmarkRun run) {
    this.run = run;
  }

  void measureFreezes(int freezeCount) throws InterruptedException {
    int breakpointId = run.setBreakpoint(findTriggerTask().getId(), "safepoint:trigger");
    while (freezes.size() < freezeCount) {
      freezes.add(run.waitForBreakpoint());
      if (freezes.size() == freezeCount) {
        run.deleteBreakpoint(breakpointId);
      }
      windows.add(run.holdAndResume(freezes.getLast()));
    }
  }

  /**
   * The latency spans two clocks. A call returns only after the client has sent the resume, so the
   * smallest such delay is an upper bound on how far the task's clock is ahead. Adding it gives an
   * upper bound on the latency that holds for any constant offset.
   */
  void putFigures(Figures section, VerifiedRun verified) {
    TaskReport report = verified.getReport(findTriggerTask());
    long maxClockOffsetMs =
        windows.stream()
            .mapToLong(
                window -> findHeldCall(report, window).returnTimeMs() - window.resumeTimeMs())
            .min()
            .orElseThrow();
    ToDoubleFunction<FreezeWindow> latencyMs =
        window -> (double) (window.frozenTimeMs() - findHeldCall(report, window).callTimeMs());
    section.putDistribution(
        "freeze_ms", windows, window -> latencyMs.applyAsDouble(window) + maxClockOffsetMs);
    section.putCount("included_clock_offset_ms", maxClockOffsetMs);
    RunFigures.putFreezeSplit(section, freezes);
  }

  private GeneratedTask findTriggerTask() {
    return run.getWorkload().getLiveTasks().stream()
        .filter(task -> task.getOption(TaskOption.SAFEPOINT_INTERVAL_MS) > 0)
        .findFirst()
        .orElseThrow();
  }

  private static TaskReport.SafepointCall findHeldCall(TaskReport report, FreezeWindow window) {
    long midpointMs = (window.frozenTimeMs() + window.resumeTimeMs()) / 2;
    return report.safepointCalls().stream()
        .filter(call -> call.callTimeMs() <= midpointMs && midpointMs <= call.returnTimeMs())
        .findFirst()
        .orElseThrow(
            () -> new IllegalStateException("the task was not at its safepoint during " + window));
  }
}
