package dev.freezeframe.faults.load;

import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.task.TaskInfo;
import dev.freezeframe.api.task.TaskQuery;
import dev.freezeframe.api.task.TaskStatus;
import dev.freezeframe.faults.history.Attempt;
import dev.freezeframe.faults.history.Event.Artifact;
import dev.freezeframe.faults.history.Event.CommandKind;
import dev.freezeframe.faults.history.Event.EpochCommand;
import dev.freezeframe.faults.history.TaskSpec;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;

/** A client that takes one run through random debug cycles. Several may race on the same run. */
public final class RandomDebugger {
  private static final int MAX_RUNNING_TICKS = 20;

  private final RecordedRun run;
  private final Duration tick;
  private final Random random;
  private final List<String> taskNames;
  private final List<EpochCommand> sentCommands = new ArrayList<>();
  private final List<EpochCommand> pendingRestarts = new ArrayList<>();
  private RunStatus lastStatus;

  /** What a client does with a task that is frozen in {@code epoch}. */
  public interface FrozenTaskAction {
    void applyTo(TaskInfo task, long epoch) throws IOException, InterruptedException;
  }

  public RandomDebugger(RecordedRun run, Random random) {
    this(run, run.getTasks(), random);
  }

  /** Creates a debugger that restarts only {@code restartableTasks} and their sources. */
  public RandomDebugger(RecordedRun run, List<TaskSpec> restartableTasks, Random random) {
    this.run = run;
    this.tick = run.getTick();
    this.random = random;
    this.taskNames =
        restartableTasks.stream()
            .flatMap(
                task ->
                    Stream.concat(
                        Stream.of(task.name()),
                        task.producers().stream().filter(TaskSpec::isSource)))
            .filter(name -> !name.equals(Workloads.GATE_TASK))
            .toList();
    this.lastStatus = run.readStatus();
  }

  /** Runs up to {@code cycleCount} cycles, and leaves the run running or finished. */
  public void runCycles(int cycleCount) throws IOException, InterruptedException {
    for (int cycle = 0; cycle < cycleCount && !lastStatus.state().isFinished(); cycle++) {
      Thread.sleep(random.nextLong(MAX_RUNNING_TICKS * tick.toMillis()));
      switch (random.nextInt(8)) {
        case 0 -> restartRandomTask();
        case 1, 2 -> overtakePause();
        default -> readArtifacts();
      }
      debugPausedRun();
    }
    lastStatus = run.readStatus();
    Driver.waitUntil(lastStatus.run() + " has resumed", this::tryResume);
    pendingRestarts.forEach(run::completeRestart);
  }

  /** Lets the run execute briefly, and then keeps it paused for {@code duration}. */
  public void holdLongPause(Duration duration) throws InterruptedException {
    Driver.waitUntil(lastStatus.run() + " has resumed", this::tryResume);
    Thread.sleep(random.nextLong(2 * MAX_RUNNING_TICKS * tick.toMillis()));
    pauseAndInspect();
    if (lastStatus.state().isPaused()) {
      Thread.sleep(duration);
      pauseAndInspect();
    }
    tryResume();
  }

  /** Pauses the run, applies {@code action} to a frozen task if there is one, and resumes. */
  public void debugFrozenTask(FrozenTaskAction action) throws IOException, InterruptedException {
    Thread.sleep(random.nextLong(MAX_RUNNING_TICKS * tick.toMillis()));
    pauseAndInspect();
    Optional<TaskInfo> task = chooseFrozenTask();
    if (task.isPresent()) {
      action.applyTo(task.get(), lastStatus.epoch());
      lastStatus = run.readStatus();
      if (lastStatus.state().isPaused()) {
        run.getCutReader().recordCut();
        run.waitForHeartbeats();
      }
    }
    Driver.waitUntil(lastStatus.run() + " has resumed", this::tryResume);
  }

  private Optional<TaskInfo> chooseFrozenTask() {
    List<TaskInfo> frozenTasks =
        lastStatus.state().isPaused()
            ? run.listTasks(TaskQuery.ALL.withState(TaskStatus.FROZEN).withPage(0, 100))
            : List.of();
    return frozenTasks.isEmpty() ? Optional.empty() : Optional.of(chooseElement(frozenTasks));
  }

  /** Begins further epochs while the acknowledgements of a pause are still on their way. */
  private void overtakePause() {
    sendCommand(CommandKind.PAUSE, "", Duration.ZERO);
    tryResume();
  }

  private void debugPausedRun() throws IOException, InterruptedException {
    pauseAndInspect();
    if (lastStatus.state().isPaused() && random.nextInt(4) == 0) {
      Optional<TaskInfo> task = chooseFrozenTask();
      if (task.isPresent()) {
        sendCommand(
            CommandKind.STEP, Attempt.parseTaskName(task.get().task()), tick.multipliedBy(2));
        pauseAndInspect();
      }
    }
    if (random.nextInt(4) == 0) {
      restartRandomTask();
      pauseAndInspect();
    }
    sendOutdatedCommand();
    tryResume();
  }

  private void pauseAndInspect() throws InterruptedException {
    sendCommand(CommandKind.PAUSE, "", RecordedRun.REPLY_TIMEOUT);
    if (lastStatus.state().isPaused()) {
      run.getCutReader().recordCut();
      run.waitForHeartbeats();
      run.getCutReader().recordCut();
    }
  }

  /** Returns whether the run is running or has finished. */
  private boolean tryResume() {
    if (!isResumed()) {
      sendCommand(CommandKind.RESUME, "", Duration.ZERO);
    }
    return isResumed();
  }

  private boolean isResumed() {
    return lastStatus.state() == RunState.RUNNING || lastStatus.state().isFinished();
  }

  private void restartRandomTask() throws IOException {
    if (taskNames.isEmpty()) {
      return;
    }
    String task = chooseElement(taskNames);
    sendCommand(CommandKind.RESTART, task, RecordedRun.REPLY_TIMEOUT);
    if (RecordedRun.isPending(lastStatus)) {
      pendingRestarts.add(sentCommands.getLast());
    }
    run.getArtifactReader().recordDownload(task);
    readArtifacts();
  }

  private void readArtifacts() throws IOException {
    List<Artifact> artifacts = run.getArtifactReader().recordListing();
    if (!artifacts.isEmpty()) {
      run.getArtifactReader().recordDownload(chooseElement(artifacts).attempt().task());
    }
  }

  /** Repeats an earlier command, with its own ID or a new one. Neither may take effect. */
  private void sendOutdatedCommand() {
    EpochCommand command = chooseElement(sentCommands);
    if (command.expectedEpoch() < lastStatus.epoch()) {
      run.sendCommand(
          random.nextBoolean()
              ? command
              : RecordedRun.createCommand(command.kind(), command.expectedEpoch(), command.task()),
          Duration.ZERO);
    }
  }

  /** Expects the epoch that this client last saw, as an interactive debugger does. */
  private void sendCommand(CommandKind kind, String task, Duration timeout) {
    EpochCommand command = RecordedRun.createCommand(kind, lastStatus.epoch(), task);
    sentCommands.add(command);
    lastStatus = run.sendCommand(command, timeout).orElseGet(run::readStatus);
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
