package dev.freezeframe.api.storage;

import java.util.List;

/**
 * The result of a search in the logs of a run, in the order of its tasks.
 *
 * @param searchedCount the tasks whose logs have been searched
 * @param tasks every task with a match
 * @param unsearchedTasks those whose logs no worker could read, so that they may have matches too
 */
public record LogMatches(
    int searchedCount, List<TaskMatches> tasks, List<UnsearchedTask> unsearchedTasks) {
  /** {@code lines} has fewer than {@code matchCount} elements once the limit has been reached. */
  public record TaskMatches(String task, int attempt, int matchCount, List<Line> lines) {}

  /** {@code number} counts from 1. Of a long line, {@code text} is the part around the match. */
  public record Line(int number, String text) {}

  public record UnsearchedTask(String task, String error) {}
}
