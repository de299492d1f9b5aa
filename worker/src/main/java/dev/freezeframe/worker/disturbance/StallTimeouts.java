package dev.freezeframe.worker.disturbance;

import dev.freezeframe.worker.linux.ProcessTable;
import java.util.List;
import java.util.Optional;

/**
 * Finds a timeout that can have expired during a stall of the worker. Its processes are gone by the
 * end of the stall, so only the scripts that have started them show it.
 */
final class StallTimeouts {
  /** Procfs has no such process, so no file or variable of it can be read. */
  private static final int ABSENT_PID = 0;

  static final String OBSERVED_CAUSE =
      "it may have had a timeout while its observed system calls waited";

  private StallTimeouts() {}

  /** Returns whether the names in {@code command} alone rule out a timeout. Does not block. */
  static boolean isTimeoutFree(String command) {
    return isTimeoutFree(
        command, new StoppedProcess(ABSENT_PID, new ProcessTable(), 0, /* stopConfirmed= */ false));
  }

  /** Every process of an observed command has waited, so an unknown program counts too. */
  static Optional<String> findTimeout(
      String command, List<StoppedProcess> processes, boolean isObserved) {
    if (isObserved
        && !(processes.isEmpty()
            ? isTimeoutFree(command)
            : isTimeoutFree(command, processes.getFirst()))) {
      return Optional.of(OBSERVED_CAUSE);
    }
    var scripts = new Scripts(command, processes);
    return processes.stream()
        .filter(process -> process.getKind() == ProgramKind.SHELL)
        .filter(
            shell ->
                scripts.listShellScripts(shell).stream()
                    .flatMap(Optional::stream)
                    .anyMatch(ScriptText::mayStartTimeout))
        .findFirst()
        .map(shell -> shell.describeProcess() + " has a script whose timeout may have expired");
  }

  private static boolean isTimeoutFree(String command, StoppedProcess process) {
    return new HelperPrograms(process, List.of(), /* countsTimeouts= */ true)
        .isClockFree(new ScriptText(command));
  }
}
