package dev.freezeframe.api.task;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The stacks of many frozen tasks, with equal ones merged.
 *
 * @param taskCount the number of live tasks that were selected
 * @param stacks the most frequent first
 * @param unread the tasks of which some or all stacks are missing
 * @param backtraces the unmerged stacks, if they were requested
 */
public record MergedBacktrace(
    long epoch,
    int taskCount,
    List<MergedStack> stacks,
    List<UnreadTask> unread,
    @Nullable List<Backtrace> backtraces) {
  public static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(1);
  public static final Duration MAX_TIMEOUT = Duration.ofHours(1);

  /**
   * The threads that are in the same functions.
   *
   * @param functions outermost first; directly repeated ones are listed once
   * @param programs the file names of the threads' programs
   * @param threadCounts by task
   */
  public record MergedStack(
      List<String> functions, List<String> programs, Map<String, Integer> threadCounts) {}

  /** A task, and why its stacks or those of one of its processes are missing. */
  public record UnreadTask(String task, String error) {}
}
