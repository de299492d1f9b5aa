package dev.freezeframe.faults.load;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.breakpoint.BreakpointRequest;
import dev.freezeframe.api.cluster.NodeInfo;
import dev.freezeframe.api.command.CommandRequest;
import dev.freezeframe.api.command.RestartResult;
import dev.freezeframe.api.run.HistoryEntry;
import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.run.WaitCondition;
import dev.freezeframe.api.task.TaskInfo;
import dev.freezeframe.api.task.TaskQuery;
import dev.freezeframe.api.task.TaskStatus;
import dev.freezeframe.api.task.WaitReason;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.submission.TaskRestart;
import dev.freezeframe.faults.check.HistoryChecker;
import dev.freezeframe.faults.history.Activity;
import dev.freezeframe.faults.history.Attempt;
import dev.freezeframe.faults.history.ClockAnchor;
import dev.freezeframe.faults.history.Event.Artifact;
import dev.freezeframe.faults.history.Event.CommandKind;
import dev.freezeframe.faults.history.Event.CommandReply;
import dev.freezeframe.faults.history.Event.Completion;
import dev.freezeframe.faults.history.Event.DeletionReply;
import dev.freezeframe.faults.history.Event.DisturbanceReport;
import dev.freezeframe.faults.history.Event.EpochCommand;
import dev.freezeframe.faults.history.Event.LateAttempt;
import dev.freezeframe.faults.history.Event.Outcome;
import dev.freezeframe.faults.history.Event.StatusReply;
import dev.freezeframe.faults.history.Interval;
import dev.freezeframe.faults.history.TaskSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** Sends commands to one run and records them with their replies. Thread-safe. */
public final class RecordedRun {
  public static final Duration REPLY_TIMEOUT = Duration.ofSeconds(1);

  private final Driver driver;
  private final Set<TaskInfo.LateAttempt.Outcome> lateOutcomes = ConcurrentHashMap.newKeySet();
  private final FreezeframeClient client;
  private final String id;
  private final List<TaskSpec> tasks;
  private final FileLayout layout;
  private final Duration tick;
  private final Set<DisturbanceReport> recordedDisturbances = ConcurrentHashMap.newKeySet();

  RecordedRun(Driver driver, String id, List<TaskSpec> tasks, FileLayout layout, Duration tick) {
    this.driver = driver;
    this.client = driver.getClient();
    this.id = id;
    this.tasks = tasks;
    this.layout = layout;
    this.tick = tick;
  }

  Duration getTick() {
    return tick;
  }

  String getId() {
    return id;
  }

  public List<TaskSpec> getTasks() {
    return tasks;
  }

  public CutReader getCutReader() {
    return new CutReader(driver, id);
  }

  public ArtifactReader getArtifactReader() {
    return new ArtifactReader(driver, id, layout);
  }

  public List<TaskInfo> listTasks(TaskQuery query) {
    return Driver.retryRequest(() -> client.listTasks(id, query)).tasks();
  }

  public RunStatus readStatus() {
    return recordStatus(() -> client.getStatus(id));
  }

  public static EpochCommand createCommand(CommandKind kind, long expectedEpoch, String task) {
    return new EpochCommand(kind, UUID.randomUUID().toString(), expectedEpoch, task);
  }

  /** Creates a command that expects the current epoch. */
  public EpochCommand createCommand(CommandKind kind, String task) {
    return createCommand(kind, readStatus().epoch(), task);
  }

  /** Sends a pause or resume that no other client races with. */
  public RunStatus executeCommand(CommandKind kind) {
    return sendCommand(createCommand(kind, ""), REPLY_TIMEOUT)
        .orElseThrow(() -> new IllegalStateException(id + ": " + kind + " was rejected"));
  }

  /** Returns the status in the reply, or nothing if the command was rejected. */
  public Optional<RunStatus> sendCommand(EpochCommand command, Duration timeout) {
    long startMs = ClockAnchor.readMonotonicMs();
    Outcome outcome = Outcome.UNKNOWN;
    long epoch = command.expectedEpoch();
    List<Attempt> superseded = List.of();
    Set<String> staleTasks = Set.of();
    try {
      RunStatus status = recordStatus(() -> callCluster(command, timeout));
      RestartResult restart = status.restart();
      epoch = requireNonNull(status.commandEpoch(), "command_epoch");
      outcome = isPending(status) ? Outcome.PENDING : Outcome.ACKNOWLEDGED;
      if (restart != null) {
        staleTasks = Set.copyOf(restart.stale());
        superseded =
            restart.superseded().stream()
                .map(attempt -> Attempt.fromTaskId(attempt.task(), attempt.attempt()))
                .toList();
      }
      return Optional.of(status);
    } catch (ClientException e) {
      outcome = e.getKind() == ClientException.Kind.STALE_EPOCH ? Outcome.STALE : Outcome.REFUSED;
      epoch = Objects.requireNonNullElse(e.getError().epoch(), epoch);
      return Optional.empty();
    } finally {
      driver
          .getLog()
          .appendEvent(
              new CommandReply(
                  id, Interval.since(startMs), command, outcome, epoch, superseded, staleTasks));
    }
  }

  private RunStatus callCluster(EpochCommand command, Duration timeout)
      throws IOException, InterruptedException {
    CommandRequest.Builder request =
        CommandRequest.newBuilder()
            .setCommandId(command.id())
            .setExpectedEpoch(command.expectedEpoch())
            .setTimeout(timeout);

    return switch (command.kind()) {
      case PAUSE -> client.pauseRun(id, request.build());
      case RESUME -> client.resumeRun(id, request.build());
      case RESTART -> createRestart(command).send(client, id, request);
      case STEP -> client.stepTask(id, request.setTask(layout.getTaskId(command.task())).build());
    };
  }

  private TaskRestart createRestart(EpochCommand command) throws IOException {
    String name = command.task();
    if (!TaskSpec.isSource(name)) {
      Map<String, String> environment =
          name.equals(Workloads.GATE_TASK) ? Map.of("TICK_COUNT", "0") : Map.of();
      return new TaskRestart(layout.getTaskId(name), null, environment, Map.of(), false);
    }
    TaskSpec reader =
        tasks.stream().filter(task -> task.producers().contains(name)).findFirst().orElseThrow();
    Path file = driver.resolveFile(command.id());
    Driver.writeSource(file, name, command.expectedEpoch() + 1);
    return new TaskRestart(
        reader.name(), null, Map.of(), Map.of(layout.getPath(name), file), false);
  }

  public void setBreakpoint(String glob, String location) {
    BreakpointRequest request = BreakpointRequest.of(glob, location);
    Driver.retryRequest(() -> client.setBreakpoint(id, request));
  }

  /**
   * Tries to delete the run, inspects it and resumes it at each breakpoint hit, until it has
   * finished.
   */
  public void resumeUntilFinished() throws InterruptedException {
    while (!waitForStatus(WaitCondition.FROZEN, this::lacksOnlyLostAttempts).state().isFinished()) {
      requestDeletion();
      inspectAndResume();
    }
  }

  /** The attempts of a fenced worker can stay missing until the run is resumed. */
  private boolean lacksOnlyLostAttempts(RunStatus status) {
    if (status.missingTasks().isEmpty()) {
      return false;
    }
    Set<String> fencedWorkers =
        driver.listNodes().stream()
            .filter(node -> node.state() == NodeInfo.State.FENCED)
            .map(NodeInfo::id)
            .collect(toSet());
    return status.missingTasks().stream().allMatch(task -> fencedWorkers.contains(task.worker()));
  }

  /** Reads the cut of the paused run and resumes it. Returns the longest queue's length. */
  public long inspectAndResume() throws InterruptedException {
    long queueLength = getCutReader().recordCut();
    waitForHeartbeats();
    executeCommand(CommandKind.RESUME);
    return queueLength;
  }

  public static boolean isPending(RunStatus status) {
    return status.restart() != null && status.restart().state() == RestartResult.State.PENDING;
  }

  /** Repeats {@code restart} until it is acknowledged or rejected. */
  public void completeRestart(EpochCommand restart) {
    Driver.waitUntil(
        id + " has acknowledged " + restart,
        () ->
            sendCommand(restart, REPLY_TIMEOUT.multipliedBy(5))
                .filter(RecordedRun::isPending)
                .isEmpty());
  }

  /** Lets the tasks of a workload with a gate finish. */
  public void openGate() {
    Driver.printProgress("opening the gate of " + id);
    restartTask(Workloads.GATE_TASK);
  }

  /** Restarts a task or replaces a source, unless a breakpoint hit makes the command stale. */
  public void restartTask(String name) {
    completeRestart(createCommand(CommandKind.RESTART, name));
  }

  /** Waits until the tasks that run until they are released, and no others, are executing. */
  public void waitUntilSteady() {
    long liveCount =
        tasks.stream().filter(task -> task.tickCount() == Workloads.UNTIL_RELEASED).count();
    long gatedCount =
        tasks.stream().filter(task -> task.producers().contains(Workloads.GATE_TASK)).count();
    Driver.waitUntil(
        id + " has " + liveCount + " running tasks",
        () -> {
          RunStatus status = readStatus();
          requireState(status, RunState.RUNNING);
          return status.countTasks(TaskStatus.RUNNING) == liveCount
              && status.countTasks(TaskStatus.PENDING) == gatedCount
              && listTasks(TaskQuery.ALL.withWaitingOn(WaitReason.INPUTS).withPage(0, 1)).isEmpty();
        });
  }

  public void waitUntilFrozen() {
    requireState(waitForCondition(WaitCondition.FROZEN), RunState.FROZEN);
  }

  /** Sleeps long enough that a task that executes is certain to record a heartbeat. */
  public void waitForHeartbeats() throws InterruptedException {
    Thread.sleep(
        tick.multipliedBy(Activity.MAX_GAP_TICKS)
            .plusMillis(2 * HistoryChecker.DEFAULT_CLOCK_TOLERANCE_MS));
  }

  /** Waits for the run's success, records its artifacts and epochs, and deletes it. */
  public void completeRun() {
    recordCompletion(getArtifactReader()::downloadAllArtifacts);
    // Blob collection then runs beside the remaining runs, which share the task program's blob.
    requestDeletion();
  }

  void recordCompletion(Callable<List<Artifact>> readOutputs) {
    RunStatus status = waitForCondition(WaitCondition.FINISHED);
    requireState(status, RunState.SUCCEEDED);
    long startMs = ClockAnchor.readMonotonicMs();
    List<Artifact> artifacts = Driver.retryRequest(readOutputs);
    Map<Long, String> commandsByEpoch =
        Driver.retryRequest(() -> client.getHistory(id)).history().stream()
            .collect(toMap(HistoryEntry::epoch, HistoryEntry::command));
    long runCount =
        driver.recordRunListing().stream().filter(run -> run.name().equals(status.name())).count();
    driver
        .getLog()
        .appendEvent(
            new Completion(id, Interval.since(startMs), commandsByEpoch, runCount, artifacts));
    listTasks(TaskQuery.ALL).forEach(this::recordLateAttempts);
    getArtifactReader().recordLogs(tasks);
  }

  /** Returns what became of the late attempts of a completed run, which may have been deleted. */
  public Set<TaskInfo.LateAttempt.Outcome> getLateOutcomes() {
    return Set.copyOf(lateOutcomes);
  }

  private void recordLateAttempts(TaskInfo task) {
    for (var late :
        Objects.requireNonNullElse(task.lateAttempts(), List.<TaskInfo.LateAttempt>of())) {
      String machine =
          driver.listNodes().stream()
              .filter(node -> node.id().equals(late.worker()))
              .findFirst()
              .orElseThrow()
              .machine();
      lateOutcomes.add(late.outcome());
      Attempt attempt = Attempt.fromTaskId(task.task(), late.attempt());
      driver.getLog().appendEvent(new LateAttempt(id, attempt, late.outcome(), machine));
    }
  }

  void requestDeletion() {
    long startMs = ClockAnchor.readMonotonicMs();
    boolean isDeleted = true;
    try {
      Driver.retryRequest(() -> client.deleteRun(id));
    } catch (ClientException e) {
      // A try whose reply was lost may have deleted the run.
      isDeleted = e.getError().hasCode(ErrorCode.NOT_FOUND);
    }
    driver.getLog().appendEvent(new DeletionReply(id, Interval.since(startMs), isDeleted));
    if (isDeleted) {
      driver.getUndeletedRuns().remove(this);
    }
  }

  private RunStatus waitForCondition(WaitCondition condition) {
    return waitForStatus(condition, _ -> false);
  }

  private RunStatus waitForStatus(WaitCondition condition, Predicate<RunStatus> alternative) {
    return Driver.waitForValue(
        id + " is " + condition,
        () ->
            Optional.of(recordStatus(() -> client.waitForRun(id, condition, REPLY_TIMEOUT)))
                .filter(status -> condition.endsWait(status.state()) || alternative.test(status)));
  }

  private void requireState(RunStatus status, RunState expected) {
    if (status.state() != expected) {
      throw new IllegalStateException(
          id
              + " is "
              + status.state()
              + ", expected "
              + expected
              + "; failures: "
              + status.failures());
    }
  }

  private RunStatus recordStatus(Callable<RunStatus> request) {
    long startMs = ClockAnchor.readMonotonicMs();
    RunStatus status = Driver.retryRequest(request);
    Interval time = Interval.since(startMs);
    Set<Attempt> missing =
        status.missingTasks().stream()
            .map(task -> Attempt.fromTaskId(task.task(), task.attempt()))
            .collect(toSet());
    driver
        .getLog()
        .appendEvent(
            new StatusReply(
                id,
                time,
                status.epoch(),
                status.state(),
                missing,
                status.lostTasks().stream()
                    .map(task -> Attempt.fromTaskId(task.task(), task.attempt()))
                    .collect(toSet()),
                status.countTasks(TaskStatus.SUCCEEDED)));
    status.extraRetries().stream()
        .map(
            retries ->
                new DisturbanceReport(
                    id,
                    Attempt.parseTaskName(retries.task()),
                    retries.count(),
                    String.valueOf(retries.reason())))
        .filter(recordedDisturbances::add)
        .forEach(driver.getLog()::appendEvent);
    return status;
  }
}
