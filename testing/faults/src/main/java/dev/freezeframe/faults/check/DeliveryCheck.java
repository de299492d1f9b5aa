package dev.freezeframe.faults.check;

import static java.util.stream.Collectors.groupingBy;

import dev.freezeframe.faults.history.Activity;
import dev.freezeframe.faults.history.Attempt;
import dev.freezeframe.faults.history.Execution;
import dev.freezeframe.faults.history.Stamp;
import dev.freezeframe.faults.history.TaskSpec;
import java.util.List;

/** P4: an attempt receives a prefix of a sender's messages, and a final attempt all. */
final class DeliveryCheck extends RunCheck {
  DeliveryCheck(RunRecords run, Report report) {
    super(Promise.P4_EXACTLY_ONCE, run, report);
  }

  @Override
  void checkRun() {
    for (Execution receiver : run.listExecutions()) {
      expectThat(
          receiver.listActivities(Activity.Kind.CORRUPT_MESSAGE).isEmpty(),
          "%s received a payload that contradicts its sender, sequence number or receiver",
          receiver.getAttempt());
      receiver.listActivities(Activity.Kind.RECEIVED).stream()
          .collect(groupingBy(Activity::getPeerTask))
          .values()
          .forEach(ranges -> checkPrefix(receiver.getAttempt(), ranges));
    }
    for (TaskSpec task : run.getSubmission().tasks()) {
      run.findFinalExecution(task.name())
          .ifPresent(
              sender ->
                  task.receivers().stream()
                      .flatMap(name -> run.findFinalExecution(name).stream())
                      .forEach(receiver -> checkFinalChannel(sender, receiver)));
    }
  }

  private void checkPrefix(Attempt receiver, List<Activity> ranges) {
    Stamp sender = ranges.getFirst().peer();
    long receivedCount = 0;
    for (Activity range : ranges) {
      if (isReplayOf(range.peer(), sender)) {
        sender = range.peer();
        report.addCount("channels continued by a replay", 1);
      }
      expectThat(
          range.peer().equals(sender),
          "%s received from both %s and %s",
          receiver,
          sender,
          range.peer());
      expectThat(
          range.firstNumber() == receivedCount + 1,
          "%s received message %d of %s after message %d",
          receiver,
          range.firstNumber(),
          range.peer(),
          receivedCount);
      receivedCount = range.lastNumber();
      checkSent(receiver, sender, receivedCount);
    }
    report.addCount("messages received", receivedCount);
  }

  /** The messages of any other task differ between its attempts. */
  private static boolean isReplayOf(Stamp replay, Stamp sender) {
    return TaskSpec.isRepeatable(sender.attempt().task())
        && replay.attempt().number() > sender.attempt().number();
  }

  private void checkSent(Attempt receiver, Stamp sender, long receivedCount) {
    long sentCount =
        run.findExecution(sender.attempt())
            .filter(execution -> execution.stamp().toReceivedStamp().equals(sender))
            .map(execution -> execution.countSentMessages(receiver.task()))
            .orElse(0L);
    expectThat(
        receivedCount <= sentCount,
        "%s received %d messages from %s, which sent %d",
        receiver,
        receivedCount,
        sender,
        sentCount);
  }

  private void checkFinalChannel(Execution sender, Execution receiver) {
    long sentCount = sender.countSentMessages(receiver.getAttempt().task());
    Stamp expected = sender.stamp().toPayloadStamp();
    long receivedCount =
        receiver.listActivities(Activity.Kind.RECEIVED).stream()
            .filter(range -> range.peer().toPayloadStamp().equals(expected))
            .mapToLong(Activity::lastNumber)
            .max()
            .orElse(0);
    expectThat(
        receivedCount == sentCount,
        "%s succeeded with %d of the %d messages of %s",
        receiver.getAttempt(),
        receivedCount,
        sentCount,
        sender.getAttempt());
  }
}
