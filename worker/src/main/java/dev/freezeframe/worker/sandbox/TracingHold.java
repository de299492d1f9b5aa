package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.freezer.Freezer;
import dev.freezeframe.worker.linux.EventLoop;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Suspends the thaw and the verification of a stopped sandbox while a debugger is attached. A
 * thread that enters or leaves a tracer's control looks runnable, although it executes no user
 * code.
 */
final class TracingHold {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(1);
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(2);

  private final LinuxSandbox sandbox;
  private final Freezer freezer;
  private final EventLoop loop;
  private boolean held;

  TracingHold(LinuxSandbox sandbox, Freezer freezer, EventLoop loop) {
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
    loop.submitAction(
        () -> {
          boolean available = !held && sandbox.isStartedAndStopped();
          if (available) {
            held = true;
            sandbox.beginTracing();
          }
          granted.complete(available);
        });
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

  private void releaseHold() {
    var released = new CompletableFuture<Boolean>();
    long deadlineNanos = System.nanoTime() + RELEASE_TIMEOUT.toNanos();
    loop.submitAction(() -> releaseOnceStopped(deadlineNanos, released));
    released.join();
  }

  private void releaseOnceStopped(long deadlineNanos, CompletableFuture<Boolean> released)
      throws IOException {
    boolean waiting = false;
    try {
      waiting =
          sandbox.isStartedAndStopped() && System.nanoTime() < deadlineNanos && !freezer.pollStop();
    } finally {
      if (waiting) {
        loop.scheduleAction(
            POLL_INTERVAL.toNanos(), () -> releaseOnceStopped(deadlineNanos, released));
      } else {
        held = false;
        released.complete(true);
        loop.submitAction(sandbox::executeIfPermitted);
      }
    }
  }
}
