package dev.freezeframe.client.session;

import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.task.TaskQuery;
import dev.freezeframe.api.task.TaskStatus;
import dev.freezeframe.client.FreezeframeClient;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Chooses the tasks that are most likely relevant to an engineer. */
public final class TaskFocus {
  private static final List<TaskStatus> STATES_BY_RELEVANCE =
      List.of(
          TaskStatus.FAILED,
          TaskStatus.LOST,
          TaskStatus.RUNNING,
          TaskStatus.FROZEN,
          TaskStatus.PENDING,
          TaskStatus.SUCCEEDED);

  private TaskFocus() {}

  /**
   * Returns up to {@code limit} task IDs: the subject of the current epoch, those at a breakpoint,
   * and then the others by state, longest first, which puts a hung task at the top.
   */
  public static List<String> listTasks(FreezeframeClient client, RunStatus status, int limit) {
    Set<String> tasks = new LinkedHashSet<>();
    if (status.state().isPaused()) {
      Optional.ofNullable(status.lastEvent().task()).ifPresent(tasks::add);
    }
    status.listLiveHits().forEach(hit -> tasks.add(hit.task()));
    for (TaskStatus state : STATES_BY_RELEVANCE) {
      boolean knownEmpty = status.state() == RunState.FROZEN && status.countTasks(state) == 0;
      if (tasks.size() < limit && !knownEmpty) {
        TaskQuery query =
            TaskQuery.ALL.withState(state).withSort(TaskQuery.Sort.ELAPSED).withPage(0, limit);
        client.listTasks(status.run(), query).tasks().forEach(task -> tasks.add(task.task()));
      }
    }
    return tasks.stream().limit(limit).toList();
  }
}
