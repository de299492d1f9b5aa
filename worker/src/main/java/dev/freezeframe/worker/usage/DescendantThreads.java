package dev.freezeframe.worker.usage;

import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.usage.StarvationMeter.State;
import dev.freezeframe.worker.usage.StarvationMeter.ThreadSample;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The threads of the processes below this one, from procfs. Not thread-safe. */
final class DescendantThreads implements StarvationMeter.Threads {
  /** Bounds the cost of a scan. A part of the threads would not show what all of them get. */
  private static final int MAX_THREAD_COUNT = 256;

  private static final Pattern STATE = Pattern.compile("\nState:\t(.)");

  private final ProcessTable processes = new ProcessTable();

  @Override
  public List<Integer> listThreadIds() {
    List<Integer> pids =
        new ArrayList<>(processes.listChildren(Math.toIntExact(ProcessHandle.current().pid())));
    List<Integer> threadIds = new ArrayList<>();
    for (int index = 0; index < pids.size(); index++) {
      threadIds.addAll(ProcessTable.listThreadIds(pids.get(index)));
      if (Math.max(pids.size(), threadIds.size()) > MAX_THREAD_COUNT) {
        return List.of();
      }
      pids.addAll(processes.listChildren(pids.get(index)));
    }
    return threadIds;
  }

  /** Avoids the file {@code stat}, whose reader waits for a starved thread to finish an exec. */
  @Override
  public Optional<ThreadSample> readThread(int threadId) {
    Matcher letter = STATE.matcher(processes.readText(threadId, "status"));
    if (!letter.find()) {
      return Optional.empty();
    }
    State state =
        switch (letter.group(1)) {
          case "R" -> State.RUNNABLE;
          case "T", "t" -> State.STOPPED;
          default -> State.SLEEPING;
        };
    String counters = processes.readText(threadId, "schedstat");
    // A kernel without these counters shows none, or zeros.
    return counters.isEmpty() || counters.startsWith("0 0 0")
        ? Optional.empty()
        : Optional.of(new ThreadSample(state, Long.parseLong(counters.split(" ", 2)[0])));
  }
}
