package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.ReadBuffer;
import dev.freezeframe.worker.linux.SeizedThread;
import dev.freezeframe.worker.linux.ThreadStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

/**
 * Tells a worker that was stopped from one that is only slow. A stop signal, a debugger and the
 * cgroup freezer wake every thread, including one that otherwise sleeps forever. Not thread-safe.
 */
final class StopDetector implements AutoCloseable {
  private final ReadBuffer buffer = new ReadBuffer();
  private final CompletableFuture<Integer> sleepingThreadId = new CompletableFuture<>();
  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

  /** Stays open, so that the exit of a task needs no free descriptor. */
  private final Descriptor statusFile;

  private String lastSwitchCount = "";

  StopDetector() throws IOException {
    Thread.ofPlatform().name("stop-detector").daemon().start(this::sleepUntilClosed);
    statusFile =
        Descriptor.openFile(
            Path.of("/proc/self/task/" + sleepingThreadId.join() + "/status"),
            Descriptor.Access.READ);
  }

  /** Returns whether the worker has been stopped since the last call. The first result is true. */
  boolean wasStoppedSinceLastCall() throws IOException {
    var status = new ThreadStatus(buffer.readText(statusFile, 0));
    String previousCount = lastSwitchCount;
    lastSwitchCount = status.getField("voluntary_ctxt_switches");
    return !status.hasState('S') || !lastSwitchCount.equals(previousCount);
  }

  @Override
  public void close() {
    closed.complete(true);
    statusFile.close();
  }

  private void sleepUntilClosed() {
    sleepingThreadId.complete(SeizedThread.getTracerId());
    closed.join();
  }
}
