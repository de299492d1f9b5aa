package dev.freezeframe.worker.attempt;

import dev.freezeframe.protocol.RunDirective;
import dev.freezeframe.protocol.WorkerReport;
import java.time.Duration;

/** What an attempt needs from its run. */
public interface AttemptContext {
  RunDirective getDirective();

  /** Returns whether the worker's lease holds at this instant. */
  boolean hasLease();

  /** Returns the next report to the leader, which is discarded if there is no session. */
  WorkerReport.Builder getNextReport();

  /** Like {@link #getNextReport}, but the report may be delayed while attempts wait for a slot. */
  WorkerReport.Builder getProgressReport();

  SlotQueue getSlots();

  /** Returns the interval of {@link Attempt#onTick}. */
  Duration getTickInterval();

  /** Reports that an attempt has acknowledged the pause, or is missing for another reason. */
  void onFreezeProgress();

  /** Asks the leader for an early round of the run's clock. */
  void requestClockRound();
}
