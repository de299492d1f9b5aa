package dev.freezeframe.coordinator.scheduler;

import dev.freezeframe.protocol.ActivityReport;
import java.util.OptionalDouble;
import java.util.OptionalLong;

/**
 * Estimates whether a live attempt or a new one on a median machine would finish first. Work is
 * measured in the milliseconds that a median machine needs for it.
 *
 * <p>Durations have heavy tails, so a phase whose length is unknown or exceeded is expected to take
 * as long again.
 */
final class AttemptProgress {
  /** Covers the commits, the reaping and the inputs of a new attempt. */
  private static final double MIN_GAIN_MS = 2000;

  /** A move discards work, so it has to be faster by this factor as well. */
  private static final double MIN_MOVE_SPEEDUP = 1.25;

  /**
   * A brief slowdown must not discard long work: the delay so far has to reach this share of it.
   */
  private static final double MIN_DELAY_PER_DISCARDED_WORK = 0.5;

  /**
   * Concurrent saves and slow peers make the rates of healthy machines vary by up to this factor.
   */
  private static final double MAX_NORMAL_SAVE_FACTOR = 4;

  /** Beyond this multiple of its estimate, an attempt is late on any machine. */
  private static final double MAX_NORMAL_DURATION_FACTOR = 2;

  /** A speed that was just measured says nothing about earlier times, as before a failover. */
  private static final long MAX_SAMPLE_INTERVAL_MS = 3000;

  private final OptionalLong estimatedMs;
  private long sampledAtRunningTimeMs;
  private SlowMachines.Speed speed = SlowMachines.Speed.NORMAL;

  /** The time before the save. */
  private double elapsedMs;

  private double workMs;
  private long saveMs;
  private OptionalDouble medianSaveMs = OptionalDouble.empty();

  /** {@code estimatedMs} includes fetching the inputs and saving the outputs. */
  AttemptProgress(OptionalLong estimatedMs, long assignedAtRunningTimeMs) {
    this.estimatedMs = estimatedMs;
    this.sampledAtRunningTimeMs = assignedAtRunningTimeMs;
  }

  /** Accounts for the time since the last call, which the attempt has spent in {@code activity}. */
  void addSample(long runningTimeMs, ActivityReport.Activity activity, SlowMachines.Speed speed) {
    long intervalMs = Math.max(0, runningTimeMs - sampledAtRunningTimeMs);
    long recentMs = Math.min(intervalMs, MAX_SAMPLE_INTERVAL_MS);
    sampledAtRunningTimeMs = runningTimeMs;
    this.speed = speed;
    if (activity != ActivityReport.Activity.WAITING_FOR_SLOT) {
      long savingMs = activity == ActivityReport.Activity.SAVING_OUTPUTS ? recentMs : 0;
      saveMs += savingMs;
      elapsedMs += (double) (intervalMs - savingMs);
      workMs +=
          (double) (intervalMs - recentMs) + (double) (recentMs - savingMs) * speed.computing();
    }
  }

  long getSaveMs() {
    return saveMs;
  }

  void setMedianSaveMs(OptionalDouble medianSaveMs) {
    this.medianSaveMs = medianSaveMs;
  }

  /** Returns whether the attempt has been saving for longer than a healthy machine would. */
  boolean isSaveOverdue() {
    return medianSaveMs.isPresent() && saveMs > MAX_NORMAL_SAVE_FACTOR * medianSaveMs.getAsDouble();
  }

  boolean benefitsFromDuplicate() {
    return estimateRemainingMs() > estimateRerunMs() + MIN_GAIN_MS
        || (estimatedMs.isPresent()
            && elapsedMs + (double) saveMs
                > MAX_NORMAL_DURATION_FACTOR * (double) estimatedMs.getAsLong() + MIN_GAIN_MS);
  }

  /** {@code extraCostMs} is the work of other tasks that the move discards. */
  boolean benefitsFromMove(double extraCostMs) {
    double delayMs = elapsedMs - workMs + Math.max(0, (double) saveMs - estimateSaveWorkMs());
    return estimateRemainingMs()
            > MIN_MOVE_SPEEDUP * (estimateRerunMs() + extraCostMs) + MIN_GAIN_MS
        && delayMs >= MIN_DELAY_PER_DISCARDED_WORK * workMs;
  }

  private double estimateRemainingMs() {
    if (saveMs == 0) {
      return (estimateRerunMs() - workMs) / speed.computing();
    }
    if (speed.saving() == 1 && !isSaveOverdue()) {
      return 0;
    }
    return Math.max(estimateSaveWorkMs() / speed.saving() - (double) saveMs, (double) saveMs);
  }

  private double estimateRerunMs() {
    if (saveMs > 0) {
      return workMs + estimateSaveWorkMs();
    }
    return estimatedMs.orElse(0) > workMs ? (double) estimatedMs.getAsLong() : 2 * workMs;
  }

  private double estimateSaveWorkMs() {
    return medianSaveMs.orElse((double) saveMs * speed.saving());
  }
}
