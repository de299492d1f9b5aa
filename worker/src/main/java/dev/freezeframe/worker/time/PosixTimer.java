package dev.freezeframe.worker.time;

import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;

/** A timer of {@code timer_create}, as {@code /proc/PID/timers} shows it. */
record PosixTimer(int id, int clockId) {
  private static final Pattern ENTRY =
      Pattern.compile("ID: (\\d+)\nsignal: .*\nnotify: .*\nClockID: (-?\\d+)\n");

  /** Omits the timers of CPU time, which stop by themselves. */
  static List<PosixTimer> listTimers(int threadId) throws IOException {
    return ENTRY
        .matcher(TaskAccess.readText(threadId, "timers"))
        .results()
        .map(
            entry ->
                new PosixTimer(Integer.parseInt(entry.group(1)), Integer.parseInt(entry.group(2))))
        .filter(timer -> VirtualClock.isVirtual(timer.clockId()))
        .toList();
  }
}
