package dev.freezeframe.coordinator.control;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.coordinator.state.Proposals;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.StateListener;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.RunCancelled;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskState;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Cancels an open run that has been running with nothing to execute for its idle timeout. It does
 * not succeed, since its client may have crashed halfway. Each leader counts that time afresh.
 *
 * <p>The client of a remote build polls for as long as it lives, so that run need not be idle.
 */
final class IdleRunExpiry implements StateListener {
  /** The author of the cancellation in the run's history. No token can have this name. */
  static final String USER = "(idle timeout)";

  private final Proposals proposals;
  private final ControlThread thread;

  /** Each of these runs has one timer. */
  private final Map<Run, Long> lastActivityNanosByRun = new HashMap<>();

  IdleRunExpiry(Proposals proposals, ControlThread thread) {
    this.proposals = proposals;
    this.thread = thread;
  }

  @Override
  public void onRunAdded(Run run) {
    recordActivity(run);
  }

  @Override
  public void onHeaderChanged(Run run, RunHeader previous) {
    if (previous.getState() != run.getHeader().getState()
        || previous.getEpoch() != run.getHeader().getEpoch()) {
      recordActivity(run);
    }
  }

  @Override
  public void onTaskChanged(Run run, int task, TaskState previous) {
    recordActivity(run);
  }

  @Override
  public void onTaskAppended(Run run, int task) {
    recordActivity(run);
  }

  void recordActivity(Run run) {
    if (run.getHeader().getIsOpen()
        && lastActivityNanosByRun.put(run, thread.getNanoTime()) == null) {
      thread.schedule(getTimeout(run), () -> checkRun(run));
    }
  }

  private void checkRun(Run run) {
    Duration remaining =
        getTimeout(run)
            .minusNanos(thread.getNanoTime() - requireNonNull(lastActivityNanosByRun.get(run)));
    if (remaining.isPositive()) {
      thread.schedule(remaining, () -> checkRun(run));
      return;
    }
    // A run that is not idle becomes so only through an activity, which starts another timer.
    lastActivityNanosByRun.remove(run);
    RunHeader header = run.getHeader();
    if (header.getIsOpen()
        && RunStates.isRunning(header)
        && (run.getGraph().isRemoteBuild() || !run.hasUnblockedTasks())) {
      proposals.propose(
          LogRecord.newBuilder()
              .setRun(run.getId())
              .setRunCancelled(
                  RunCancelled.newBuilder()
                      .setUser(USER)
                      .setExpectedEpoch(header.getEpoch())
                      .setIdleTaskCount(run.getGraph().getTaskCount())));
    }
  }

  private static Duration getTimeout(Run run) {
    return Duration.ofMillis(run.getHeader().getIdleTimeoutMs());
  }
}
