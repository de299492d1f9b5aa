package dev.freezeframe.worker.time;

import static dev.freezeframe.worker.time.CallInjector.BUFFER;
import static java.util.stream.Collectors.toMap;

import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.SeizedThread;
import dev.freezeframe.worker.linux.Signal;
import dev.freezeframe.worker.linux.ThreadStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Takes back what SIGSTOP and SIGCONT have left in a held process and its parent. A debugger can be
 * given a process only with those signals.
 */
final class StopSignals {
  private static final int RT_SIGTIMEDWAIT = 128;
  private static final int WAITID = 247;
  private static final int P_ALL = 0;
  private static final int P_PID = 1;

  /** {@code WCONTINUED | WNOHANG | __WALL}. */
  private static final int WAIT_OPTIONS = 8 | 1 | 0x40000000;

  /** Adds {@code WSTOPPED | WEXITED | WNOWAIT}. */
  private static final int PEEK_OPTIONS = WAIT_OPTIONS | 2 | 4 | 0x1000000;

  private static final int SIGNAL_INFO_WORDS = 16;

  /** The codes before it are those of an exit, and all others of a stop or a continuation. */
  private static final int CLD_TRAPPED = 4;

  /** Prepares the injection of calls into a process that has a held thread. */
  interface Inspector {
    TaskProcesses.Target inspectProcess(StoppedProcess process) throws IOException;
  }

  private final Inspector inspector;
  private final Leaks leaks;

  /** The signaled children of each process that had no held thread at the thaw. */
  private final Map<Integer, List<Integer>> childPidsByLateParent = new HashMap<>();

  /** The signaled processes that had no held thread at the thaw. */
  private final Set<Integer> latePids = new HashSet<>();

  /** The processes whose parent had yet to wait for a continuation by the task itself. */
  private final Set<Integer> continuedPids = new HashSet<>();

  StopSignals(Inspector inspector, Leaks leaks) {
    this.inspector = inspector;
    this.leaks = leaks;
  }

  /** Must precede the SIGSTOP, which erases the event of an earlier continuation. */
  void recordHandover(StoppedProcess process) {
    if (process.heldThreadIds().isEmpty()) {
      return;
    }
    int threadId = process.heldThreadIds().getFirst();
    try {
      if (SeizedThread.borrowThread(threadId, threadId == process.pid()).hasContinuationEvent()) {
        continuedPids.add(process.pid());
      }
    } catch (IOException e) {
      reportFailure(threadId, e);
    }
  }

  /** Reports the signaled threads in which no call can be injected. */
  void checkUntracedThreads(List<Integer> threadIds, Set<Integer> pids) {
    for (int threadId : threadIds) {
      try {
        ThreadStatus status = TaskAccess.readStatus(threadId);
        int tracerId = status.getNumber("TracerPid");
        // The SIGCONT discards a SIGSTOP that has waited for a slow exec throughout the stop.
        if (tracerId == 0 && !status.hasState('T')) {
          continue;
        }
        // A user's debugger that is still attached stops the process as it pleases.
        if (tracerId == 0 || pids.contains(TaskAccess.readStatus(tracerId).getNumber("Tgid"))) {
          throw new IOException("it has a tracer or permits none");
        }
      } catch (IOException e) {
        reportFailure(threadId, e);
      }
    }
  }

  void discardSignals(List<Integer> signaledPids, List<StoppedProcess> processes) {
    Map<Integer, StoppedProcess> processesByPid =
        processes.stream().collect(toMap(StoppedProcess::pid, process -> process));
    latePids.retainAll(processesByPid.keySet());
    childPidsByLateParent.keySet().retainAll(processesByPid.keySet());
    for (int pid : signaledPids) {
      try {
        discardSignals(Objects.requireNonNull(processesByPid.get(pid)), processesByPid);
      } catch (IOException e) {
        reportFailure(pid, e);
      }
    }
    continuedPids.clear();
  }

  /** Must precede the release of a thread. A vfork parent traps only after the thaw. */
  void updateLateProcess(int pid, int threadId) {
    try {
      if (latePids.remove(pid)) {
        discardContinueSignal(inspector.inspectProcess(new StoppedProcess(pid, List.of(threadId))));
      }
    } catch (IOException e) {
      reportFailure(pid, e);
    }
    for (int childPid :
        Objects.requireNonNullElse(childPidsByLateParent.remove(pid), List.<Integer>of())) {
      try {
        discardChildEvents(
            inspector.inspectProcess(new StoppedProcess(pid, List.of(threadId))), childPid);
      } catch (IOException e) {
        reportFailure(childPid, e);
      }
    }
  }

  private void discardSignals(StoppedProcess process, Map<Integer, StoppedProcess> processesByPid)
      throws IOException {
    ThreadStatus status = TaskAccess.readStatus(process.pid());
    if (process.heldThreadIds().isEmpty()) {
      // If it is seized, it has been blocked in the kernel, so its parent has seen no stop.
      if (TaskAccess.isWorkerThread(status.getNumber("TracerPid"))) {
        latePids.add(process.pid());
      }
      return;
    }
    discardContinueSignal(inspector.inspectProcess(process));
    if (continuedPids.contains(process.pid())) {
      // The event of the thaw's SIGCONT replaces the task's own.
      return;
    }
    StoppedProcess parent = processesByPid.get(status.getNumber("PPid"));
    if (parent != null && parent.heldThreadIds().isEmpty()) {
      childPidsByLateParent
          .computeIfAbsent(parent.pid(), _ -> new ArrayList<>())
          .add(process.pid());
    } else if (parent != null) {
      discardChildEvents(inspector.inspectProcess(parent), process.pid());
    }
  }

  private void reportFailure(int pid, IOException failure) {
    if (!TaskAccess.hasExited(pid)) {
      leaks.reportVisibleStop(
          "%s got SIGSTOP, which the task can notice, because %s"
              .formatted(TaskAccess.describeProcess(pid), failure.getMessage()));
    }
  }

  /** The process notifies its parent of the SIGCONT when it executes the injected call. */
  private static void discardContinueSignal(TaskProcesses.Target process) throws IOException {
    process.thread().trapAgain();
    if (process.thread().findPendingSignalCode(Signal.CONTINUE).isPresent()) {
      discardSignal(process, Signal.CONTINUE);
    }
  }

  private static void discardChildEvents(TaskProcesses.Target parent, int childPid)
      throws IOException {
    SeizedThread thread = parent.thread();
    String[] childPids = TaskAccess.readStatus(childPid).getField("NSpid").split("\t", -1);
    int depth =
        TaskAccess.readStatus(thread.getThreadId()).getField("NSpid").split("\t", -1).length;
    if (!TaskAccess.hasExited(childPid)) {
      try (var injector = new CallInjector(thread, parent.vdso())) {
        injector.injectCall(
            WAITID, P_PID, Long.parseLong(childPids[depth - 1]), 0, WAIT_OPTIONS, 0);
      }
    }
    // One pending SIGCHLD also stands for the events of other children.
    Optional<Integer> code = thread.findPendingSignalCode(Signal.CHILD);
    if (code.isPresent() && code.get() >= CLD_TRAPPED && !hasChildEvent(parent)) {
      discardSignal(parent, Signal.CHILD);
    }
  }

  private static boolean hasChildEvent(TaskProcesses.Target parent) throws IOException {
    if (new ProcessTable().listChildren(parent.process().pid()).isEmpty()) {
      return false;
    }
    try (var injector = new CallInjector(parent.thread(), parent.vdso())) {
      long[] signalInfo =
          injector.injectWithBuffer(
              WAITID, new long[SIGNAL_INFO_WORDS], P_ALL, 0, BUFFER, PEEK_OPTIONS, 0);
      return signalInfo[0] != 0;
    }
  }

  private static void discardSignal(TaskProcesses.Target process, Signal signal)
      throws IOException {
    try (var injector = new CallInjector(process.thread(), process.vdso())) {
      // A signal set, followed by a timeout of zero.
      long[] words = {1L << (signal.getNumber() - 1), 0, 0};
      injector.injectWithBuffer(RT_SIGTIMEDWAIT, words, BUFFER, 0, BUFFER + Long.BYTES, Long.BYTES);
    }
  }
}
