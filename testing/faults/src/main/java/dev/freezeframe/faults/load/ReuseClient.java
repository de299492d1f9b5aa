package dev.freezeframe.faults.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.breakpoint.BreakpointRequest;
import dev.freezeframe.api.command.CommandRequest;
import dev.freezeframe.api.run.ArtifactInfo;
import dev.freezeframe.api.run.OnFailure;
import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.run.SubmitOptions;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.storage.DownloadClient;
import dev.freezeframe.client.submission.TaskRestart;
import dev.freezeframe.client.submission.WorkflowSubmitter;
import dev.freezeframe.faults.history.Event.ComputedOutput;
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
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Builds a {@link ReuseProject} repeatedly, and records restored results and cache hits. */
public final class ReuseClient implements AutoCloseable {
  /** Is applied while the leader decides which results to reuse. */
  public interface Fault {
    void applyFault() throws IOException, InterruptedException;
  }

  private static final Pattern VALUE = Pattern.compile("value=(\\d+);");
  private static final int SOURCE_VALUE_COUNT = 8;
  private static final int MAX_FAULT_DELAY_MS = 150;

  /** Exceeds the 2 s after which a stop can disturb an attempt. */
  private static final Duration LONG_PAUSE = Duration.ofMillis(2500);

  private final Driver driver;
  private final FreezeframeClient client;
  private final boolean isNinja;
  private final Random random;
  private final TemporaryDirectory project = TemporaryDirectory.create();
  private Optional<String> previousRun = Optional.empty();
  private int sourceValue;

  public ReuseClient(Driver driver, boolean isNinja, Random random) throws IOException {
    this.driver = driver;
    this.client = driver.getClient();
    this.isNinja = isNinja;
    this.random = random;
    ReuseProject.writeFiles(project.path());
  }

  /**
   * Submits a clean build, and then replaces its source three times, so that no output, half of the
   * outputs and all outputs change.
   */
  public void runBuild(Fault fault) throws IOException, InterruptedException {
    String run = submitBuild();
    interruptAndFinish(run, fault);
    // A cache hit must outlive the run that computed it.
    previousRun.ifPresent(this::deleteRun);
    previousRun = Optional.of(run);
    recordDownload(run, /* isFinal= */ true);

    BreakpointRequest breakpoint = BreakpointRequest.of(ReuseProject.ROOT_TASK, "before");
    Driver.retryRequest(() -> client.setBreakpoint(run, breakpoint));
    for (int changedBit = 1; changedBit < SOURCE_VALUE_COUNT; changedBit *= 2) {
      sourceValue ^= changedBit;
      replaceSource(run);
      recordStaleListing(run);
      resumeIfPaused(run);
      interruptAndFinish(run, fault);
      recordDownload(run, /* isFinal= */ true);
    }
  }

  private String submitBuild() throws IOException, InterruptedException {
    Path directory = project.path().toRealPath();
    Files.writeString(directory.resolve(ReuseProject.SOURCE), sourceValue + "\n");
    String key = UUID.randomUUID().toString();
    if (isNinja) {
      return NinjaClient.runNinja(
              driver.createLauncher(),
              directory,
              "--detach",
              "--idempotency-key=" + key,
              "--source-directory=" + directory)
          .parseJson()
          .required("run")
          .asText();
    }
    Workflow workflow = WorkflowReader.read(directory.resolve(ReuseProject.WORKFLOW_FILE));
    SubmitOptions options = new SubmitOptions(false, OnFailure.STOP, key);
    return Driver.retryRequest(() -> WorkflowSubmitter.submitWorkflow(client, workflow, options))
        .run();
  }

  private void replaceSource(String run) throws IOException {
    String commandId = UUID.randomUUID().toString();
    Path file = Files.writeString(driver.resolveFile(commandId), sourceValue + "\n");
    TaskRestart restart =
        new TaskRestart(
            ReuseProject.ROOT_TASK, null, Map.of(), Map.of(ReuseProject.SOURCE, file), false);
    Driver.waitUntil(
        run + " has acknowledged the restart",
        () ->
            !RecordedRun.isPending(
                Driver.retryRequest(() -> restart.send(client, run, createRequest(commandId)))));
  }

  private static CommandRequest.Builder createRequest(String commandId) {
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

  private void interruptAndFinish(String run, Fault fault)
      throws IOException, InterruptedException {
    Thread.sleep(random.nextInt(MAX_FAULT_DELAY_MS));
    fault.applyFault();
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
    int minOutputCount = isFinal ? ReuseProject.TASKS.size() : 0;
    driver
        .getLog()
        .appendEvent(new ReuseDownload(run, isNinja, sourceValue, minOutputCount, outputs));
  }

  private List<ComputedOutput> downloadOutputs(String run) throws IOException {
    List<ComputedOutput> outputs = new ArrayList<>();
    try (TemporaryDirectory directory = TemporaryDirectory.create()) {
      new DownloadClient(client.getConnection()).downloadOutputs(run, List.of(), directory.path());
      for (ReuseProject.Task task : ReuseProject.TASKS) {
        Path file = directory.path().resolve(task.name());
        if (Files.exists(file)) {
          Matcher value = VALUE.matcher(Files.readString(file, ISO_8859_1));
          outputs.add(
              new ComputedOutput(
                  task.name(),
                  task.divisor(),
                  value.find() ? value.group(1) : "no value",
                  client.explainTask(run, task.name()).decision()));
        }
      }
    }
    return outputs;
  }

  private void deleteRun(String run) {
    try {
      Driver.retryRequest(() -> client.deleteRun(run));
    } catch (ClientException e) {
      // A try whose reply was lost may have deleted the run.
      if (!e.getError().hasCode(ErrorCode.NOT_FOUND)) {
        throw e;
      }
    }
  }

  @Override
  public void close() {
    project.close();
  }
}
