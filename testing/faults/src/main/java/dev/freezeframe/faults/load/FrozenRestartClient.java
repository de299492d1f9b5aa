package dev.freezeframe.faults.load;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.breakpoint.BreakpointRequest;
import dev.freezeframe.api.command.CommandRequest;
import dev.freezeframe.api.run.HistoryEntry;
import dev.freezeframe.api.run.OnFailure;
import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.run.SubmitOptions;
import dev.freezeframe.api.task.TaskInfo;
import dev.freezeframe.api.task.TaskQuery;
import dev.freezeframe.api.task.TaskStatus;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.storage.DownloadClient;
import dev.freezeframe.client.submission.TaskRestart;
import dev.freezeframe.client.submission.WorkflowSubmitter;
import dev.freezeframe.faults.history.Attempt;
import dev.freezeframe.faults.history.ClockAnchor;
import dev.freezeframe.faults.history.Event.FinalOutputs;
import dev.freezeframe.faults.history.Event.FrozenConsumer;
import dev.freezeframe.faults.history.Event.ManifestMerge;
import dev.freezeframe.faults.history.Interval;
import dev.freezeframe.workflow.Workflow;
import dev.freezeframe.workflow.WorkflowReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Builds a {@link FrozenRestartProject} once. While its consumers are frozen, it restarts their
 * producer or replaces the manifest, with the same value or another.
 */
public final class FrozenRestartClient implements AutoCloseable {
  /** How the project is submitted and restarted. */
  public enum Kind {
    WORKFLOW,
    NINJA,
    NINJA_WITH_NEW_MANIFEST
  }

  private static final String OLD_VALUE = "old";
  private static final String REMOVED_TASK = "removed";
  private static final int MAX_PAUSE_DELAY_MS = 1500;

  private final Driver driver;
  private final FreezeframeClient client;
  private final Kind kind;
  private final Random random;
  private final NinjaClient ninja;
  private final Path directory;
  private final String finalValue;

  public FrozenRestartClient(Driver driver, Kind kind, Random random) throws IOException {
    this.driver = driver;
    this.client = driver.getClient();
    this.kind = kind;
    this.random = random;
    this.ninja = new NinjaClient(driver);
    this.directory = ninja.getBuildDirectory();
    this.finalValue = random.nextBoolean() ? OLD_VALUE : "new";
  }

  public void runBuild() throws IOException, InterruptedException {
    String run = submitBuild(new FrozenRestartProject(driver, OLD_VALUE, REMOVED_TASK));
    pauseConsumers(run);
    boolean replacesManifest = kind == Kind.NINJA_WITH_NEW_MANIFEST;
    FrozenRestartProject project =
        new FrozenRestartProject(driver, finalValue, replacesManifest ? "added" : REMOVED_TASK);
    if (replacesManifest) {
      try {
        finishWithManifest(run, project.formatManifest());
      } catch (NinjaClient.IdempotencyConflictException _) {
        Driver.printProgress(run + " is built again: an outage ended its command after the edit");
        buildAfterInterruptedMerge(run);
      }
    } else {
      restartProducer(run);
      finishBuild(run);
    }
    recordOutputs(run, project.getExpectedOutputs());
    driver.deleteRun(run);
  }

  /** Returns the run, which is paused. */
  private String submitBuild(FrozenRestartProject project)
      throws IOException, InterruptedException {
    driver.copyTaskProgram(directory);
    if (kind != Kind.WORKFLOW) {
      for (String name : List.of(FrozenRestartProject.MANIFEST_INPUT, "build.ninja")) {
        Files.writeString(directory.resolve(name), project.formatManifest());
      }
      return ninja.startCommand();
    }
    Workflow workflow =
        WorkflowReader.read(
            Files.write(directory.resolve("frozen.json"), project.formatWorkflow()));
    SubmitOptions options = new SubmitOptions(true, OnFailure.STOP, UUID.randomUUID().toString());
    return Driver.retryRequest(() -> WorkflowSubmitter.submitWorkflow(client, workflow, options))
        .run();
  }

  /** The breakpoint keeps the run from finishing if a fault delays the pause. */
  private void pauseConsumers(String run) throws InterruptedException {
    BreakpointRequest breakpoint = BreakpointRequest.of(FrozenRestartProject.LINK, "before");
    Driver.retryRequest(() -> client.setBreakpoint(run, breakpoint));
    resumeIfPaused(run);
    Driver.waitUntil(
        "a consumer in " + run + " has started",
        () ->
            !listTasks(run, FrozenRestartProject.CONSUMER_GLOB, TaskStatus.RUNNING).isEmpty()
                || readState(run) != RunState.RUNNING);
    Thread.sleep(random.nextInt(MAX_PAUSE_DELAY_MS));
    CommandRequest pause = createRequest().build();
    Driver.retryRequest(() -> client.pauseRun(run, pause));
  }

  private void restartProducer(String run) {
    List<TaskInfo> consumers =
        listTasks(run, FrozenRestartProject.CONSUMER_GLOB, TaskStatus.FROZEN);
    long frozenMs = ClockAnchor.readMonotonicMs();
    RunStatus reply =
        restartTask(run, FrozenRestartProject.PRODUCER, Map.of("VALUE", finalValue), Map.of());
    resumeIfPaused(run);
    Interval time = new Interval(frozenMs, waitForProducer(run, frozenMs));
    for (TaskInfo consumer : consumers) {
      driver
          .getLog()
          .appendEvent(
              new FrozenConsumer(
                  run,
                  new Attempt(consumer.task(), consumer.attempt()),
                  time,
                  requireNonNull(reply.restart()).stale().contains(consumer.task()),
                  !finalValue.equals(OLD_VALUE)));
    }
  }

  /** Returns the last time, from {@code startMs} on, at which the producer had not succeeded. */
  private long waitForProducer(String run, long startMs) {
    AtomicLong unfinishedMs = new AtomicLong(startMs);
    Driver.waitUntil(
        "the producer in " + run + " has succeeded",
        () -> {
          long requestMs = ClockAnchor.readMonotonicMs();
          if (!listTasks(run, FrozenRestartProject.PRODUCER, TaskStatus.SUCCEEDED).isEmpty()) {
            return true;
          }
          unfinishedMs.set(requestMs);
          return false;
        });
    return unfinishedMs.get();
  }

  /** Resumes half of the runs before the merge. */
  private void finishWithManifest(String run, String manifest) throws IOException {
    Path file = Files.writeString(directory.resolve(FrozenRestartProject.MANIFEST_INPUT), manifest);
    restartTask(
        run,
        FrozenRestartProject.LINK,
        Map.of(),
        Map.of(FrozenRestartProject.MANIFEST_INPUT, file));
    boolean endedPause = false;
    if (random.nextBoolean()) {
      Driver.waitUntil(
          run + " has its new manifest",
          () -> ninja.hasCommandSucceeded() || hasMergedManifest(run));
      endedPause = !readState(run).isPaused();
    }
    finishBuild(run);
    long runCount =
        driver.recordRunListing().stream()
            .filter(summary -> summary.name().equals(directory.toString()))
            .count();
    driver.getLog().appendEvent(new ManifestMerge(run, listCommands(run), runCount, endedPause));
  }

  /** Runs the command again as a user would, without the key that belongs to the old files. */
  private void buildAfterInterruptedMerge(String run) throws IOException {
    Driver.waitUntil(run + " has finished", () -> resumeIfPaused(run).isFinished());
    ninja.buildAgain();
    if (!hasMergedManifest(run)) {
      // As with ninja, the output of an edge that the old manifest has built stays.
      Files.deleteIfExists(directory.resolve(REMOVED_TASK));
    }
  }

  private boolean hasMergedManifest(String run) {
    return Collections.frequency(listCommands(run), "restart") > 1;
  }

  private RunStatus restartTask(
      String run, String task, Map<String, String> environment, Map<String, Path> sources) {
    TaskRestart restart = new TaskRestart(task, null, environment, sources, false);
    CommandRequest.Builder request = createRequest();
    return Driver.retryRequest(() -> restart.send(client, run, request));
  }

  private void finishBuild(String run) {
    if (kind == Kind.WORKFLOW) {
      Driver.waitUntil(run + " has succeeded", () -> resumeIfPaused(run) == RunState.SUCCEEDED);
      Driver.retryRequest(
          () ->
              new DownloadClient(client.getConnection())
                  .downloadOutputs(run, List.of(), directory));
      return;
    }
    Driver.waitUntil(
        "the command of " + run + " has succeeded",
        () -> {
          resumeIfPaused(run);
          return ninja.hasCommandSucceeded();
        });
  }

  private void recordOutputs(String run, Map<String, String> expected) throws IOException {
    Set<String> paths = new HashSet<>(expected.keySet());
    paths.add(REMOVED_TASK);
    Map<String, String> actual = new TreeMap<>();
    for (String path : paths) {
      if (Files.exists(directory.resolve(path))) {
        actual.put(path, Files.readString(directory.resolve(path)));
      }
    }
    driver.getLog().appendEvent(new FinalOutputs(run, actual, expected));
  }

  /** Returns the state before the resume. */
  private RunState resumeIfPaused(String run) {
    RunState state = readState(run);
    if (state.isPaused()) {
      CommandRequest resume = createRequest().build();
      try {
        Driver.retryRequest(() -> client.resumeRun(run, resume));
      } catch (ClientException e) {
        // A merge undoes a breakpoint hit of the old manifest.
        if (!e.getError().hasCode(ErrorCode.INVALID_STATE)) {
          throw e;
        }
      }
    }
    return state;
  }

  private List<String> listCommands(String run) {
    return Driver.retryRequest(() -> client.getHistory(run)).history().stream()
        .map(HistoryEntry::command)
        .toList();
  }

  private List<TaskInfo> listTasks(String run, String glob, TaskStatus state) {
    TaskQuery query = TaskQuery.ALL.withState(state).withGlob(glob);
    return Driver.retryRequest(() -> client.listTasks(run, query)).tasks();
  }

  private RunState readState(String run) {
    return Driver.retryRequest(() -> client.getStatus(run)).state();
  }

  private static CommandRequest.Builder createRequest() {
    return ReuseClient.createRequest(UUID.randomUUID().toString());
  }

  @Override
  public void close() {
    ninja.close();
  }
}
