package dev.freezeframe.faults.check;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import dev.freezeframe.faults.history.Activity;
import dev.freezeframe.faults.history.Attempt;
import dev.freezeframe.faults.history.Event.Artifact;
import dev.freezeframe.faults.history.Event.ArtifactReply;
import dev.freezeframe.faults.history.Event.CommandReply;
import dev.freezeframe.faults.history.Event.Outcome;
import dev.freezeframe.faults.history.Event.StatusReply;
import dev.freezeframe.faults.history.Execution;
import dev.freezeframe.faults.history.Interval;
import dev.freezeframe.faults.history.TaskSpec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** P6: after an acknowledged restart, nothing of a superseded attempt executes or is visible. */
final class SupersessionCheck extends RunCheck {
  private final Map<Attempt, Set<Attempt>> consumersByAttempt = new HashMap<>();
  private final Map<String, List<Execution>> executionsByTask;

  SupersessionCheck(RunRecords run, Report report) {
    super(Promise.P6_SUPERSEDED_OUTPUTS, run, report);
    executionsByTask =
        run.listExecutions().stream()
            .sorted(Comparator.comparingInt(execution -> execution.getAttempt().number()))
            .collect(groupingBy(execution -> execution.getAttempt().task()));
    for (Execution execution : run.listExecutions()) {
      Stream.of(Activity.Kind.INPUT, Activity.Kind.RECEIVED)
          .flatMap(kind -> execution.listActivities(kind).stream())
          .forEach(
              activity ->
                  consumersByAttempt
                      .computeIfAbsent(activity.peer().attempt(), _ -> new HashSet<>())
                      .add(execution.getAttempt()));
    }
  }

  @Override
  void checkRun() {
    List<CommandReply> restarts =
        run.listAcceptedRestarts().stream()
            .filter(reply -> reply.outcome() == Outcome.ACKNOWLEDGED)
            .toList();
    restarts.forEach(this::checkRestart);
    report.addCount(
        "restarts acknowledged", restarts.stream().map(CommandReply::command).distinct().count());
    executionsByTask.values().forEach(this::checkSuccession);
  }

  private void checkRestart(CommandReply restart) {
    Set<Attempt> suspendedReceivers = findSuspendedReceivers(restart);
    checkSuspension(suspendedReceivers, restart);
    Set<Attempt> superseded = computeSuperseded(restart, suspendedReceivers);
    long acknowledgedMs = restart.time().endMs();
    Stream.concat(
            superseded.stream(),
            restart.superseded().stream().filter(attempt -> !suspendedReceivers.contains(attempt)))
        .flatMap(attempt -> run.findExecution(attempt).stream())
        .forEach(
            execution ->
                expectThat(
                    execution.getLifetime().endMs() < acknowledgedMs + run.getClockToleranceMs(),
                    "%s executed during %s, but restart %d was acknowledged at %d",
                    execution.getAttempt(),
                    execution.getLifetime(),
                    restart.epoch(),
                    acknowledgedMs));
    long firstRequestMs = run.findFirstRequestMs(restart.command());
    Set<Attempt> restorable =
        new HashSet<>(
            Graphs.findReachable(
                restart.superseded(), attempt -> listEarlierConsumers(attempt, firstRequestMs)));
    restorable.removeAll(superseded);
    report.addCount("stale results with unchanged inputs", restorable.size());
    for (ArtifactReply reply : run.listArtifactReplies()) {
      if (reply.time().startMs() <= acknowledgedMs) {
        continue;
      }
      for (Artifact artifact : reply.artifacts()) {
        Attempt attempt = artifact.attempt();
        expectThat(
            !superseded.contains(attempt)
                && (!restorable.contains(attempt) || mayBeRestored(attempt, restart, reply.time())),
            "the artifact of %s was visible after restart %d",
            attempt,
            restart.epoch());
      }
    }
    for (Attempt attempt : restorable) {
      for (Attempt consumer : listConsumers(attempt, suspendedReceivers)) {
        Interval lifetime = run.findExecution(consumer).orElseThrow().getLifetime();
        long latestStartMs = lifetime.startMs() + run.getClockToleranceMs();
        // A consumer that a later restart supersedes may still start until that is acknowledged.
        long earliestStartMs =
            isSupersededAfter(consumer, restart)
                ? firstRequestMs
                : lifetime.startMs() - run.getClockToleranceMs();
        expectThat(
            lifetime.endMs() < acknowledgedMs + run.getClockToleranceMs()
                || (latestStartMs > firstRequestMs
                    && mayBeRestored(
                        attempt, restart, new Interval(earliestStartMs, latestStartMs))),
            "%s executed during %s with the output of %s, which restart %d had made stale",
            consumer,
            lifetime,
            attempt,
            restart.epoch());
      }
    }
  }

  /** Returns the consumers of {@code attempt} that had started before {@code timeMs}. */
  private List<Attempt> listEarlierConsumers(Attempt attempt, long timeMs) {
    return consumersByAttempt.getOrDefault(attempt, Set.of()).stream()
        .filter(
            consumer ->
                run.findExecution(consumer).orElseThrow().getLifetime().startMs()
                        + run.getClockToleranceMs()
                    < timeMs)
        .toList();
  }

  private boolean isSupersededAfter(Attempt attempt, CommandReply restart) {
    return run.listAcceptedRestarts().stream()
        .anyMatch(later -> later.epoch() > restart.epoch() && later.superseded().contains(attempt));
  }

  /**
   * Returns whether {@code stale} may be visible at some point of {@code time}. A paused run
   * restores nothing, and a later attempt of a producer writes different contents.
   */
  private boolean mayBeRestored(Attempt stale, CommandReply restart, Interval time) {
    boolean isStillPaused =
        run.listEvents(StatusReply.class).stream()
            .filter(status -> status.epoch() == restart.epoch() && status.state().isPaused())
            .anyMatch(
                status ->
                    time.endMs() < run.computeStoppedIntervals(status).apply(stale.task()).endMs());
    return !isStillPaused
        && Graphs.findReachable(List.of(stale), this::listProducers).stream()
            .allMatch(
                attempt ->
                    run.findReplacementMs(attempt) + run.getClockToleranceMs() > time.startMs());
  }

  private List<Attempt> listProducers(Attempt attempt) {
    return run.findExecution(attempt).stream()
        .flatMap(execution -> execution.listActivities(Activity.Kind.INPUT).stream())
        .map(input -> input.peer().attempt())
        .toList();
  }

  /**
   * Returns the attempts that can never be visible again. Every attempt and every version of a
   * source has different contents, so this includes each stale attempt that has read from one.
   */
  private Set<Attempt> computeSuperseded(CommandReply restart, Set<Attempt> suspendedReceivers) {
    List<Attempt> roots = new ArrayList<>(restart.superseded());
    roots.removeIf(attempt -> restart.staleTasks().contains(attempt.task()));
    long firstRequestMs = run.findFirstRequestMs(restart.command());
    executionsByTask.getOrDefault(restart.command().task(), List.of()).stream()
        .filter(
            execution ->
                execution.getLifetime().startMs() + run.getClockToleranceMs() < firstRequestMs)
        .forEach(execution -> roots.add(execution.getAttempt()));
    if (TaskSpec.isSource(restart.command().task())) {
      consumersByAttempt.keySet().stream()
          .filter(
              origin ->
                  origin.task().equals(restart.command().task())
                      && origin.number() < restart.epoch())
          .forEach(roots::add);
    }
    String restarted = restart.command().task();
    return Graphs.findReachable(
        roots,
        attempt ->
            listConsumers(
                attempt,
                attempt.task().equals(restarted) && TaskSpec.isRepeatable(restarted)
                    ? suspendedReceivers
                    : Set.of()));
  }

  private List<Attempt> listConsumers(Attempt attempt, Set<Attempt> excluded) {
    return consumersByAttempt.getOrDefault(attempt, Set.of()).stream()
        .filter(consumer -> !excluded.contains(consumer))
        .toList();
  }

  /**
   * Returns the attempts downstream of the restarted task's channels that the reply calls stale.
   * One may continue unless it has consumed something that is not repeated.
   */
  private Set<Attempt> findSuspendedReceivers(CommandReply restart) {
    String sender = restart.command().task();
    if (TaskSpec.isSource(sender)) {
      return Set.of();
    }
    Set<String> receivers =
        Graphs.findReachable(
            run.getTask(sender).receivers(), task -> run.getTask(task).receivers());
    return restart.superseded().stream()
        .filter(attempt -> restart.staleTasks().contains(attempt.task()))
        .filter(attempt -> receivers.contains(attempt.task()))
        .collect(toSet());
  }

  /** If one of the {@code receivers} awaits the replay, all stay stopped until that has started. */
  private void checkSuspension(Set<Attempt> receivers, CommandReply restart) {
    String sender = restart.command().task();
    long replayStartMs =
        restart.superseded().stream()
            .filter(attempt -> attempt.task().equals(sender))
            .mapToLong(run::findReplacementMs)
            .min()
            .orElse(0);
    long startMs = restart.time().endMs() + run.getClockToleranceMs();
    long endMs = replayStartMs - 2 * run.getClockToleranceMs();
    List<Execution> executions =
        receivers.stream().flatMap(receiver -> run.findExecution(receiver).stream()).toList();
    if (executions.stream().noneMatch(execution -> hasReceivedBefore(execution, sender, startMs))) {
      return;
    }
    for (Execution execution : executions) {
      expectThat(
          execution.listActivities(Activity.Kind.HEARTBEAT).stream()
              .noneMatch(beats -> beats.time().startMs() < endMs && beats.time().endMs() > startMs),
          "%s executed after restart %d, before %s had run again",
          execution.getAttempt(),
          restart.epoch(),
          sender);
    }
    report.addCount("receivers suspended for a replay", executions.size());
  }

  private static boolean hasReceivedBefore(Execution execution, String sender, long timeMs) {
    return execution.listActivities(Activity.Kind.RECEIVED, sender).stream()
        .anyMatch(range -> range.time().startMs() < timeMs);
  }

  private void checkSuccession(List<Execution> executions) {
    for (int index = 1; index < executions.size(); index++) {
      Execution previous = executions.get(index - 1);
      Execution next = executions.get(index);
      expectThat(
          !previous.getAttempt().equals(next.getAttempt()),
          "%s was started twice",
          next.getAttempt());
      executions.subList(0, index).forEach(earlier -> checkOrder(earlier, next));
    }
  }

  private void checkOrder(Execution earlier, Execution later) {
    boolean isDuplicate =
        run.wasDuplicated(earlier.getAttempt())
            && later.getAttempt().number() == earlier.getAttempt().number() + 1;
    expectThat(
        isDuplicate
            || earlier.getLifetime().endMs()
                < later.getLifetime().startMs() + 2 * run.getClockToleranceMs(),
        "%s executed after %s had started",
        earlier.getAttempt(),
        later.getAttempt());
  }
}
