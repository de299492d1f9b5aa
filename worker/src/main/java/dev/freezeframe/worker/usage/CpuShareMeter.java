package dev.freezeframe.worker.usage;

import java.util.Arrays;

/**
 * Estimates how much of the CPU time that the machine asks for is withheld: stolen by its host, or
 * lost while the worker is throttled or stopped. It takes the median of the latest intervals, so a
 * single stall does not count. Not thread-safe.
 */
final class CpuShareMeter {
  private static final int INTERVAL_COUNT = 5;

  /** The kernel counts in ticks of 10 ms, so an idle machine needs many intervals for a ratio. */
  private static final long MIN_DEMAND_MS = 500;

  private final double[] withheldShares = new double[INTERVAL_COUNT];
  private int nextIndex;
  private long lastBusyMs;
  private long lastStolenMs;
  private double unstolenShare = 1;

  /**
   * Takes the machine's cumulative times, and the share of the interval in which the worker's
   * timers have run. Returns the withheld percentage.
   */
  int recordInterval(long busyMs, long stolenMs, double runningShare) {
    long demandMs = busyMs - lastBusyMs + stolenMs - lastStolenMs;
    if (demandMs >= MIN_DEMAND_MS) {
      unstolenShare = Math.clamp((double) (busyMs - lastBusyMs) / demandMs, 0, 1);
      lastBusyMs = busyMs;
      lastStolenMs = stolenMs;
    }
    withheldShares[nextIndex] = 1 - Math.min(unstolenShare, runningShare);
    nextIndex = (nextIndex + 1) % INTERVAL_COUNT;
    double median = Arrays.stream(withheldShares).sorted().toArray()[INTERVAL_COUNT / 2];
    return (int) Math.round(100 * median);
  }
}
