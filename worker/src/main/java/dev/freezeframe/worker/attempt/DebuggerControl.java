package dev.freezeframe.worker.attempt;

import dev.freezeframe.protocol.Epoch;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * An attempt's view of its {@link DebuggerStep}. The session changes that on another thread, so the
 * view changes only in {@link #updateState}.
 */
final class DebuggerControl {
  private Optional<DebuggerStep> step = Optional.empty();
  private Optional<CompletableFuture<Boolean>> continuation = Optional.empty();
  private boolean isOpen;
  private boolean isCurrent;
  private boolean isClosed;

  /** Accepts {@code next} for the epoch after {@code epoch}, in place of one that has not begun. */
  void registerStep(DebuggerStep next, Epoch epoch, boolean isFrozen, Runnable changeListener) {
    if (isFrozen && !isOpen && next.getEpoch().value() == epoch.value() + 1) {
      revokeStep();
      step = Optional.of(next);
      next.register(changeListener);
    } else {
      next.revoke();
    }
  }

  /** {@code mayStep} if {@code epoch} is a step of this attempt, and the worker has a lease. */
  void updateState(Epoch epoch, boolean mayStep) {
    if (step.isEmpty() || epoch.value() < step.get().getEpoch().value()) {
      return;
    }
    DebuggerStep current = step.get();
    isCurrent = current.getEpoch().equals(epoch);
    if (isCurrent && mayStep) {
      current.begin();
    } else {
      current.revoke();
    }
    isClosed = current.isClosed();
    isOpen = current.isOpen();
    continuation = current.findContinuation().filter(_ -> isOpen);
    if (!isCurrent && !isOpen) {
      step = Optional.empty();
    }
  }

  void revokeStep() {
    step.ifPresent(DebuggerStep::revoke);
  }

  /** Returns whether a debugger may have a process of the task. */
  boolean isOpen() {
    return isOpen;
  }

  /** Returns whether the task must not execute, whatever the directive says. */
  boolean forbidsExecution() {
    return (isOpen || isCurrent) && continuation.isEmpty();
  }

  /** Returns whether the current epoch is a debugger's step, whose session has ended. */
  boolean hasEndedStep() {
    return isCurrent && isClosed && !isOpen;
  }

  void reportThaw() {
    continuation.ifPresent(thawed -> thawed.complete(true));
  }
}
