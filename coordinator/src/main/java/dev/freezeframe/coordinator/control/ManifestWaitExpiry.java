package dev.freezeframe.coordinator.control;

import dev.freezeframe.coordinator.state.Proposals;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.StateListener;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskState;
import java.time.Duration;

/**
 * Fails a Ninja build whose tasks have all succeeded under an outdated manifest, if no client
 * merges the regenerated one. The client may have been interrupted, or its generator may have
 * failed.
 */
final class ManifestWaitExpiry implements StateListener {
  static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final Proposals proposals;
  private final ControlThread thread;

  ManifestWaitExpiry(Proposals proposals, ControlThread thread) {
    this.proposals = proposals;
    this.thread = thread;
  }

  @Override
  public void onRunAdded(Run run) {
    if (run.awaitsManifest()) {
      LogRecord.Builder record =
          LogRecord.newBuilder()
              .setRun(run.getId())
              .setManifestWaitExpiredEpoch(run.getHeader().getEpoch());
      thread.schedule(
          TIMEOUT,
          () -> {
            if (run.awaitsManifest()) {
              proposals.propose(record);
            }
          });
    }
  }

  @Override
  public void onHeaderChanged(Run run, RunHeader previous) {
    onRunAdded(run);
  }

  @Override
  public void onTaskChanged(Run run, int task, TaskState previous) {
    if (run.getHeader().getSourceOverridesCount() > 0) {
      onRunAdded(run);
    }
  }
}
