package dev.freezeframe.coordinator.epoch;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.coordinator.state.Placement;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.StateListener;
import dev.freezeframe.protocol.EpochReport;
import dev.freezeframe.protocol.RunDirective;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerId;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** Tracks which workers have yet to confirm each run's current epoch and breakpoints. */
public final class DirectiveTracker implements StateListener {
  /** What the leader can receive without delaying a freeze by more than some tens of ms. */
  private static final int COPY_BYTES_PER_FREEZE = 4 << 20;

  private static final int MIN_COPY_BYTES_PER_WORKER = 1 << 10;
  private static final int MAX_COPY_BYTES_PER_WORKER = 256 << 10;

  private final Map<Run, Set<WorkerId>> unconfirmedByRun = new HashMap<>();

  /** Returns what the run's header asks of its workers. */
  public static RunDirective createDirective(Run run) {
    RunHeader header = run.getHeader();
    int copyBytes = COPY_BYTES_PER_FREEZE / Math.max(1, run.getWorkers().size());
    RunDirective.Mode mode =
        switch (header.getState()) {
          case RUNNING -> RunDirective.Mode.RUNNING;
          case STEPPING -> RunDirective.Mode.STEPPING;
          case PARTIALLY_FROZEN, FROZEN, SUCCEEDED, FAILED, CANCELLED, UNRECOGNIZED ->
              RunDirective.Mode.PAUSED;
        };
    return RunDirective.newBuilder()
        .setRun(header.getId())
        .setVersion(header.getDirectiveVersion())
        .setEpoch(header.getEpoch())
        .setMode(mode)
        .setSteppingTask(header.getSteppingTask())
        .setPausedTimeMs(run.getPausedTimeMs())
        .addAllBreakpoints(header.getBreakpointsList())
        .setMaxCopyBytes(
            Math.clamp(copyBytes, MIN_COPY_BYTES_PER_WORKER, MAX_COPY_BYTES_PER_WORKER))
        .build();
  }

  @Override
  public void onRunAdded(Run run) {
    // A worker that joins the run later gets the directive with its first assignment.
    unconfirmedByRun.put(run, new LinkedHashSet<>(run.getWorkers()));
  }

  @Override
  public void onRunRemoved(Run run) {
    unconfirmedByRun.remove(run);
  }

  @Override
  public void onHeaderChanged(Run run, RunHeader previous) {
    if (previous.getDirectiveVersion() != run.getHeader().getDirectiveVersion()) {
      onRunAdded(run);
    }
  }

  @Override
  public void onTaskChanged(Run run, int task, TaskState previous) {
    Placement.listPlacements(previous).stream()
        .map(Placement::worker)
        .filter(worker -> !run.getWorkers().contains(worker))
        .forEach(getUnconfirmedWorkers(run)::remove);
  }

  public void onReport(Run run, EpochReport report) {
    if (report.getDirectiveVersion() == run.getHeader().getDirectiveVersion()) {
      getUnconfirmedWorkers(run).remove(WorkerId.of(report.getWorker()));
    }
  }

  /** Returns a live view. */
  public Set<WorkerId> getUnconfirmedWorkers(Run run) {
    return requireNonNull(unconfirmedByRun.get(run));
  }
}
