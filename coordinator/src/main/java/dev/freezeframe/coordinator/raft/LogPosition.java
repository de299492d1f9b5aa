package dev.freezeframe.coordinator.raft;

import dev.freezeframe.protocol.ReplicaStatus;
import java.util.Comparator;

/** The end of a log, ordered as Raft orders logs in an election. */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
  static final LogPosition EMPTY = new LogPosition(0, 0);

  private static final Comparator<LogPosition> ORDER =
      Comparator.comparingLong(LogPosition::term).thenComparingLong(LogPosition::index);

  static LogPosition of(ReplicaStatus status) {
    return new LogPosition(status.getLastLogTerm(), status.getLastLogIndex());
  }

  boolean isAtLeast(LogPosition other) {
    return compareTo(other) >= 0;
  }

  @Override
  public int compareTo(LogPosition other) {
    return ORDER.compare(this, other);
  }
}
