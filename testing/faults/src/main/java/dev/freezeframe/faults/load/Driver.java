package dev.freezeframe.faults.load;

import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.Json;
import dev.freezeframe.api.cluster.NodeInfo;
import dev.freezeframe.api.run.OnFailure;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.run.SubmitOptions;
import dev.freezeframe.benchmarks.workload.TaskProgram;
import dev.freezeframe.client.ClientConfig;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.submission.WorkflowSubmitter;
import dev.freezeframe.faults.history.ClockAnchor;
import dev.freezeframe.faults.history.Event.Submission;
import dev.freezeframe.faults.history.EventLog;
import dev.freezeframe.faults.history.Interval;
import dev.freezeframe.faults.history.TaskSpec;
import dev.freezeframe.fixture.Polling;
import dev.freezeframe.fixture.TemporaryDirectory;
import dev.freezeframe.workflow.Workflow;
import dev.freezeframe.workflow.WorkflowReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Stream;

/** Submits workloads to a cluster, and holds what their clients share. Thread-safe. */
public final class Driver implements AutoCloseable {
  /** A request or a wait that takes longer counts as a lack of progress. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(5);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final double TASK_CPU_COUNT = 0.01;

  private final FreezeframeClient client;
  private final EventLog log;
  private final Path recordDirectory;
  private final Duration tick;
  private final TemporaryDirectory workflowDirectory;

  /** {@code recordDirectory} must have been prepared at the same path on every machine. */
  public Driver(Path clientConfigFile, Path recordDirectory, Duration tick)
      throws IOException, InterruptedException {
    this.client = FreezeframeClient.connect(ClientConfig.load(clientConfigFile));
    this.log = new EventLog(recordDirectory);
    this.recordDirectory = recordDirectory.toAbsolutePath();
    this.tick = tick;
    this.workflowDirectory = TemporaryDirectory.create();
    TaskProgram.compile(workflowDirectory.path(), Driver.class);
    writeSource(TaskSpec.getOutputPath(TaskSpec.SOURCE), 0);
  }

  /** Writes the source file of {@code epoch} to {@code path}, relative to the workflow files. */
  Path writeSource(String path, long epoch) throws IOException {
    Path file = workflowDirectory.path().resolve(path);
    Files.createDirectories(file.getParent());
    return Files.write(file, TaskSpec.getSourceStamp(epoch).generateArtifact(0));
  }

  public FreezeframeClient getClient() {
    return client;
  }

  public EventLog getLog() {
    return log;
  }

  public Duration getTick() {
    return tick;
  }

  /** Prints {@code message} with the wall-clock time and the monotonic time that records use. */
  public static void printProgress(String message) {
    System.err.println(Instant.now() + " " + ClockAnchor.readMonotonicMs() + " " + message);
  }

  public RecordedRun submitRun(List<TaskSpec> tasks) throws IOException, InterruptedException {
    String name = "faults-" + UUID.randomUUID();
    Path file = workflowDirectory.path().resolve(name + ".json");
    Map<String, Object> definitions = new LinkedHashMap<>();
    tasks.forEach(task -> definitions.put(task.name(), createDefinition(task)));
    Workflow workflow =
        WorkflowReader.read(Files.write(file, Json.toBytes(Map.of("tasks", definitions))));
    SubmitOptions options = new SubmitOptions(false, OnFailure.STOP, name);
    long startMs = ClockAnchor.readMonotonicMs();
    RunStatus status =
        retryRequest(() -> WorkflowSubmitter.submitWorkflow(client, workflow, options));
    log.appendEvent(new Submission(status.run(), Interval.since(startMs), tick.toMillis(), tasks));
    return new RecordedRun(this, status.run(), tasks);
  }

  private Map<String, Object> createDefinition(TaskSpec task) {
    return Map.of(
        "run", "exec ./task",
        "inputs",
            Stream.concat(Stream.of("task"), task.producers().stream().map(TaskSpec::getOutputPath))
                .toList(),
        "outputs", TaskSpec.getOutputPath(task.name()),
        "sends_to", task.receivers(),
        "resources", Map.of("cpus", TASK_CPU_COUNT),
        "env",
            Map.of(
                "RECORD_DIRECTORY", recordDirectory.toString(),
                "PRODUCERS", String.join(" ", task.producers()),
                "RECEIVERS", String.join(" ", task.receivers()),
                "TICK_MS", tick.toMillis(),
                "TICK_COUNT", task.tickCount(),
                "BATCH_SIZE", task.batchSize(),
                "COOPERATIVE", task.cooperative(),
                "OUTPUT_BYTES", task.outputBytes()));
  }

  public List<NodeInfo> listNodes() {
    return retryRequest(client::listNodes).nodes();
  }

  public NodeInfo findLeader() {
    return waitForValue(
        "a leader", () -> listNodes().stream().filter(NodeInfo::leader).findFirst());
  }

  /** Repeats an idempotent request until the cluster answers or refuses it. */
  static <T> T retryRequest(Callable<T> request) {
    return waitForValue(
        "an answer",
        () -> {
          try {
            return Optional.of(request.call());
          } catch (ClientException e) {
            if (e.getKind() != ClientException.Kind.UNREACHABLE
                && e.getKind() != ClientException.Kind.OUTCOME_UNKNOWN
                && !e.getError().hasCode(ErrorCode.CONFLICT)) {
              throw e;
            }
            printProgress("retrying: " + e.getMessage());
            return Optional.empty();
          }
        });
  }

  /** Polls until {@code poll} has a value, or fails after the progress timeout. */
  public static <T> T waitForValue(String description, Callable<Optional<T>> poll) {
    return Polling.waitForValue(
            description, PROGRESS_TIMEOUT, POLL_INTERVAL, poll, Optional::isPresent)
        .orElseThrow();
  }

  public static void waitUntil(String description, Callable<Boolean> condition) {
    waitForValue(description, () -> Optional.of(condition.call()).filter(Boolean::booleanValue));
  }

  @Override
  public void close() throws IOException {
    client.close();
    log.close();
    workflowDirectory.close();
  }
}
