package dev.freezeframe.worker.debug;

import dev.freezeframe.worker.linux.AttachmentCounter;
import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.SeccompFilter;
import dev.freezeframe.worker.linux.SeccompListener;
import dev.freezeframe.worker.linux.Signal;
import dev.freezeframe.worker.linux.ThreadStatus;
import dev.freezeframe.worker.sandbox.Sandbox;
import dev.freezeframe.worker.sandbox.SandboxProcess;
import dev.freezeframe.worker.sandbox.SystemCallHandler;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Leaves a process of the task to the command of {@code exec} only from a debugger's request to
 * attach until that debugger has detached. The worker's tracer holds all others, so that no SIGCONT
 * continues them.
 */
final class DebuggerGate implements SystemCallHandler, Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DebuggerGate.class);

  private static final SeccompFilter.Rule INTERRUPT_RULE = Signal.INTERRUPT.createKillRule();

  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  /** The thread {@code debuggerThreadId} has made the last request. */
  private record Permission(Closeable release, int debuggerThreadId) {}

  /** Leaves processes to a debugger until the result is closed. */
  interface Handover {
    Closeable releaseProcesses(IntPredicate pidFilter) throws IOException;
  }

  private final Sandbox sandbox;
  private final Handover handover;
  private final IntPredicate unfilteredPids;
  private final ProcessTable table = new ProcessTable();
  private final Map<Integer, Permission> permissionByPid = new HashMap<>();
  private Optional<Closeable> permissionForAll = Optional.empty();
  private Optional<BooleanSupplier> interruptRefusal = Optional.empty();
  private boolean closed;

  /** {@code unfilteredPids} are left to the command from its start if the filter is refused. */
  DebuggerGate(Sandbox sandbox, Handover handover, IntPredicate unfilteredPids) {
    this.sandbox = sandbox;
    this.handover = handover;
    this.unfilteredPids = unfilteredPids;
  }

  /**
   * Refuses each SIGINT for an attached process while {@code condition} holds. Must precede the
   * command's start.
   */
  void refuseInterruptsWhile(BooleanSupplier condition) {
    interruptRefusal = Optional.of(condition);
  }

  @Override
  public SeccompFilter getFilter() {
    return new SeccompFilter(
        interruptRefusal.isPresent()
            ? List.of(AttachmentCounter.RULE, INTERRUPT_RULE)
            : List.of(AttachmentCounter.RULE),
        /* reportsUnknownCalls= */ false);
  }

  @Override
  public void handleCalls(SeccompListener listener) {
    while (listener.receiveCall()) {
      boolean isRefused = false;
      try {
        if (listener.getNumber() == INTERRUPT_RULE.number()) {
          isRefused = refusesInterrupt((int) listener.getArgument(0));
        } else {
          permitAttachment((int) listener.getArgument(1), listener.getThreadId());
        }
      } catch (IOException | UncheckedIOException e) {
        LOGGER.warn("Cannot leave a process of a task to a debugger", e);
      } finally {
        var _ = isRefused ? listener.refuseCall() : listener.continueCall();
      }
    }
  }

  private synchronized boolean refusesInterrupt(int targetId) {
    return interruptRefusal.orElseThrow().getAsBoolean()
        && permissionByPid.keySet().stream().anyMatch(pid -> hasThread(pid, targetId));
  }

  /** Without the filter a debugger can attach at any time, to any process. */
  @Override
  public synchronized void handleRefusal() throws IOException {
    permissionForAll = Optional.of(handover.releaseProcesses(unfilteredPids));
  }

  /** Lists the processes to which a debugger has asked to attach, and not yet detached from. */
  synchronized List<Integer> listPids() {
    return List.copyOf(permissionByPid.keySet());
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    for (int pid : List.copyOf(permissionByPid.keySet())) {
      revokePermission(pid);
    }
    if (permissionForAll.isPresent()) {
      permissionForAll.get().close();
    }
  }

  /** {@code targetId} is a thread ID in the debugger's PID namespace. */
  private synchronized void permitAttachment(int targetId, int debuggerThreadId)
      throws IOException {
    if (closed) {
      return;
    }
    for (SandboxProcess process : sandbox.listProcesses()) {
      int pid = process.pid();
      if (!hasThread(pid, targetId)) {
        continue;
      }
      Permission previous = permissionByPid.get(pid);
      Closeable release =
          previous == null
              ? handover.releaseProcesses(candidate -> candidate == pid)
              : previous.release();
      permissionByPid.put(pid, new Permission(release, debuggerThreadId));
      if (previous == null) {
        Thread.ofPlatform().name("exec-debugger").daemon().start(() -> watchDebugger(pid));
      }
    }
  }

  private boolean hasThread(int pid, int targetId) {
    return listThreads(pid).stream()
        .map(status -> List.of(status.getField("NSpid").split("\t", -1)))
        .anyMatch(ids -> ids.contains(Integer.toString(targetId)));
  }

  private void watchDebugger(int pid) {
    try {
      do {
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      } while (!tryRevokePermission(pid));
    } catch (IOException | UncheckedIOException e) {
      LOGGER.warn("Cannot take a process of a task back from a debugger", e);
    }
  }

  /** The debugger's state is read first, because its attachment follows its request. */
  private synchronized boolean tryRevokePermission(int pid) throws IOException {
    Permission permission = permissionByPid.get(pid);
    if (permission != null
        && (mayBeAttaching(permission.debuggerThreadId())
            || listThreads(pid).stream().anyMatch(status -> status.getNumber("TracerPid") != 0))) {
      return false;
    }
    revokePermission(pid);
    return true;
  }

  private boolean mayBeAttaching(int threadId) {
    String call = table.readText(threadId, "syscall");
    return call.startsWith("running") || call.startsWith(AttachmentCounter.RULE.number() + " ");
  }

  private void revokePermission(int pid) throws IOException {
    Permission permission = permissionByPid.remove(pid);
    if (permission != null) {
      permission.release().close();
    }
  }

  private List<ThreadStatus> listThreads(int pid) {
    return ProcessTable.listThreadIds(pid).stream()
        .map(threadId -> ThreadStatus.readStatus(table, pid, threadId))
        .toList();
  }
}
