package dev.freezeframe.worker.execution;

import dev.freezeframe.protocol.Termination;
import dev.freezeframe.worker.sandbox.Sandbox;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Tells a sandbox whether the worker holds any of its calls, for whatever reason. Thread-safe. */
final class HeldCalls {
  private final Consumer<Boolean> fetchListener;
  private final LongSupplier clockNanos;
  private Optional<Sandbox> sandbox = Optional.empty();
  private boolean isHeldForPause;
  private boolean isHeldForFetch;
  private long fetchStartNanos;
  private boolean mayHaveStoppedForFetch;

  /** {@code fetchListener} learns whether a call waits for a fetch, and must not block. */
  HeldCalls(Consumer<Boolean> fetchListener, LongSupplier clockNanos) {
    this.fetchListener = fetchListener;
    this.clockNanos = clockNanos;
  }

  /** The command can make a call before its sandbox is known. */
  synchronized void setSandbox(Sandbox launched) {
    sandbox = Optional.of(launched);
    if (isHeldForPause || isHeldForFetch) {
      updateSandbox();
    }
  }

  /** Records whether a call of the task API waits because of a pause. */
  synchronized void setHeldForPause(boolean isHeld) {
    isHeldForPause = isHeld;
    updateSandbox();
  }

  /** Records that a system call waits for the content of a file, until {@link #endFetch}. */
  synchronized void beginFetch() {
    isHeldForFetch = true;
    fetchStartNanos = clockNanos.getAsLong();
    updateSandbox();
    fetchListener.accept(true);
  }

  synchronized void endFetch() {
    isHeldForFetch = false;
    mayHaveStoppedForFetch |= hasFetchReachedStop();
    updateSandbox();
    fetchListener.accept(false);
  }

  /**
   * Gives the next attempt all files before its launch if the stop for a fetch may have disturbed
   * this one. On another worker it would otherwise be disturbed again.
   */
  synchronized Termination explainDisturbance(Termination termination) {
    return termination.getCause() == Termination.Cause.DISTURBED
            && (mayHaveStoppedForFetch || (isHeldForFetch && hasFetchReachedStop()))
        ? termination.toBuilder().setReadPlaceholder(true).build()
        : termination;
  }

  private boolean hasFetchReachedStop() {
    return clockNanos.getAsLong() - fetchStartNanos >= Sandbox.HELD_CALL_STOP_DELAY.toNanos();
  }

  private void updateSandbox() {
    sandbox.ifPresent(launched -> launched.setCallHeld(isHeldForPause || isHeldForFetch));
  }
}
