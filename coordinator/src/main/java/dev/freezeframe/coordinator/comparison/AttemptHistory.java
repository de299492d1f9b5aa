package dev.freezeframe.coordinator.comparison;

import dev.freezeframe.coordinator.applier.RestartManager;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.EpochEvent;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.TaskOverride;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.Termination;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Reconstructs the state of a run in which an attempt has executed. Free of I/O. */
final class AttemptHistory {
  private final RunView run;
  private final int task;
  private final AttemptState attempt;

  AttemptHistory(RunView run, int task, AttemptState attempt) {
    this.run = run;
    this.task = task;
    this.attempt = attempt;
  }

  /** Returns the attempts that have started and are still recorded, oldest first. */
  static List<AttemptState> listAttempts(TaskState state) {
    List<AttemptState> attempts = new ArrayList<>(state.getEarlierList());
    if (TaskStates.hasStarted(state)) {
      attempts.add(TaskStates.getLatestAttempt(state));
    }
    return attempts;
  }

  /** Returns the outputs of an attempt, unless it has no result or they were not recorded. */
  static Optional<SavedBundle> findOutputs(TaskState state, AttemptState attempt) {
    if (attempt.hasFormerOutputs()) {
      // It has no holders, so no blob of a superseded attempt is read.
      return Optional.of(createBundle(attempt.getFormerOutputs().getEntriesList()));
    }
    return attempt.hasResult() && attempt.getNumber() == state.getCurrent().getNumber()
        ? Optional.of(attempt.getResult().getSaved())
        : Optional.empty();
  }

  Optional<TaskOverride> findOverride() {
    if (isCurrent()) {
      return Optional.of(run.tasks().get(task).getOverride());
    }
    return listEarlierRestarts()
        .map(
            restarts -> {
              TaskOverride.Builder override = TaskOverride.newBuilder();
              restarts.stream()
                  .filter(restart -> RestartManager.isRestartOf(restart, task))
                  .forEach(restart -> override.mergeFrom(restart.getChanges().getOverride()));
              return override.build();
            });
  }

  /** Returns the run with the sources and the ancestors' results that the attempt has seen. */
  Optional<RunView> findInputState() {
    if (isCurrent()) {
      return Optional.of(run);
    }
    BitSet ancestors = run.graph().findAncestors(IntStream.of(task));
    Optional<List<EpochEvent>> restarts = listEarlierRestarts();
    if (restarts.isEmpty()
        || run.history().stream()
            .filter(event -> event.getTask() == task && isAfterAssignment(event))
            .anyMatch(event -> event.getChanges().getAddsInputs())) {
      return Optional.empty();
    }
    List<TaskState> tasks =
        new ArrayList<>(Collections.nCopies(run.tasks().size(), TaskState.getDefaultInstance()));
    for (int ancestor : ancestors.stream().filter(index -> index != task).toArray()) {
      Optional<TaskState> state = findAncestorState(run.tasks().get(ancestor));
      if (state.isEmpty()) {
        return Optional.empty();
      }
      tasks.set(ancestor, state.get());
    }
    Map<String, FileEntry> sources = new LinkedHashMap<>();
    restarts.get().stream()
        .flatMap(restart -> restart.getChanges().getReplacedSourcesList().stream())
        .forEach(entry -> sources.put(entry.getPath(), entry));
    RunHeader header =
        run.header().toBuilder()
            .clearSourceOverrides()
            .addAllSourceOverrides(sources.values())
            .addSourceBundles(createBundle(sources.values()))
            .build();
    return Optional.of(new RunView(header, run.graph(), tasks, run.history()));
  }

  private Optional<TaskState> findAncestorState(TaskState state) {
    return listAttempts(state).reversed().stream()
        .filter(this::isEarlierSuccess)
        .findFirst()
        .flatMap(success -> findOutputs(state, success))
        .map(
            outputs -> {
              TaskState.Builder earlier =
                  TaskState.newBuilder().setPhase(TaskState.Phase.SUCCEEDED);
              earlier.getCurrentBuilder().getResultBuilder().setSaved(outputs);
              return earlier.build();
            });
  }

  /** A reused result has no assignment, and the running time stands still in a pause. */
  private boolean isEarlierSuccess(AttemptState other) {
    return other.hasResult()
        && other.getResult().getTermination().getCause() == Termination.Cause.SUCCESS
        && other.getAssignedEpoch() <= attempt.getAssignedEpoch()
        && Math.max(other.getCreatedAtRunningTimeMs(), other.getAssignedAtRunningTimeMs())
            <= attempt.getAssignedAtRunningTimeMs();
  }

  /** Returns the restarts whose changes applied to the attempt, if it had the present plan. */
  private Optional<List<EpochEvent>> listEarlierRestarts() {
    if (attempt.getAssignedEpoch() == 0) {
      return Optional.empty();
    }
    List<EpochEvent> restarts = new ArrayList<>();
    for (EpochEvent event : run.history()) {
      boolean replacesPlan = event.getChanges().getReplacesPlan();
      if (event.getKind() != EpochEvent.Kind.RESTART) {
        continue;
      }
      if (!event.hasChanges() || (replacesPlan && isAfterAssignment(event))) {
        return Optional.empty();
      }
      if (replacesPlan) {
        restarts.clear();
      } else if (!isAfterAssignment(event)) {
        restarts.add(event);
      }
    }
    return Optional.of(restarts);
  }

  private boolean isAfterAssignment(EpochEvent event) {
    return event.getEpoch() > attempt.getAssignedEpoch();
  }

  private boolean isCurrent() {
    TaskState state = run.tasks().get(task);
    return attempt.getNumber() == state.getCurrent().getNumber()
        && state.getPhase() != TaskState.Phase.PENDING
        && !TaskStates.isSuspended(state);
  }

  private static SavedBundle createBundle(Collection<FileEntry> entries) {
    return SavedBundle.newBuilder().setBundle(Bundle.newBuilder().addAllEntries(entries)).build();
  }
}
