package dev.freezeframe.api.profile;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Every attempt of a run that a worker was given.
 *
 * @param tasks the task IDs by index
 */
public record Timeline(
    List<String> tasks, List<String> workers, List<Marker> markers, AttemptColumns attempts) {

  /** The beginning of an epoch. {@code kind} is the command in the run's history. */
  public record Marker(long timeMs, long epoch, String kind, @Nullable String task) {}

  /**
   * Parallel lists in order of {@code startMs}. An attempt's six times never decrease.
   *
   * @param task indexes {@link Timeline#tasks}
   * @param worker indexes {@link Timeline#workers}
   * @param lane the attempts in one lane of a worker do not overlap between start and end
   * @param queueMs all waiting for a slot or the coordinator, also for the commit after the end
   */
  public record AttemptColumns(
      List<Integer> task,
      List<Integer> attempt,
      List<Integer> worker,
      List<Integer> lane,
      List<AttemptOutcome> outcome,
      List<Boolean> critical,
      List<Long> readyMs,
      List<Long> startMs,
      List<Long> inputEndMs,
      List<Long> executionStartMs,
      List<Long> executionEndMs,
      List<Long> endMs,
      List<Long> queueMs) {}
}
