package dev.freezeframe.worker.attempt;

import dev.freezeframe.protocol.Acknowledgement;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptTiming;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.EpochReport;
import dev.freezeframe.protocol.MissingAttempt;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives one attempt's gate and processes toward a goal.
 *
 * <p>A freeze goes through the stages AWAITING_SAFEPOINT, STOPPING and ACKNOWLEDGED. An attempt
 * without processes is acknowledged at once. So is one that is being launched, because only a thaw
 * starts its command, and one that has stayed stopped since an earlier epoch. A new goal abandons
 * the stages of the old one.
 */
final class FreezeControl {
  private static final Logger LOGGER = LoggerFactory.getLogger(FreezeControl.class);

  /** What the attempt should be doing. */
  sealed interface Goal {}

  record Execute(TaskEndpoint.Gate gate) implements Goal {}

  /** Close the gate and wait for the next directive. Unless {@code mayExecute}, stop at once. */
  record Hold(boolean mayExecute) implements Goal {}

  /** Acknowledge the epoch. Only if {@code mayExecute} may the task run on to its safepoint. */
  record Freeze(Epoch epoch, boolean mayExecute) implements Goal {}

  enum Processes {
    NOT_STARTED,
    LAUNCHING,
    PRESENT,
    GONE
  }

  private enum Stage {
    IDLE,
    AWAITING_SAFEPOINT,
    STOPPING,
    BLOCKED_BY_IO,
    ACKNOWLEDGED,
    CONTINUED_EXTERNALLY
  }

  private final AttemptId attempt;
  private final AttemptPorts ports;
  private final ControlThread thread;
  private final Runnable onProgress;
  private final Runnable onThawed;

  private Goal goal = new Hold(true);
  private Processes processes = Processes.NOT_STARTED;
  private Stage stage = Stage.IDLE;

  /** Identifies the callbacks of the current goal. */
  private long generation;

  private boolean stopRequested;
  private Optional<TaskEndpoint.Gate> openGate = Optional.empty();
  private boolean thawPending;
  private boolean atSafepoint;

  /** The kernel has confirmed a stop, and nothing has continued a process since. */
  private boolean isStopConfirmed;

  private long freezeStartNanos;
  private long safepointNanos;
  private long stoppedNanos;

  private boolean hadExitedAtCut;
  private boolean hasReportedBlockedCalls;

  FreezeControl(
      AttemptId attempt,
      AttemptPorts ports,
      ControlThread thread,
      Runnable onProgress,
      Runnable onThawed) {
    this.onThawed = onThawed;
    this.attempt = attempt;
    this.ports = ports;
    this.thread = thread;
    this.onProgress = onProgress;
  }

  void reconcileDesiredState(Goal nextGoal, Processes nextProcesses) {
    if (nextGoal.equals(goal) && nextProcesses == processes) {
      return;
    }
    boolean sameFreeze =
        goal instanceof Freeze previous
            && nextGoal instanceof Freeze next
            && previous.epoch().equals(next.epoch());
    goal = nextGoal;
    processes = nextProcesses;
    stopRequested |= processes == Processes.LAUNCHING;
    if (sameFreeze && stage.compareTo(Stage.ACKNOWLEDGED) >= 0) {
      // The cut of one epoch is immutable, but blocked calls end with their processes.
      if (hasReportedBlockedCalls) {
        onProgress.run();
      }
      return;
    }
    generation++;
    changeStage(Stage.IDLE);
    if (!sameFreeze) {
      freezeStartNanos = thread.getNanoTime();
    }
    switch (nextGoal) {
      case Execute execute -> {
        atSafepoint = false;
        resumeExecution(execute.gate());
      }
      case Hold hold -> closeGate(hold.mayExecute());
      case Freeze freeze -> {
        closeGate(freeze.mayExecute());
        beginFreeze(freeze);
      }
    }
  }

  /** Ignores every callback that is still outstanding. */
  void abandonGoal() {
    generation++;
  }

  /**
   * A debugger can postpone a thaw, and a disturbed command is killed instead. So a closed gate
   * opens only after the thaw, and no timeout advances until then.
   */
  private void resumeExecution(TaskEndpoint.Gate gate) {
    boolean waitsForThaw =
        openGate.isEmpty() && processes == Processes.PRESENT && (stopRequested || thawPending);
    if (!waitsForThaw) {
      openGate(gate);
    }
    thawProcesses();
    Executor callbacks = createGoalExecutor();
    Runnable finishThaw =
        () -> {
          openGate(gate);
          onThawed.run();
        };
    thawPending =
        waitsForThaw && ports.execution().tryAwaitThaw(() -> callbacks.execute(finishThaw));
    if (waitsForThaw && !thawPending) {
      openGate(gate);
    }
  }

  private void openGate(TaskEndpoint.Gate gate) {
    thawPending = false;
    openGate = Optional.of(gate);
    ports.endpoint().openGate(gate);
  }

  boolean isThawPending() {
    return thawPending;
  }

  private void closeGate(boolean mayExecute) {
    openGate = Optional.empty();
    ports.endpoint().closeGate();
    if (!mayExecute && processes == Processes.PRESENT && !stopRequested) {
      stopProcesses(() -> {});
    }
  }

  private void beginFreeze(Freeze freeze) {
    safepointNanos = thread.getNanoTime();
    switch (processes) {
      case NOT_STARTED, LAUNCHING, GONE -> recordCut(freeze.epoch());
      case PRESENT -> awaitSafepoint(freeze);
    }
  }

  private void awaitSafepoint(Freeze freeze) {
    if (atSafepoint) {
      stopAtSafepoint(freeze.epoch());
      return;
    }
    changeStage(Stage.AWAITING_SAFEPOINT);
    Executor callbacks = createGoalExecutor();
    ports.endpoint().awaitSafepoint(() -> callbacks.execute(() -> stopAtSafepoint(freeze.epoch())));
    if (stopRequested && freeze.mayExecute()) {
      // A lapsed lease stops a cooperative task wherever it is, so it has to run on to a safepoint.
      callbacks.execute(
          () -> {
            if (!atSafepoint) {
              thawProcesses();
            }
          });
    }
  }

  private void stopAtSafepoint(Epoch epoch) {
    atSafepoint = true;
    safepointNanos = thread.getNanoTime();
    if (isStopConfirmed) {
      recordCut(epoch);
      return;
    }
    changeStage(Stage.STOPPING);
    Executor callbacks = createGoalExecutor();
    stopProcesses(
        () ->
            callbacks.execute(
                () -> {
                  isStopConfirmed = true;
                  recordCut(epoch);
                }));
    onProgress.run();
  }

  private void recordCut(Epoch epoch) {
    stoppedNanos = thread.getNanoTime();
    ports.endpoint().recordCut(epoch);
    hadExitedAtCut = processes == Processes.GONE;
    changeStage(Stage.ACKNOWLEDGED);
    onProgress.run();
  }

  private void stopProcesses(Runnable onStopped) {
    stopRequested = true;
    ports.execution().stopProcesses(onStopped);
  }

  private void thawProcesses() {
    if (stopRequested && processes == Processes.PRESENT) {
      stopRequested = false;
      isStopConfirmed = false;
      ports.execution().thawProcesses();
    }
  }

  /**
   * Returns an executor that moves callbacks to the control thread while the goal stays the same.
   */
  private Executor createGoalExecutor() {
    long expectedGeneration = generation;
    return callback ->
        thread.execute(
            () -> {
              if (generation == expectedGeneration) {
                callback.run();
              }
            });
  }

  void onStopBlockedByIo() {
    if (stage == Stage.STOPPING) {
      changeStage(Stage.BLOCKED_BY_IO);
      onProgress.run();
    }
  }

  void onBlockedCallsChanged() {
    if (stage == Stage.ACKNOWLEDGED) {
      onProgress.run();
    }
  }

  /** A debugger can continue a process, so the next freeze has to ask the kernel again. */
  void forgetConfirmation() {
    isStopConfirmed = false;
  }

  /** The task has moved past its cut, so it stays missing for the rest of the epoch. */
  void onContinuedExternally() {
    isStopConfirmed = false;
    if (stage == Stage.ACKNOWLEDGED) {
      abandonGoal();
      changeStage(Stage.CONTINUED_EXTERNALLY);
      onProgress.run();
    }
  }

  /** Returns whether a freeze lets the processes execute until their next safepoint. */
  boolean isRunningToSafepoint() {
    return stage == Stage.AWAITING_SAFEPOINT && !stopRequested;
  }

  boolean isAcknowledged() {
    return stage == Stage.ACKNOWLEDGED;
  }

  void addToReport(EpochReport.Builder report, CopyBudget budget) {
    switch (stage) {
      case ACKNOWLEDGED -> addAcknowledgement(report, budget);
      case AWAITING_SAFEPOINT -> addMissing(report, MissingAttempt.Reason.NOT_AT_SAFEPOINT);
      case BLOCKED_BY_IO -> addMissing(report, MissingAttempt.Reason.UNINTERRUPTIBLE_IO);
      case CONTINUED_EXTERNALLY -> addMissing(report, MissingAttempt.Reason.CONTINUED_EXTERNALLY);

      case IDLE, STOPPING -> addMissing(report, MissingAttempt.Reason.STOP_UNCONFIRMED);
    }
  }

  private void addMissing(EpochReport.Builder report, MissingAttempt.Reason reason) {
    report.addMissing(
        MissingAttempt.newBuilder()
            .setTask(attempt.getTask())
            .setAttempt(attempt.getNumber())
            .setReason(reason));
  }

  private void addAcknowledgement(EpochReport.Builder report, CopyBudget budget) {
    Acknowledgement.Builder acknowledgement =
        Acknowledgement.newBuilder()
            .setTask(attempt.getTask())
            .setAttempt(attempt.getNumber())
            .addAllBlockedCalls(ports.execution().describeBlockedCalls())
            .setExited(hadExitedAtCut);
    ports.endpoint().describeCut(acknowledgement, budget);
    hasReportedBlockedCalls = acknowledgement.getBlockedCallsCount() > 0;
    report.addAcknowledgements(acknowledgement);
    AttemptTiming slowest = report.getSlowest();
    if (toMicros(stoppedNanos - freezeStartNanos)
        >= slowest.getSafepointMicros() + slowest.getConfirmationMicros()) {
      report.setSlowest(
          AttemptTiming.newBuilder()
              .setTask(attempt.getTask())
              .setSafepointMicros(toMicros(safepointNanos - freezeStartNanos))
              .setConfirmationMicros(toMicros(stoppedNanos - safepointNanos)));
    }
  }

  private static long toMicros(long nanos) {
    return TimeUnit.NANOSECONDS.toMicros(nanos);
  }

  private void changeStage(Stage nextStage) {
    if (LOGGER.isDebugEnabled() && nextStage != stage) {
      LOGGER.debug(
          "freeze stage of task {} in run {} changes from {} to {}, goal {}",
          attempt.getTask(),
          attempt.getRun(),
          stage,
          nextStage,
          goal);
    }
    if ((stage == Stage.AWAITING_SAFEPOINT) != (nextStage == Stage.AWAITING_SAFEPOINT)) {
      ports.execution().setRunningToSafepoint(nextStage == Stage.AWAITING_SAFEPOINT);
    }
    stage = nextStage;
  }
}
