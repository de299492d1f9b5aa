package dev.freezeframe.coordinator.control;

import dev.freezeframe.coordinator.epoch.DirectiveTracker;
import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.Placement;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.Assignment;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.ChannelEnds;
import dev.freezeframe.protocol.ChannelSource;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.OutboundState;
import dev.freezeframe.protocol.RunUpdate;
import dev.freezeframe.protocol.SavedChannel;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.Termination;
import dev.freezeframe.protocol.WorkerId;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The parts of one run that one worker has to be told about. Their values are read when sending.
 */
final class RunChanges {
  /** A task would never end if a breakpoint stopped, and so disturbed, each of its attempts. */
  private static final int MAX_CONSECUTIVE_DISTURBED_ATTEMPTS = 3;

  private final Run run;
  private final Consumer<Assignment.Builder> assignmentCompleter;
  private final Set<AttemptId> attempts = new LinkedHashSet<>();
  private final Set<ChannelEnds> channels = new LinkedHashSet<>();
  private final Set<ChannelEnds> restartedChannels = new LinkedHashSet<>();

  RunChanges(Run run, Consumer<Assignment.Builder> assignmentCompleter) {
    this.assignmentCompleter = assignmentCompleter;
    this.run = run;
  }

  void addAttempt(int task, Placement placement) {
    attempts.add(Identifiers.createAttemptId(run.getId(), task, placement.attemptNumber()));
  }

  void addChannel(int sender, int receiver) {
    channels.add(Identifiers.createChannelEnds(sender, receiver));
  }

  /** Adds the channels of every sender that has ever been assigned. */
  void addInboundChannels(int receiver) {
    for (int sender : run.getGraph().getSenders(receiver)) {
      TaskState state = run.getTask(sender);
      if (state.getPhase() != TaskState.Phase.PENDING || state.getEarlierCount() > 0) {
        addChannel(sender, receiver);
      }
    }
  }

  /** Adds the channels whose replay {@code receiver} awaited in {@code previous}, and not now. */
  void addRepeatedChannels(int receiver, TaskState previous) {
    Set<Integer> senders = new LinkedHashSet<>();
    previous.getCurrent().getAwaitedReplaysList().forEach(old -> senders.add(old.getSender()));
    run.getTask(receiver)
        .getCurrent()
        .getAwaitedReplaysList()
        .forEach(awaited -> senders.remove(awaited.getSender()));
    senders.forEach(sender -> addChannel(sender, receiver));
  }

  void addRestartedReceiver(int sender, int receiver) {
    restartedChannels.add(Identifiers.createChannelEnds(sender, receiver));
  }

  void addRestartedReceivers(int sender) {
    for (int receiver : run.getGraph().getTask(sender).getReceiversList()) {
      if (run.getTask(receiver).getCurrent().getNumber() > 1) {
        addRestartedReceiver(sender, receiver);
      }
    }
  }

  RunUpdate createUpdate(Incarnation worker, ClusterState cluster) {
    RunUpdate.Builder update =
        RunUpdate.newBuilder().setDirective(DirectiveTracker.createDirective(run));
    for (AttemptId attempt : attempts) {
      findPlacement(attempt.getTask(), worker)
          .filter(placement -> placement.attemptNumber() == attempt.getNumber())
          .ifPresentOrElse(
              placement -> update.addAssignments(createAssignment(attempt, placement)),
              () -> update.addRemoved(attempt));
    }
    for (ChannelEnds channel : channels) {
      if (isExecutedBy(channel.getReceiver(), worker)) {
        update.addSources(createSource(channel, cluster));
      }
    }
    for (ChannelEnds channel : restartedChannels) {
      if (isExecutedBy(channel.getSender(), worker)) {
        update
            .addRestartedReceiversBuilder()
            .setSender(run.getCurrentAttempt(channel.getSender()))
            .setReceiver(run.getCurrentAttempt(channel.getReceiver()));
      }
    }
    return update.build();
  }

  private boolean isExecutedBy(int task, Incarnation worker) {
    return findPlacement(task, worker)
        .filter(placement -> placement.disposition() == Assignment.Disposition.EXECUTE)
        .isPresent();
  }

  /** A later incarnation is never told about its predecessor's attempts. */
  private Optional<Placement> findPlacement(int task, Incarnation worker) {
    return Placement.findPlacementOn(run.getTask(task), worker);
  }

  private Assignment createAssignment(AttemptId attempt, Placement placement) {
    AttemptState state =
        TaskStates.getLiveAttempt(run.getTask(attempt.getTask()), attempt.getNumber());
    TaskPlan plan = run.getGraph().getTask(attempt.getTask());
    List<Termination> disturbedEnds =
        run.getTask(attempt.getTask()).getEarlierList().reversed().stream()
            .map(earlier -> earlier.getResult().getTermination())
            .takeWhile(termination -> termination.getCause() == Termination.Cause.DISTURBED)
            .toList();
    int disturbedCount = disturbedEnds.size();
    Assignment.Builder assignment =
        Assignment.newBuilder()
            .setAttempt(attempt)
            .setDisposition(placement.disposition())
            .setReleasedHitOrdinal(state.getReleasedHitOrdinal())
            .setSaveRound(state.getSaveRound())
            .setAwaitsProducers(state.getUncommittedInputsCount() > 0)
            .setSuspended(state.getSuspended())
            .addAllReplacedSources(state.getReplacedSourcesList())
            .setUpstreamRerunCount(state.getUpstreamRerunCount())
            .setTaskName(plan.getName())
            .setFollowsDisturbed(disturbedCount > 0)
            .setWasEverDisturbed(run.getTask(attempt.getTask()).getExtraRetries() > 0)
            .setQueueable(
                run.getGraph().hasQueueableTasks()
                    && !run.getGraph().hasHighFanIn(attempt.getTask()));
    if (disturbedCount >= MAX_CONSECUTIVE_DISTURBED_ATTEMPTS) {
      List<Integer> hitIds =
          disturbedEnds.stream().flatMap(end -> end.getHitBreakpointIdsList().stream()).toList();
      hitIds.stream()
          .distinct()
          .filter(id -> Collections.frequency(hitIds, id) >= MAX_CONSECUTIVE_DISTURBED_ATTEMPTS)
          .forEach(assignment::addSkippedBreakpointIds);
    }
    if (plan.hasTimeoutMs()) {
      assignment.setTimeoutMs(plan.getTimeoutMs());
    }
    if (plan.hasTestTimeoutMs()) {
      assignment.setTestTimeoutMs(plan.getTestTimeoutMs());
    }
    assignmentCompleter.accept(assignment);
    return assignment.build();
  }

  private ChannelSource createSource(ChannelEnds channel, ClusterState cluster) {
    TaskState sender = run.getTask(channel.getSender());
    ChannelSource.Builder source =
        ChannelSource.newBuilder()
            .setSender(run.getCurrentAttempt(channel.getSender()))
            .setReceiver(run.getCurrentAttempt(channel.getReceiver()));
    TaskState receiver = run.getTask(channel.getReceiver());
    if (TaskStates.findAwaitedReplay(receiver, channel.getSender()).isPresent()) {
      source.setAwaitsReplay(true);
    } else if (sender.getPhase() == TaskState.Phase.ASSIGNED) {
      // The messages of a suspended sender may derive from a superseded attempt.
      if (!TaskStates.isSuspended(sender) || TaskStates.isSuspended(receiver)) {
        source.setLive(
            cluster.getRegistration(WorkerId.of(sender.getCurrent().getWorker())).getAddress());
      }
    } else if (sender.getPhase() != TaskState.Phase.PENDING) {
      AttemptResult result = sender.getCurrent().getResult();
      SavedChannel.Builder saved =
          source
              .getSavedBuilder()
              .setSenderSucceeded(sender.getPhase() == TaskState.Phase.SUCCEEDED);
      saved.setState(
          result.getEndpoint().getOutboundList().stream()
              .filter(outbound -> outbound.getReceiver() == channel.getReceiver())
              .filter(TaskStates::isReadable)
              .findFirst()
              .orElse(OutboundState.newBuilder().setReceiver(channel.getReceiver()).build()));
      // A worker can have hundreds of thousands of sources, and an empty log is never read.
      result.getSaved().getHoldersList().stream()
          .filter(_ -> saved.getState().getSentCount() > 0)
          .forEach(
              holder ->
                  cluster
                      .findWorker(WorkerId.of(holder))
                      .ifPresent(state -> saved.addHolders(state.getRegistration().getAddress())));
    }
    return source.build();
  }
}
