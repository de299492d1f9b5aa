package dev.freezeframe.worker.disturbance;

import dev.freezeframe.worker.linux.ProcessTable;
import java.util.Map;
import java.util.Optional;

/**
 * Finds the effect of a timer that has expired during a stop. An alarm survives {@code exec}, so
 * any program can have one, and the kernel shows nothing of it before its expiry.
 */
final class Alarms {
  static final int SIGALRM = 14;

  private Alarms() {}

  /**
   * A fatal signal kills a process in a frozen cgroup. Under SIGSTOP it stays pending, so a process
   * that has ended there was killed or continued by something other than a timer.
   */
  static Optional<String> findExpiredAlarm(
      Map<Integer, String> stoppedProcesses, boolean usesCgroup) {
    var table = new ProcessTable();
    for (Map.Entry<Integer, String> entry : stoppedProcesses.entrySet()) {
      var process =
          new StoppedProcess(entry.getKey(), table, System.nanoTime(), /* stopConfirmed= */ true);
      if (usesCgroup && !process.isAlive()) {
        return Optional.of(entry.getValue() + " ended during the stop");
      }
      if (process.hasSignal("ShdPnd", SIGALRM)) {
        return Optional.of(entry.getValue() + " had an alarm that expired during the stop");
      }
    }
    return Optional.empty();
  }
}
