package dev.freezeframe.worker.disturbance;

import dev.freezeframe.worker.disturbance.ThreadWait.Kind;
import dev.freezeframe.worker.linux.ExitWatch;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Finds the processes that can tell that much time has passed during a stop. */
final class ClockReaders {
  private final List<StoppedProcess> processes;
  private final Scripts scripts;

  ClockReaders(String command, List<StoppedProcess> processes) {
    this.processes = processes;
    scripts = new Scripts(command, processes);
  }

  /** Describes one such process. */
  Optional<String> findClockReader() {
    return findClockReader(kind -> kind != ProgramKind.BUILD_TOOL);
  }

  /** Describes one such process that is a known interpreter or runtime. */
  Optional<String> findScriptClockReader() {
    return findClockReader(
        List.of(
                ProgramKind.SHELL,
                ProgramKind.PYTHON,
                ProgramKind.AWK,
                ProgramKind.JVM,
                ProgramKind.EVENT_LOOP)
            ::contains);
  }

  /** Children come first, because they do the work. */
  private Optional<String> findClockReader(Predicate<ProgramKind> kindFilter) {
    return processes.reversed().stream()
        .filter(process -> kindFilter.test(process.getKind()))
        .flatMap(
            process ->
                findTimedWait(process)
                    .or(() -> findClockRead(process))
                    .or(() -> findNetworkConnection(process))
                    .or(() -> findHiddenAlarm(process))
                    .filter(_ -> process.hasSameProgram())
                    .map(mechanism -> process.describeProcess() + " " + mechanism)
                    .stream())
        .findFirst()
        .or(
            () ->
                scripts.findCommandClockUse() instanceof ClockUse.Possible(String reason)
                    ? Optional.of("the command " + reason)
                    : Optional.empty());
  }

  private static Optional<String> findTimedWait(StoppedProcess process) {
    return process.getWaits().stream()
        .filter(wait -> wait.kind() == Kind.TIMED && !process.getKind().ignoresTime())
        .findFirst()
        .map(wait -> "was in " + wait.callName() + " with a timeout");
  }

  private Optional<String> findClockRead(StoppedProcess process) {
    return switch (findClockUse(process)) {
      case ClockUse.None() -> Optional.empty();
      case ClockUse.Possible(String reason) -> Optional.of(reason);
    };
  }

  private ClockUse findClockUse(StoppedProcess process) {
    return switch (process.getKind()) {
      case BUILD_TOOL, UTILITY, TIMEOUT -> ClockUse.NONE;
      case SHELL -> scripts.findShellClockUse(process);
      case PYTHON -> scripts.findPythonClockUse(process);
      case AWK -> Scripts.findAwkClockUse(process);
      case CMAKE ->
          process.readArguments().stream().anyMatch(List.of("-E", "--build")::contains)
              ? ClockUse.NONE
              : new ClockUse.Possible("may read a clock");
      case JVM, EVENT_LOOP -> new ClockUse.Possible("may read a clock");
      case OTHER ->
          hasWait(process, Kind.UNKNOWN)
              ? new ClockUse.Possible("cannot be inspected by the worker")
              : NativeCode.findClockUse(process);
    };
  }

  /**
   * A wrapper in a recipe can have set an alarm, and only {@link AlarmExits} would see its expiry.
   * The programs that must survive any pause are exempt.
   */
  private Optional<String> findHiddenAlarm(StoppedProcess process) {
    if (ExitWatch.isSupported()) {
      return Optional.empty();
    }
    boolean isExempt =
        switch (process.getKind()) {
          case BUILD_TOOL, UTILITY, TIMEOUT, AWK, CMAKE -> true;
          case SHELL -> process.readArguments().stream().anyMatch(word -> word.matches("-\\w*c"));
          case PYTHON, JVM, EVENT_LOOP, OTHER -> false;
        };
    return processes.stream()
        .filter(parent -> !isExempt && parent.getPid() == process.getParentPid())
        .filter(parent -> HelperPrograms.BUILD_DRIVER.matcher(parent.getExecutablePath()).matches())
        .findAny()
        .map(_ -> "may have an alarm from a recipe, whose expiry this kernel does not show");
  }

  private static boolean hasWait(StoppedProcess process, Kind kind) {
    return process.getWaits().stream().anyMatch(wait -> wait.kind() == kind);
  }

  private static Optional<String> findNetworkConnection(StoppedProcess process) {
    return process.listDescriptors("socket:").stream().anyMatch(process::isNetworkConnection)
        ? Optional.of("has a network connection, whose peer can time out")
        : Optional.empty();
  }
}
