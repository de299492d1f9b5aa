package dev.freezeframe.faults.check;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.api.inspection.ChannelInfo;
import dev.freezeframe.api.inspection.ChannelList;
import dev.freezeframe.api.run.RunState;
import dev.freezeframe.faults.history.Activity;
import dev.freezeframe.faults.history.Attempt;
import dev.freezeframe.faults.history.Event.CutReply;
import dev.freezeframe.faults.history.Event.PayloadRange;
import dev.freezeframe.faults.history.Event.QueueReply;
import dev.freezeframe.faults.history.Event.StatusReply;
import dev.freezeframe.faults.history.Interval;
import dev.freezeframe.faults.history.TaskSpec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;

/** P2: a cut is immutable, agrees with the tasks' own counts, and holds each message once. */
final class CutCheck extends RunCheck {
  static final String COMPARED_COUNT = "cut counters compared with task records";

  CutCheck(RunRecords run, Report report) {
    super(Promise.P2_CONSISTENT_CUT, run, report);
  }

  @Override
  void checkRun() {
    Map<Long, ChannelList> cutsByEpoch = new HashMap<>();
    for (CutReply reply : run.listEvents(CutReply.class)) {
      ChannelList cut = reply.cut();
      expectThat(
          cut.complete() == cut.unavailable().isEmpty(),
          "cut %d has complete=%b and unavailable=%s",
          cut.epoch(),
          cut.complete(),
          cut.unavailable());
      if (cut.complete()) {
        expectThat(
            cutsByEpoch.computeIfAbsent(cut.epoch(), _ -> cut).equals(cut),
            "two reads of cut %d differ",
            cut.epoch());
      }
    }
    cutsByEpoch.values().forEach(this::checkCut);
    report.addCount("complete cuts", cutsByEpoch.size());
    run.listEvents(QueueReply.class).forEach(this::checkQueue);
  }

  private void checkCut(ChannelList cut) {
    int declaredCount =
        run.getSubmission().tasks().stream().mapToInt(task -> task.receivers().size()).sum();
    expectThat(
        cut.channels().size() == declaredCount,
        "cut %d has %d of %d channels",
        cut.epoch(),
        cut.channels().size(),
        declaredCount);
    Optional<StatusReply> frozenStatus =
        run.listEvents(StatusReply.class).stream()
            .filter(status -> status.epoch() == cut.epoch() && status.state() == RunState.FROZEN)
            .findFirst();
    Optional<Function<String, Interval>> stoppedIntervals =
        frozenStatus.map(run::computeStoppedIntervals);
    for (ChannelInfo channel : cut.channels()) {
      long sent = Objects.requireNonNullElse(channel.sent(), -1L);
      long received = Objects.requireNonNullElse(channel.received(), -1L);
      expectThat(
          0 <= received && received <= sent && Objects.equals(channel.inFlight(), sent - received),
          "cut %d has %s",
          cut.epoch(),
          channel);
      long unrepeated = Objects.requireNonNullElse(channel.unrepeated(), 0L);
      expectThat(
          unrepeated == 0
              || (unrepeated > 0 && sent == received && !hasReceivedFromCurrentAttempt(channel)),
          "cut %d has %s, whose receiver awaits no such messages",
          cut.epoch(),
          channel);
      if (stoppedIntervals.isPresent()) {
        checkCounter(
            frozenStatus.orElseThrow(),
            channel,
            Activity.Kind.SENT,
            sent - unrepeated,
            stoppedIntervals.get().apply(channel.sender()));
        checkCounter(
            frozenStatus.orElseThrow(),
            channel,
            Activity.Kind.RECEIVED,
            received,
            stoppedIntervals.get().apply(channel.receiver()));
      }
    }
  }

  private boolean hasReceivedFromCurrentAttempt(ChannelInfo channel) {
    return run.findExecution(new Attempt(channel.receiver(), channel.receiverAttempt())).stream()
        .flatMap(
            execution ->
                execution.listActivities(Activity.Kind.RECEIVED, channel.sender()).stream())
        .filter(range -> range.firstNumber() <= requireNonNull(channel.received()))
        .anyMatch(range -> range.peer().attempt().number() >= channel.senderAttempt());
  }

  /**
   * A cooperative task's count is exact. A preemptive task may be stopped inside one call, and a
   * lost one killed there.
   */
  private void checkCounter(
      StatusReply status, ChannelInfo channel, Activity.Kind kind, long counter, Interval stopped) {
    if (stopped.measureLengthMs() < 0) {
      return;
    }
    boolean isSender = kind == Activity.Kind.SENT;
    Attempt attempt =
        isSender
            ? new Attempt(channel.sender(), channel.senderAttempt())
            : new Attempt(channel.receiver(), channel.receiverAttempt());
    String peer = isSender ? channel.receiver() : channel.sender();
    long minCount = 0;
    long maxCount = 0;
    for (Activity activity :
        run.findExecution(attempt)
            .map(execution -> execution.listActivities(kind, peer))
            .orElse(List.of())) {
      if (activity.time().startMs() < stopped.startMs()) {
        minCount =
            activity.time().endMs() < stopped.startMs()
                ? activity.lastNumber()
                : activity.firstNumber();
        maxCount = activity.lastNumber();
      }
    }
    TaskSpec task = run.getTask(attempt.task());
    int callSize = task.cooperative() && !status.lost().contains(attempt) ? 0 : task.batchSize();
    minCount -= isSender ? callSize : 0;
    maxCount += isSender ? 0 : callSize;
    expectThat(
        minCount <= counter && counter <= maxCount,
        "cut %d has %s, but %s had %s %d to %d messages",
        status.epoch(),
        channel,
        attempt,
        kind,
        minCount,
        maxCount);
    report.addCount(COMPARED_COUNT, 1);
  }

  private void checkQueue(QueueReply queue) {
    ChannelInfo channel = queue.channel();
    List<PayloadRange> expected =
        run.findExecution(new Attempt(channel.sender(), channel.senderAttempt())).stream()
            .map(
                sender ->
                    new PayloadRange(
                        sender.stamp().toPayloadStamp(),
                        requireNonNull(channel.received()) + 1,
                        requireNonNull(channel.sent())))
            .toList();
    expectThat(
        !expected.isEmpty() && queue.payloads().equals(expected),
        "cut %d has %s in flight on %s, expected %s",
        queue.epoch(),
        queue.payloads(),
        channel,
        expected);
    report.addCount("messages read in flight", requireNonNull(channel.inFlight()));
  }
}
