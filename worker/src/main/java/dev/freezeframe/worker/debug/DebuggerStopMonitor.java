package dev.freezeframe.worker.debug;

import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.ThreadStatus;
import dev.freezeframe.worker.sandbox.Sandbox;
import dev.freezeframe.worker.sandbox.SandboxProcess;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports to a sandbox while a debugger keeps one of its threads stopped. A thread counts only if
 * it has not run between two polls, so the brief stops of {@code strace} do not.
 */
final class DebuggerStopMonitor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DebuggerStopMonitor.class);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** Each new stop of a thread has a higher {@code switchCount}. */
  private record TracingStop(int threadId, String switchCount) {}

  private final Sandbox sandbox;
  private final ProcessTable table = new ProcessTable();
  private volatile boolean closed;

  private DebuggerStopMonitor(Sandbox sandbox) {
    this.sandbox = sandbox;
  }

  static DebuggerStopMonitor startMonitor(Sandbox sandbox) {
    var monitor = new DebuggerStopMonitor(sandbox);
    Thread.ofPlatform().name("exec-stop-monitor").daemon().start(monitor::pollThreads);
    return monitor;
  }

  private void pollThreads() {
    Set<TracingStop> previousStops = Set.of();
    boolean reported = false;
    try {
      while (!closed) {
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        Set<TracingStop> stops = listTracingStops();
        boolean stopped = !Collections.disjoint(stops, previousStops);
        if (stopped != reported) {
          reported = stopped;
          sandbox.recordDebuggerStop(stopped);
        }
        previousStops = stops;
      }
    } catch (UncheckedIOException e) {
      LOGGER.warn("Cannot read whether a debugger has stopped a task", e);
    } finally {
      if (reported) {
        sandbox.recordDebuggerStop(/* begins= */ false);
      }
    }
  }

  /** Omits the threads that the worker holds for a pause. */
  private Set<TracingStop> listTracingStops() {
    Set<Integer> workerThreadIds =
        new HashSet<>(ProcessTable.listThreadIds((int) ProcessHandle.current().pid()));
    Set<TracingStop> stops = new HashSet<>();
    for (SandboxProcess process : sandbox.listProcesses()) {
      for (int threadId : ProcessTable.listThreadIds(process.pid())) {
        ThreadStatus status = ThreadStatus.readStatus(table, process.pid(), threadId);
        if (status.hasState('t') && !workerThreadIds.contains(status.getNumber("TracerPid"))) {
          stops.add(new TracingStop(threadId, status.getField("voluntary_ctxt_switches")));
        }
      }
    }
    return stops;
  }

  @Override
  public void close() {
    closed = true;
  }
}
