package dev.freezeframe.coordinator.applier;

import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.Reachability;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.AwaitedReplay;
import dev.freezeframe.protocol.ConsumedPrefix;
import dev.freezeframe.protocol.EndpointState;
import dev.freezeframe.protocol.Explanation;
import dev.freezeframe.protocol.PrefixRepeated;
import dev.freezeframe.protocol.PrefixReported;
import dev.freezeframe.protocol.TaskState;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Keeps the receivers of a sender that runs again. Its next attempt is a <em>replay</em>, which
 * each receiver <em>awaits</em> until the replay has sent the prefix that the receiver has
 * consumed. If it sends something else, or ends first, they are superseded after all.
 *
 * <p>An attempt that has consumed from an earlier attempt of a sender therefore either awaits the
 * current one, or has consumed a prefix of that one's messages.
 */
public final class Replays {
  private Replays() {}

  /**
   * Returns the tasks whose replay is <em>awaited</em>: a receiver awaits it, or awaits a replay
   * that it feeds. So of two neighbors that were lost together, the first repeats itself for the
   * sake of the second.
   */
  public static BitSet findAwaitedTasks(Run run) {
    BitSet tasks = new BitSet();
    Reachability.addReachableTasks(
        run.listTasksAwaitingReplays()
            .flatMap(
                receiver ->
                    run.getTask(receiver).getCurrent().getAwaitedReplaysList().stream()
                        .mapToInt(AwaitedReplay::getSender)),
        task ->
            Arrays.stream(run.getGraph().getSenders(task))
                .filter(sender -> mayBeAwaited(run.getTask(sender))),
        tasks);
    return tasks;
  }

  private static boolean mayBeAwaited(TaskState state) {
    return state.getCurrent().getFollowedAttempt() != 0
        && state.getPhase() != TaskState.Phase.SUCCEEDED;
  }

  /**
   * Must precede the supersession of senders that get a replay. That could make an earlier replay
   * awaited again, although it may have stopped following its history.
   */
  static void releaseUnawaitedReplays(Run run, BitSet awaitedTasks) {
    for (int task : run.listLiveReplays().toArray()) {
      if (!awaitedTasks.get(task) && mayBeAwaited(run.getTask(task))) {
        run.updateAttempt(task, AttemptState.Builder::clearFollowedAttempt);
      }
    }
  }

  /**
   * Marks the new attempts of {@code senders}, and lets their {@code keptReceivers} await them. One
   * of the {@code awaitedTasks} has been lost as a replay, and its successor takes over.
   */
  static void beginReplays(Run run, BitSet senders, BitSet keptReceivers, BitSet awaitedTasks) {
    Map<Integer, AttemptState.Builder> attemptsByReceiver = new TreeMap<>();
    for (int sender : senders.stream().toArray()) {
      AttemptState predecessor = run.getTask(sender).getEarlierList().getLast();
      int followedNumber =
          awaitedTasks.get(sender) ? predecessor.getFollowedAttempt() : predecessor.getNumber();
      run.updateAttempt(
          sender, attempt -> attempt.setIsReplay(true).setFollowedAttempt(followedNumber));
    }
    for (int sender : senders.stream().toArray()) {
      for (int receiver : run.getGraph().getTask(sender).getReceiversList()) {
        TaskState state = run.getTask(receiver);
        if (keptReceivers.get(receiver)
            && state.getPhase() != TaskState.Phase.PENDING
            && TaskStates.findAwaitedReplay(state, sender).isEmpty()) {
          attemptsByReceiver
              .computeIfAbsent(receiver, _ -> state.getCurrent().toBuilder())
              .addAwaitedReplays(AwaitedReplay.newBuilder().setSender(sender));
        }
      }
    }
    attemptsByReceiver.forEach(
        (receiver, attempt) -> run.updateAttempt(receiver, _ -> completePrefixes(attempt)));
  }

  /** If {@code attempt} has a result, takes the prefixes that it awaits from there. */
  static AttemptState.Builder completePrefixes(AttemptState.Builder attempt) {
    if (!attempt.hasResult()) {
      return attempt;
    }
    List<AwaitedReplay> awaitedReplays = List.copyOf(attempt.getAwaitedReplaysList());
    attempt.clearAwaitedReplays();
    for (AwaitedReplay awaited : awaitedReplays) {
      ConsumedPrefix prefix = findPrefix(attempt.getResult(), awaited.getSender());
      if (!isEmpty(prefix)) {
        attempt.addAwaitedReplays(awaited.toBuilder().setPrefix(prefix));
      }
    }
    return attempt;
  }

  private static ConsumedPrefix findPrefix(AttemptResult result, int sender) {
    EndpointState endpoint = result.getEndpoint();
    ConsumedPrefix.Builder prefix =
        ConsumedPrefix.newBuilder()
            .setHasEnded(endpoint.getHasConsumedEnd())
            .setReceiverElapsedMs(result.getElapsedMs());
    endpoint.getInboundList().stream()
        .filter(inbound -> inbound.getSender() == sender)
        .forEach(
            inbound ->
                prefix
                    .setMessageCount(inbound.getReceivedCount())
                    .addAllChecksums(inbound.getChecksumsList()));
    return prefix.build();
  }

  private static boolean isEmpty(ConsumedPrefix prefix) {
    return prefix.getMessageCount() == 0 && !prefix.getHasEnded();
  }

  static void applyReported(Run run, PrefixReported reported) {
    run.checkCurrent(reported.getReceiver(), TaskState.Phase.ASSIGNED);
    int receiver = reported.getReceiver().getTask();
    int index = findAwaitedIndex(run, receiver, reported.getSender());
    run.updateAttempt(
        receiver,
        attempt ->
            isEmpty(reported.getPrefix())
                ? attempt.removeAwaitedReplays(index)
                : attempt.setAwaitedReplays(
                    index,
                    attempt.getAwaitedReplays(index).toBuilder().setPrefix(reported.getPrefix())));
    Suspension.continueReceivers(run);
  }

  static void applyRepeated(Run run, PrefixRepeated repeated) {
    run.checkCurrent(repeated.getSender(), TaskState.Phase.ASSIGNED);
    if (!RunStates.mayAdvance(run.getHeader(), repeated.getSender().getTask())) {
      throw run.createStateRefusal("continue a channel");
    }
    int index = findAwaitedIndex(run, repeated.getReceiver(), repeated.getSender());
    run.updateAttempt(repeated.getReceiver(), attempt -> attempt.removeAwaitedReplays(index));
    Suspension.continueReceivers(run);
  }

  static void applyAbandoned(Run run, AttemptId replay, ClusterState cluster) {
    run.checkCurrent(replay, TaskState.Phase.ASSIGNED);
    // In a step, this could supersede the stepping attempt itself.
    if (!RunStates.isRunning(run.getHeader())) {
      throw run.createStateRefusal("abandon a replay");
    }
    abandonReplay(run, replay.getTask(), cluster);
  }

  /**
   * Abandons the replay of {@code task}, if any, unless it has succeeded and repeated everything.
   */
  static void endReplay(Run run, int task, boolean hasSucceeded, ClusterState cluster) {
    if (mayBeAwaited(run.getTask(task))
        && (!hasSucceeded || !listAwaitingReceivers(run, sender -> sender == task).isEmpty())) {
      abandonReplay(run, task, cluster);
    }
  }

  /**
   * Supersedes the receivers that await {@code task}, or a replay that it feeds. Doing that in one
   * step reruns each task downstream only once.
   */
  private static void abandonReplay(Run run, int task, ClusterState cluster) {
    BitSet senders = new BitSet();
    Reachability.addReachableTasks(
        IntStream.of(task),
        sender ->
            run.getGraph().getTask(sender).getReceiversList().stream()
                .mapToInt(Integer::intValue)
                .filter(receiver -> mayBeAwaited(run.getTask(receiver))),
        senders);
    List<Integer> receivers = listAwaitingReceivers(run, senders::get);
    Supersession.supersedeWithConsumers(
        run, receivers, AttemptState.SupersessionCause.UPSTREAM_SUPERSEDED, cluster);
    Explanation.Builder explanation =
        Explanation.newBuilder()
            .setReason(
                "%s ran again and did not repeat its messages"
                    .formatted(run.getGraph().getTaskName(task)));
    receivers.forEach(
        receiver -> run.updateAttempt(receiver, attempt -> attempt.setExplanation(explanation)));
  }

  private static List<Integer> listAwaitingReceivers(Run run, IntPredicate senders) {
    return run.listTasksAwaitingReplays()
        .filter(
            receiver ->
                run.getTask(receiver).getCurrent().getAwaitedReplaysList().stream()
                    .anyMatch(awaited -> senders.test(awaited.getSender())))
        .boxed()
        .toList();
  }

  private static int findAwaitedIndex(Run run, int receiver, AttemptId replay) {
    List<AwaitedReplay> awaitedReplays =
        run.getGraph().hasTask(receiver)
            ? run.getTask(receiver).getCurrent().getAwaitedReplaysList()
            : List.of();
    return IntStream.range(0, awaitedReplays.size())
        .filter(index -> awaitedReplays.get(index).getSender() == replay.getTask())
        .filter(_ -> run.getCurrentAttempt(replay.getTask()).equals(replay))
        .findFirst()
        .orElseThrow(
            () ->
                new RefusalException(
                    RefusalException.Code.CONFLICT,
                    "task %d does not await attempt %d of task %d"
                        .formatted(receiver, replay.getNumber(), replay.getTask())));
  }
}
