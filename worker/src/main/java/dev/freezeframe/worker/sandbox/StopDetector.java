package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.SeizedThread;
import dev.freezeframe.worker.linux.ThreadStatus;
import java.util.concurrent.CompletableFuture;

/**
 * Tells a worker that was stopped from one that is only slow. A stop signal, a debugger and the
 * cgroup freezer wake every thread, including one that otherwise sleeps forever. Not thread-safe.
 */
final class StopDetector implements AutoCloseable {
  private static final int WORKER_PID = (int) ProcessHandle.current().pid();

  private final ProcessTable table = new ProcessTable();
  private final CompletableFuture<Integer> sleepingThreadId = new CompletableFuture<>();
  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();
  private String lastSwitchCount = "";

  StopDetector() {
    Thread.ofPlatform().name("stop-detector").daemon().start(this::sleepUntilClosed);
  }

  /** Returns whether the worker has been stopped since the last call. The first result is true. */
  boolean wasStoppedSinceLastCall() {
    ThreadStatus status = ThreadStatus.readStatus(table, WORKER_PID, sleepingThreadId.join());
    String previousCount = lastSwitchCount;
    lastSwitchCount = status.getField("voluntary_ctxt_switches");
    return !status.hasState('S') || !lastSwitchCount.equals(previousCount);
  }

  @Override
  public void close() {
    closed.complete(true);
  }

  private void sleepUntilClosed() {
    sleepingThreadId.complete(SeizedThread.getTracerId());
    closed.join();
  }
}
