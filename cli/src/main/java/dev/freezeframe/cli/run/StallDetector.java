package dev.freezeframe.cli.run;

import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.task.TaskInfo;
import dev.freezeframe.api.task.TaskQuery;
import dev.freezeframe.api.task.TaskStatus;
import dev.freezeframe.api.task.WaitReason;
import dev.freezeframe.client.FreezeframeClient;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds tasks that cannot succeed until the cluster gains a worker. */
final class StallDetector {
  private static final long CHECK_INTERVAL_MS = 3_000;
  private static final List<WaitReason> BLOCKING_REASONS =
      List.of(WaitReason.SECOND_MACHINE, WaitReason.MATCHING_WORKER);

  private final FreezeframeClient client;
  private final Set<WaitReason> reportedReasons = new HashSet<>();
  private int succeededCount;
  private long nextCheckElapsedMs = CHECK_INTERVAL_MS;

  StallDetector(FreezeframeClient client) {
    this.client = client;
  }

  /** Returns a line for each new reason. It sends no request while tasks keep succeeding. */
  List<String> explainStall(RunStatus status) {
    if (status.countTasks(TaskStatus.SUCCEEDED) != succeededCount) {
      succeededCount = status.countTasks(TaskStatus.SUCCEEDED);
      nextCheckElapsedMs = status.elapsedMs() + CHECK_INTERVAL_MS;
    }
    if (status.elapsedMs() < nextCheckElapsedMs) {
      return List.of();
    }
    nextCheckElapsedMs = status.elapsedMs() + CHECK_INTERVAL_MS;
    List<String> lines = new ArrayList<>();
    for (WaitReason reason : BLOCKING_REASONS) {
      TaskQuery query = TaskQuery.ALL.withWaitingOn(reason).withPage(0, 1);
      for (TaskInfo task : client.listTasks(status.run(), query).tasks()) {
        if (reportedReasons.add(reason)) {
          lines.add("Task " + task.task() + " is waiting for " + task.waitingDetail());
        }
      }
    }
    return lines;
  }
}
