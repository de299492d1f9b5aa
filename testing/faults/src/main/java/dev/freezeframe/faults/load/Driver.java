package dev.freezeframe.faults.load;

import static java.util.stream.Collectors.toSet;

import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.Json;
import dev.freezeframe.api.cluster.NodeInfo;
import dev.freezeframe.api.run.OnFailure;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.run.RunSummary;
import dev.freezeframe.api.run.SubmitOptions;
import dev.freezeframe.api.task.TaskQuery;
import dev.freezeframe.api.task.TaskStatus;
import dev.freezeframe.benchmarks.workload.TaskProgram;
import dev.freezeframe.client.ClientConfig;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.submission.WorkflowSubmitter;
import dev.freezeframe.faults.history.Attempt;
import dev.freezeframe.faults.history.ClockAnchor;
import dev.freezeframe.faults.history.Event.FullDiskExposure;
import dev.freezeframe.faults.history.Event.RunListing;
import dev.freezeframe.faults.history.Event.Submission;
import dev.freezeframe.faults.history.EventLog;
import dev.freezeframe.faults.history.Interval;
import dev.freezeframe.faults.history.RunKind;
import dev.freezeframe.faults.history.TaskSpec;
import dev.freezeframe.fixture.CommandRunner;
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
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Submits workloads to a cluster, and holds what their clients share. Thread-safe. */
public final class Driver implements AutoCloseable {
  /** A request or a wait that takes longer counts as a lack of progress. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(5);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  static final double TASK_CPU_COUNT = 0.01;
  static final String TASK_COMMAND = "exec ./task";
  static final int UNREACHABLE_EXIT_CODE = 5;

  private final Path clientConfigFile;
  private final FreezeframeClient client;
  private final EventLog log;
  private final Path recordDirectory;
  private final Duration tick;
  private final TemporaryDirectory workflowDirectory;
  private final Set<RecordedRun> undeletedRuns = ConcurrentHashMap.newKeySet();

  /** {@code recordDirectory} must have been prepared at the same path on every machine. */
  public Driver(Path clientConfigFile, Path recordDirectory, Duration tick)
      throws IOException, InterruptedException {
    this.clientConfigFile = clientConfigFile;
    this.client = FreezeframeClient.connect(ClientConfig.load(clientConfigFile));
    this.log = new EventLog(recordDirectory);
    this.recordDirectory = recordDirectory.toAbsolutePath();
    this.tick = tick;
    this.workflowDirectory = TemporaryDirectory.create();
    TaskProgram.compileProgram(workflowDirectory.path(), Driver.class);
    writeSource(resolveFile(FileLayout.WORKFLOW.getPath(TaskSpec.SOURCE)), TaskSpec.SOURCE, 0);
  }

  /** Resolves {@code path} against the temporary directory of the workflow files. */
  Path resolveFile(String path) {
    return workflowDirectory.path().resolve(path);
  }

  /** Writes the content that {@code source} has from {@code epoch} on to {@code file}. */
  static void writeSource(Path file, String source, long epoch) throws IOException {
    Files.createDirectories(file.getParent());
    Files.write(file, TaskSpec.getSourceStamp(source, epoch).generateArtifact(0));
  }

  void copyTaskProgram(Path directory) throws IOException {
    Files.copy(resolveFile("task"), directory.resolve("task"));
  }

  CommandRunner createLauncher() {
    return CommandRunner.forFreezeframe().withEnvironment("FREEZEFRAME_CONFIG", clientConfigFile);
  }

  Set<RecordedRun> getUndeletedRuns() {
    return undeletedRuns;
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
    return submitRun(tasks, tick);
  }

  /** Submits a run whose tasks use {@code runTick} instead of the driver's tick. */
  public RecordedRun submitRun(List<TaskSpec> tasks, Duration runTick)
      throws IOException, InterruptedException {
    return submitRun(tasks, RunKind.WORKFLOW, runTick);
  }

  /** Submits a workflow whose tasks allow duplicates. */
  public RecordedRun submitSpeculativeRun(List<TaskSpec> tasks)
      throws IOException, InterruptedException {
    return submitRun(tasks, RunKind.SPECULATIVE, tick);
  }

  private RecordedRun submitRun(List<TaskSpec> tasks, RunKind kind, Duration runTick)
      throws IOException, InterruptedException {
    String name = "faults-" + UUID.randomUUID();
    Map<String, Object> definitions = new LinkedHashMap<>();
    tasks.forEach(task -> definitions.put(task.name(), createDefinition(task, kind, runTick)));
    Files.write(resolveFile(name + ".json"), Json.toBytes(Map.of("tasks", definitions)));
    long startMs = ClockAnchor.readMonotonicMs();
    return recordSubmission(submitWorkflow(name).run(), startMs, tasks, kind, runTick);
  }

  /**
   * Submits the workflow of {@code run} again with its idempotency key, which must create no run.
   */
  public void repeatSubmission(RecordedRun run) throws IOException, InterruptedException {
    submitWorkflow(run.readStatus().name());
  }

  private RunStatus submitWorkflow(String name) throws IOException, InterruptedException {
    Workflow workflow = WorkflowReader.read(resolveFile(name + ".json"));
    SubmitOptions options = new SubmitOptions(false, OnFailure.STOP, name);
    return retryRequest(() -> WorkflowSubmitter.submitWorkflow(client, workflow, options));
  }

  RecordedRun recordSubmission(
      String id, long startMs, List<TaskSpec> tasks, RunKind kind, Duration runTick) {
    log.appendEvent(new Submission(id, Interval.since(startMs), runTick.toMillis(), kind, tasks));
    RecordedRun run = new RecordedRun(this, id, tasks, FileLayout.forKind(kind), runTick);
    undeletedRuns.add(run);
    return run;
  }

  private Map<String, Object> createDefinition(TaskSpec task, RunKind kind, Duration runTick) {
    return Map.of(
        "run",
        TASK_COMMAND,
        "speculate",
        kind.allowsDuplicates(),
        "inputs",
        Stream.concat(
                Stream.of("task"), task.producers().stream().map(FileLayout.WORKFLOW::getPath))
            .toList(),
        "outputs",
        FileLayout.WORKFLOW.getPath(task.name()),
        "sends_to",
        task.receivers(),
        "resources",
        Map.of("cpus", TASK_CPU_COUNT),
        "env",
        createEnvironment(task, FileLayout.WORKFLOW, runTick));
  }

  Map<String, Object> createEnvironment(TaskSpec task, FileLayout layout, Duration runTick) {
    return Map.ofEntries(
        Map.entry("RECORD_DIRECTORY", recordDirectory.toString()),
        Map.entry("PRODUCERS", String.join(" ", task.producers())),
        Map.entry("RECEIVERS", String.join(" ", task.receivers())),
        Map.entry("TICK_MS", runTick.toMillis()),
        Map.entry("TICK_COUNT", task.tickCount()),
        Map.entry("BATCH_SIZE", task.batchSize()),
        Map.entry("COOPERATIVE", task.cooperative()),
        Map.entry("OUTPUT_BYTES", task.outputBytes()),
        Map.entry("OUTPUT_PREFIX", layout.outputPrefix),
        Map.entry("SOURCE_PREFIX", layout.sourcePrefix),
        Map.entry("COPY_PREFIX", layout.copyPrefix));
  }

  List<RunSummary> recordRunListing() {
    long startMs = ClockAnchor.readMonotonicMs();
    List<RunSummary> runs = retryRequest(client::listRuns).runs();
    log.appendEvent(
        new RunListing(
            Interval.since(startMs), runs.stream().map(RunSummary::run).collect(toSet())));
    return runs;
  }

  /**
   * Records the attempts on {@code worker}, whose disk has just been full. One that was launching
   * then is discarded, although its first heartbeat comes later.
   */
  public void recordFullDiskExposure(String worker) {
    for (RecordedRun run : undeletedRuns) {
      try {
        Set<Attempt> attempts =
            run.listTasks(TaskQuery.ALL).stream()
                .filter(task -> worker.equals(task.worker()))
                .filter(
                    task -> task.state() == TaskStatus.RUNNING || task.state() == TaskStatus.FROZEN)
                .map(task -> Attempt.fromTaskId(task.task(), task.attempt()))
                .collect(toSet());
        log.appendEvent(new FullDiskExposure(run.getId(), attempts));
      } catch (ClientException e) {
        // The run may have been deleted meanwhile.
        if (!e.getError().hasCode(ErrorCode.NOT_FOUND)) {
          throw e;
        }
      }
    }
  }

  void deleteRun(String run) {
    try {
      retryRequest(() -> client.deleteRun(run));
    } catch (ClientException e) {
      // A try whose reply was lost may have deleted the run.
      if (!e.getError().hasCode(ErrorCode.NOT_FOUND)) {
        throw e;
      }
    }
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
