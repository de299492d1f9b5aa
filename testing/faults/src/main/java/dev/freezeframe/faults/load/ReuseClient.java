package dev.freezeframe.faults.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.toSet;

import dev.freezeframe.api.breakpoint.BreakpointRequest;
import dev.freezeframe.api.command.CommandRequest;
import dev.freezeframe.api.run.ArtifactInfo;
import dev.freezeframe.api.run.OnFailure;
import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.run.SubmitOptions;
import dev.freezeframe.api.task.TaskExplanation;
import dev.freezeframe.api.task.TaskExplanation.Decision;
import dev.freezeframe.api.task.TaskInfo;
import dev.freezeframe.api.task.TaskQuery;
import dev.freezeframe.api.task.TaskStatus;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.storage.DownloadClient;
import dev.freezeframe.client.submission.TaskRestart;
import dev.freezeframe.client.submission.WorkflowSubmitter;
import dev.freezeframe.faults.history.Event.ComputedOutput;
import dev.freezeframe.faults.history.Event.ForcedRerun;
import dev.freezeframe.faults.history.Event.InterruptedReuse;
import dev.freezeframe.faults.history.Event.ReuseDownload;
import dev.freezeframe.faults.history.Event.StaleListing;
import dev.freezeframe.fixture.TemporaryDirectory;
import dev.freezeframe.workflow.Workflow;
import dev.freezeframe.workflow.WorkflowReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Builds a {@link ReuseProject} repeatedly, and records restored results and cache hits. */
public final class ReuseClient implements AutoCloseable {
  /** How the project is submitted. */
  public enum Kind {
    WORKFLOW,
    NINJA,
    /** With tests that the build discovers. Each replacement of the source adds some. */
    NINJA_WITH_TESTS
  }

  /** Kills the process of a replica and starts it again. */
  public interface ReplicaCrash {
    void crashReplica(String nodeId) throws IOException, InterruptedException;
  }

  private static final Pattern VALUE = Pattern.compile("value=(\\d+);");
  private static final int SOURCE_VALUE_COUNT = 8;
  private static final int MAX_PAUSE_DELAY_MS = 150;
  private static final int TESTS_PER_VERSION = 3;

  /** Exceeds the 2 s after which a stop can disturb an attempt. */
  private static final Duration LONG_PAUSE = Duration.ofMillis(2500);

  private final Driver driver;
  private final FreezeframeClient client;
  private final Kind kind;
  private final Random random;
  private final TemporaryDirectory project = TemporaryDirectory.create();
  private Optional<String> previousRun = Optional.empty();
  private int sourceValue;
  private int testCount;

  public ReuseClient(Driver driver, Kind kind, Random random) throws IOException {
    this.driver = driver;
    this.client = driver.getClient();
    this.kind = kind;
    this.random = random;
    ReuseProject.writeFiles(project.path());
  }

  /**
   * Submits a clean build, and then replaces its source three times, so that no output, some
   * outputs and all outputs change. A last restart reruns the consumers.
   */
  public void runBuild() throws IOException, InterruptedException {
    runBuild(Optional.empty());
  }

  /** Also kills the leader after the submission and each replacement, once tasks are succeeding. */
  public void runBuildWithFailovers(ReplicaCrash crash) throws IOException, InterruptedException {
    runBuild(Optional.of(crash));
  }

  private void runBuild(Optional<ReplicaCrash> crash) throws IOException, InterruptedException {
    testCount = 0;
    String run = submitBuild();
    finishBuild(run, crash);
    // A cache hit must outlive the run that computed it.
    previousRun.ifPresent(driver::deleteRun);
    previousRun = Optional.of(run);
    recordDownload(run, /* isFinal= */ true);
    BreakpointRequest breakpoint = BreakpointRequest.of(ReuseProject.ROOT_TASK, "before");
    Driver.retryRequest(() -> client.setBreakpoint(run, breakpoint));
    for (int changedBit = 1; changedBit < SOURCE_VALUE_COUNT; changedBit *= 2) {
      sourceValue ^= changedBit;
      Path file = writeSource(driver.resolveFile(UUID.randomUUID().toString()));
      restartRoot(run, Map.of(ReuseProject.SOURCE, file), /* rerunsConsumers= */ false);
      finishBuild(run, crash);
      recordDownload(run, /* isFinal= */ true);
    }
    recordForcedRerun(run);
  }

  private Path writeSource(Path file) throws IOException {
    testCount += kind == Kind.NINJA_WITH_TESTS ? TESTS_PER_VERSION : 0;
    return Files.writeString(file, ReuseProject.formatSource(sourceValue, testCount));
  }

  /** Returns the run, which is paused. */
  private String submitBuild() throws IOException, InterruptedException {
    Path directory = project.path().toRealPath();
    writeSource(directory.resolve(ReuseProject.SOURCE));
    String key = UUID.randomUUID().toString();
    if (kind != Kind.WORKFLOW) {
      List<String> options =
          new ArrayList<>(
              List.of(
                  "--detach",
                  "--paused",
                  "--idempotency-key=" + key,
                  "--source-directory=" + directory));
      if (kind == Kind.NINJA_WITH_TESTS) {
        options.add("--ctest");
      }
      return NinjaClient.runNinja(
              driver.createLauncher(), directory, options.toArray(String[]::new))
          .parseJson()
          .required("run")
          .asText();
    }
    Workflow workflow = WorkflowReader.read(directory.resolve(ReuseProject.WORKFLOW_FILE));
    SubmitOptions options = new SubmitOptions(true, OnFailure.STOP, key);
    return Driver.retryRequest(() -> WorkflowSubmitter.submitWorkflow(client, workflow, options))
        .run();
  }

  /** Leaves {@code run} paused at the breakpoint before the restarted task. */
  private void restartRoot(String run, Map<String, Path> sources, boolean rerunsConsumers) {
    String commandId = UUID.randomUUID().toString();
    TaskRestart restart =
        new TaskRestart(
            ReuseProject.ROOT_TASK,
            TaskRestart.Scope.ONE,
            null,
            Map.of(),
            sources,
            List.of(),
            rerunsConsumers,
            false);
    Driver.waitUntil(
        run + " has acknowledged the restart",
        () ->
            !RecordedRun.isPending(
                Driver.retryRequest(() -> restart.send(client, run, createRequest(commandId)))));
    recordStaleListing(run);
  }

  private void recordForcedRerun(String run) throws IOException, InterruptedException {
    Map<String, Integer> attemptsByTask = new LinkedHashMap<>();
    for (ReuseProject.Task task : ReuseProject.TASKS) {
      attemptsByTask.put(task.name(), explainTask(run, task.name()).attempt());
    }
    restartRoot(run, Map.of(), /* rerunsConsumers= */ true);
    finishBuild(run, Optional.empty());
    List<String> reusedTasks = new ArrayList<>();
    attemptsByTask.forEach(
        (task, previousAttempt) -> {
          TaskExplanation explanation = explainTask(run, task);
          // The retry of a lost attempt may use the cache.
          if (explanation.attempt() <= previousAttempt
              || (explanation.attempt() == previousAttempt + 1
                  && explanation.decision() == Decision.CACHED)) {
            reusedTasks.add(task);
          }
        });
    driver.getLog().appendEvent(new ForcedRerun(run, reusedTasks));
    recordDownload(run, /* isFinal= */ true);
  }

  private TaskExplanation explainTask(String run, String task) {
    return Driver.retryRequest(() -> client.explainTask(run, task));
  }

  static CommandRequest.Builder createRequest(String commandId) {
    return CommandRequest.newBuilder()
        .setCommandId(commandId)
        .setTimeout(RecordedRun.REPLY_TIMEOUT);
  }

  private void recordStaleListing(String run) {
    Driver.waitUntil(run + " has hit its breakpoint", () -> readStatus(run).state().isPaused());
    List<String> tasks =
        Driver.retryRequest(() -> client.listArtifacts(run)).artifacts().stream()
            .map(ArtifactInfo::task)
            .toList();
    driver.getLog().appendEvent(new StaleListing(run, tasks));
  }

  /** The tasks that had succeeded before the leader was killed, and in the next leader's reply. */
  private record Failover(Set<String> succeededBefore, Set<String> succeededAfter) {}

  private Failover resumeAndKillLeader(String run, ReplicaCrash crash)
      throws IOException, InterruptedException {
    String leader = driver.findLeader().id();
    int minSucceededCount = random.nextInt(2, ReuseProject.TASKS.size() / 2);
    resumeIfPaused(run);
    Set<String> succeeded = listSucceededTasks(run);
    while (succeeded.size() < minSucceededCount && readStatus(run).state() == RunState.RUNNING) {
      succeeded = listSucceededTasks(run);
    }
    crash.crashReplica(leader);
    return new Failover(succeeded, listSucceededTasks(run));
  }

  private Set<String> listSucceededTasks(String run) {
    TaskQuery query = TaskQuery.ALL.withState(TaskStatus.SUCCEEDED);
    return Driver.retryRequest(() -> client.listTasks(run, query)).tasks().stream()
        .map(TaskInfo::task)
        .collect(toSet());
  }

  private void recordInterruptedReuse(String run, Failover failover) {
    Set<Decision> earlier = EnumSet.noneOf(Decision.class);
    Set<Decision> later = EnumSet.noneOf(Decision.class);
    for (ReuseProject.Task task : ReuseProject.TASKS) {
      if (failover.succeededBefore().contains(task.name())) {
        earlier.add(explainTask(run, task.name()).decision());
      } else if (!failover.succeededAfter().contains(task.name())) {
        later.add(explainTask(run, task.name()).decision());
      }
    }
    earlier.retainAll(later);
    earlier.forEach(decision -> driver.getLog().appendEvent(new InterruptedReuse(run, decision)));
  }

  /** Resumes the paused {@code run}, and waits for its success. */
  private void finishBuild(String run, Optional<ReplicaCrash> crash)
      throws IOException, InterruptedException {
    if (crash.isPresent()) {
      Failover failover = resumeAndKillLeader(run, crash.get());
      pauseAndFinish(run);
      recordInterruptedReuse(run, failover);
    } else {
      resumeIfPaused(run);
      pauseAndFinish(run);
    }
  }

  private void pauseAndFinish(String run) throws InterruptedException {
    Thread.sleep(random.nextInt(MAX_PAUSE_DELAY_MS));
    if (random.nextBoolean() && tryPause(run)) {
      Thread.sleep(LONG_PAUSE);
      try {
        recordDownload(run, /* isFinal= */ false);
      } catch (ClientException e) {
        Driver.printProgress(run + ": cannot download while paused: " + e.getMessage());
      }
    }
    Driver.waitUntil(run + " has finished", () -> resumeIfPaused(run).isFinished());
    RunStatus status = readStatus(run);
    if (status.state() != RunState.SUCCEEDED) {
      throw new IllegalStateException(run + " is " + status.state() + ": " + status.failures());
    }
  }

  /** Returns false if {@code run} has already finished. */
  private boolean tryPause(String run) {
    CommandRequest request = createRequest(UUID.randomUUID().toString()).build();
    try {
      return Driver.retryRequest(() -> client.pauseRun(run, request)).state().isPaused();
    } catch (ClientException e) {
      if (readStatus(run).state().isFinished()) {
        return false;
      }
      throw e;
    }
  }

  /** Returns the state before the resume. */
  private RunState resumeIfPaused(String run) {
    RunState state = readStatus(run).state();
    if (state.isPaused()) {
      CommandRequest request = createRequest(UUID.randomUUID().toString()).build();
      Driver.retryRequest(() -> client.resumeRun(run, request));
    }
    return state;
  }

  private RunStatus readStatus(String run) {
    return Driver.retryRequest(() -> client.getStatus(run));
  }

  private void recordDownload(String run, boolean isFinal) {
    List<ComputedOutput> outputs = Driver.retryRequest(() -> downloadOutputs(run));
    int minOutputCount = isFinal ? ReuseProject.TASKS.size() + testCount : 0;
    driver
        .getLog()
        .appendEvent(
            new ReuseDownload(run, kind != Kind.WORKFLOW, sourceValue, minOutputCount, outputs));
  }

  private List<ComputedOutput> downloadOutputs(String run) throws IOException {
    List<ComputedOutput> outputs = new ArrayList<>();
    try (TemporaryDirectory directory = TemporaryDirectory.create()) {
      new DownloadClient(client.getConnection()).downloadOutputs(run, List.of(), directory.path());
      for (ReuseProject.Task task : ReuseProject.TASKS) {
        readOutput(run, task.name(), task.divisor(), directory.path().resolve(task.name()))
            .ifPresent(outputs::add);
      }
      for (String test : Workloads.createNames("test", testCount)) {
        readOutput(
                run,
                ReuseProject.TEST_PREFIX + test,
                ReuseProject.TEST_DIVISOR,
                directory.path().resolve(test))
            .ifPresent(outputs::add);
      }
    }
    return outputs;
  }

  private Optional<ComputedOutput> readOutput(String run, String task, int divisor, Path file)
      throws IOException {
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    Matcher value = VALUE.matcher(Files.readString(file, ISO_8859_1));
    return Optional.of(
        new ComputedOutput(
            task,
            divisor,
            value.find() ? value.group(1) : "no value",
            explainTask(run, task).decision()));
  }

  @Override
  public void close() {
    project.close();
  }
}
