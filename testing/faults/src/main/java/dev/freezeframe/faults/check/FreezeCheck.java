package dev.freezeframe.faults.check;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summarizingLong;

import dev.freezeframe.api.run.RunState;
import dev.freezeframe.faults.history.Activity;
import dev.freezeframe.faults.history.Attempt;
import dev.freezeframe.faults.history.Event.StatusReply;
import dev.freezeframe.faults.history.Execution;
import dev.freezeframe.faults.history.Interval;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * P1: while a run is paused, only attempts that its status names as missing execute, and none
 * succeeds. One that it names as lost never executes again.
 */
final class FreezeCheck extends RunCheck {
  static final String FROZEN_COUNT = "frozen epochs";
  private static final List<Integer> LONG_PAUSE_SECONDS = List.of(10, 30);

  private final Map<Long, Integer> succeededCountsByEpoch = new HashMap<>();

  FreezeCheck(RunRecords run, Report report) {
    super(Promise.P1_TRUTHFUL_FREEZE, run, report);
  }

  @Override
  void checkRun() {
    run.listEvents(StatusReply.class).stream()
        .filter(status -> status.state().isPaused())
        .forEach(this::checkStatus);
    report.addCount(FROZEN_COUNT, countEpochs(RunState.FROZEN));
    report.addCount("partially frozen epochs", countEpochs(RunState.PARTIALLY_FROZEN));
    for (int seconds : LONG_PAUSE_SECONDS) {
      report.addCount("pauses of over " + seconds + " s", countLongPauses(1000L * seconds));
    }
  }

  private long countLongPauses(long minLengthMs) {
    return run.listEvents(StatusReply.class).stream()
        .filter(status -> status.state().isPaused())
        .collect(groupingBy(StatusReply::epoch, summarizingLong(status -> status.time().endMs())))
        .values()
        .stream()
        .filter(times -> times.getMax() - times.getMin() > minLengthMs)
        .count();
  }

  private void checkStatus(StatusReply status) {
    expectThat(
        status.state() != RunState.FROZEN || status.missing().isEmpty(),
        "epoch %d is frozen without %s",
        status.epoch(),
        status.missing());
    int succeededCount =
        succeededCountsByEpoch.computeIfAbsent(status.epoch(), _ -> status.succeededCount());
    expectThat(
        status.succeededCount() == succeededCount,
        "the paused epoch %d had both %d and %d succeeded tasks",
        status.epoch(),
        succeededCount,
        status.succeededCount());
    Function<String, Interval> stoppedIntervals = run.computeStoppedIntervals(status);
    for (Execution execution : run.listExecutions()) {
      Attempt attempt = execution.getAttempt();
      boolean isLost = status.lost().contains(attempt);
      if (status.missing().contains(attempt) && !isLost) {
        continue;
      }
      Interval paused = stoppedIntervals.apply(attempt.task());
      Interval stopped =
          isLost ? new Interval(paused.startMs(), RunRecords.END_OF_TIME_MS) : paused;
      for (Activity heartbeats : execution.listActivities(Activity.Kind.HEARTBEAT)) {
        expectThat(
            !hasHeartbeatWithin(heartbeats.time(), stopped),
            "%s on %s executed during %s, but epoch %d was %s during %s",
            attempt,
            execution.machine(),
            heartbeats.time(),
            status.epoch(),
            status.state(),
            stopped);
      }
    }
  }

  private boolean hasHeartbeatWithin(Interval heartbeats, Interval stopped) {
    long maxGapMs = Activity.MAX_GAP_TICKS * run.getSubmission().tickMs();
    return stopped.contains(heartbeats.startMs())
        || stopped.contains(heartbeats.endMs())
        || (stopped.measureLengthMs() >= maxGapMs && stopped.overlaps(heartbeats));
  }

  private long countEpochs(RunState state) {
    return run.listEvents(StatusReply.class).stream()
        .filter(status -> status.state() == state)
        .map(StatusReply::epoch)
        .distinct()
        .count();
  }
}
