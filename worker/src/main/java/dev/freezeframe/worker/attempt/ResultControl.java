package dev.freezeframe.worker.attempt;

import dev.freezeframe.protocol.AttemptFinished;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.PhaseTimes;
import dev.freezeframe.protocol.Termination;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** One attempt's result, from the end of its processes until the leader has committed it. */
final class ResultControl {
  private final AttemptId id;
  private final AttemptContext context;
  private final AttemptPorts ports;
  private final BreakpointHold breakpoints;
  private final RunSelection selection;
  private final BooleanSupplier mayAdvance;

  private Optional<Termination> termination = Optional.empty();
  private AttemptResult result = AttemptResult.getDefaultInstance();
  private int saveRound;
  private Optional<Epoch> saveEpoch = Optional.empty();
  private Optional<Epoch> reportedResultEpoch = Optional.empty();
  private boolean hasClosedBeforeCommit;

  /** The number of successive ticks at which the result was saved but not committed. */
  private long uncommittedTickCount;

  ResultControl(
      AttemptId id,
      AttemptContext context,
      AttemptPorts ports,
      BreakpointHold breakpoints,
      RunSelection selection,
      BooleanSupplier mayAdvance) {
    this.id = id;
    this.context = context;
    this.ports = ports;
    this.breakpoints = breakpoints;
    this.selection = selection;
    this.mayAdvance = mayAdvance;
  }

  /** The processes must have ended. */
  Termination getTermination() {
    return termination.orElseThrow();
  }

  OptionalInt findExitCode() {
    return termination.filter(Termination::hasExitCode).stream()
        .mapToInt(Termination::getExitCode)
        .findFirst();
  }

  boolean isLost() {
    return termination.filter(end -> end.getCause() == Termination.Cause.LOST).isPresent();
  }

  int getSaveRound() {
    return saveRound;
  }

  /** {@code onSaved} may run on any thread. */
  void saveResult(int round, Consumer<AttemptResult> onSaved) {
    saveRound = round;
    saveEpoch = Optional.of(selection.getEpoch());
    ports.execution().saveResult(getTermination(), onSaved);
  }

  void recordSavedResult(AttemptResult saved, Duration elapsed) {
    forgetReport();
    result = saved.toBuilder().setElapsedMs(elapsed.toMillis()).build();
    if (hasClosedBeforeCommit && !hasSucceeded()) {
      // The channels of a task that fails have to stay open.
      Termination.Builder loss =
          saved.getTermination().toBuilder().setCause(Termination.Cause.LOST);
      result = result.toBuilder().setTermination(loss).build();
    }
    setTermination(result.getTermination());
  }

  /** Returns whether the result has been reported in the current epoch and session. */
  boolean isReported() {
    return selection.isCurrentEpoch(reportedResultEpoch);
  }

  void forgetReport() {
    reportedResultEpoch = Optional.empty();
  }

  void reportResult(PhaseTimes times) {
    Epoch epoch = selection.getEpoch();
    reportedResultEpoch = Optional.of(epoch);
    // A failure may end the run, and until it does, queued attempts start.
    (hasSucceeded() ? context.getProgressReport() : context.getNextReport())
        .addFinished(
            AttemptFinished.newBuilder()
                .setAttempt(id)
                .setEpoch(epoch.value())
                .setSaveRound(saveRound)
                .setResult(result.toBuilder().setPhaseTimes(times)));
    // Otherwise each relay in a chain would add the time that it takes to detect a late commit.
    if (ports.endpoint().hasSenderClosedBeforeCommit()) {
      closeChannelsBeforeCommit();
    }
  }

  boolean hasSucceeded() {
    return result.getTermination().getCause() == Termination.Cause.SUCCESS;
  }

  /**
   * A command of {@code exec} that stays open causes one save per epoch, so the attempt still ends.
   * It is read first, because its end counts as a touch.
   */
  boolean mayHaveUnsavedEdits() {
    return (ports.execution().hasOpenExec() && !selection.isCurrentEpoch(saveEpoch))
        || ports.execution().wasTouchedSinceSave();
  }

  void setTermination(Termination next) {
    termination = Optional.of(next);
    breakpoints.setTermination(next);
  }

  /** A commit is overdue after a whole tick interval. */
  void closeChannelsIfCommitOverdue(boolean awaitsCommit) {
    uncommittedTickCount = awaitsCommit ? uncommittedTickCount + 1 : 0;
    if (uncommittedTickCount > 1) {
      closeChannelsBeforeCommit();
    }
  }

  /** Spares the receivers the wait for the commit of a reported success. */
  private void closeChannelsBeforeCommit() {
    if (hasSucceeded() && isReported() && mayAdvance.getAsBoolean()) {
      hasClosedBeforeCommit |= ports.endpoint().closeChannelsBeforeCommit();
    }
  }
}
