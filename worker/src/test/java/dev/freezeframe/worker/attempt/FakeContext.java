package dev.freezeframe.worker.attempt;

import dev.freezeframe.protocol.Breakpoint;
import dev.freezeframe.protocol.RunDirective;
import dev.freezeframe.protocol.WorkerReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A run on a worker with a valid lease. */
final class FakeContext implements AttemptContext {
  final SlotQueue slots;
  final List<Breakpoint> breakpoints = new ArrayList<>();
  final WorkerReport.Builder report = WorkerReport.newBuilder();
  boolean hasLease = true;
  RunDirective.Mode mode = RunDirective.Mode.RUNNING;

  FakeContext(SlotQueue slots) {
    this.slots = slots;
  }

  @Override
  public Duration getTickInterval() {
    return Duration.ofSeconds(1);
  }

  @Override
  public RunDirective getDirective() {
    return RunDirective.newBuilder()
        .setEpoch(1)
        .setMode(mode)
        .addAllBreakpoints(breakpoints)
        .build();
  }

  @Override
  public boolean hasLease() {
    return hasLease;
  }

  @Override
  public WorkerReport.Builder getNextReport() {
    return report;
  }

  @Override
  public WorkerReport.Builder getProgressReport() {
    return getNextReport();
  }

  @Override
  public SlotQueue getSlots() {
    return slots;
  }

  @Override
  public void onFreezeProgress() {}

  @Override
  public void requestClockRound() {}
}
