package dev.freezeframe.api.profile;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.freezeframe.api.run.RunState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a run's time went. Times count from the submission, paused time excluded.
 *
 * @param complete false if some results were stored without their input and save times
 */
public record RunProfile(
    String run,
    long epoch,
    RunState state,
    long durationMs,
    boolean complete,
    Totals totals,
    List<CriticalTask> criticalPath,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Timeline timeline) {

  /**
   * Sums over the attempts that workers were given.
   *
   * @param reusedCount the tasks whose current result was up to date, cached or restored
   */
  public record Totals(
      int attemptCount,
      int reusedCount,
      long queueMs,
      long inputMs,
      long executionMs,
      long saveMs) {}

  /**
   * One task's part of the critical path, which begins at the {@code endMs} of the previous one.
   *
   * @param earlierAttemptsMs the time until the retry or restart that created this attempt
   */
  public record CriticalTask(
      String task,
      int attempt,
      AttemptOutcome outcome,
      @Nullable String worker,
      long endMs,
      long earlierAttemptsMs,
      long queueMs,
      long inputMs,
      long executionMs,
      long saveMs) {}
}
