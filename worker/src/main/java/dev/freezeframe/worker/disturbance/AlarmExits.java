package dev.freezeframe.worker.disturbance;

import dev.freezeframe.worker.linux.ErrnoException;
import dev.freezeframe.worker.linux.ExitWatch;
import dev.freezeframe.worker.linux.WaitStatus;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;

/** Finds an alarm that has counted a stop, and ends its process after the thaw. */
final class AlarmExits implements AutoCloseable {
  /** Bounds the descriptors that one command costs the worker. */
  private static final int MAX_WATCH_COUNT = 256;

  private record Entry(ExitWatch watch, String description) {}

  private final Map<Integer, Entry> entriesByPid = new HashMap<>();

  /** Takes the description of each process by PID. The processes must still be stopped. */
  void watchProcesses(Map<Integer, String> stoppedProcesses) throws ErrnoException {
    for (Map.Entry<Integer, String> process : stoppedProcesses.entrySet()) {
      int pid = process.getKey();
      if (entriesByPid.size() < MAX_WATCH_COUNT && !entriesByPid.containsKey(pid)) {
        ExitWatch.openWatch(pid)
            .ifPresent(watch -> entriesByPid.put(pid, new Entry(watch, process.getValue())));
      }
    }
  }

  boolean hasWatchedProcess() {
    return !entriesByPid.isEmpty();
  }

  /** Forgets the processes that have ended, and describes one that SIGALRM has ended. */
  Optional<String> pollExits() {
    Optional<String> cause = Optional.empty();
    for (Iterator<Entry> entries = entriesByPid.values().iterator(); entries.hasNext(); ) {
      Entry entry = entries.next();
      Optional<WaitStatus> status = entry.watch().findStatus();
      if (status.isPresent()) {
        entry.watch().close();
        entries.remove();
        if (status.get().getSignal() == Alarms.SIGALRM) {
          cause = Optional.of(entry.description() + " had an alarm that expired early");
        }
      }
    }
    return cause;
  }

  @Override
  public void close() {
    entriesByPid.values().forEach(entry -> entry.watch().close());
    entriesByPid.clear();
  }
}
