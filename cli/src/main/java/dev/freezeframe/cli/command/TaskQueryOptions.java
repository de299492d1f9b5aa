package dev.freezeframe.cli.command;

import dev.freezeframe.api.task.TaskQuery;
import dev.freezeframe.api.task.TaskStatus;
import dev.freezeframe.api.task.WaitReason;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that filter and sort a list of tasks. */
public final class TaskQueryOptions {
  @Option(
      names = "--state",
      paramLabel = "STATE",
      description = "pending, running, frozen, succeeded or failed.")
  @Nullable TaskStatus state;

  @Option(
      names = "--waiting-on",
      paramLabel = "REASON",
      description = "Such as dependency, capacity, inputs, receive or breakpoint.")
  @Nullable WaitReason waitingOn;

  @Option(
      names = "--sort",
      paramLabel = "index|name|elapsed",
      description = "'elapsed' lists the longest first.")
  TaskQuery.Sort sort;

  @Option(names = "--offset", paramLabel = "N", description = "Skip N tasks.")
  int offset;

  @Option(names = "--limit", paramLabel = "N", description = "List at most N tasks.")
  int limit;

  public TaskQueryOptions(TaskQuery.Sort defaultSort, int defaultLimit) {
    sort = defaultSort;
    limit = defaultLimit;
  }

  public TaskQuery toQuery(@Nullable String glob) {
    return new TaskQuery(state, glob, waitingOn, sort, offset, limit);
  }
}
