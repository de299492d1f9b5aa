package dev.freezeframe.worker.sandbox;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Stops and thaws an idle sandbox repeatedly, so that the first real pause runs compiled code. */
final class StopWarmUp implements StopListener {
  private static final Duration START_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  /** Passes the threshold of the JIT compiler even for methods that run once per stop. */
  private static final int CYCLE_COUNT = 500;

  private static final AtomicBoolean STARTED = new AtomicBoolean();

  private volatile boolean stopped;
  private volatile boolean exited;

  private StopWarmUp() {}

  /**
   * Returns after the first stop, with the watchdog expired, and runs the remaining cycles in the
   * background. Until the worker feeds the watchdog, they only confirm that stop again.
   */
  static void startOnce(SandboxLauncher launcher, SandboxSpecification specification)
      throws IOException {
    if (STARTED.getAndSet(true)) {
      return;
    }
    var warmUp = new StopWarmUp();
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    launcher.feedWatchdog(deadlineNanos);
    Sandbox sandbox = launcher.launch(specification, _ -> warmUp.exited = true);
    warmUp.waitUntil(
        () -> sandbox.listProcesses().size() > 1 || System.nanoTime() >= deadlineNanos);
    sandbox.requestStop(warmUp);
    warmUp.waitUntil(() -> warmUp.stopped || System.nanoTime() >= deadlineNanos);
    launcher.feedWatchdog(System.nanoTime());
    if (launcher.getCapabilities().namespaces()) {
      Thread.startVirtualThread(() -> warmUp.runCycles(sandbox));
    } else {
      // Each stop would include the untagged orphans of tasks, and so disturb those tasks.
      sandbox.kill();
    }
  }

  private void runCycles(Sandbox sandbox) {
    for (int cycle = 0; cycle < CYCLE_COUNT && !exited; cycle++) {
      stopped = false;
      sandbox.thaw();
      // The thaw follows an inspection, and an immediate stop would cancel it.
      LockSupport.parkNanos(POLL_INTERVAL.toNanos() / 2);
      sandbox.requestStop(this);
      waitUntil(() -> stopped);
    }
    sandbox.kill();
  }

  private void waitUntil(BooleanSupplier condition) {
    while (!exited && !condition.getAsBoolean()) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  @Override
  public void onStopped() {
    stopped = true;
  }

  @Override
  public void onStopDelayed(DelayReason reason) {}

  @Override
  public void onContinued() {}
}
