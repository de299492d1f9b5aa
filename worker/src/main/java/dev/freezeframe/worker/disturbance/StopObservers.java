package dev.freezeframe.worker.disturbance;

import dev.freezeframe.worker.linux.BlockingCall;
import dev.freezeframe.worker.linux.ProcessTable;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds the processes that notice the signals of a stop of any length. */
final class StopObservers {
  private static final int SIGINT = 2;
  private static final int SIGQUIT = 3;
  private static final int SIGCHLD = 17;
  private static final int SIGCONT = 18;
  private static final int SIGCANCEL = 32;

  /**
   * One process that notices the stop.
   *
   * @param mayHang whether it watches another process, and may never end once it has seen that stop
   */
  record Observer(String description, boolean mayHang) {}

  private final List<StoppedProcess> processes;
  private final Set<Integer> parentPids;
  private final Scripts scripts;

  StopObservers(String command, List<StoppedProcess> processes) {
    scripts = new Scripts(command, processes);
    this.processes = processes;
    parentPids = processes.stream().map(StoppedProcess::getParentPid).collect(Collectors.toSet());
  }

  /** A stop is {@code signaled} only for a debugger, or for a thread that cannot be traced. */
  Optional<Observer> findObserver(boolean signaled) {
    if (!signaled) {
      return Optional.empty();
    }
    Set<Integer> threadIds =
        processes.stream()
            .flatMap(process -> ProcessTable.listThreadIds(process.getPid()).stream())
            .collect(Collectors.toSet());
    return processes.stream()
        .flatMap(process -> findSignalObserver(process, threadIds).stream())
        .max(Comparator.comparing(Observer::mayHang));
  }

  private Optional<Observer> findSignalObserver(
      StoppedProcess process, Set<Integer> taskThreadIds) {
    // The user's own debugger is not among the task's threads.
    if (taskThreadIds.contains(process.getStatusNumber("TracerPid"))) {
      return describeObserver(
          process, "has a tracer, to which the kernel reports SIGSTOP", /* mayHang= */ true);
    }
    if (mayWatchChildren(process) && isNotifiedOfChildStop(process) && !process.isGoProgram()) {
      return describeObserver(
          process, "is notified when a child stops or continues", /* mayHang= */ true);
    }
    if (mayRunChildTrap(process)) {
      return describeObserver(process, "may have a trap for SIGCHLD", /* mayHang= */ false);
    }
    if (process.hasSignal("SigCgt", SIGCONT) && !process.getKind().ignoresTime()) {
      return describeObserver(process, "handles SIGCONT", /* mayHang= */ false);
    }
    if (process.hasSignal("SigBlk", SIGCONT)
        && !process.getKind().ignoresTime()
        && acceptsBlockedSignals(process)) {
      return describeObserver(
          process, "waits for blocked signals, which include SIGCONT", /* mayHang= */ false);
    }
    if (mayAcceptSignalLater(process, SIGCONT)) {
      return describeObserver(
          process, "blocks SIGCONT, and may wait for it later", /* mayHang= */ false);
    }
    if (mayWatchChildren(process)
        && process.hasSignal("ShdPnd", SIGCHLD)
        && mayAcceptSignalLater(process, SIGCHLD)
        && !isInSystemFunction(process)) {
      return describeObserver(
          process, "blocks SIGCHLD, and may wait for it later", /* mayHang= */ true);
    }
    return Optional.empty();
  }

  /** The known programs, and Go's runtime, act only on the exit of a child. */
  private boolean mayWatchChildren(StoppedProcess process) {
    return (process.getKind() == ProgramKind.OTHER || process.getKind() == ProgramKind.PYTHON)
        && hasChild(process);
  }

  /**
   * bash runs a CHLD trap only for a child that has exited, but dash for every SIGCHLD, which then
   * also ends its {@code wait}. dash handles that signal with or without a trap, so only its script
   * can tell.
   */
  private boolean mayRunChildTrap(StoppedProcess process) {
    return process.getKind() == ProgramKind.SHELL
        && !process.getExecutablePath().endsWith("/bash")
        && hasChild(process)
        && scripts.listShellScripts(process).stream()
            .anyMatch(
                script ->
                    script
                        .map(ScriptText::mayTrapChildSignal)
                        .orElseGet(() -> isInCall(process, BlockingCall.RT_SIGSUSPEND)));
  }

  private boolean hasChild(StoppedProcess process) {
    return parentPids.contains(process.getPid());
  }

  private static boolean isInCall(StoppedProcess process, BlockingCall call) {
    return process.getWaits().stream().anyMatch(wait -> wait.callName().equals(call.getName()));
  }

  /**
   * The thaw continues children first, which hides their stop from {@code WUNTRACED}. It cannot
   * take back the SIGCHLD, which is pending by now or has just entered its handler.
   */
  private static boolean isNotifiedOfChildStop(StoppedProcess process) {
    boolean pending = process.hasSignal("ShdPnd", SIGCHLD);
    return (process.hasSignal("SigCgt", SIGCHLD)
            && (pending || process.hasSignal("SigBlk", SIGCHLD)))
        || (pending && acceptsBlockedSignals(process))
        || process.getWaits().stream().anyMatch(ThreadWait::reportsContinuedChild);
  }

  /** Others block SIGCHLD only briefly, as while they spawn a child, and then discard it. */
  private static boolean acceptsBlockedSignals(StoppedProcess process) {
    return !process.listDescriptors("anon_inode:[signalfd]").isEmpty()
        || isInCall(process, BlockingCall.RT_SIGTIMEDWAIT);
  }

  /**
   * A blocked signal stays pending after the thaw. The C library blocks every signal for a moment,
   * as while it creates a thread or a process, and only it can block its own SIGCANCEL. Python
   * blocks them around {@code vfork}.
   */
  private boolean mayAcceptSignalLater(StoppedProcess process, int signal) {
    return process.hasSignal("SigBlk", signal)
        && !process.hasSignal("SigBlk", SIGCANCEL)
        && !process.getKind().ignoresTime()
        && process.getKind() != ProgramKind.SHELL
        && !(process.getKind() == ProgramKind.PYTHON && takesPartInVfork(process));
  }

  private boolean takesPartInVfork(StoppedProcess process) {
    return processes.stream()
        .filter(
            other -> other.getPid() == process.getPid() || other.getPid() == process.getParentPid())
        .anyMatch(other -> isInCall(other, BlockingCall.VFORK));
  }

  /** {@code system} blocks SIGCHLD and ignores SIGINT and SIGQUIT until its child has exited. */
  private static boolean isInSystemFunction(StoppedProcess process) {
    return process.hasSignal("SigIgn", SIGINT)
        && process.hasSignal("SigIgn", SIGQUIT)
        && isInCall(process, BlockingCall.WAIT4);
  }

  private static Optional<Observer> describeObserver(
      StoppedProcess process, String mechanism, boolean mayHang) {
    return Optional.of(new Observer(process.describeProcess() + " " + mechanism, mayHang));
  }
}
