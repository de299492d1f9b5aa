package dev.freezeframe.cli.run;

import static java.util.stream.Collectors.joining;

import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.task.TaskInfo;
import dev.freezeframe.api.task.TaskQuery;
import dev.freezeframe.api.task.TaskStatus;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.text.Units;
import java.util.List;

/** Names the tasks of a run that have been running longest. */
final class LongestTasks {
  /** Each request visits every task of the run. */
  private static final long REFRESH_INTERVAL_MS = 2_000;

  private static final long MIN_ELAPSED_MS = 1_000;

  private static final TaskQuery QUERY =
      TaskQuery.ALL.withState(TaskStatus.RUNNING).withSort(TaskQuery.Sort.ELAPSED).withPage(0, 3);

  private final FreezeframeClient client;
  private long refreshElapsedMs;
  private String text = "";

  LongestTasks(FreezeframeClient client) {
    this.client = client;
  }

  /** Returns the end of a progress line, which is empty unless a task is slow. */
  String describeTasks(RunStatus status) {
    if (status.state() != RunState.RUNNING) {
      return "";
    }
    if (status.elapsedMs() - refreshElapsedMs >= REFRESH_INTERVAL_MS) {
      refreshElapsedMs = status.elapsedMs();
      List<TaskInfo> tasks =
          client.listTasks(status.run(), QUERY).tasks().stream()
              .filter(task -> task.elapsedMs() >= MIN_ELAPSED_MS)
              .toList();
      text =
          tasks.isEmpty()
              ? ""
              : tasks.stream()
                  .map(task -> task.task() + " " + Units.formatMs(task.elapsedMs()))
                  .collect(joining(", ", "; longest: ", ""));
    }
    return text;
  }
}
