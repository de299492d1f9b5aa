package dev.freezeframe.worker.execution;

import dev.freezeframe.protocol.AttemptId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/** Polls the {@link OutputWatch}es of a worker on one thread, while there are any. Thread-safe. */
final class OutputPoller {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  private final Map<AttemptId, OutputWatch> watches = new HashMap<>();
  private boolean polling;

  synchronized void addWatch(AttemptId attempt, OutputWatch watch) {
    watches.put(attempt, watch);
    if (!polling) {
      polling = true;
      Thread.startVirtualThread(this::pollWatches);
    }
  }

  synchronized Optional<OutputWatch> removeWatch(AttemptId attempt) {
    return Optional.ofNullable(watches.remove(attempt));
  }

  private void pollWatches() {
    List<OutputWatch> current;
    do {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      current = listWatchesOrStop();
      current.forEach(OutputWatch::pollOutputs);
    } while (!current.isEmpty());
  }

  private synchronized List<OutputWatch> listWatchesOrStop() {
    polling = !watches.isEmpty();
    return List.copyOf(watches.values());
  }
}
