package dev.freezeframe.faults.history;

import java.util.List;
import java.util.function.Predicate;

/**
 * The record of one task process, with times on the driver's clock.
 *
 * @param processStartMs when the kernel created the process, or its first heartbeat if it was
 *     killed before it had recorded that
 */
public record Execution(
    Stamp stamp, String machine, long processStartMs, List<Activity> activities) {
  static Execution fromLines(Stamp stamp, String machine, List<Activity> lines) {
    Predicate<Activity> isStart = line -> line.kind() == Activity.Kind.PROCESS_START;
    Activity start = lines.stream().filter(isStart).findFirst().orElse(lines.getFirst());
    return new Execution(
        stamp, machine, start.time().startMs(), lines.stream().filter(isStart.negate()).toList());
  }

  public Attempt getAttempt() {
    return stamp.attempt();
  }

  public List<Activity> listActivities(Activity.Kind kind) {
    return activities.stream().filter(activity -> activity.kind() == kind).toList();
  }

  public List<Activity> listActivities(Activity.Kind kind, String peerTask) {
    return listActivities(kind).stream()
        .filter(activity -> activity.getPeerTask().equals(peerTask))
        .toList();
  }

  /** Returns the time from the first heartbeat to the last. */
  public Interval getLifetime() {
    List<Activity> heartbeats = listActivities(Activity.Kind.HEARTBEAT);
    return new Interval(
        heartbeats.getFirst().time().startMs(), heartbeats.getLast().time().endMs());
  }

  public long countSentMessages(String receiver) {
    return listActivities(Activity.Kind.SENT, receiver).stream()
        .mapToLong(Activity::lastNumber)
        .max()
        .orElse(0);
  }
}
