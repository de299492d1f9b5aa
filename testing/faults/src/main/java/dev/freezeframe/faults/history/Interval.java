package dev.freezeframe.faults.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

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

  /** Returns the common part, whose length is negative if there is none. */
  public Interval intersect(Interval other) {
    return new Interval(Math.max(startMs, other.startMs), Math.min(endMs, other.endMs));
  }

  /** Returns the union of {@code intervals} as disjoint ones. */
  public static List<Interval> mergeOverlapping(List<Interval> intervals) {
    List<Interval> merged = new ArrayList<>();
    for (Interval next :
        intervals.stream().sorted(Comparator.comparingLong(Interval::startMs)).toList()) {
      Interval last =
          !merged.isEmpty() && merged.getLast().overlaps(next) ? merged.removeLast() : next;
      merged.add(new Interval(last.startMs, Math.max(last.endMs, next.endMs)));
    }
    return merged;
  }

  public boolean contains(long timeMs) {
    return startMs <= timeMs && timeMs <= endMs;
  }

  /** Returns how much of this interval lies in at least one of {@code others}. */
  public long measureCoverageMs(List<Interval> others) {
    long coverageMs = 0;
    long positionMs = startMs;
    for (Interval other :
        others.stream().sorted(Comparator.comparingLong(Interval::startMs)).toList()) {
      long coveredEndMs = Math.min(endMs, other.endMs);
      coverageMs += Math.max(0, coveredEndMs - Math.max(positionMs, other.startMs));
      positionMs = Math.max(positionMs, coveredEndMs);
    }
    return coverageMs;
  }

  /** Returns the length, which is negative if the interval is empty. */
  public long measureLengthMs() {
    return endMs - startMs;
  }
}
