package dev.freezeframe.simulator;

import com.google.protobuf.ByteString;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.AwaitedReplay;
import dev.freezeframe.protocol.ChannelEnds;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.RunSnapshot;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.Termination;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/** Checks, from the payloads themselves, which receivers a replay has kept and which it has not. */
final class ReplayChecker {
  private final Simulation simulation;

  ReplayChecker(Simulation simulation) {
    this.simulation = simulation;
  }

  /** Returns the attempt whose abandonment or end {@code record} reports. */
  static AttemptId getReplay(LogRecord record) {
    return switch (record.getKindCase()) {
      case REPLAY_ABANDONED -> record.getReplayAbandoned();
      case TASK_ABANDONED -> record.getTaskAbandoned().getAttempt();
      default -> record.getAttemptFinished().getAttempt();
    };
  }

  /**
   * Only lost replays may lie between {@code consumed} and the current attempt. The end of a run
   * can stop the replay too, and its revival then supersedes the receiver.
   */
  boolean awaitsReplayOf(AttemptId receiver, AttemptId consumed) {
    TaskState sender = simulation.state.getTask(consumed);
    int replayNumber =
        sender.getCurrent().getNumber() - (TransitionChecker.isStoppedByEndOfRun(sender) ? 1 : 0);
    return consumed.getNumber() < replayNumber
        && sender.getEarlierList().stream()
            .filter(attempt -> attempt.getNumber() > consumed.getNumber())
            .filter(attempt -> attempt.getNumber() < replayNumber)
            .allMatch(attempt -> attempt.getIsReplay() && wasLost(attempt))
        && TaskStates.findAwaitedReplay(simulation.state.getTask(receiver), consumed.getTask())
            .isPresent();
  }

  private static boolean wasLost(AttemptState attempt) {
    return attempt.getSupersessionCause() == AttemptState.SupersessionCause.WORKER_LOST
        || attempt.getResult().getTermination().getCause() == Termination.Cause.LOST;
  }

  void checkRecord(LogRecord record, RunSnapshot before, RunSnapshot after) {
    String run = after.getHeader().getId();
    for (int task = 0; task < before.getTasksCount(); task++) {
      TaskState previous = before.getTasks(task);
      TaskState next = after.getTasks(task);
      for (AwaitedReplay awaited : previous.getCurrent().getAwaitedReplaysList()) {
        if (next.getCurrent().getNumber() != previous.getCurrent().getNumber()) {
          simulation.countEvent("awaiting receivers superseded by " + record.getKindCase());
        } else if (TaskStates.findAwaitedReplay(next, awaited.getSender()).isEmpty()) {
          checkContinuation(simulation.state.getCurrentAttempt(run, task), awaited.getSender());
        }
      }
    }
    if (record.getEpochCommand().hasRestart()
        && after.getHeader().getEpoch() != before.getHeader().getEpoch()) {
      checkRestart(record.getEpochCommand().getRestart().getTask(), before, after);
    }
    checkSuspensions(after);
    if (after.getHeader().getState() == RunHeader.State.SUCCEEDED
        && before.getHeader().getState() != RunHeader.State.SUCCEEDED) {
      Property.P4_EXACTLY_ONCE.check(
          after.getTasksList().stream()
              .allMatch(task -> task.getCurrent().getAwaitedReplaysCount() == 0),
          () -> run + " has succeeded while a receiver awaits a replay");
      new CausalOrder(run).checkFinalAttempts();
    }
  }

  /** Returns whether {@code record} ends a replay that has not repeated what it had to. */
  boolean endsUnrepeatedReplay(LogRecord record, RunSnapshot before) {
    AttemptId replay = getReplay(record);
    if (replay.getRun().isEmpty()
        || !before.getTasks(replay.getTask()).getCurrent().getIsReplay()) {
      return false;
    }
    return !record.hasAttemptFinished()
        || before.getPlan().getTasks(replay.getTask()).getReceiversList().stream()
            .anyMatch(
                task -> {
                  TaskState state = before.getTasks(task);
                  AttemptId receiver =
                      Identifiers.createAttemptId(
                          replay.getRun(), task, state.getCurrent().getNumber());
                  return TaskStates.findAwaitedReplay(state, replay.getTask())
                      .filter(
                          awaited ->
                              awaited.getPrefix().getIsDisturbed()
                                  || !hasRepeated(replay, receiver))
                      .isPresent();
                });
  }

  private void checkContinuation(AttemptId receiver, int sender) {
    AttemptId replay = simulation.state.getCurrentAttempt(receiver.getRun(), sender);
    Property.P4_EXACTLY_ONCE.check(
        hasRepeated(replay, receiver),
        () ->
            "%s goes on, although %s has not repeated what it had consumed"
                .formatted(Identifiers.toBundleId(receiver), Identifiers.toBundleId(replay)));
    Set<AttemptId> consumed = simulation.checker.getHistory(receiver).consumedAttempts;
    if (consumed.stream().anyMatch(old -> isBefore(old, replay.getNumber() - 1, sender))) {
      simulation.countEvent("prefixes repeated after the loss of a replay");
    }
    if (consumed.removeIf(old -> isBefore(old, replay.getNumber(), sender))) {
      consumed.add(replay);
      simulation.countEvent("prefixes repeated");
    }
  }

  private static boolean isBefore(AttemptId attempt, int number, int task) {
    return attempt.getTask() == task && attempt.getNumber() < number;
  }

  private boolean hasRepeated(AttemptId replay, AttemptId receiver) {
    AttemptHistory consumer = simulation.checker.getHistory(receiver);
    AttemptHistory sender = simulation.checker.getHistory(replay);
    List<ByteString> received = consumer.listReceivedPayloads(replay.getTask());
    List<ByteString> sent =
        sender.getSentMessages(receiver.getTask()).stream()
            .map(AttemptHistory.SentMessage::payload)
            .toList();
    return consumer.hasConsumedEnd()
        ? sent.equals(received)
            && (sender.succeeded || sender.closedReceivers.contains(receiver.getTask()))
        : sent.stream().limit(received.size()).toList().equals(received);
  }

  /** A receiver that awaits a replay has the messages of the attempt before it. */
  private void checkRestart(int task, RunSnapshot before, RunSnapshot after) {
    BitSet replays = new BitSet();
    replays.set(task);
    for (int round = 0; round < before.getTasksCount(); round++) {
      for (int sender : replays.stream().toArray()) {
        for (int receiver : before.getPlan().getTasks(sender).getReceiversList()) {
          Property.P6_SUPERSEDED_OUTPUTS.check(
              TaskStates.findAwaitedReplay(after.getTasks(receiver), sender).isEmpty()
                  || TaskStates.isSuspended(after.getTasks(receiver))
                  || !hasExecuted(before.getTasks(task)),
              () -> "task " + receiver + " keeps messages from before the restart of " + task);
          replays.set(
              receiver,
              replays.get(receiver) || before.getTasks(receiver).getCurrent().getIsReplay());
        }
      }
    }
  }

  /** What derives from a restarted attempt stays invisible until the replay has repeated it. */
  private void checkSuspensions(RunSnapshot run) {
    String id = run.getHeader().getId();
    for (int task = 0; task < run.getTasksCount(); task++) {
      AttemptId attempt = simulation.state.getCurrentAttempt(id, task);
      if (TaskStates.isSuspended(run.getTasks(task))
          || run.getTasks(task).getPhase() == TaskState.Phase.FAILED) {
        continue;
      }
      AttemptHistory history = simulation.checker.getHistory(attempt);
      for (AttemptId consumed : history.consumedAttempts) {
        TaskState sender = simulation.state.getTask(consumed);
        Property.P6_SUPERSEDED_OUTPUTS.check(
            history.getReceivedCount(consumed.getTask()) == 0
                || !(TaskStates.isSuspended(sender) || wasRestarted(sender, consumed)),
            () ->
                "%s is not suspended, but has messages of %s"
                    .formatted(Identifiers.toBundleId(attempt), Identifiers.toBundleId(consumed)));
      }
    }
  }

  private static boolean wasRestarted(TaskState task, AttemptId attempt) {
    return task.getEarlierList().stream()
        .anyMatch(
            earlier ->
                earlier.getNumber() == attempt.getNumber()
                    && earlier.getSupersessionCause() == AttemptState.SupersessionCause.RESTARTED);
  }

  private static boolean hasExecuted(TaskState state) {
    return TaskStates.hasStarted(state) || state.getCurrent().getIsReplay();
  }

  /**
   * Checks that the final attempts could have been one execution: there is an order of their events
   * in which nothing is received before it is sent.
   */
  private final class CausalOrder {
    private final String run;
    private final TaskGraph graph;
    private final Map<Integer, Queue<AttemptHistory.ChannelEvent>> remainingEvents =
        new HashMap<>();
    private final Map<ChannelEnds, Integer> inFlightCounts = new HashMap<>();
    private final Set<ChannelEnds> closedChannels = new HashSet<>();
    private final BitSet finishedTasks = new BitSet();

    CausalOrder(String run) {
      this.run = run;
      this.graph = simulation.state.getGraph(run);
    }

    void checkFinalAttempts() {
      boolean hasAdvanced = graph.hasChannels();
      while (hasAdvanced) {
        hasAdvanced = false;
        for (int task = 0; task < graph.getTaskCount(); task++) {
          hasAdvanced |= advanceTask(task);
        }
      }
      Property.CAUSAL_ORDER.check(
          !graph.hasChannels() || finishedTasks.cardinality() == graph.getTaskCount(),
          () -> "only tasks " + finishedTasks + " of " + run + " did not receive from the future");
    }

    private boolean advanceTask(int task) {
      if (finishedTasks.get(task) || !graph.getDependencies(task).allMatch(finishedTasks::get)) {
        return false;
      }
      AttemptId attempt = simulation.state.getCurrentAttempt(run, task);
      Queue<AttemptHistory.ChannelEvent> events =
          remainingEvents.computeIfAbsent(
              task, _ -> new ArrayDeque<>(simulation.checker.getHistory(attempt).channelEvents));
      int previousCount = events.size();
      while (!events.isEmpty() && tryApplyEvent(task, events.element())) {
        events.remove();
      }
      finishedTasks.set(task, events.isEmpty());
      return events.isEmpty() || events.size() < previousCount;
    }

    private boolean tryApplyEvent(int task, AttemptHistory.ChannelEvent event) {
      switch (event) {
        case AttemptHistory.Sent sent ->
            inFlightCounts.merge(
                Identifiers.createChannelEnds(task, sent.receiver()),
                sent.messageCount(),
                Integer::sum);
        case AttemptHistory.Closed closed ->
            closedChannels.add(Identifiers.createChannelEnds(task, closed.receiver()));
        case AttemptHistory.Received received -> {
          ChannelEnds channel = Identifiers.createChannelEnds(received.sender(), task);
          if (inFlightCounts.getOrDefault(channel, 0) == 0) {
            return false;
          }
          inFlightCounts.merge(channel, -1, Integer::sum);
        }
        case AttemptHistory.Ended _ -> {
          return Arrays.stream(graph.getSenders(task))
              .allMatch(
                  sender ->
                      finishedTasks.get(sender)
                          || closedChannels.contains(Identifiers.createChannelEnds(sender, task)));
        }
      }
      return true;
    }
  }
}
