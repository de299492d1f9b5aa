package dev.freezeframe.coordinator.epoch;

import dev.freezeframe.coordinator.state.Proposals;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.StateListener;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.EpochCommand;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.PauseDetails;
import dev.freezeframe.protocol.ResumeCommand;
import dev.freezeframe.protocol.RunHeader;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;

/** Resumes a run whose pause has outlived its time to live. Each leader counts that time afresh. */
public final class PauseExpiry implements StateListener {
  private final Proposals proposals;
  private final ControlThread thread;
  private final LongSupplier wallTimeMs;
  private final Map<String, Long> resumeTimesByRun = new HashMap<>();

  public PauseExpiry(Proposals proposals, ControlThread thread, LongSupplier wallTimeMs) {
    this.wallTimeMs = wallTimeMs;
    this.proposals = proposals;
    this.thread = thread;
  }

  /** Returns the wall time at which this leader will resume {@code run}. */
  public Optional<Long> findResumeTimeMs(Run run) {
    return Optional.ofNullable(resumeTimesByRun.get(run.getId()));
  }

  @Override
  public void onRunAdded(Run run) {
    PauseDetails pause = run.getHeader().getPause();
    if (pause.hasTtlMs()) {
      thread.schedule(Duration.ofMillis(pause.getTtlMs()), () -> resumeRun(run, pause));
      resumeTimesByRun.put(run.getId(), wallTimeMs.getAsLong() + pause.getTtlMs());
    } else {
      resumeTimesByRun.remove(run.getId());
    }
  }

  @Override
  public void onHeaderChanged(Run run, RunHeader previous) {
    if (!previous.getPause().equals(run.getHeader().getPause())) {
      onRunAdded(run);
    }
  }

  private void resumeRun(Run run, PauseDetails pause) {
    if (run.getHeader().getPause().equals(pause)) {
      EpochCommand.Builder command =
          EpochCommand.newBuilder()
              .setExpectedEpoch(run.getHeader().getEpoch())
              .setUser(pause.getUser())
              .setReason("the pause's time to live has passed")
              .setResume(ResumeCommand.newBuilder().setExpiredTtlCount(pause.getTtlCount()));
      // Repeats if a step or restart takes the expected epoch first.
      proposals.propose(
          LogRecord.newBuilder().setRun(run.getId()).setEpochCommand(command),
          () -> resumeRun(run, pause));
    }
  }
}
