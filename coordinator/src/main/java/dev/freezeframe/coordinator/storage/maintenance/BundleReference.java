package dev.freezeframe.coordinator.storage.maintenance;

import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.HoldersChanged;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.TaskState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * A non-empty bundle that a run refers to.
 *
 * @param attempt empty for uploaded sources
 * @param isArchivedLog whether it is the attempt's {@code archived_log} instead of its result
 */
public record BundleReference(
    RunView run, Optional<AttemptId> attempt, SavedBundle saved, boolean isArchivedLog) {
  /** What the loss of a bundle costs, in the order of repair. */
  enum Importance {
    /** An unfinished run has yet to read or deliver it. */
    NEEDED,
    RESULT,
    SUPERSEDED_LOG
  }

  /** Returns the recorded attempts of a task, oldest first. */
  public static List<AttemptState> listAttempts(TaskState state) {
    List<AttemptState> attempts = new ArrayList<>(state.getEarlierList());
    attempts.add(TaskStates.getLatestAttempt(state));
    return attempts;
  }

  public static List<BundleReference> listBundles(RunView run, Predicate<SavedBundle> filter) {
    return listBundles(run, IntStream.range(0, run.tasks().size()), filter);
  }

  /** Lists the bundles of the run's sources and of {@code tasks}. */
  static List<BundleReference> listBundles(
      RunView run, IntStream tasks, Predicate<SavedBundle> filter) {
    List<BundleReference> references = new ArrayList<>();
    run.listSourceBundles()
        .filter(filter)
        .forEach(
            saved ->
                references.add(
                    new BundleReference(run, Optional.empty(), saved, /* isArchivedLog= */ false)));
    for (int task : tasks.toArray()) {
      for (AttemptState attempt : listAttempts(run.tasks().get(task))) {
        boolean isArchivedLog = attempt.hasArchivedLog() && !attempt.getResult().hasSaved();
        SavedBundle saved =
            isArchivedLog ? attempt.getArchivedLog() : attempt.getResult().getSaved();
        if (saved.getBundle().getEntriesCount() + saved.getBundle().getBlobsCount() > 0
            && filter.test(saved)) {
          AttemptId id =
              Identifiers.createAttemptId(run.header().getId(), task, attempt.getNumber());
          references.add(new BundleReference(run, Optional.of(id), saved, isArchivedLog));
        }
      }
    }
    return references;
  }

  String getBundleId() {
    return saved.getBundle().getId();
  }

  LogRecord.Builder createHoldersRecord(List<Incarnation> added, List<Incarnation> removed) {
    HoldersChanged.Builder change =
        HoldersChanged.newBuilder().addAllAdded(added).addAllRemoved(removed);
    if (isArchivedLog) {
      change.getArchivedLogBuilder().setAttempt(attempt.orElseThrow()).setBundle(saved.getBundle());
    } else {
      attempt.ifPresentOrElse(change::setAttempt, () -> change.setSourceBundleId(getBundleId()));
    }
    return LogRecord.newBuilder().setRun(run.header().getId()).setHoldersChanged(change);
  }

  Importance getImportance() {
    if (attempt.isPresent()
        && !run.getCurrentAttempt(attempt.get().getTask()).equals(attempt.get())) {
      return Importance.SUPERSEDED_LOG;
    }
    return !RunStates.isFinished(run.header()) && (attempt.isEmpty() || isNeeded(attempt.get()))
        ? Importance.NEEDED
        : Importance.RESULT;
  }

  /**
   * Returns whether the loss of this bundle requires its producer to run again: the run is running,
   * and the bundle has a final output or something that an unfinished task reads, which includes
   * the channel log of a failed sender.
   */
  boolean needsRebuild() {
    return RunStates.isRunning(run.header())
        && !run.graph().isRemoteBuild()
        && attempt.filter(this::isNeeded).isPresent();
  }

  private boolean isNeeded(AttemptId producer) {
    int task = producer.getTask();
    return run.getCurrentAttempt(task).equals(producer)
        && (hasNeededOutput(task) || hasNeededChannelLog(task));
  }

  /**
   * Returns whether this is the bundle of a current attempt, and has an output that no task reads.
   */
  boolean hasFinalOutput() {
    return attempt.isPresent()
        && saved.getBundle().getEntriesCount() > 0
        && run.getCurrentAttempt(attempt.get().getTask()).equals(attempt.get())
        && run.graph().hasFinalOutput(attempt.get().getTask(), saved.getBundle().getEntriesList());
  }

  private boolean hasNeededOutput(int producer) {
    return run.graph().hasFinalOutput(producer, saved.getBundle().getEntriesList())
        || Arrays.stream(run.graph().getDependents(producer))
            .filter(this::isUnfinished)
            .anyMatch(
                dependent -> run.graph().getInputPaths(dependent, producer).findAny().isPresent());
  }

  private boolean hasNeededChannelLog(int sender) {
    return run.tasks().get(sender).getCurrent().getResult().getEndpoint().getOutboundList().stream()
        .anyMatch(channel -> channel.hasLog() && isUnfinished(channel.getReceiver()));
  }

  private boolean isUnfinished(int task) {
    TaskState.Phase phase = run.tasks().get(task).getPhase();
    return phase == TaskState.Phase.PENDING || phase == TaskState.Phase.ASSIGNED;
  }
}
