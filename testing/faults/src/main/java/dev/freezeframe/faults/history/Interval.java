package dev.freezeframe.faults.history;

/** A closed range of times on one clock. */
public record Interval(long startMs, long endMs) {
  /** Returns the interval from {@code startMs} until now, on the monotonic clock. */
  public static Interval since(long startMs) {
    return new Interval(startMs, ClockAnchor.readMonotonicMs());
  }

  public Interval shiftBy(long offsetMs) {
    return new Interval(startMs + offsetMs, endMs + offsetMs);
  }

  public boolean overlaps(Interval other) {
    return startMs <= other.endMs && other.startMs <= endMs;
  }

  public boolean contains(long timeMs) {
    return startMs <= timeMs && timeMs <= endMs;
  }

  /** Returns the length, which is negative if the interval is empty. */
  public long measureLengthMs() {
    return endMs - startMs;
  }
}
