package dev.freezeframe.worker.usage;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;

/**
 * Estimates how much of the CPU time that the machine asks for is withheld: stolen by its host, or
 * lost while the worker is throttled or stopped. It takes the median of the latest intervals, so a
 * single stall does not count. Not thread-safe.
 */
public final class CpuShareMeter {
  private static final int INTERVAL_COUNT = 5;

  /**
   * A host charges the latency of each wake-up as stolen time. A machine that loses 8% when it is
   * busy can thus lose 60% when it is mostly idle, and would then be avoided and stay idle.
   */
  private static final double MIN_DEMAND_SHARE = 0.75;

  /**
   * An avoided machine may never be busy, so it could never show that it has recovered. The limit
   * is long, because a slow machine that gets a single task after it is not busy, and stays
   * unnoticed.
   */
  private static final int MAX_IDLE_INTERVAL_COUNT = 300;

  private final Deque<Double> stolenShares = createHistory();
  private final Deque<Double> stoppedShares = createHistory();
  private long lastBusyMs;
  private long lastStolenMs;
  private long lastIdleMs;
  private int idleIntervalCount;

  /**
   * Takes the machine's cumulative times, and the share of the interval in which the worker's
   * timers have run. Returns the withheld percentage.
   */
  public int recordInterval(long busyMs, long stolenMs, long idleMs, double runningShare) {
    double demandMs = (double) (busyMs - lastBusyMs + stolenMs - lastStolenMs);
    if (demandMs > MIN_DEMAND_SHARE * (demandMs + (double) (idleMs - lastIdleMs))) {
      idleIntervalCount = 0;
      addShare(stolenShares, (double) (stolenMs - lastStolenMs) / demandMs);
    } else if (++idleIntervalCount >= MAX_IDLE_INTERVAL_COUNT) {
      addShare(stolenShares, 0);
    }
    lastBusyMs = busyMs;
    lastStolenMs = stolenMs;
    lastIdleMs = idleMs;
    addShare(stoppedShares, 1 - runningShare);
    return (int) Math.round(100 * Math.max(getMedian(stolenShares), getMedian(stoppedShares)));
  }

  private static Deque<Double> createHistory() {
    return new ArrayDeque<>(Collections.nCopies(INTERVAL_COUNT, 0.0));
  }

  private static void addShare(Deque<Double> history, double share) {
    history.removeFirst();
    history.addLast(Math.clamp(share, 0, 1));
  }

  private static double getMedian(Deque<Double> history) {
    return history.stream().sorted().toList().get(INTERVAL_COUNT / 2);
  }
}
