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

  /** A machine that counts as slow only briefly causes no further attempt. */
  private static final double MIN_DELAY_MS = 3000;

  /** Without evidence that the machine is slow, a shorter delay may be a stall of any node. */
  private static final double MIN_UNEXPLAINED_DELAY_MS = 10_000;

  /**
   * Concurrent saves and slow peers make the rates of healthy machines vary by up to this factor.
   */
  private static final double MAX_NORMAL_SAVE_FACTOR = 4;

  /** Beyond this multiple of its estimate, an attempt is late on any machine. */
  private static final double MAX_NORMAL_DURATION_FACTOR = 2;

  private final OptionalLong estimatedMs;
  private long ageMs;

  /** The machine's relative speed at the attempt's current activity. */
  private double speed = 1;

  /** The time before the save. */
  private double elapsedMs;

  private double workMs;
  private long saveMs;

  /** Known once the worker has reported the size of the outputs. */
  private OptionalDouble medianSaveMs = OptionalDouble.empty();

  /** {@code estimatedMs} includes fetching the inputs and saving the outputs. */
  AttemptProgress(OptionalLong estimatedMs) {
    this.estimatedMs = estimatedMs;
  }

  /**
   * Accounts for the last {@code intervalMs}, which the attempt has spent in {@code activity}. Any
   * part of {@code minAgeMs} that no sample covers, as before a failover, counts as work.
   */
  void addSample(
      long intervalMs, long minAgeMs, ActivityReport.Activity activity, SlowMachines.Speed speeds) {
    long unsampledMs = Math.max(0, minAgeMs - ageMs - intervalMs);
    ageMs += unsampledMs + intervalMs;
    boolean isSaving = activity == ActivityReport.Activity.SAVING_OUTPUTS;
    speed =
        isSaving || activity == ActivityReport.Activity.FETCHING_INPUTS
            ? speeds.transferring()
            : speeds.computing();
    if (activity != ActivityReport.Activity.WAITING_FOR_SLOT) {
      long savingMs = isSaving ? intervalMs : 0;
      saveMs += savingMs;
      elapsedMs += (double) (unsampledMs + intervalMs - savingMs);
      workMs += (double) unsampledMs + (double) (intervalMs - savingMs) * speed;
    }
  }

  long getSaveMs() {
    return saveMs;
  }

  void setMedianSaveMs(double medianSaveMs) {
    this.medianSaveMs = OptionalDouble.of(medianSaveMs);
  }

  /** Returns whether the attempt has been saving for longer than a healthy machine would. */
  boolean isSaveOverdue() {
    return medianSaveMs.isPresent()
        && saveMs >= MIN_UNEXPLAINED_DELAY_MS
        && saveMs > MAX_NORMAL_SAVE_FACTOR * medianSaveMs.getAsDouble();
  }

  double getWorkMs() {
    return workMs;
  }

  /** Returns whether the machine's speed, or an overdue save, makes a new attempt faster. */
  boolean isLate() {
    return estimateRemainingMs() > estimateRerunMs() + MIN_GAIN_MS
        && computeDelayMs() >= MIN_DELAY_MS;
  }

  boolean hasExceededEstimate() {
    return estimatedMs.isPresent()
        && exceedsEstimate(elapsedMs + (double) saveMs, estimatedMs.getAsLong());
  }

  static boolean exceedsEstimate(double durationMs, long estimatedMs) {
    return durationMs
        > MAX_NORMAL_DURATION_FACTOR * (double) estimatedMs + MIN_UNEXPLAINED_DELAY_MS;
  }

  /** {@code repetitionMs} is the time of a rerun, with the other attempts that a move discards. */
  boolean benefitsFromMove(double repetitionMs) {
    return estimateRemainingMs() > MIN_MOVE_SPEEDUP * repetitionMs + MIN_GAIN_MS
        && computeDelayMs() >= Math.max(MIN_DELAY_MS, MIN_DELAY_PER_DISCARDED_WORK * workMs);
  }

  double estimateRemainingMs() {
    if (saveMs == 0) {
      return (estimateRerunMs() - workMs) / speed;
    }
    if (speed == 1 && !isSaveOverdue()) {
      return 0;
    }
    return Math.max(estimateSaveWorkMs() / speed - (double) saveMs, (double) saveMs);
  }

  private double computeDelayMs() {
    return elapsedMs - workMs + Math.max(0, (double) saveMs - estimateSaveWorkMs());
  }

  double estimateRerunMs() {
    if (saveMs > 0) {
      return workMs + estimateSaveWorkMs();
    }
    return estimatedMs.orElse(0) > workMs ? (double) estimatedMs.getAsLong() : 2 * workMs;
  }

  private double estimateSaveWorkMs() {
    return medianSaveMs.orElse((double) saveMs * speed);
  }
}
