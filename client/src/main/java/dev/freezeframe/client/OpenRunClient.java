package dev.freezeframe.client;

import dev.freezeframe.api.MediaTypes;
import dev.freezeframe.api.run.AppendedTask;
import dev.freezeframe.api.run.OnFailure;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.run.SubmitOptions;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.WorkflowPlan;
import dev.freezeframe.protocol.WorkflowSettings;
import java.time.Duration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Creates runs that grow by single tasks. Every request can be repeated. Thread-safe. */
public final class OpenRunClient {
  private final ClusterConnection connection;

  public OpenRunClient(ClusterConnection connection) {
    this.connection = connection;
  }

  /**
   * Creates a run without tasks, which is cancelled once it has been idle for {@code idleTimeout}.
   */
  public RunStatus openRun(WorkflowSettings settings, OnFailure onFailure, Duration idleTimeout) {
    return openRun(settings, new SubmitOptions(false, onFailure, null), idleTimeout);
  }

  /**
   * Like the other overload, with the pause, failure policy, co-owners and priority of {@code
   * options}.
   */
  public RunStatus openRun(WorkflowSettings settings, SubmitOptions options, Duration idleTimeout) {
    WorkflowPlan plan = WorkflowPlan.newBuilder().setSettings(settings).build();
    ApiCall call = ApiCall.post("/v1/runs");
    options.coOwners().forEach(name -> call.withQuery("co_owner", name));
    return connection.send(
        call.withQuery("open", true)
            .withQuery("paused", options.paused())
            .withQuery("idle_timeout_ms", idleTimeout.toMillis())
            .withQuery("on_failure", options.onFailure())
            .withQuery("priority", options.priority())
            .withQuery("idempotency_key", UUID.randomUUID())
            .withBody(MediaTypes.PROTOBUF, plan.toByteArray()),
        RunStatus.class);
  }

  /** {@code sources} is the ID of the upload that holds the task's sources, if it has any. */
  public AppendedTask appendTask(String run, TaskPlan task, @Nullable String sources) {
    return connection.send(
        ApiCall.post("/v1/runs/{run}/tasks", run)
            .withQuery("sources", sources)
            .withBody(
                MediaTypes.PROTOBUF,
                WorkflowPlan.newBuilder().addTasks(task).build().toByteArray()),
        AppendedTask.class);
  }

  /** Lets the run finish, and is refused unless it has {@code expectedTaskCount} tasks. */
  public RunStatus closeRun(String run, int expectedTaskCount) {
    return connection.send(
        ApiCall.post("/v1/runs/{run}/close", run)
            .withQuery("expected_task_count", expectedTaskCount),
        RunStatus.class);
  }
}
