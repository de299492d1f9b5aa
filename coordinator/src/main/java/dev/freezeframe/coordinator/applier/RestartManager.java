package dev.freezeframe.coordinator.applier;

import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.GraphChanges;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.ChannelEnds;
import dev.freezeframe.protocol.CutEvidence;
import dev.freezeframe.protocol.EpochEvent;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.RestartChanges;
import dev.freezeframe.protocol.RestartCommand;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.SourceReplacement;
import dev.freezeframe.protocol.TaskOverride;
import dev.freezeframe.protocol.TaskSelection;
import dev.freezeframe.protocol.TaskState;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Applies the part of a restart that follows its new epoch, and completes it as attempts are
 * reaped.
 */
public final class RestartManager {
  private final ClusterState cluster;

  public RestartManager(ClusterState cluster) {
    this.cluster = cluster;
  }

  /** Returns what a new restart would undo, or refuses it. */
  public static SupersessionPlan planRestart(Run run, RestartCommand restart) {
    return planRestart(run, restart, /* isBeforeVersion3= */ false);
  }

  static SupersessionPlan planRestart(Run run, RestartCommand restart, boolean isBeforeVersion3) {
    if (run.getHeader().getState() == RunHeader.State.CANCELLED) {
      throw run.createStateRefusal("restart a task");
    }
    if (listRestartedTasks(restart).isEmpty()) {
      throw new RefusalException(
          RefusalException.Code.INVALID_STATE,
          "no %stask matches \"%s\""
              .formatted(
                  restart.getSelection().getLostOnly() ? "lost " : "",
                  restart.getSelection().getGlob()));
    }
    RemoteActionRules.checkRestart(run, restart);
    checkSelectedAttempts(run, restart.getSelection());
    if (restart.hasExpectedLiveAttempt()) {
      run.checkCurrent(
          Identifiers.createAttemptId(
              run.getId(), restart.getTask(), restart.getExpectedLiveAttempt()),
          TaskState.Phase.ASSIGNED);
    }
    if (restart.hasSources()
        && restart.getSources().getSupersessionCount() != run.getHeader().getSupersessionCount()) {
      throw new RefusalException(
          RefusalException.Code.CONFLICT,
          "attempts were superseded while the readers of the sources were being computed");
    }
    if (!isBeforeVersion3) {
      checkNotDroppedByMerge(run, restart);
    }
    GraphChanges.checkAcyclic(run.getGraph(), restart.getTask(), restart.getAddedInputs());
    return SupersessionPlan.forRestart(
        run, restart, verifyEvidence(run, restart.getCut()), isBeforeVersion3);
  }

  /** The successor of a lost attempt is not lost, so the selection has to be resolved again. */
  private static void checkSelectedAttempts(Run run, TaskSelection selection) {
    for (int index = 0; index < selection.getAttemptsCount(); index++) {
      if (run.getTask(selection.getTasks(index)).getCurrent().getNumber()
          != selection.getAttempts(index)) {
        throw new RefusalException(
            RefusalException.Code.CONFLICT,
            "a lost attempt was superseded while the restart was being prepared");
      }
    }
  }

  static List<Integer> listRestartedTasks(RestartCommand restart) {
    return restart.hasSelection()
        ? restart.getSelection().getTasksList()
        : List.of(restart.getTask());
  }

  /** Returns whether {@code event} has restarted {@code task} itself, and not only an ancestor. */
  public static boolean isRestartOf(EpochEvent event, int task) {
    return event.getKind() == EpochEvent.Kind.RESTART
        && (event.getTask() == task
            || event.getChanges().getSelection().getTasksList().contains(task));
  }

  /** The merge of a regenerated manifest starts from the client's files, without overrides. */
  private static void checkNotDroppedByMerge(Run run, RestartCommand restart) {
    boolean changesTask =
        restart.hasSources()
            || restart.hasAddedInputs()
            || !restart.getOverride().equals(TaskOverride.getDefaultInstance());
    if (changesTask
        && run.getGraph().hasManifestInput(run.getHeader().getSourceOverridesList())
        && !run.getGraph()
            .hasManifestInput(restart.getSources().getSaved().getBundle().getEntriesList())) {
      throw new RefusalException(
          RefusalException.Code.INVALID_STATE,
          "an earlier restart has replaced an input of the manifest, and the merge of the regenerated manifest would drop this change. Repeat the command after the merge, or build again");
    }
  }

  /** Returns an event that lists the attempts which {@code plan} undoes. */
  public static EpochEvent.Builder describePlan(Run run, SupersessionPlan plan) {
    EpochEvent.Builder event = EpochEvent.newBuilder();
    plan.listAffectedTasks()
        .forEach(
            task ->
                event
                    .addSupersededTasks(task)
                    .addSupersededAttempts(run.getTask(task).getCurrent().getNumber()));
    plan.listNewlyStaleTasks().forEach(event::addStaleTasks);
    return event;
  }

  static RestartChanges describeChanges(RestartCommand restart) {
    SourceReplacement sources = restart.getSources();
    RestartChanges.Builder changes = RestartChanges.newBuilder();
    if (restart.hasSelection()) {
      changes.setSelection(restart.getSelection().toBuilder().clearAttempts());
    }
    return changes
        .setOverride(restart.getOverride())
        .addAllReplacedSources(
            sources.getSaved().getBundle().getEntriesList().stream()
                .filter(entry -> !sources.getInputPathsList().contains(entry.getPath()))
                .map(Supersession::removeContent)
                .toList())
        .setAddsInputs(restart.hasAddedInputs())
        .build();
  }

  /**
   * Returns what the command's evidence proves. Once the run has left the frozen epoch that it was
   * taken from, any receiver may have consumed more.
   */
  private static SupersessionPlan.Exemption verifyEvidence(Run run, CutEvidence cut) {
    if (run.getHeader().getEpoch() != cut.getEpoch()) {
      return SupersessionPlan.Exemption.NONE;
    }
    Set<ChannelEnds> unconsumed = new HashSet<>(cut.getUnconsumedList());
    IntPredicate isFrozen = SupersessionPlan.findFrozenTasks(run, cut);
    return (sender, receiver) ->
        isFrozen.test(receiver)
            && unconsumed.contains(Identifiers.createChannelEnds(sender, receiver));
  }

  /** Stores the overrides and supersedes the tasks that {@link #planRestart} returned. */
  public void applyRestart(Run run, RestartCommand restart, SupersessionPlan plan) {
    for (int task : listRestartedTasks(restart)) {
      if (!restart.getOverride().equals(TaskOverride.getDefaultInstance())) {
        run.setTask(task, run.getTask(task).toBuilder().mergeOverride(restart.getOverride()));
      }
      if (run.getTask(task).getLostAttemptCount() > 0) {
        run.setTask(task, run.getTask(task).toBuilder().clearLostAttemptCount());
      }
    }
    if (restart.hasSources()) {
      run.setHeader(replaceSources(run.getHeader(), restart.getSources()));
    }
    Supersession.applyPlan(run, plan, cluster);
    SparedAttempts.markAttempts(run, plan.spared, restart.getSources());
    DyndepEdges.removeAfterRestart(run, restart, cluster);
    if (restart.hasAddedInputs()) {
      BitSet ancestors = run.getGraph().findAncestors(IntStream.of(restart.getTask()));
      if (!restart.getAddedInputs().getDependenciesList().stream().allMatch(ancestors::get)) {
        Suspension.supersedeDescendants(run, restart.getTask(), cluster);
      }
      WriteConflicts.revokeOpposingOrder(run, restart.getTask(), restart.getAddedInputs());
      run.replaceGraph(
          GraphChanges.addInputs(run.getGraph(), restart.getTask(), restart.getAddedInputs()));
      Supersession.countGraphChange(run, cluster);
    }
  }

  /** Returns {@code header} with the files of {@code sources} in place of those at their paths. */
  public static RunHeader.Builder replaceSources(RunHeader header, SourceReplacement sources) {
    Map<String, FileEntry> overrides = new LinkedHashMap<>();
    header.getSourceOverridesList().forEach(entry -> overrides.put(entry.getPath(), entry));
    sources.getSaved().getBundle().getEntriesList().stream()
        .filter(entry -> !sources.getInputPathsList().contains(entry.getPath()))
        .forEach(entry -> overrides.put(entry.getPath(), entry));
    return header.toBuilder()
        .addSourceBundles(sources.getSaved())
        .clearSourceOverrides()
        .addAllSourceOverrides(overrides.values());
  }

  public void applyReaped(Run run, AttemptId attempt) {
    removeUnreapedAttempt(run, attempt.getTask(), attempt.getNumber());
  }

  static void removeUnreapedAttempt(Run run, int task, int attemptNumber) {
    TaskState state = run.getTask(task);
    if (state.hasUnreaped() && state.getUnreaped().getNumber() == attemptNumber) {
      run.setTask(task, state.toBuilder().clearUnreaped());
    } else if (state.hasUnreapedLoser() && state.getUnreapedLoser().getNumber() == attemptNumber) {
      run.setTask(task, state.toBuilder().clearUnreapedLoser());
    }
  }

  public void applyArtifactsLost(Run run, AttemptId attempt) {
    // A failed attempt has no outputs, but a receiver may be waiting for its messages.
    boolean stale =
        run.isCurrent(attempt, TaskState.Phase.PENDING)
            && TaskStates.isStale(run.getTask(attempt.getTask()));
    if (!stale && !run.isCurrent(attempt, TaskState.Phase.FAILED)) {
      run.checkCurrent(attempt, TaskState.Phase.SUCCEEDED);
    }
    if (!RunStates.isRunning(run.getHeader())) {
      throw run.createStateRefusal("rerun the producer of lost artifacts");
    }
    RemoteActionRules.checkRerun(run, attempt.getTask());
    Supersession.supersedeWithConsumers(
        run, List.of(attempt.getTask()), AttemptState.SupersessionCause.ARTIFACTS_LOST, cluster);
  }
}
