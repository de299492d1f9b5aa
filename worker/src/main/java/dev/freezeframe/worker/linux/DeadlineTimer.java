package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.time.Duration;

/** A timerfd that becomes readable at an absolute time of the monotonic clock. */
public final class DeadlineTimer implements AutoCloseable {
  private static final int CLOCK_MONOTONIC = 1;
  private static final int TFD_TIMER_ABSTIME = 1;

  /**
   * Gives a reader that failed to act on the deadline another chance. {@code watchdog.sh} relies on
   * the value.
   */
  private static final int REPEAT_INTERVAL_SECONDS = 1;

  private final Descriptor descriptor;

  public DeadlineTimer() throws ErrnoException {
    descriptor =
        new Descriptor(SystemCall.TIMERFD_CREATE.invoke(CLOCK_MONOTONIC, Descriptor.O_CLOEXEC));
  }

  public Descriptor getDescriptor() {
    return descriptor;
  }

  /** Sets the expiry to a value of {@link System#nanoTime}, which reads the same clock on Linux. */
  public void setDeadline(long deadlineNanos) throws ErrnoException {
    // An expiry of zero would disarm the timer.
    Duration expiry = Duration.ofNanos(Math.max(1, deadlineNanos));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment setting =
          arena.allocateFrom(
              JAVA_LONG, REPEAT_INTERVAL_SECONDS, 0, expiry.toSeconds(), expiry.toNanosPart());
      SystemCall.TIMERFD_SETTIME.invoke(
          descriptor.getNumber(), TFD_TIMER_ABSTIME, setting.address());
    }
  }

  @Override
  public void close() {
    descriptor.close();
  }
}
