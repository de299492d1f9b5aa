package dev.freezeframe.worker.linux;

import java.time.Duration;
import java.util.List;

/**
 * How busy a set of processes is.
 *
 * @param cpuTime the CPU time so far, including that of the children that they have reaped
 * @param sleeping whether no thread waits for a CPU or a disk, or is stopped
 */
public record ProcessUsage(Duration cpuTime, boolean sleeping) {
  private static final Duration CLOCK_TICK = Duration.ofMillis(10);

  // The range of utime, stime, cutime and cstime among the fields that follow the command name.
  private static final int FIRST_TIME_INDEX = 11;
  private static final int LAST_TIME_INDEX = 14;

  public static ProcessUsage readUsage(List<Integer> pids) {
    var table = new ProcessTable();
    long tickCount = 0;
    boolean sleeping = true;
    for (int pid : pids) {
      String text = table.readText(pid, "stat");
      String[] fields = text.substring(text.lastIndexOf(')') + 1).strip().split(" ", -1);
      for (int index = FIRST_TIME_INDEX; index <= LAST_TIME_INDEX && !text.isEmpty(); index++) {
        tickCount += Long.parseLong(fields[index]);
      }
      sleeping &=
          ProcessTable.listThreadIds(pid).stream()
              .flatMap(threadId -> table.readStatus(threadId).stream())
              .allMatch(status -> status.state() == 'S' || status.state() == 'Z');
    }
    return new ProcessUsage(CLOCK_TICK.multipliedBy(tickCount), sleeping);
  }

  /** The CPU time also decreases, when a process exits whose parent is not in the set. */
  public boolean isIdleSince(ProcessUsage earlier, Duration maxCpuTime) {
    return sleeping && cpuTime.minus(earlier.cpuTime).abs().compareTo(maxCpuTime) <= 0;
  }
}
