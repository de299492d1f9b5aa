package dev.freezeframe.worker.attempt;

import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.RunDirective;
import dev.freezeframe.protocol.StepEnd;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** Whether the run's directive lets one attempt advance, and the end of that attempt's step. */
final class RunSelection {
  private final AttemptId id;
  private final AttemptContext context;
  private final DebuggerControl debugger;
  private final BooleanSupplier isSuspended;
  private Optional<Epoch> endedStepEpoch = Optional.empty();

  RunSelection(
      AttemptId id, AttemptContext context, DebuggerControl debugger, BooleanSupplier isSuspended) {
    this.id = id;
    this.context = context;
    this.debugger = debugger;
    this.isSuspended = isSuspended;
  }

  /** Returns whether the current epoch is a step of this attempt. */
  boolean isStepped() {
    return isStepping() && isSelected();
  }

  boolean hasEndedStep() {
    return isCurrentEpoch(endedStepEpoch);
  }

  /**
   * Returns whether the run is running, or is stepping this task, and the attempt is not suspended.
   */
  boolean isSelected() {
    RunDirective directive = context.getDirective();
    return !isSuspended.getAsBoolean()
        && (directive.getMode() == RunDirective.Mode.RUNNING
            || (isStepping() && directive.getSteppingTask() == id.getTask()));
  }

  boolean isStepping() {
    return context.getDirective().getMode() == RunDirective.Mode.STEPPING;
  }

  Epoch getEpoch() {
    return new Epoch(context.getDirective().getEpoch());
  }

  boolean isCurrentEpoch(Optional<Epoch> epoch) {
    return epoch.isPresent() && epoch.get().equals(getEpoch());
  }

  void endStep() {
    if (isStepped() && !debugger.isOpen()) {
      endedStepEpoch = Optional.of(getEpoch());
      reportStepEnd();
    }
  }

  void reportStepEnd() {
    if (hasEndedStep()) {
      context
          .getNextReport()
          .addStepEnds(
              StepEnd.newBuilder()
                  .setRun(id.getRun())
                  .setEpoch(endedStepEpoch.orElseThrow().value()));
    }
  }
}
