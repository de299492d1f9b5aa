package dev.freezeframe.faults.check;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.task.TaskInfo.LateAttempt;
import dev.freezeframe.faults.history.Activity;
import dev.freezeframe.faults.history.Attempt;
import dev.freezeframe.faults.history.Event;
import dev.freezeframe.faults.history.Event.Artifact;
import dev.freezeframe.faults.history.Event.ArtifactReply;
import dev.freezeframe.faults.history.Event.CommandKind;
import dev.freezeframe.faults.history.Event.CommandReply;
import dev.freezeframe.faults.history.Event.Completion;
import dev.freezeframe.faults.history.Event.EpochCommand;
import dev.freezeframe.faults.history.Event.Outcome;
import dev.freezeframe.faults.history.Event.StatusReply;
import dev.freezeframe.faults.history.Event.Submission;
import dev.freezeframe.faults.history.Execution;
import dev.freezeframe.faults.history.Interval;
import dev.freezeframe.faults.history.TaskSpec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The part of a history that belongs to one run, indexed for the checks. */
final class RunRecords {
  /** A workflow task may start from an output of this size before that is saved. */
  static final int MIN_EARLY_READ_BYTES = 16 << 20;

  /** Later than any record, and small enough for arithmetic. */
  static final long END_OF_TIME_MS = Long.MAX_VALUE / 2;

  private final List<Event.OfRun> events;
  private final List<Execution> executions;
  private final long clockToleranceMs;
  private final Submission submission;
  private final List<CommandReply> commands;
  private final Map<String, TaskSpec> tasksByName;
  private final Map<Attempt, List<Execution>> executionsByAttempt;
  private final Map<String, Attempt> finalAttempts;
  private final Map<Attempt, LateAttempt.Outcome> lateOutcomes;

  RunRecords(List<Event.OfRun> events, List<Execution> executions, long clockToleranceMs) {
    this.events = events;
    this.executions = executions;
    this.clockToleranceMs = clockToleranceMs;
    submission = listEvents(Submission.class).getFirst();
    commands = listEvents(CommandReply.class);
    tasksByName = submission.tasks().stream().collect(toMap(TaskSpec::name, task -> task));
    executionsByAttempt = executions.stream().collect(groupingBy(Execution::getAttempt));
    finalAttempts =
        listEvents(Completion.class).stream()
            .flatMap(completion -> completion.artifacts().stream())
            .map(Artifact::attempt)
            .collect(toMap(Attempt::task, attempt -> attempt));
    lateOutcomes =
        listEvents(Event.LateAttempt.class).stream()
            .collect(toMap(Event.LateAttempt::attempt, Event.LateAttempt::outcome));
  }

  String getId() {
    return submission.run();
  }

  Submission getSubmission() {
    return submission;
  }

  /** Returns by how much a task's time may differ from the driver's. */
  long getClockToleranceMs() {
    return clockToleranceMs;
  }

  TaskSpec getTask(String name) {
    return requireNonNull(tasksByName.get(name), () -> "unknown task " + name);
  }

  <T extends Event> List<T> listEvents(Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }

  List<CommandReply> listAcceptedRestarts() {
    return commands.stream()
        .filter(reply -> reply.isAccepted() && reply.command().kind() == CommandKind.RESTART)
        .toList();
  }

  long findFirstRequestMs(EpochCommand command) {
    return commands.stream()
        .filter(reply -> reply.command().equals(command))
        .mapToLong(reply -> reply.time().startMs())
        .min()
        .orElseThrow();
  }

  /** Returns when a client or a consumer first saw the output of each attempt. */
  Map<Attempt, Long> computeSavedTimes() {
    Map<Attempt, Long> savedMsByAttempt = new HashMap<>();
    for (ArtifactReply reply : listArtifactReplies()) {
      reply
          .artifacts()
          .forEach(
              artifact ->
                  savedMsByAttempt.merge(artifact.attempt(), reply.time().endMs(), Math::min));
    }
    for (Execution execution : executions) {
      for (Activity input : execution.listActivities(Activity.Kind.INPUT)) {
        if (!mayReadEarly(execution.getAttempt(), input.peer().attempt())) {
          savedMsByAttempt.merge(
              input.peer().attempt(), input.time().endMs() + clockToleranceMs, Math::min);
        }
      }
    }
    // A consumer is committed only after its producers.
    Map.copyOf(savedMsByAttempt)
        .forEach(
            (consumer, savedMs) ->
                findEarlyProducers(consumer)
                    .forEach(producer -> savedMsByAttempt.merge(producer, savedMs, Math::min)));
    return savedMsByAttempt;
  }

  /**
   * Returns the attempts, direct producers or not, that may have been saving when {@code consumer}
   * started.
   */
  Set<Attempt> findEarlyProducers(Attempt consumer) {
    return Graphs.findReachable(listEarlyProducers(consumer), this::listEarlyProducers);
  }

  private List<Attempt> listEarlyProducers(Attempt consumer) {
    return findExecution(consumer).stream()
        .flatMap(execution -> execution.listActivities(Activity.Kind.INPUT).stream())
        .map(input -> input.peer().attempt())
        .filter(producer -> mayReadEarly(consumer, producer))
        .toList();
  }

  /** An output that is not saved yet may be read only on the machine that wrote it. */
  boolean mayReadEarly(Attempt consumer, Attempt producer) {
    return hasLargeOutput(producer.task())
        && Stream.of(consumer, producer)
                .flatMap(attempt -> findExecution(attempt).stream())
                .map(Execution::machine)
                .distinct()
                .count()
            == 1;
  }

  boolean hasLargeOutput(String producer) {
    return !getSubmission().ninja()
        && !TaskSpec.isSource(producer)
        && getTask(producer).outputBytes() >= MIN_EARLY_READ_BYTES;
  }

  /** Returns whether the run succeeded with exactly {@code artifacts}, in any order. */
  boolean hasFinalArtifacts(List<Artifact> artifacts) {
    return listEvents(Completion.class).stream()
        .anyMatch(
            end ->
                end.artifacts().size() == artifacts.size()
                    && artifacts.containsAll(end.artifacts()));
  }

  /** Returns every listing and download, the final one included. */
  List<ArtifactReply> listArtifactReplies() {
    return Stream.concat(
            listEvents(ArtifactReply.class).stream(),
            listEvents(Completion.class).stream()
                .map(end -> new ArtifactReply(end.run(), end.time(), end.artifacts())))
        .toList();
  }

  List<Execution> listExecutions() {
    return executions;
  }

  Optional<Execution> findExecution(Attempt attempt) {
    return executionsByAttempt.getOrDefault(attempt, List.of()).stream().findFirst();
  }

  /** Returns the attempt whose output was downloaded after the run had succeeded. */
  Optional<Attempt> findFinalAttempt(String task) {
    return Optional.ofNullable(finalAttempts.get(task));
  }

  int countReruns(String task) {
    return findFinalAttempt(task).map(attempt -> attempt.number() - 1).orElse(0);
  }

  boolean wasMoved(Attempt attempt) {
    return lateOutcomes.get(attempt) == LateAttempt.Outcome.MOVED;
  }

  /** Returns whether the attempt with the next number was a duplicate of {@code attempt}. */
  boolean wasDuplicated(Attempt attempt) {
    return lateOutcomes.containsKey(attempt) && !wasMoved(attempt);
  }

  boolean isDiscardedDuplicate(Attempt attempt) {
    return lateOutcomes.get(new Attempt(attempt.task(), attempt.number() - 1))
        == LateAttempt.Outcome.DUPLICATED;
  }

  /** Returns whether {@code attempt} is the one of an original and its duplicate that was ended. */
  boolean hasLostRace(Attempt attempt) {
    return isDiscardedDuplicate(attempt)
        || lateOutcomes.get(attempt) == LateAttempt.Outcome.REPLACED;
  }

  /** Returns when the first later attempt of the same task started, discarded duplicates aside. */
  long findReplacementMs(Attempt attempt) {
    return IntStream.rangeClosed(attempt.number() + 1, countReruns(attempt.task()) + 1)
        .mapToObj(number -> new Attempt(attempt.task(), number))
        .filter(later -> !isDiscardedDuplicate(later))
        .map(this::findExecution)
        .flatMap(Optional::stream)
        .mapToLong(execution -> execution.getLifetime().startMs())
        .min()
        .orElse(END_OF_TIME_MS);
  }

  Optional<Execution> findFinalExecution(String task) {
    return findFinalAttempt(task).flatMap(this::findExecution);
  }

  /** Returns the longest time that each paused or stepping epoch can have lasted. */
  List<Interval> computePausedIntervals() {
    List<StatusReply> statuses = listEvents(StatusReply.class);
    return statuses.stream()
        .filter(status -> status.state() != RunState.RUNNING && !status.state().isFinished())
        .map(StatusReply::epoch)
        .distinct()
        .map(epoch -> computeEpochInterval(epoch, statuses))
        .toList();
  }

  private Interval computeEpochInterval(long epoch, List<StatusReply> statuses) {
    long startMs = submission.time().startMs();
    long endMs = END_OF_TIME_MS;
    for (StatusReply status : statuses) {
      if (status.epoch() < epoch) {
        startMs = Math.max(startMs, status.time().startMs());
      } else if (status.epoch() > epoch || status.state().isFinished()) {
        endMs = Math.min(endMs, status.time().endMs());
      }
    }
    for (CommandReply reply : commands) {
      if (reply.isAccepted() && reply.epoch() > epoch) {
        endMs = Math.min(endMs, reply.time().endMs());
      } else if (reply.isAccepted()
          && reply.epoch() == epoch
          && reply.command().expectedEpoch() < epoch) {
        startMs = Math.max(startMs, findFirstRequestMs(reply.command()));
      }
    }
    return new Interval(startMs, endMs);
  }

  /**
   * Returns, for each task, the time in which {@code status} implies that it is stopped: from the
   * reply until a client first sent a command that could thaw it, less the clock tolerance at both
   * ends.
   */
  Function<String, Interval> computeStoppedIntervals(StatusReply status) {
    long resumeMs = END_OF_TIME_MS;
    Map<String, Long> stepMsByTask = new HashMap<>();
    for (CommandReply reply : commands) {
      EpochCommand command = reply.command();
      if (command.expectedEpoch() < status.epoch() || reply.outcome() == Outcome.REFUSED) {
        continue;
      }
      if (command.kind() == CommandKind.RESUME) {
        resumeMs = Math.min(resumeMs, reply.time().startMs());
      } else if (command.kind() == CommandKind.STEP) {
        stepMsByTask.merge(command.task(), reply.time().startMs(), Math::min);
      }
    }
    long endMs = resumeMs;
    return task ->
        new Interval(
            status.time().endMs() + clockToleranceMs,
            Math.min(endMs, stepMsByTask.getOrDefault(task, endMs)) - clockToleranceMs);
  }
}
