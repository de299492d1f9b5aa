package dev.freezeframe.faults.load;

import dev.freezeframe.api.command.CommandRequest;
import dev.freezeframe.api.run.OnFailure;
import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.run.SubmitOptions;
import dev.freezeframe.api.task.TaskStatus;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.storage.DownloadClient;
import dev.freezeframe.client.storage.LogClient;
import dev.freezeframe.client.submission.WorkflowSubmitter;
import dev.freezeframe.faults.history.Event;
import dev.freezeframe.fixture.TemporaryDirectory;
import dev.freezeframe.workflow.Workflow;
import dev.freezeframe.workflow.WorkflowReader;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.UUID;

/**
 * Restarts the producer of a frozen consumer, and kills the leader while the consumer is suspended.
 */
public final class SuspensionClient {
  private static final String CONSUMER = "consumer";
  private static final String WORKFLOW =
      """
      tasks:
        producer:
          run: sleep ${DELAY-0}; printf ${VALUE-old} > value
          outputs: value
        consumer:
          run: cp value copy; for i in $(seq 40); do echo; sleep 0.02; done
          inputs: value
          outputs: copy
      """;

  private final Driver driver;
  private final FreezeframeClient client;
  private final ReuseClient.ReplicaCrash crash;

  public SuspensionClient(Driver driver, ReuseClient.ReplicaCrash crash) {
    this.driver = driver;
    this.client = driver.getClient();
    this.crash = crash;
  }

  /** The producer first writes "old", and after its restart {@code value}. */
  public void recordRestart(String value) throws IOException, InterruptedException {
    try (TemporaryDirectory directory = TemporaryDirectory.create()) {
      Workflow workflow =
          WorkflowReader.read(
              Files.writeString(directory.path().resolve("suspension.yaml"), WORKFLOW));
      SubmitOptions options =
          new SubmitOptions(false, OnFailure.STOP, UUID.randomUUID().toString());
      String run =
          Driver.retryRequest(() -> WorkflowSubmitter.submitWorkflow(client, workflow, options))
              .run();
      Driver.waitUntil("the consumer in " + run + " has started", () -> readLogSize(run) > 0);
      CommandRequest pause = createRequest().build();
      Driver.retryRequest(() -> client.pauseRun(run, pause));
      CommandRequest restart =
          createRequest().setTask("producer").setEnv(Map.of("VALUE", value, "DELAY", "2")).build();
      Driver.retryRequest(() -> client.restartTask(run, restart));
      long printedBytes = resumeAndCountPrintedBytes(run);
      Driver.waitUntil(run + " has succeeded", () -> readStatus(run).state() == RunState.SUCCEEDED);
      Driver.retryRequest(
          () ->
              new DownloadClient(client.getConnection())
                  .downloadOutputs(run, List.of("copy"), directory.path()));
      boolean continued =
          Driver.retryRequest(() -> client.explainTask(run, CONSUMER)).attempt() == 1;
      driver
          .getLog()
          .appendEvent(
              new Event.SuspendedConsumer(
                  run,
                  printedBytes,
                  continued,
                  Files.readString(directory.path().resolve("copy")),
                  value));
    }
  }

  /**
   * Counts only log sizes that were read before a status in which the producer had not succeeded.
   */
  private long resumeAndCountPrintedBytes(String run) throws IOException, InterruptedException {
    long frozenSizeBytes = readLogSize(run);
    CommandRequest resume = createRequest().build();
    Driver.retryRequest(() -> client.resumeRun(run, resume));
    crash.crashReplica(driver.findLeader().id());
    long printedBytes = 0;
    while (true) {
      long sizeBytes = readLogSize(run);
      RunStatus status = readStatus(run);
      if (status.countTasks(TaskStatus.SUCCEEDED) > 0 || status.state().isFinished()) {
        return printedBytes;
      }
      printedBytes = sizeBytes - frozenSizeBytes;
    }
  }

  private long readLogSize(String run) {
    return Driver.retryRequest(
            () ->
                new LogClient(client.getConnection()).readPage(run, CONSUMER, OptionalInt.of(1), 0))
        .sizeBytes();
  }

  private RunStatus readStatus(String run) {
    return Driver.retryRequest(() -> client.getStatus(run));
  }

  private static CommandRequest.Builder createRequest() {
    return ReuseClient.createRequest(UUID.randomUUID().toString());
  }
}
