package dev.freezeframe.faults.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.task.TaskInfo;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.DebugClient;
import dev.freezeframe.client.RemoteCommand;
import dev.freezeframe.client.RemoteProgram;
import dev.freezeframe.faults.history.Attempt;
import dev.freezeframe.faults.history.ClockAnchor;
import dev.freezeframe.faults.history.Event.CommandKind;
import dev.freezeframe.faults.history.Event.CommandReply;
import dev.freezeframe.faults.history.Event.EpochCommand;
import dev.freezeframe.faults.history.Event.GdbSession;
import dev.freezeframe.faults.history.Event.Outcome;
import dev.freezeframe.faults.history.Interval;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** Steps frozen tasks in gdb, from one write of their record to the next. */
public final class GdbClient {
  private static final int MAX_CONTINUE_COUNT = 8;

  /** Longer than any delay that an attempt may notice without being discarded. */
  private static final int LONG_STOP_SECONDS = 3;

  /** A task that waits for a frozen sender never reaches the next stop. */
  private static final int MAX_SESSION_MS = 12_000;

  private final Driver driver;
  private final RecordedRun run;
  private final Random random;

  public GdbClient(Driver driver, RecordedRun run, Random random) {
    this.driver = driver;
    this.run = run;
    this.random = random;
  }

  /** Returns once the step has ended, which the driver causes if gdb does not exit in time. */
  public void runSession(TaskInfo task, long epoch) throws InterruptedException {
    long startMs = ClockAnchor.readMonotonicMs();
    Optional<RemoteCommand> started = startGdb(task.task(), epoch);
    if (started.isEmpty()) {
      return;
    }
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    boolean wasInterrupted;
    try (RemoteCommand gdb = started.get()) {
      FutureTask<Integer> exitCode = new FutureTask<>(() -> gdb.waitForExit(output, output));
      Thread reader = Thread.ofPlatform().daemon().start(exitCode);
      run.readStatus();
      boolean hasEnded = reader.join(Duration.ofMillis(random.nextInt(MAX_SESSION_MS)));
      wasInterrupted = !hasEnded || exitCode.state() != Future.State.SUCCESS;
      if (!hasEnded && random.nextBoolean()) {
        run.sendCommand(run.createCommand(CommandKind.PAUSE, ""), RecordedRun.REPLY_TIMEOUT);
        Driver.waitUntil("a new epoch has ended gdb in " + run.getId(), exitCode::isDone);
      }
    }
    long stopCount =
        output.toString(UTF_8).lines().filter(line -> line.contains("syscall pwrite64)")).count();
    driver
        .getLog()
        .appendEvent(
            new GdbSession(
                run.getId(),
                Attempt.fromTaskId(task.task(), task.attempt()),
                Interval.since(startMs),
                stopCount,
                wasInterrupted));
    Driver.waitUntil(
        "the step for gdb in " + run.getId() + " has ended",
        () -> run.readStatus().state() != RunState.STEPPING);
  }

  /** Records the request as the step that it is. Returns nothing if it has failed. */
  private Optional<RemoteCommand> startGdb(String task, long epoch) {
    EpochCommand step = RecordedRun.createCommand(CommandKind.STEP, epoch, task);
    long startMs = ClockAnchor.readMonotonicMs();
    Outcome outcome = Outcome.UNKNOWN;
    long replyEpoch = epoch;
    try {
      RemoteCommand gdb =
          new DebugClient(driver.getClient().getConnection())
              .startProgram(
                  RemoteProgram.forGdb(run.getId(), task, null, epoch, createArguments()));
      outcome = Outcome.ACKNOWLEDGED;
      replyEpoch = epoch + 1;
      return Optional.of(gdb);
    } catch (ClientException e) {
      Driver.printProgress(run.getId() + ": cannot start gdb in " + task + ": " + e.getMessage());
      if (e.getKind() == ClientException.Kind.STALE_EPOCH) {
        outcome = Outcome.STALE;
        replyEpoch = Objects.requireNonNullElse(e.getError().epoch(), epoch);
      } else if (e.getKind() != ClientException.Kind.OUTCOME_UNKNOWN) {
        outcome = Outcome.REFUSED;
      }
      return Optional.empty();
    } finally {
      driver
          .getLog()
          .appendEvent(
              new CommandReply(
                  run.getId(),
                  Interval.since(startMs),
                  step,
                  outcome,
                  replyEpoch,
                  List.of(),
                  Set.of()));
    }
  }

  private List<String> createArguments() {
    List<String> arguments = new ArrayList<>(List.of("-batch", "-ex", "catch syscall pwrite64"));
    int continueCount = random.nextInt(MAX_CONTINUE_COUNT + 1);
    for (int index = 0; index < continueCount; index++) {
      arguments.addAll(List.of("-ex", "continue"));
      if (random.nextInt(MAX_CONTINUE_COUNT) == 0) {
        arguments.addAll(
            List.of("-ex", "python import time; time.sleep(" + LONG_STOP_SECONDS + ")"));
      }
    }
    return arguments;
  }
}
