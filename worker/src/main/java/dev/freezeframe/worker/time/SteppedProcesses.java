package dev.freezeframe.worker.time;

import dev.freezeframe.worker.linux.ProcessTable;
import java.io.IOException;
import java.util.List;

/**
 * The processes that gdb continues at a thaw. gdb is their tracer, so no call can be injected into
 * them or translated for them. Their vDSO clocks still omit every stop.
 */
final class SteppedProcesses {
  private final Leaks leaks;
  private volatile List<Integer> pids = List.of();

  SteppedProcesses(Leaks leaks) {
    this.leaks = leaks;
  }

  List<Integer> listPids() {
    return pids;
  }

  /** Takes {@code nextPids} out of {@code stop}, which is about to end. */
  void setPids(List<Integer> nextPids, ClockStop stop) {
    pids = List.copyOf(nextPids);
    for (int pid : pids) {
      ProcessTable.listThreadIds(pid).forEach(stop::forgetHandover);
      // Its file times are real, and so are the timers that it sets from now on.
      leaks.reportPossibleFailure(pid, "was continued by gdb");
      if (stop.suspension.filter(found -> found.removeProcess(pid)).isPresent()) {
        leaks.reportVisibleStop(
            TaskAccess.describeProcess(pid) + " had a timer, which stays disarmed under gdb");
      }
    }
  }

  void writeClock(VdsoImage image, VirtualClock clock) {
    for (int pid : pids) {
      try {
        Vdso.locateVdso(image, pid).writeClock(pid, clock);
      } catch (IOException e) {
        leaks.reportFailure(pid, e);
      }
    }
  }

  /**
   * Returns whether a call executes untranslated, as {@link #setPids} has reported. Thread-safe.
   */
  boolean isExemptCall(TimeCall kind, int threadId) throws IOException {
    List<Integer> current = pids;
    return !current.isEmpty()
        && kind.returnsFileTimes()
        && current.contains(TaskAccess.readStatus(threadId).getNumber("Tgid"));
  }
}
