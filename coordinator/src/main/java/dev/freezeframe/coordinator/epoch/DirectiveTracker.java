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
  private final Map<Run, Set<WorkerId>> unconfirmedByRun = new HashMap<>();

  /** Returns what the run's header asks of its workers. */
  public static RunDirective createDirective(RunHeader header) {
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
        .addAllBreakpoints(header.getBreakpointsList())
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
    Placement.findPlacement(previous)
        .map(Placement::worker)
        .filter(worker -> !run.getWorkers().contains(worker))
        .ifPresent(getUnconfirmedWorkers(run)::remove);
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
