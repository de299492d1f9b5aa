package dev.freezeframe.worker.disturbance;

import dev.freezeframe.worker.disturbance.ThreadWait.Resumption;
import dev.freezeframe.worker.linux.BlockingCall;
import dev.freezeframe.worker.linux.ProcessSummary;
import dev.freezeframe.worker.linux.ProcessTable;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Finds the processes that notice a stop of any length, without reading a clock. */
final class StopObservers {
  private static final int SIGCHLD = 17;
  private static final int SIGCONT = 18;

  /**
   * One process that notices the stop.
   *
   * @param mayHang whether it watches another process, and may never end once it has seen that stop
   */
  record Observer(String description, boolean mayHang) {}

  private final List<StoppedProcess> processes;

  StopObservers(List<StoppedProcess> processes) {
    this.processes = processes;
  }

  /**
   * Returns false only for a process that no rule of {@link #findObserver} can match. That spares
   * most short stops the inspection, which opens procfs files on another thread.
   */
  static boolean mayBeObserver(ProcessSummary process) {
    if (!process.inGroupStop() || (process.caughtSignals() >>> (SIGCONT - 1) & 1) == 1) {
      return true;
    }
    boolean mayBeInterrupted =
        process.systemCalls().stream().anyMatch(WaitDecoder::mayBeInterrupted);
    if (!mayBeInterrupted && !process.isParent()) {
      return false;
    }
    ProgramKind kind =
        ProgramKind.classifyExecutable(StoppedProcess.readLink(process.pid(), "exe"));
    return kind == ProgramKind.OTHER || (kind == ProgramKind.PYTHON && process.isParent());
  }

  /** A stop through a cgroup is not {@code signaled}, unless a debugger has joined it. */
  Optional<Observer> findObserver(boolean signaled) {
    return processes.stream()
        .flatMap(
            process ->
                (signaled ? findSignalObserver(process) : Optional.<Observer>empty())
                    .or(() -> findInterruptedCall(process)).stream())
        .max(Comparator.comparing(Observer::mayHang));
  }

  private Optional<Observer> findSignalObserver(StoppedProcess process) {
    if (hasTracerInTask(process)) {
      return describeObserver(
          process, "has a tracer, to which the kernel reports SIGSTOP", /* mayHang= */ true);
    }
    if (mayWatchChildren(process) && isNotifiedOfChildStop(process) && !process.isGoProgram()) {
      return describeObserver(
          process, "is notified when a child stops or continues", /* mayHang= */ true);
    }
    if (process.hasSignal("SigCgt", SIGCONT) && !process.getKind().ignoresTime()) {
      return describeObserver(process, "handles SIGCONT", /* mayHang= */ false);
    }
    return Optional.empty();
  }

  /** The user's own debugger is not among the processes. */
  private boolean hasTracerInTask(StoppedProcess process) {
    int tracerId = process.getStatusNumber("TracerPid");
    return tracerId != 0
        && processes.stream()
            .anyMatch(other -> ProcessTable.listThreadIds(other.getPid()).contains(tracerId));
  }

  /** The known programs, and Go's runtime, act only on the exit of a child. */
  private boolean mayWatchChildren(StoppedProcess process) {
    return (process.getKind() == ProgramKind.OTHER || process.getKind() == ProgramKind.PYTHON)
        && processes.stream().anyMatch(child -> child.getParentPid() == process.getPid());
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
        || process.findEndedWait(Resumption.REPORTS_CHILD).isPresent();
  }

  /** Others block SIGCHLD only briefly, as while they spawn a child, and then discard it. */
  private static boolean acceptsBlockedSignals(StoppedProcess process) {
    return !process.listDescriptors("anon_inode:[signalfd]").isEmpty()
        || process.getWaits().stream()
            .anyMatch(wait -> wait.callName().equals(BlockingCall.RT_SIGTIMEDWAIT.getName()));
  }

  /** The known programs, and Go's runtime, repeat an interrupted call. */
  private static Optional<Observer> findInterruptedCall(StoppedProcess process) {
    if (process.getKind() != ProgramKind.OTHER) {
      return Optional.empty();
    }
    return process
        .findEndedWait(Resumption.INTERRUPTED)
        .filter(_ -> !process.isGoProgram())
        .map(wait -> "was in " + wait.callName() + ", which a stop interrupts")
        .flatMap(mechanism -> describeObserver(process, mechanism, /* mayHang= */ false));
  }

  private static Optional<Observer> describeObserver(
      StoppedProcess process, String mechanism, boolean mayHang) {
    return Optional.of(new Observer(process.describeProcess() + " " + mechanism, mayHang));
  }
}
