package dev.freezeframe.faults.load;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import dev.freezeframe.api.task.TaskInfo;
import dev.freezeframe.api.task.TaskQuery;
import dev.freezeframe.api.task.TaskStatus;
import dev.freezeframe.faults.history.Attempt;
import dev.freezeframe.faults.history.Event.EarlyStart;
import dev.freezeframe.faults.history.TaskSpec;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Records the tasks that a listing shows as started before their producers have succeeded. */
public final class EarlyStartMonitor {
  /** Shorter than the replication of a large output. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final Driver driver;
  private final RecordedRun run;
  private final Set<EarlyStart> recordedStarts = new HashSet<>();
  private volatile boolean stopped;

  /** No task of {@code run} may read a source. */
  public EarlyStartMonitor(Driver driver, RecordedRun run) {
    this.driver = driver;
    this.run = run;
  }

  /** Returns once another thread has called {@link #stopPolling}. */
  public void pollTasks() throws InterruptedException {
    while (!stopped) {
      recordListing();
      Thread.sleep(POLL_INTERVAL);
    }
  }

  public void stopPolling() {
    stopped = true;
  }

  private void recordListing() {
    Map<String, TaskInfo> tasksByName =
        run.listTasks(TaskQuery.ALL).stream().collect(toMap(TaskInfo::task, task -> task));
    for (TaskSpec task : run.getTasks()) {
      for (String producer : task.producers()) {
        recordIfEarly(
            requireNonNull(tasksByName.get(task.name())),
            requireNonNull(tasksByName.get(producer)));
      }
    }
  }

  private void recordIfEarly(TaskInfo consumer, TaskInfo producer) {
    if (consumer.state() == TaskStatus.PENDING || producer.state() == TaskStatus.SUCCEEDED) {
      return;
    }
    EarlyStart start =
        new EarlyStart(
            run.getId(),
            new Attempt(consumer.task(), consumer.attempt()),
            new Attempt(producer.task(), producer.attempt()),
            consumer.state() == TaskStatus.SUCCEEDED);
    if (recordedStarts.add(start)) {
      driver.getLog().appendEvent(start);
    }
  }
}
