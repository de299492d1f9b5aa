package dev.freezeframe.coordinator.scheduler;

import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.TaskPlan;
import java.util.OptionalLong;

/**
 * Decides whether an attempt that exceeds its estimate is an outlier in its run. It is not if the
 * estimates are outdated, or if the whole cluster is overloaded.
 */
final class EstimateAccuracy {
  private static final int MIN_SUCCESS_COUNT = 20;
  private static final double MAX_EXCEEDED_SHARE = 0.1;

  private long successCount;
  private long exceededCount;

  /** Returns the task's estimate, unless that is only a guess. */
  static OptionalLong findEstimateMs(TaskPlan plan) {
    return plan.hasEstimatedDurationMs() && !plan.getIsDurationGuessed()
        ? OptionalLong.of(plan.getEstimatedDurationMs())
        : OptionalLong.empty();
  }

  void recordSuccess(TaskPlan plan, AttemptState attempt) {
    long durationMs = attempt.getEndedAtRunningTimeMs() - attempt.getAssignedAtRunningTimeMs();
    OptionalLong estimatedMs = findEstimateMs(plan);
    if (estimatedMs.isPresent()) {
      successCount++;
      if (AttemptProgress.exceedsEstimate((double) durationMs, estimatedMs.getAsLong())) {
        exceededCount++;
      }
    }
  }

  boolean areEstimatesReliable() {
    return successCount >= MIN_SUCCESS_COUNT
        && (double) exceededCount <= MAX_EXCEEDED_SHARE * (double) successCount;
  }
}
