package dev.freezeframe.faults.check;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import dev.freezeframe.api.Json;
import dev.freezeframe.faults.history.Event.CommandKind;
import dev.freezeframe.faults.history.Event.CommandReply;
import dev.freezeframe.faults.history.Event.Completion;
import dev.freezeframe.faults.history.Event.EpochCommand;
import dev.freezeframe.faults.history.Event.Outcome;
import dev.freezeframe.faults.history.Event.StatusReply;
import dev.freezeframe.faults.history.Interval;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * P3: epochs only increase, and each command takes effect at most once, in the epoch it expected.
 */
final class EpochCheck extends RunCheck {
  /** The epoch was current at some instant of {@code time}. */
  private record Observation(Interval time, long epoch) {}

  private final List<Observation> observations = new ArrayList<>();
  private final Map<Long, EpochCommand> commandsByEpoch = new HashMap<>();

  EpochCheck(RunRecords run, Report report) {
    super(Promise.P3_MONOTONIC_EPOCHS, run, report);
  }

  @Override
  void checkRun() {
    run.listEvents(StatusReply.class)
        .forEach(status -> observations.add(new Observation(status.time(), status.epoch())));
    run.listEvents(CommandReply.class).stream()
        .collect(groupingBy(CommandReply::command))
        .forEach(this::checkCommand);
    checkOrder();
    run.listEvents(Completion.class).forEach(this::checkCompletion);
  }

  private void checkCommand(EpochCommand command, List<CommandReply> replies) {
    report.addCount("commands " + Json.formatEnum(replies.getLast().outcome()), 1);
    replies.stream()
        .filter(reply -> reply.outcome() == Outcome.STALE)
        .forEach(reply -> observations.add(new Observation(reply.time(), reply.epoch())));
    List<CommandReply> accepted = replies.stream().filter(CommandReply::isAccepted).toList();
    if (accepted.isEmpty()) {
      return;
    }
    long epoch = accepted.getFirst().epoch();
    expectThat(
        accepted.stream().allMatch(reply -> reply.epoch() == epoch),
        "%s was given several epochs",
        command);
    observations.add(
        new Observation(
            new Interval(replies.getFirst().time().startMs(), accepted.getFirst().time().endMs()),
            command.expectedEpoch()));
    boolean wasAlreadyPaused =
        command.kind() == CommandKind.PAUSE && epoch == command.expectedEpoch();
    if (!wasAlreadyPaused) {
      expectThat(epoch == command.expectedEpoch() + 1, "%s was given epoch %d", command, epoch);
      expectThat(
          commandsByEpoch.put(epoch, command) == null, "two commands were given epoch %d", epoch);
    }
  }

  private void checkOrder() {
    observations.sort(Comparator.comparingLong(observation -> observation.time().endMs()));
    TreeMap<Long, Long> maxEpochByTime = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));
    long maxEpoch = 0;
    for (Observation observation : observations) {
      long earlierEpoch =
          requireNonNull(maxEpochByTime.lowerEntry(observation.time().startMs())).getValue();
      expectThat(
          observation.epoch() >= earlierEpoch,
          "epoch %d was current during %s, after epoch %d",
          observation.epoch(),
          observation.time(),
          earlierEpoch);
      maxEpoch = Math.max(maxEpoch, observation.epoch());
      maxEpochByTime.put(observation.time().endMs(), maxEpoch);
    }
  }

  private void checkCompletion(Completion completion) {
    expectThat(completion.runCount() == 1, "one submission created %d runs", completion.runCount());
    commandsByEpoch.forEach(
        (epoch, command) ->
            expectThat(
                Json.formatEnum(command.kind()).equals(completion.commandsByEpoch().get(epoch)),
                "the final history lacks the accepted %s",
                command));
    Map<Long, String> unrequested = new TreeMap<>(completion.commandsByEpoch());
    unrequested.values().removeAll(Set.of("submit", "breakpoint", "step_end"));
    run.listEvents(CommandReply.class)
        .forEach(
            reply ->
                unrequested.remove(
                    reply.command().expectedEpoch() + 1, Json.formatEnum(reply.command().kind())));
    expectThat(unrequested.isEmpty(), "no client requested the epochs %s", unrequested);
  }
}
