package dev.freezeframe.coordinator.scheduler;

import dev.freezeframe.protocol.RunPriority;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Gives turns to runs: by priority, then to the user who uses the fewest CPUs, then to that user's
 * run that uses the fewest, and then to the oldest.
 */
final class FairQueue {
  private static final Comparator<RunSchedule> RUN_ORDER =
      Comparator.<RunSchedule>comparingLong(schedule -> schedule.reservations.getChargedMilliCpus())
          .thenComparingLong(schedule -> schedule.getRun().getHeader().getNumber());

  /** A turn changes the CPUs of only one user, whose queue is outside the heap meanwhile. */
  private static final Comparator<Queue<RunSchedule>> USER_ORDER =
      Comparator.comparing(
          Queue::element,
          Comparator.<RunSchedule>comparingLong(schedule -> schedule.user.getChargedMilliCpus())
              .thenComparing(RUN_ORDER));

  private static final List<RunPriority> HIGHEST_FIRST =
      List.of(
          RunPriority.RUN_PRIORITY_HIGH,
          RunPriority.RUN_PRIORITY_NORMAL,
          RunPriority.RUN_PRIORITY_LOW);

  private FairQueue() {}

  /** Returns a positive number if {@code first} has the higher priority. */
  static int comparePriorities(RunSchedule first, RunSchedule second) {
    return HIGHEST_FIRST.indexOf(getPriority(second)) - HIGHEST_FIRST.indexOf(getPriority(first));
  }

  /**
   * Calls {@code takeTurn}, which returns whether the run wants another turn, for as long as {@code
   * mayContinue}.
   */
  static void giveTurns(
      List<RunSchedule> schedules, BooleanSupplier mayContinue, Predicate<RunSchedule> takeTurn) {
    for (RunPriority priority : HIGHEST_FIRST) {
      Map<UserShare, Queue<RunSchedule>> runsByUser = new LinkedHashMap<>();
      for (RunSchedule schedule : schedules) {
        if (getPriority(schedule) == priority) {
          runsByUser
              .computeIfAbsent(schedule.user, _ -> new PriorityQueue<>(RUN_ORDER))
              .add(schedule);
        }
      }
      Queue<Queue<RunSchedule>> users = new PriorityQueue<>(USER_ORDER);
      users.addAll(runsByUser.values());
      while (!users.isEmpty()) {
        if (!mayContinue.getAsBoolean()) {
          return;
        }
        Queue<RunSchedule> runs = users.remove();
        RunSchedule schedule = runs.remove();
        if (takeTurn.test(schedule)) {
          runs.add(schedule);
        }
        if (!runs.isEmpty()) {
          users.add(runs);
        }
      }
    }
  }

  private static RunPriority getPriority(RunSchedule schedule) {
    return schedule.getRun().getHeader().getPriority();
  }
}
