package dev.freezeframe.coordinator.applier;

import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.Directory;
import dev.freezeframe.protocol.Explanation;
import dev.freezeframe.protocol.TaskState;
import java.util.stream.IntStream;

/**
 * Keeps a frozen attempt across the restart of an ancestor. Nobody knows what it will still read,
 * so it continues only if every ancestor that executed again has left identical outputs, and no
 * ancestor has gained a dependency. A task with channels is kept across the restart of a sender
 * upstream instead, and continues once that has {@linkplain Replays repeated its messages}.
 */
final class Suspension {
  private Suspension() {}

  /** Returns whether files alone decide if the live attempt of {@code task} is still valid. */
  static boolean canSuspend(Run run, int task) {
    return !run.getGraph().hasChannels(task) && canStayStopped(run, task);
  }

  /** A replay has to execute, since suspended attempts may await it. */
  static boolean canSuspendReceiver(Run run, int task) {
    return !run.getTask(task).getCurrent().getIsReplay() && canStayStopped(run, task);
  }

  private static boolean canStayStopped(Run run, int task) {
    return run.getTask(task).getPhase() == TaskState.Phase.ASSIGNED
        && run.haveDependenciesSucceeded(task)
        && !run.getGraph().getTask(task).getEdge().getObservesTimestamps()
        // The next attempt stops at the same breakpoint, whereas a resume would release this one.
        && run.getHeader().getHitsList().stream()
            .noneMatch(hit -> hit.getAttempt().getTask() == task);
  }

  /** Returns the outputs without their modification times. */
  static Directory normalizeOutputs(AttemptResult result) {
    Directory.Builder outputs = Directory.newBuilder();
    result
        .getSaved()
        .getBundle()
        .getEntriesList()
        .forEach(entry -> outputs.addEntries(entry.toBuilder().clearModifiedTimeNs()));
    return outputs.build();
  }

  /**
   * Supersedes the suspended attempts that have seen other outputs of {@code producer}, which has
   * just succeeded. Returns whether its outputs are known to equal those that it had before.
   */
  static boolean compareOutputs(Run run, int producer, ClusterState cluster) {
    TaskState state = run.getTask(producer);
    if (!state.hasSupersededOutputs()) {
      return false;
    }
    run.setTask(producer, state.toBuilder().clearSupersededOutputs());
    boolean isIdentical =
        state.getSupersededOutputs().equals(normalizeOutputs(state.getCurrent().getResult()));
    if (run.hasSuspendedTasks() && !isIdentical) {
      supersedeAttempts(
          run,
          run.getGraph().findOutputReaders(producer),
          AttemptState.SupersessionCause.INPUTS_CHANGED,
          cluster);
    }
    return isIdentical;
  }

  /** Continues the suspended attempts that have waited only for {@code producer}. */
  static void continueDependents(Run run, int producer) {
    if (run.hasSuspendedTasks()) {
      for (int task : run.getGraph().getDependents(producer)) {
        if (TaskStates.isSuspended(run.getTask(task)) && run.haveDependenciesSucceeded(task)) {
          continueAttempt(run, task);
        }
      }
    }
  }

  /** Continues the suspended attempts with channels, once none of them awaits a replay. */
  static void continueReceivers(Run run) {
    if (run.getGraph().hasChannels()
        && run.listTasksAwaitingReplays()
            .noneMatch(task -> TaskStates.isSuspended(run.getTask(task)))) {
      for (int task : run.listSuspendedTasks().filter(run.getGraph()::hasChannels).toArray()) {
        continueAttempt(run, task);
      }
    }
  }

  private static void continueAttempt(Run run, int task) {
    Explanation.Builder explanation =
        Explanation.newBuilder()
            .setReason("it continued after a restart, because its inputs are identical");
    run.updateAttempt(task, attempt -> attempt.clearSuspended().setExplanation(explanation));
  }

  /** Supersedes the suspended attempts downstream of {@code task}. */
  static void supersedeDescendants(Run run, int task, ClusterState cluster) {
    if (run.hasSuspendedTasks()) {
      supersedeAttempts(
          run,
          run.getGraph().findDownstreamTasks(task).stream(),
          AttemptState.SupersessionCause.UPSTREAM_SUPERSEDED,
          cluster);
    }
  }

  static void applyExpired(Run run, AttemptId attempt, ClusterState cluster) {
    run.checkCurrent(attempt, TaskState.Phase.ASSIGNED);
    if (!RunStates.isRunning(run.getHeader())) {
      throw run.createStateRefusal("supersede a suspended attempt");
    }
    supersedeAttempts(
        run,
        IntStream.of(attempt.getTask()),
        AttemptState.SupersessionCause.SUSPENSION_EXPIRED,
        cluster);
  }

  private static void supersedeAttempts(
      Run run, IntStream tasks, AttemptState.SupersessionCause cause, ClusterState cluster) {
    Supersession.supersedeWithConsumers(
        run,
        tasks.filter(task -> TaskStates.isSuspended(run.getTask(task))).boxed().toList(),
        cause,
        cluster);
  }
}
