package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.freezer.TaskFreezer;
import dev.freezeframe.worker.linux.EventLoop;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Suspends the thaw of a stopped sandbox while the worker's own debugger is attached. */
final class TracingHold {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  private final LinuxSandbox sandbox;
  private final TaskFreezer freezer;
  private final EventLoop loop;
  private boolean held;

  TracingHold(LinuxSandbox sandbox, TaskFreezer freezer, EventLoop loop) {
    this.sandbox = sandbox;
    this.freezer = freezer;
    this.loop = loop;
  }

  /** Must be called on the event loop. */
  boolean isHeld() {
    return held;
  }

  /** Implements {@link Sandbox#permitTracing}. Must not be called on the event loop. */
  Closeable acquireHold(int pid) throws IOException {
    var granted = new CompletableFuture<Boolean>();
    long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
    loop.submitAction(() -> decideHold(granted, deadlineNanos));
    if (!granted.join()) {
      throw new IOException("the task is not frozen in mid-execution");
    }
    Closeable hold = this::releaseHold;
    try {
      Closeable permission = freezer.permitTracing(pid);
      return () -> {
        try (hold) {
          permission.close();
        }
      };
    } catch (IOException e) {
      hold.close();
      throw e;
    }
  }

  /** A foreign SIGCONT voids the confirmation of a stop until the process is stopped again. */
  private void decideHold(CompletableFuture<Boolean> granted, long deadlineNanos) {
    if (sandbox.getStops().isBeingStoppedAgain() && System.nanoTime() - deadlineNanos < 0) {
      loop.scheduleAction(POLL_INTERVAL.toNanos(), () -> decideHold(granted, deadlineNanos));
      return;
    }
    boolean available = !held && sandbox.getStops().isStartedAndStopped();
    held |= available;
    granted.complete(available);
  }

  private void releaseHold() {
    loop.submitAction(
        () -> {
          held = false;
          sandbox.getStops().executeIfPermitted();
        });
  }
}
