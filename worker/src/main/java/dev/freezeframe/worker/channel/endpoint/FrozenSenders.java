package dev.freezeframe.worker.channel.endpoint;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The senders of one attempt that a pause holds, directly or through their own senders. Their
 * workers can learn of a pause earlier than this one, and of the resume later. While the gate is
 * open each has to keep confirming its state, so that a sender which has failed does not suspend
 * the timeouts of {@code receive}.
 */
final class FrozenSenders {
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(500);
  private static final int MAX_UNANSWERED_PROBE_COUNT = 3;

  private final WorkerContext context;
  private final Runnable onNearestChanged;
  private final Map<LogPuller, Integer> unansweredProbeCounts = new LinkedHashMap<>();
  private final Map<LogPuller, Integer> distances = new HashMap<>();
  private final SortedMap<Integer, Integer> countsByDistance = new TreeMap<>();
  private boolean gateOpen;
  private boolean probeScheduled;

  FrozenSenders(WorkerContext context, Runnable onNearestChanged) {
    this.context = context;
    this.onNearestChanged = onNearestChanged;
  }

  boolean isEmpty() {
    return unansweredProbeCounts.isEmpty();
  }

  boolean isFrozenWithin(LogPuller puller, long maxDistance) {
    return distances.containsKey(puller) && distances.get(puller) <= maxDistance;
  }

  void setGateOpen(boolean open) {
    gateOpen = open;
    scheduleProbe();
  }

  /** Returns the smallest distance of a sender to a frozen task. See {@link FreezeNotices}. */
  OptionalInt findNearestDistance() {
    return isEmpty() ? OptionalInt.empty() : OptionalInt.of(countsByDistance.firstKey());
  }

  void markFrozen(LogPuller puller, int distance) {
    OptionalInt previousNearest = findNearestDistance();
    removeDistance(puller);
    unansweredProbeCounts.put(puller, 0);
    distances.put(puller, distance);
    countsByDistance.merge(distance, 1, Integer::sum);
    scheduleProbe();
    reportChange(previousNearest);
  }

  void clearFrozen(LogPuller puller) {
    OptionalInt previousNearest = findNearestDistance();
    unansweredProbeCounts.remove(puller);
    removeDistance(puller);
    reportChange(previousNearest);
  }

  private void removeDistance(LogPuller puller) {
    Integer distance = distances.remove(puller);
    if (distance != null) {
      countsByDistance.computeIfPresent(distance, (_, count) -> count == 1 ? null : count - 1);
    }
  }

  private void reportChange(OptionalInt previousNearest) {
    if (!previousNearest.equals(findNearestDistance())) {
      onNearestChanged.run();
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
        clearFrozen(puller);
      } else {
        puller.repeatWaitingPull();
      }
    }
    scheduleProbe();
  }
}
