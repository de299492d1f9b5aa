package dev.freezeframe.worker.execution;

import dev.freezeframe.protocol.AttemptId;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/** Polls the {@link OutputWatch}es of a worker on one thread, while there are any. Thread-safe. */
final class OutputPoller {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  private final Map<AttemptId, OutputWatch> watches = new ConcurrentHashMap<>();
  private final CoalescedThread thread = new CoalescedThread(this::pollWatches);

  void addWatch(AttemptId attempt, OutputWatch watch) {
    watches.put(attempt, watch);
    thread.requestExecution();
  }

  Optional<OutputWatch> removeWatch(AttemptId attempt) {
    return Optional.ofNullable(watches.remove(attempt));
  }

  private void pollWatches() {
    LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    watches.values().forEach(OutputWatch::pollOutputs);
    if (!watches.isEmpty()) {
      thread.requestExecution();
    }
  }
}
