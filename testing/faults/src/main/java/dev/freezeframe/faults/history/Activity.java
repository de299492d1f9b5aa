package dev.freezeframe.faults.history;

/**
 * One line of a task's record: events of one kind with consecutive numbers. Heartbeats that are
 * more than {@link #MAX_GAP_TICKS} apart end all lines, so a record grows with the number of
 * freezes and not with time or traffic.
 *
 * @param peer the origin of a message or input; for a sent message, only the receiver's name
 * @param time from the first event to the last
 */
public record Activity(Kind kind, Stamp peer, long firstNumber, long lastNumber, Interval time) {
  public static final int MAX_GAP_TICKS = 3;

  /** What the task did. A send is timed before its call, and a receive after it. */
  public enum Kind {
    /** Appears only in record files, and becomes {@link Execution#processStartMs}. */
    PROCESS_START,
    HEARTBEAT,
    /** The program is about to exit by itself. */
    END,
    SENT,
    RECEIVED,
    INPUT,
    CORRUPT_MESSAGE,
    CORRUPT_INPUT
  }

  static Activity parse(String line, long clockOffsetMs) {
    String[] fields = line.strip().split(" ", -1);
    return new Activity(
        Kind.valueOf(fields[0]),
        Stamp.parse(fields[1]),
        Long.parseLong(fields[2]),
        Long.parseLong(fields[3]),
        new Interval(Long.parseLong(fields[4]), Long.parseLong(fields[5])).shiftBy(clockOffsetMs));
  }

  public String getPeerTask() {
    return peer.attempt().task();
  }
}
