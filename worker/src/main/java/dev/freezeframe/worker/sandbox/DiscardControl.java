package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.disturbance.DelayRecord;
import dev.freezeframe.worker.disturbance.Disturbance;
import dev.freezeframe.worker.linux.EventLoop;
import java.io.Closeable;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * Decides when a disturbed command is killed. One that is stopped, held or under a user's debugger
 * stays available for debugging. Runs on the event loop, except where stated.
 */
final class DiscardControl {
  private static final Duration SAFEPOINT_POLL_INTERVAL = Duration.ofMillis(50);

  /** Far longer than a starved task needs from a reply to its own record of it. */
  private static final Duration SAFEPOINT_TIMEOUT = Duration.ofSeconds(20);

  private final LinuxSandbox sandbox;
  private final EventLoop loop;
  private final DelayRecord delays;
  private final AtomicInteger debuggerCount = new AtomicInteger();
  private volatile boolean keepsDisturbed = true;
  private BooleanSupplier barrier = () -> true;

  /** Present once the discard is final: when it stops waiting for {@link #barrier}. */
  private volatile OptionalLong deadlineNanos = OptionalLong.empty();

  private boolean awaitingSafepoint;

  private final Set<Runnable> pendingConditions = ConcurrentHashMap.newKeySet();

  DiscardControl(LinuxSandbox sandbox, EventLoop loop, DelayRecord delays) {
    this.sandbox = sandbox;
    this.loop = loop;
    this.delays = delays;
  }

  /** See {@link Sandbox#setDiscardBarrier}. */
  void setBarrier(BooleanSupplier newBarrier) {
    barrier = newBarrier;
  }

  /** See {@link Sandbox#setKeepsDisturbed}. */
  void setKeepsDisturbed(boolean keeps) {
    keepsDisturbed = keeps;
    discardIfDue();
  }

  /** See {@link Sandbox#addDiscardCondition}. Thread-safe. */
  Closeable addCondition(String cause, BooleanSupplier condition) {
    Runnable evaluation =
        () -> {
          if (condition.getAsBoolean()) {
            delays.recordDiscard(cause);
          }
        };
    pendingConditions.add(evaluation);
    return () ->
        loop.submitAction(
            () -> {
              if (pendingConditions.remove(evaluation)) {
                evaluation.run();
                discardIfDue();
              }
            });
  }

  /** Must precede the kill of the remaining processes. */
  void evaluateConditions() {
    pendingConditions.forEach(Runnable::run);
    pendingConditions.clear();
  }

  /** Records that a user's debugger has come or gone. Thread-safe. */
  void changeDebuggerCount(int change) {
    debuggerCount.addAndGet(change);
    loop.submitAction(this::discardIfDue);
  }

  /** Returns whether the command is known to be disturbed, even if it is kept. Thread-safe. */
  boolean isDisturbed() {
    return delays.findVerdict().filter(Disturbance::affectsSuccess).isPresent();
  }

  /** Returns whether the command is disturbed and has to be killed. Thread-safe. */
  boolean isDiscardDue() {
    return deadlineNanos.isPresent()
        || (debuggerCount.get() == 0
            && delays
                .findVerdict()
                .filter(found -> found.mayHang() || (found.affectsSuccess() && !keepsDisturbed))
                .isPresent());
  }

  /** Returns whether the command may be killed now. Otherwise the discard is tried again later. */
  boolean tryBeginDiscard() {
    if (deadlineNanos.isEmpty()) {
      restartDeadline();
    }
    if (barrier.getAsBoolean() || System.nanoTime() - deadlineNanos.getAsLong() >= 0) {
      return true;
    }
    if (!awaitingSafepoint) {
      awaitingSafepoint = true;
      loop.scheduleAction(
          SAFEPOINT_POLL_INTERVAL.toNanos(),
          () -> {
            awaitingSafepoint = false;
            discardIfDue();
          });
    }
    return false;
  }

  /** Returns whether a stop has to end with a kill instead of a thaw. */
  boolean tryDiscardAtThaw() {
    // Stopped time does not bring the command closer to a safepoint.
    if (deadlineNanos.isPresent()) {
      restartDeadline();
    }
    return isDiscardDue() && tryBeginDiscard();
  }

  void discardIfDue() {
    if (isDiscardDue() && sandbox.getStops().isExecuting() && !sandbox.getStops().hasHeldCall()) {
      sandbox.discardCommand();
    }
  }

  private void restartDeadline() {
    deadlineNanos = OptionalLong.of(System.nanoTime() + SAFEPOINT_TIMEOUT.toNanos());
  }
}
