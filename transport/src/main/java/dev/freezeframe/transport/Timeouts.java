package dev.freezeframe.transport;

import java.time.Duration;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The process's timer for timeouts that are nearly always cancelled. The JDK's timers wake their
 * thread to add and to cancel each one. This thread keeps its wake-up time after a cancellation,
 * and is woken only for an earlier deadline. Thread-safe.
 */
public final class Timeouts {
  private static final Logger LOGGER = LoggerFactory.getLogger(Timeouts.class);

  /** Keeps the sum of a delay and the elapsed time from overflowing. */
  private static final long MAX_DELAY_NANOS = Long.MAX_VALUE / 2;

  private static final Timeouts INSTANCE = new Timeouts();

  /** A scheduled action. */
  public static final class Timeout {
    private final long deadlineNanos;
    private final long sequence;
    private final Runnable action;

    private Timeout(long deadlineNanos, long sequence, Runnable action) {
      this.deadlineNanos = deadlineNanos;
      this.sequence = sequence;
      this.action = action;
    }

    /** Has no effect once the action is due to run. */
    public void cancel() {
      INSTANCE.removeTimeout(this);
    }
  }

  private final long startNanos = System.nanoTime();
  private final Lock lock = new ReentrantLock();
  private final Condition earlierDeadlineAdded = lock.newCondition();

  // Guarded by lock. Times count from startNanos.
  private final NavigableSet<Timeout> pending =
      new TreeSet<>(
          Comparator.<Timeout>comparingLong(timeout -> timeout.deadlineNanos)
              .thenComparingLong(timeout -> timeout.sequence));
  private long lastSequence;
  private long wakeUpNanos = Long.MAX_VALUE;

  static {
    Thread.ofPlatform().name("timeouts").daemon().start(INSTANCE::runActions);
  }

  private Timeouts() {}

  /** Runs {@code action}, which must return quickly, on the timer's thread after {@code delay}. */
  public static Timeout schedule(Duration delay, Runnable action) {
    return INSTANCE.addTimeout(
        Math.min(TimeUnit.NANOSECONDS.convert(delay), MAX_DELAY_NANOS), action);
  }

  private Timeout addTimeout(long delayNanos, Runnable action) {
    lock.lock();
    try {
      Timeout timeout = new Timeout(getElapsedNanos() + delayNanos, ++lastSequence, action);
      pending.add(timeout);
      if (timeout.deadlineNanos < wakeUpNanos) {
        wakeUpNanos = timeout.deadlineNanos;
        earlierDeadlineAdded.signal();
      }
      return timeout;
    } finally {
      lock.unlock();
    }
  }

  private void removeTimeout(Timeout timeout) {
    lock.lock();
    try {
      pending.remove(timeout);
    } finally {
      lock.unlock();
    }
  }

  private void runActions() {
    while (true) {
      try {
        takeDueTimeout().action.run();
      } catch (InterruptedException | RuntimeException e) {
        LOGGER.error("a timeout's action failed", e);
      }
    }
  }

  private Timeout takeDueTimeout() throws InterruptedException {
    lock.lock();
    try {
      while (true) {
        long nowNanos = getElapsedNanos();
        if (nowNanos >= wakeUpNanos) {
          wakeUpNanos = pending.isEmpty() ? Long.MAX_VALUE : pending.first().deadlineNanos;
          if (nowNanos >= wakeUpNanos) {
            return pending.removeFirst();
          }
        }
        earlierDeadlineAdded.awaitNanos(wakeUpNanos - nowNanos);
      }
    } finally {
      lock.unlock();
    }
  }

  private long getElapsedNanos() {
    return System.nanoTime() - startNanos;
  }
}
