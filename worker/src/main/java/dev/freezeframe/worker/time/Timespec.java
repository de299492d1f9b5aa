package dev.freezeframe.worker.time;

/** Converts between nanoseconds and the two words of a {@code timespec} or {@code timeval}. */
final class Timespec {
  static final long NANOS_PER_SECOND = 1_000_000_000;
  static final long NANOS_PER_MILLI = 1_000_000;

  /** The units of the second word. */
  static final long NANOSECONDS = 1;

  static final long MICROSECONDS = 1000;

  /** Later times saturate, so that the addition of an offset cannot overflow. */
  private static final long MAX_SECONDS = 7_000_000_000L;

  private Timespec() {}

  /** Returns whether the kernel accepts the time at {@code words[index]} as a timeout. */
  static boolean isValid(long[] words, int index, long unit) {
    return words[index] >= 0 && words[index + 1] >= 0 && words[index + 1] < NANOS_PER_SECOND / unit;
  }

  static boolean isSaturated(long[] words, int index) {
    return words[index] >= MAX_SECONDS;
  }

  static long getNanos(long[] words, int index, long unit) {
    return Math.min(words[index], MAX_SECONDS) * NANOS_PER_SECOND + words[index + 1] * unit;
  }

  /** Rounds up to {@code unit}, so that no timeout becomes shorter. A negative time becomes 0. */
  static void setNanos(long[] words, int index, long unit, long nanos) {
    long roundedNanos = Math.ceilDiv(Math.max(nanos, 0), unit) * unit;
    words[index] = roundedNanos / NANOS_PER_SECOND;
    words[index + 1] = roundedNanos % NANOS_PER_SECOND / unit;
  }

  static long[] createWords(long nanos, long unit) {
    long[] words = new long[2];
    setNanos(words, 0, unit, nanos);
    return words;
  }
}
