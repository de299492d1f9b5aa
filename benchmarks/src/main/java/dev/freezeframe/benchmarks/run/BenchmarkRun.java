package dev.freezeframe.benchmarks.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import dev.freezeframe.api.breakpoint.BreakpointRequest;
import dev.freezeframe.api.cluster.NodeInfo;
import dev.freezeframe.api.command.CommandRequest;
import dev.freezeframe.api.command.RestartResult;
import dev.freezeframe.api.inspection.ChannelInfo;
import dev.freezeframe.api.inspection.MessagePage;
import dev.freezeframe.api.run.ArtifactInfo;
import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.run.SubmitOptions;
import dev.freezeframe.api.run.WaitCondition;
import dev.freezeframe.api.storage.LogPage;
import dev.freezeframe.api.task.TaskInfo;
import dev.freezeframe.api.task.TaskQuery;
import dev.freezeframe.api.task.TaskStatus;
import dev.freezeframe.api.task.WaitReason;
import dev.freezeframe.benchmarks.verification.FreezeWindow;
import dev.freezeframe.benchmarks.workload.Workload;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.InspectionClient;
import dev.freezeframe.client.storage.DownloadClient;
import dev.freezeframe.client.storage.LogClient;
import dev.freezeframe.client.submission.WorkflowSubmitter;
import dev.freezeframe.workflow.Workflow;
import dev.freezeframe.workflow.WorkflowReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One submitted workload. Records each freeze for the heartbeat check. Not thread-safe. */
public final class BenchmarkRun {
  private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);

  private final FreezeframeClient client;
  private final InspectionClient inspection;
  private final Workload workload;
  private final RunTimeouts timeouts;
  private final long submitTimeMs;
  private final String id;
  private final String submissionTiming;
  private final List<FreezeWindow> freezeWindows = new ArrayList<>();

  /** Submits {@code workflowFile}, which {@code workload} has written. */
  public BenchmarkRun(
      FreezeframeClient client, Workload workload, Path workflowFile, RunTimeouts timeouts)
      throws IOException, InterruptedException {
    this.client = client;
    this.inspection = new InspectionClient(client.getConnection());
    this.workload = workload;
    this.timeouts = timeouts;
    this.submitTimeMs = System.currentTimeMillis();
    Workflow workflow = WorkflowReader.read(workflowFile);
    long readMs = System.currentTimeMillis() - submitTimeMs;
    this.id = WorkflowSubmitter.submitWorkflow(client, workflow, SubmitOptions.DEFAULT).run();
    this.submissionTiming =
        "read until %d ms, accepted at %d ms"
            .formatted(readMs, System.currentTimeMillis() - submitTimeMs);
  }

  public String describeSubmission() {
    return submissionTiming;
  }

  public String getId() {
    return id;
  }

  public Workload getWorkload() {
    return workload;
  }

  /** Returns the client's wall clock from before it read the workflow file. */
  public long getSubmitTimeMs() {
    return submitTimeMs;
  }

  public List<FreezeWindow> getFreezeWindows() {
    return List.copyOf(freezeWindows);
  }

  public RunStatus getStatus() {
    return client.getStatus(id);
  }

  public List<TaskInfo> listTasks(String glob) {
    return client.listTasks(id, TaskQuery.ALL.withGlob(glob)).tasks();
  }

  /** Returns the worker of the task's current attempt, or "none" if that has not been placed. */
  public String getWorker(String taskId) {
    return requireNonNullElse(listTasks(taskId).getFirst().worker(), "none");
  }

  /** Waits until every live task has been placed and has its inputs. */
  public void waitForLiveTasks() throws InterruptedException {
    waitForCondition("all live tasks execute", this::areLiveTasksExecuting);
  }

  public boolean areLiveTasksExecuting() {
    TaskQuery running =
        TaskQuery.ALL.withGlob("live/*").withState(TaskStatus.RUNNING).withPage(0, 1);
    return client.listTasks(id, running).total() == workload.getLiveTasks().size()
        && client.listTasks(id, running.withWaitingOn(WaitReason.INPUTS)).total() == 0;
  }

  /** Polls until {@code condition} holds, and fails if the run fails or the phase times out. */
  public void waitForCondition(String description, BooleanSupplier condition)
      throws InterruptedException {
    Instant deadline = Instant.now().plus(timeouts.phaseTimeout());
    Instant nextProgressTime = Instant.now().plus(PROGRESS_INTERVAL);
    Duration pollInterval = MIN_POLL_INTERVAL;
    while (!condition.getAsBoolean()) {
      if (Instant.now().isAfter(nextProgressTime)) {
        reportProgress(description, getStatus(), deadline);
        nextProgressTime = Instant.now().plus(PROGRESS_INTERVAL);
      }
      Thread.sleep(pollInterval);
      pollInterval = Collections.min(List.of(pollInterval.multipliedBy(2), MAX_POLL_INTERVAL));
    }
  }

  public Freeze pauseRun() {
    CommandRequest request =
        CommandRequest.newBuilder().setTimeout(timeouts.pauseTimeout()).build();
    return measureFreeze(() -> client.pauseRun(id, request));
  }

  /** The freeze is a miss if it stays partial for the timeout of a pause. */
  public Freeze waitForBreakpoint() {
    return measureFreeze(
        () -> {
          RunStatus status = waitForState(WaitCondition.FROZEN, RunState::isPaused, "paused");
          return status.state() == RunState.FROZEN
              ? status
              : client.waitForRun(id, WaitCondition.FROZEN, timeouts.pauseTimeout());
        });
  }

  /** Holds the freeze until a task that still ran would have written a heartbeat, then resumes. */
  public FreezeWindow holdAndResume(Freeze freeze) throws InterruptedException {
    Thread.sleep(
        timeouts.holdTime().minusMillis(System.currentTimeMillis() - freeze.replyTimeMs()));
    Set<String> missingTaskIds =
        freeze.listMissingTasks().stream().map(RunStatus.MissingTask::task).collect(toSet());
    FreezeWindow window =
        new FreezeWindow(freeze.replyTimeMs(), System.currentTimeMillis(), missingTaskIds);
    if (freeze.pausedStatus().isPresent()) {
      freezeWindows.add(window);
    }
    if (freeze.pausedStatus().isPresent() || getStatus().state().isPaused()) {
      resumeRun();
    }
    return window;
  }

  public void resumeRun() {
    client.resumeRun(id, CommandRequest.newBuilder().build());
  }

  /** Returns the breakpoint's ID. */
  public int setBreakpoint(String glob, String location) {
    return client.setBreakpoint(id, BreakpointRequest.of(glob, location)).breakpoint().id();
  }

  public void deleteBreakpoint(int breakpointId) {
    client.deleteBreakpoint(id, breakpointId);
  }

  /** Returns once the restart is acknowledged. */
  public RestartResult restartTask(String taskId) {
    RestartResult result =
        requireNonNull(
            client.restartTask(id, CommandRequest.newBuilder().setTask(taskId).build()).restart());
    if (result.state() != RestartResult.State.ACKNOWLEDGED) {
      throw new IllegalStateException(
          "the restart of " + taskId + " is pending on " + result.pending());
    }
    return result;
  }

  /** Stops the live tasks, if any, and waits until the run has succeeded. */
  public RunStatus finishRun() {
    workload
        .findGate()
        .map(
            gate ->
                CommandRequest.newBuilder()
                    .setTask(gate.getId())
                    .setCommand(workload.formatGateExitCommand())
                    .build())
        .ifPresent(request -> client.restartTask(id, request));
    return waitForState(WaitCondition.FINISHED, RunState.SUCCEEDED::equals, "succeeded");
  }

  public void cancelIfUnfinished() {
    if (!getStatus().state().isFinished()) {
      client.cancelRun(id);
    }
  }

  public void deleteRun() {
    client.deleteRun(id);
  }

  public void inspectTask(String taskId) {
    inspection.inspectTask(id, taskId);
  }

  public List<ChannelInfo> listInboundChannels(String taskId) {
    return inspection.listChannels(id, taskId).channels().stream()
        .filter(channel -> channel.receiver().equals(taskId))
        .toList();
  }

  public void readFirstMessagePage(ChannelInfo channel) {
    inspection.listMessages(
        id, channel.sender(), channel.receiver(), 0, MessagePage.DEFAULT_LIMIT, null);
  }

  /** Returns the time in the line {@code EVENT TIME} of the log of the task's current attempt. */
  public OptionalLong findLoggedTimeMs(String taskId, String event) {
    LogPage page =
        new LogClient(client.getConnection()).readPage(id, taskId, OptionalInt.empty(), 0);
    Matcher line =
        Pattern.compile(event + " (\\d+)\n").matcher(new String(page.decodeData(), UTF_8));
    return line.find() ? OptionalLong.of(Long.parseLong(line.group(1))) : OptionalLong.empty();
  }

  /** Waits until the log of the task's current attempt has {@code event}, and returns its time. */
  public long waitForLoggedTimeMs(String taskId, String event) throws InterruptedException {
    AtomicLong timeMs = new AtomicLong();
    waitForCondition(
        taskId + " has " + event,
        () -> {
          try {
            OptionalLong loggedMs = findLoggedTimeMs(taskId, event);
            loggedMs.ifPresent(timeMs::set);
            return loggedMs.isPresent();
          } catch (ClientException e) {
            // The log of an attempt is unavailable while its worker is.
            Progress.printLine(id + ": " + e.getMessage());
            return false;
          }
        });
    return timeMs.get();
  }

  /** Returns the IDs of the workers that are unreachable or fenced. */
  public Set<String> listLostWorkers() {
    return listLostNames(NodeInfo::id);
  }

  /** Returns the machines whose workers all are unreachable or fenced. */
  Set<String> listLostMachines() {
    return listLostNames(NodeInfo::machine);
  }

  private Set<String> listLostNames(Function<NodeInfo, String> nameFunction) {
    List<NodeInfo> workers =
        client.listNodes().nodes().stream()
            .filter(node -> node.role() == NodeInfo.Role.WORKER)
            .toList();
    Set<String> names = workers.stream().map(nameFunction).collect(toCollection(HashSet::new));
    workers.stream()
        .filter(
            node ->
                node.state() != NodeInfo.State.UNREACHABLE && node.state() != NodeInfo.State.FENCED)
        .map(nameFunction)
        .forEach(names::remove);
    return names;
  }

  List<ArtifactInfo> listArtifacts() {
    return client.listArtifacts(id).artifacts();
  }

  /**
   * Downloads {@code paths}, which all are in one directory, and returns their contents in order.
   */
  List<byte[]> readArtifacts(List<String> paths) throws IOException {
    Path directory = Files.createTempDirectory("freezeframe-download-");
    new DownloadClient(client.getConnection()).downloadOutputs(id, paths, directory);
    List<byte[]> contents = new ArrayList<>();
    for (String path : paths) {
      contents.add(Files.readAllBytes(directory.resolve(path)));
      Files.delete(directory.resolve(path));
    }
    Files.delete(requireNonNull(directory.resolve(paths.getFirst()).getParent()));
    Files.delete(directory);
    return contents;
  }

  private Freeze measureFreeze(Supplier<RunStatus> request) {
    Stopwatch stopwatch = Stopwatch.start();
    try {
      RunStatus status = request.get();
      Freeze freeze =
          new Freeze(
              stopwatch.getElapsedMs(),
              System.currentTimeMillis(),
              Optional.of(status).filter(_ -> status.state().isPaused()));
      if (freeze.isMiss()) {
        Progress.printLine(
            "%s: miss: %d tasks are missing, on %s"
                .formatted(
                    id,
                    status.missingTasks().size(),
                    status.missingTasks().stream()
                        .map(task -> task.worker() + " (" + task.reason() + ")")
                        .distinct()
                        .sorted()
                        .toList()));
      }
      return freeze;
    } catch (ClientException e) {
      Progress.printLine(id + ": miss: " + e.getMessage());
    }
    return new Freeze(stopwatch.getElapsedMs(), System.currentTimeMillis(), Optional.empty());
  }

  private RunStatus waitForState(
      WaitCondition condition, Predicate<RunState> isExpected, String description) {
    Instant deadline = Instant.now().plus(timeouts.phaseTimeout());
    while (true) {
      RunStatus status = client.waitForRun(id, condition, PROGRESS_INTERVAL);
      if (isExpected.test(status.state())) {
        return status;
      }
      reportProgress("the run is " + description, status, deadline);
    }
  }

  private void reportProgress(String description, RunStatus status, Instant deadline) {
    String message =
        "%s: waiting until %s: %s %s"
            .formatted(id, description, status.state(), status.taskCounts());
    if (status.state().isFinished() || Instant.now().isAfter(deadline)) {
      throw new IllegalStateException("gave up on " + message + ", failures " + status.failures());
    }
    Progress.printLine(message);
  }
}
