package dev.freezeframe.protocol;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * A control thread on virtual time, whose actions run only when its owner asks, on the owner's
 * thread. For warm-ups and tests. Not thread-safe.
 */
public final class ManualControlThread implements ControlThread {
  private record Timer(long dueNanos, long sequence, Runnable action) {}

  private final Duration maxTimerDelay;
  private final Queue<Timer> timers =
      new PriorityQueue<>(
          Comparator.comparingLong(Timer::dueNanos).thenComparingLong(Timer::sequence));
  private long nowNanos;
  private long nextSequence;

  public ManualControlThread() {
    this(Duration.ofDays(365));
  }

  /** Discards each timer with a delay above {@code maxTimerDelay}. */
  public ManualControlThread(Duration maxTimerDelay) {
    this.maxTimerDelay = maxTimerDelay;
  }

  @Override
  public long getNanoTime() {
    return nowNanos;
  }

  @Override
  public void execute(Runnable action) {
    schedule(Duration.ZERO, action);
  }

  @Override
  public void schedule(Duration delay, Runnable action) {
    if (delay.compareTo(maxTimerDelay) <= 0) {
      timers.add(new Timer(nowNanos + Math.max(0, delay.toNanos()), nextSequence++, action));
    }
  }

  public boolean isIdle() {
    return timers.isEmpty();
  }

  /** Runs the actions that are due, and those that they queue. The clock does not advance. */
  public void runDueActions() {
    advanceTime(Duration.ZERO);
  }

  /** Runs the actions that fall due within {@code duration}. */
  public void advanceTime(Duration duration) {
    long endNanos = nowNanos + duration.toNanos();
    while (!timers.isEmpty() && timers.element().dueNanos() <= endNanos) {
      runNextAction();
    }
    nowNanos = endNanos;
  }

  /**
   * Advances the clock until no action is left, so every periodic timer must have been discarded.
   */
  public void runUntilIdle() {
    while (!timers.isEmpty()) {
      runNextAction();
    }
  }

  private void runNextAction() {
    Timer timer = timers.remove();
    nowNanos = timer.dueNanos();
    timer.action().run();
  }
}
