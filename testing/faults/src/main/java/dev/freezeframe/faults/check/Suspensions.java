package dev.freezeframe.faults.check;

import static java.util.stream.Collectors.groupingBy;

import dev.freezeframe.faults.history.Activity;
import dev.freezeframe.faults.history.Attempt;
import dev.freezeframe.faults.history.Event;
import dev.freezeframe.faults.history.Event.CommandReply;
import dev.freezeframe.faults.history.Execution;
import dev.freezeframe.faults.history.Interval;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/**
 * Exempts the one execution that no watchdog can prevent: a machine that was suspended as a whole
 * wakes after it has been fenced, and schedules a task before the watchdog.
 */
record Suspensions(Set<String> machines, Report report) {
  private static final long MIN_SILENCE_MS = 10_000;
  private static final long MAX_WAKE_UP_MS = 1000;

  /** Returns the executions of one run without their exempt wake-ups. */
  List<Execution> removeWakeUps(List<Execution> executions, List<Event.OfRun> events) {
    return executions.stream()
        .map(
            execution ->
                removeWakeUp(
                    execution,
                    timeMs -> wasSuperseded(execution.getAttempt(), timeMs, executions, events)))
        .toList();
  }

  /**
   * Whether a later attempt had started, or a reply had named {@code attempt} as superseded, before
   * {@code timeMs}.
   */
  private static boolean wasSuperseded(
      Attempt attempt, long timeMs, List<Execution> executions, List<Event.OfRun> events) {
    return executions.stream()
            .anyMatch(
                other ->
                    other.getAttempt().task().equals(attempt.task())
                        && other.getAttempt().number() > attempt.number()
                        && other.getLifetime().startMs() < timeMs)
        || events.stream()
            .anyMatch(
                event ->
                    event instanceof CommandReply reply
                        && reply.time().endMs() < timeMs
                        && reply.superseded().contains(attempt));
  }

  /**
   * Removes a short last period of {@code execution} that follows a long silence, if the attempt
   * had been superseded by then. In it the task may have read one reply from before the suspension,
   * and begun one send. A delivery of that message then violates P4.
   */
  private Execution removeWakeUp(Execution execution, LongPredicate isSupersededAt) {
    List<Activity> heartbeats = execution.listActivities(Activity.Kind.HEARTBEAT);
    if (!machines.contains(execution.machine()) || heartbeats.size() < 2) {
      return execution;
    }
    Interval wakeUp = heartbeats.getLast().time();
    long silenceMs = wakeUp.startMs() - heartbeats.get(heartbeats.size() - 2).time().endMs();
    List<Activity> activities = execution.activities();
    int wakeUpIndex = activities.indexOf(heartbeats.getLast());
    Map<Activity.Kind, Long> countsByKind =
        activities.stream()
            .skip(wakeUpIndex + 1L)
            .collect(
                groupingBy(
                    Activity::kind,
                    Collectors.summingLong(
                        activity -> activity.lastNumber() - activity.firstNumber() + 1)));
    if (silenceMs < MIN_SILENCE_MS
        || wakeUp.measureLengthMs() > MAX_WAKE_UP_MS
        || countsByKind.values().stream().anyMatch(count -> count > 1)
        || !isSupersededAt.test(wakeUp.startMs())) {
      return execution;
    }
    report.addCount("wake-ups on suspended machines", 1);
    return new Execution(
        execution.stamp(),
        execution.machine(),
        execution.processStartMs(),
        activities.subList(0, wakeUpIndex));
  }
}
