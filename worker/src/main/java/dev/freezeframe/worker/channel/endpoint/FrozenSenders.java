package dev.freezeframe.worker.channel.endpoint;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The senders of one attempt that a pause holds. Their workers can learn of a pause earlier than
 * this one, and of the resume later. While the gate is open each has to keep confirming its state,
 * so that a sender which has failed does not suspend the timeouts of {@code receive}.
 */
final class FrozenSenders {
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(500);
  private static final int MAX_UNANSWERED_PROBE_COUNT = 3;

  private final WorkerContext context;
  private final Runnable onEmptinessChanged;
  private final Map<LogPuller, Integer> unansweredProbeCounts = new LinkedHashMap<>();
  private boolean gateOpen;
  private boolean probeScheduled;

  FrozenSenders(WorkerContext context, Runnable onEmptinessChanged) {
    this.context = context;
    this.onEmptinessChanged = onEmptinessChanged;
  }

  boolean isEmpty() {
    return unansweredProbeCounts.isEmpty();
  }

  void setGateOpen(boolean open) {
    gateOpen = open;
    scheduleProbe();
  }

  void setFrozen(LogPuller puller, boolean frozen) {
    boolean wasEmpty = isEmpty();
    if (frozen) {
      unansweredProbeCounts.put(puller, 0);
      scheduleProbe();
    } else {
      unansweredProbeCounts.remove(puller);
    }
    if (wasEmpty != isEmpty()) {
      onEmptinessChanged.run();
    }
  }

  private void scheduleProbe() {
    if (gateOpen && !isEmpty() && !probeScheduled) {
      probeScheduled = true;
      context.scheduleLocked(PROBE_INTERVAL, this::probeSenders);
    }
  }

  private void probeSenders() {
    probeScheduled = false;
    if (!gateOpen) {
      return;
    }
    for (LogPuller puller : List.copyOf(unansweredProbeCounts.keySet())) {
      if (unansweredProbeCounts.merge(puller, 1, Integer::sum) > MAX_UNANSWERED_PROBE_COUNT) {
        setFrozen(puller, false);
      } else {
        puller.repeatWaitingPull();
      }
    }
    scheduleProbe();
  }
}
