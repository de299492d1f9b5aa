package dev.freezeframe.coordinator.state;

import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.BatchId;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.EpochEvent;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.RunSnapshot;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerId;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicated state of one run. Only applying a record changes it.
 *
 * <p>Transitions of its state, of which those marked with an asterisk keep the epoch:
 *
 * <ul>
 *   <li>RUNNING to PARTIALLY_FROZEN (pause, hit), RUNNING (restart), SUCCEEDED* or FAILED*
 *   <li>PARTIALLY_FROZEN to FROZEN*, RUNNING (resume) or PARTIALLY_FROZEN (restart)
 *   <li>FROZEN to RUNNING (resume), STEPPING (step) or PARTIALLY_FROZEN (restart, revocation*)
 *   <li>STEPPING to PARTIALLY_FROZEN (end of step, pause, hit, restart) or RUNNING (resume)
 *   <li>SUCCEEDED and FAILED to RUNNING (restart)
 *   <li>every unfinished state to CANCELLED
 * </ul>
 */
public final class Run {
  private static final Logger LOGGER = LoggerFactory.getLogger(Run.class);
  private static final Comparator<BatchId> LOG_ORDER =
      Comparator.comparingLong(BatchId::getTerm).thenComparingLong(BatchId::getSequence);

  /** The listeners hear of a larger number of dependents in one call. */
  private static final int MAX_SINGLY_ANNOUNCED_DEPENDENTS = 1024;

  private record AppliedCommand(long result, long fingerprint) {}

  // A new field needs a line in adoptFork.
  private TaskGraph graph;
  private SnapshotList<TaskState> tasks;
  private SnapshotList<EpochEvent> history;
  private PausedTime pausedTime = new PausedTime();
  private Map<String, AppliedCommand> appliedCommands = new HashMap<>();
  private final List<StateListener> listeners;
  private RunHeader header;

  private RunProgress progress;
  private final Map<WorkerId, WorkerPlacements> placementsByWorker = new LinkedHashMap<>();
  private BitSet tasksWithDiagnostics = new BitSet();
  private BitSet revalidatingTasks = new BitSet();
  private BitSet suspendedTasks = new BitSet();
  private BitSet tasksWithReadPaths = new BitSet();
  private BitSet tasksWithDuplicates = new BitSet();
  private BitSet tasksWithUncommittedInputs = new BitSet();
  private BitSet tasksAwaitingReplays = new BitSet();
  private BitSet liveReplays = new BitSet();
  private OutputWriters outputWriters = new OutputWriters();
  private DeclaredOutputs declaredOutputs = new DeclaredOutputs();

  /** Also set for a restored run, whose snapshot does not say when its tasks last changed. */
  private boolean tasksChangedInBatch = true;

  private BatchId lastTaskChange = BatchId.getDefaultInstance();

  Run(
      RunSnapshot snapshot,
      TaskGraph graph,
      SnapshotList<TaskState> tasks,
      List<StateListener> listeners) {
    this.graph = graph;
    this.tasks = tasks;
    this.history = new SnapshotList<>(snapshot.getHistoryList());
    snapshot.getHistoryList().forEach(pausedTime::addEvent);
    snapshot
        .getCommandResultsMap()
        .forEach(
            (id, result) ->
                appliedCommands.put(
                    id,
                    new AppliedCommand(result, snapshot.getCommandFingerprintsOrDefault(id, 0))));
    this.listeners = listeners;
    this.header = snapshot.getHeader();
    this.progress = new RunProgress(graph, tasks);
    for (int task = 0; task < tasks.size(); task++) {
      indexNewTask(task);
    }
  }

  /** Takes over the state of {@code fork}. This run must not have changed since it was forked. */
  public void adoptFork(RunFork fork) {
    Run source = fork.getRun();
    RunHeader previousHeader = header;
    boolean isGraphChanged = !graph.equals(source.graph);
    graph = source.graph;
    tasks = source.tasks;
    history = source.history;
    pausedTime = source.pausedTime;
    appliedCommands = source.appliedCommands;
    header = source.header;
    progress = source.progress;
    placementsByWorker.clear();
    placementsByWorker.putAll(source.placementsByWorker);
    tasksWithDiagnostics = source.tasksWithDiagnostics;
    revalidatingTasks = source.revalidatingTasks;
    suspendedTasks = source.suspendedTasks;
    tasksWithReadPaths = source.tasksWithReadPaths;
    tasksWithDuplicates = source.tasksWithDuplicates;
    tasksWithUncommittedInputs = source.tasksWithUncommittedInputs;
    tasksAwaitingReplays = source.tasksAwaitingReplays;
    liveReplays = source.liveReplays;
    outputWriters = source.outputWriters;
    declaredOutputs = source.declaredOutputs;
    tasksChangedInBatch = true;
    listeners.forEach(listener -> listener.onHeaderChanged(this, previousHeader));
    for (int task : fork.announcedTasks.stream().toArray()) {
      listeners.forEach(
          listener -> listener.onTaskChanged(this, task, fork.previousTasks.get(task)));
    }
    listeners.forEach(listener -> listener.onManyTasksChanged(this, fork.changedTasks));
    if (isGraphChanged) {
      listeners.forEach(listener -> listener.onGraphChanged(this));
    }
  }

  private void indexNewTask(int task) {
    TaskState state = tasks.get(task);
    if (!TaskStates.isUntouched(state)) {
      indexTask(task, TaskState.getDefaultInstance(), _ -> {});
    } else if (state.hasRevalidation()) {
      revalidatingTasks.set(task);
    }
    // Bazel executes an action again with the same outputs, such as a flaky test.
    if (header.getIsOpen() && !graph.isRemoteBuild()) {
      declaredOutputs.addTask(task, graph.getTask(task));
    }
  }

  public Epoch getEpoch() {
    return new Epoch(header.getEpoch());
  }

  public String getId() {
    return header.getId();
  }

  public TaskGraph getGraph() {
    return graph;
  }

  /**
   * Adds a task in its initial state, in time that does not depend on the run's size, and returns
   * its index. It must have a new name and no channels, and depend only on existing tasks.
   */
  public int appendTask(TaskPlan plan) {
    int task = tasks.size();
    graph = graph.appendTask(plan);
    tasks.add(TaskStates.createInitialState(plan));
    progress.appendTask(graph);
    indexNewTask(task);
    tasksChangedInBatch = true;
    listeners.forEach(listener -> listener.onTaskAppended(this, task));
    return task;
  }

  /** Returns a task of this open run that declares an output at, above or below {@code path}. */
  public OptionalInt findOverlappingProducer(String path) {
    return declaredOutputs.findOverlappingProducer(path);
  }

  /** Ends the time in which clients can append tasks. */
  public void closeGraph() {
    declaredOutputs.clear();
    setHeader(header.toBuilder().clearIsOpen());
  }

  /** Takes a graph from {@link GraphChanges}, whose further tasks start in their initial state. */
  public void replaceGraph(TaskGraph next) {
    int previousTaskCount = tasks.size();
    graph = next;
    for (int task = previousTaskCount; task < next.getTaskCount(); task++) {
      tasks.add(TaskStates.createInitialState(next.getTask(task)));
      revalidatingTasks.set(task, tasks.getLast().hasRevalidation());
    }
    progress = new RunProgress(graph, tasks);
    for (int task = 0; task < tasks.size(); task++) {
      progress.changePhase(task, TaskState.Phase.PENDING, tasks.get(task).getPhase(), _ -> {});
    }
    tasksChangedInBatch = true;
    listeners.forEach(listener -> listener.onGraphChanged(this));
  }

  public RunHeader getHeader() {
    return header;
  }

  public void setHeader(RunHeader.Builder next) {
    RunHeader previous = header;
    header = next.build();
    listeners.forEach(listener -> listener.onHeaderChanged(this, previous));
  }

  /** Enters the state of {@code next} in a new epoch, which {@code event} explains. */
  public void beginEpoch(RunHeader.Builder next, EpochEvent.Builder event) {
    Epoch epoch = getEpoch().getNext();
    history.add(
        event
            .setEpoch(epoch.value())
            .setRunningTimeMs(RunStates.getRunningTimeMs(header, event.getTimeMs()))
            .build());
    pausedTime.addEvent(history.getLast());
    applyTransition(
        next.setEpoch(epoch.value()).setDirectiveVersion(header.getDirectiveVersion() + 1),
        event.getTimeMs(),
        event.getKind() + " by " + event.getUser());
  }

  /** Enters {@code state} within the current epoch. */
  public void changeState(RunHeader.State state, long timeMs, String reason) {
    applyTransition(header.toBuilder().setState(state), timeMs, reason);
  }

  private void applyTransition(RunHeader.Builder next, long timeMs, String reason) {
    LOGGER
        .atInfo()
        .addKeyValue("run", getId())
        .addKeyValue("epoch", next.getEpoch())
        .log("{} -> {}: {}", header.getState(), next.getState(), reason);
    setHeader(
        next.setRunningTimeMs(RunStates.getRunningTimeMs(header, timeMs))
            .setTransitionTimeMs(timeMs));
  }

  /** Returns the length of the pauses before the current epoch, except that before the start. */
  public long getPausedTimeMs() {
    return pausedTime.getTotalMs();
  }

  public EpochEvent getCurrentEvent() {
    return history.getLast();
  }

  public TaskState getTask(int task) {
    return tasks.get(task);
  }

  public void setTask(int task, TaskState.Builder next) {
    TaskState previous = tasks.set(task, next.build());
    tasksChangedInBatch = true;
    if (graph.getDependentCount(task) <= MAX_SINGLY_ANNOUNCED_DEPENDENTS) {
      indexTask(
          task,
          previous,
          dependent -> listeners.forEach(listener -> listener.onReadinessChanged(this, dependent)));
    } else {
      BitSet dependents = new BitSet();
      indexTask(task, previous, dependents::set);
      listeners.forEach(listener -> listener.onManyTasksChanged(this, dependents));
    }
    listeners.forEach(listener -> listener.onTaskChanged(this, task, previous));
  }

  void finishBatch(BatchId batch) {
    if (tasksChangedInBatch) {
      tasksChangedInBatch = false;
      lastTaskChange = batch;
    }
  }

  /** Returns false only if every task is as it was once {@code batch} had been applied. */
  public boolean mayHaveTaskChangesAfter(BatchId batch) {
    return tasksChangedInBatch || LOG_ORDER.compare(lastTaskChange, batch) > 0;
  }

  public void updateAttempt(int task, UnaryOperator<AttemptState.Builder> update) {
    TaskState state = getTask(task);
    setTask(task, state.toBuilder().setCurrent(update.apply(state.getCurrent().toBuilder())));
  }

  private void indexTask(int task, TaskState previous, IntConsumer onReadinessChanged) {
    TaskState state = tasks.get(task);
    Placement.listPlacements(previous)
        .forEach(
            placement ->
                placementsByWorker.computeIfPresent(
                    placement.worker(),
                    (_, placed) -> {
                      placed.removePlacement(task);
                      return placed.isEmpty() ? null : placed;
                    }));
    Placement.listPlacements(state)
        .forEach(
            placement ->
                placementsByWorker
                    .computeIfAbsent(placement.worker(), _ -> new WorkerPlacements())
                    .putPlacement(task, placement));
    tasksWithReadPaths.set(task, state.getCurrent().getReadPathIdsCount() > 0);
    tasksWithUncommittedInputs.set(task, state.getCurrent().getUncommittedInputsCount() > 0);
    tasksAwaitingReplays.set(task, state.getCurrent().getAwaitedReplaysCount() > 0);
    liveReplays.set(
        task, state.getCurrent().getIsReplay() && state.getPhase() == TaskState.Phase.ASSIGNED);
    tasksWithDiagnostics.set(
        task,
        state.getPhase() == TaskState.Phase.FAILED
            || state.hasOverride()
            || state.getExtraRetries() > 0
            || TaskStates.isSuspended(state)
            || TaskStates.hasUnreapedAttempt(state));
    tasksWithDuplicates.set(task, state.hasDuplicate());
    revalidatingTasks.set(task, state.hasRevalidation());
    suspendedTasks.set(task, TaskStates.isSuspended(state));
    if (header.getOrdersConflictingWrites()) {
      outputWriters.updateTask(task, previous, state);
    }
    progress.changePhase(task, previous.getPhase(), state.getPhase(), onReadinessChanged);
  }

  public AttemptId getCurrentAttempt(int task) {
    return Identifiers.createAttemptId(getId(), task, getTask(task).getCurrent().getNumber());
  }

  /** Returns whether {@code attempt} is its task's current one and is in {@code phase}. */
  public boolean isCurrent(AttemptId attempt, TaskState.Phase phase) {
    int task = attempt.getTask();
    return graph.hasTask(task)
        && getTask(task).getPhase() == phase
        && getTask(task).getCurrent().getNumber() == attempt.getNumber();
  }

  /** Refuses unless {@link #isCurrent} holds. */
  public void checkCurrent(AttemptId attempt, TaskState.Phase phase) {
    if (!isCurrent(attempt, phase)) {
      throw new RefusalException(
          RefusalException.Code.CONFLICT,
          "attempt " + Identifiers.toBundleId(attempt) + " is superseded or not " + phase);
    }
  }

  /** Returns a refusal of {@code action} that names the run's state. */
  public RefusalException createStateRefusal(String action) {
    return new RefusalException(
        RefusalException.Code.INVALID_STATE,
        "cannot " + action + ": run " + getId() + " is in state " + RunStates.formatState(header));
  }

  /** Returns whether the task could be assigned if the run were running. */
  public boolean isReady(int task) {
    TaskState state = getTask(task);
    return state.getPhase() == TaskState.Phase.PENDING
        && !TaskStates.hasUnreapedAttempt(state)
        && !state.hasRevalidation()
        && progress.haveDependenciesSucceeded(task);
  }

  /** Returns whether the task awaits a verdict, and its files are known. */
  public boolean isVerdictDue(int task) {
    return revalidatingTasks.get(task) && progress.haveDependenciesSucceeded(task);
  }

  /** See {@link #isVerdictDue}. */
  public IntStream listTasksWithDueVerdict() {
    return revalidatingTasks.stream().filter(progress::haveDependenciesSucceeded);
  }

  public boolean hasUncommittedInputs(int task) {
    return tasksWithUncommittedInputs.get(task);
  }

  public int[] listTasksWithDuplicates() {
    return tasksWithDuplicates.stream().toArray();
  }

  /** Returns whether {@code attempt} is the live duplicate of its task. */
  public boolean isDuplicate(AttemptId attempt) {
    return graph.hasTask(attempt.getTask())
        && TaskStates.isDuplicate(getTask(attempt.getTask()), attempt.getNumber());
  }

  /** Returns the receivers whose current attempt has {@code awaited_replays}. */
  public IntStream listTasksAwaitingReplays() {
    return tasksAwaitingReplays.stream();
  }

  /** Returns the assigned tasks whose attempt {@code is_replay}. */
  public IntStream listLiveReplays() {
    return liveReplays.stream();
  }

  public boolean hasSuspendedTasks() {
    return !suspendedTasks.isEmpty();
  }

  public IntStream listSuspendedTasks() {
    return suspendedTasks.stream();
  }

  public boolean haveDependenciesSucceeded(int task) {
    return progress.haveDependenciesSucceeded(task);
  }

  /** Returns the other tasks whose result, stale or not, changes a path that {@code task} does. */
  public BitSet findOtherWriters(int task) {
    return outputWriters.findOtherWriters(task, getTask(task));
  }

  /** Like {@link #findOtherWriters}, for a failed task too, and with nested paths. */
  public BitSet findOverlappingWriters(int task) {
    return outputWriters.findOverlappingWriters(
        task, getTask(task), graph.getPlan().getSettings().getOrdersDirectoryWrites());
  }

  /** Returns whether some task can still finish without a failed one being restarted. */
  public boolean hasUnblockedTasks() {
    return progress.hasUnblockedTasks();
  }

  /** Returns the failed tasks, and the unfinished ones that wait for their outputs or messages. */
  public BitSet getBlockedTasks() {
    return (BitSet) progress.getBlockedTasks().clone();
  }

  public boolean hasFailures() {
    return progress.hasFailures();
  }

  /** Returns whether the run would succeed, but for a restart that has outdated its manifest. */
  public boolean awaitsManifest() {
    return isRunningWithoutWork() && graph.hasManifestInput(header.getSourceOverridesList());
  }

  /** Returns whether the run succeeds once a holder of each final output has answered. */
  public boolean awaitsOutputConfirmation() {
    return header.getConfirmsOutputs() && isRunningWithoutWork() && !awaitsManifest();
  }

  private boolean isRunningWithoutWork() {
    return RunStates.isRunning(header)
        && !header.getIsOpen()
        && !hasFailures()
        && !hasUnblockedTasks();
  }

  /** Returns the workers that have a {@link Placement} in this run, as a live view. */
  public Set<WorkerId> getWorkers() {
    return Collections.unmodifiableSet(placementsByWorker.keySet());
  }

  /** Returns a snapshot of the worker's placements, by task. */
  public Map<Integer, Placement> getPlacements(WorkerId worker) {
    WorkerPlacements placed = placementsByWorker.get(worker);
    return placed == null ? Map.of() : placed.takeSnapshot();
  }

  public List<Integer> getPlacedTasks() {
    return placementsByWorker.values().stream()
        .flatMap(placed -> placed.takeSnapshot().keySet().stream())
        .sorted()
        .distinct()
        .toList();
  }

  public int getFinishedTaskCount() {
    return progress.getCount(TaskState.Phase.SUCCEEDED) + progress.getCount(TaskState.Phase.FAILED);
  }

  /** Does not count duplicates. */
  public int getLiveAttemptCount() {
    return progress.getCount(TaskState.Phase.ASSIGNED);
  }

  public Map<TaskState.Phase, Integer> getTaskCounts() {
    return progress.getCounts();
  }

  /**
   * Returns the tasks that have failed, or have an override, an extra retry or a suspended or
   * unreaped attempt.
   */
  public IntStream getTasksWithDiagnostics() {
    return tasksWithDiagnostics.stream();
  }

  /** Returns the unfinished dependents and receivers of {@code task}. */
  public IntStream listUnfinishedSuccessors(int task) {
    return IntStream.concat(
            Arrays.stream(graph.getDependents(task)),
            graph.getTask(task).getReceiversList().stream().mapToInt(Integer::intValue))
        .filter(this::isUnfinished);
  }

  private boolean isUnfinished(int task) {
    TaskState.Phase phase = getTask(task).getPhase();
    return phase == TaskState.Phase.PENDING || phase == TaskState.Phase.ASSIGNED;
  }

  /** Returns the tasks whose visible result has {@code read_path_ids}. */
  public IntStream getTasksWithReadPaths() {
    return tasksWithReadPaths.stream();
  }

  /**
   * Runs {@code command} unless its non-empty ID has been seen, and returns its first result.
   * Refuses an ID that was seen with another non-zero {@code fingerprint}.
   */
  public long applyOnce(String commandId, long fingerprint, LongSupplier command) {
    AppliedCommand first = appliedCommands.get(commandId);
    if (first != null) {
      if (first.fingerprint() != 0 && fingerprint != 0 && first.fingerprint() != fingerprint) {
        throw new RefusalException(
            RefusalException.Code.INVALID_STATE,
            "the command_id belongs to a different command on run " + getId() + "; use a new ID");
      }
      return first.result();
    }
    long result = command.getAsLong();
    if (!commandId.isEmpty()) {
      appliedCommands.put(commandId, new AppliedCommand(result, fingerprint));
    }
    return result;
  }

  public RunView createView() {
    return new RunView(header, graph, tasks.takeSnapshot(), history.takeSnapshot());
  }

  Supplier<RunSnapshot> takeSnapshot() {
    RunView view = createView();
    Map<String, AppliedCommand> commands = Map.copyOf(appliedCommands);
    return () -> {
      RunSnapshot.Builder snapshot =
          RunSnapshot.newBuilder()
              .setHeader(view.header())
              .setPlan(view.graph().getPlan().toBuilder())
              .addAllTasks(view.tasks())
              .addAllHistory(view.history());
      commands.forEach(
          (id, command) ->
              snapshot
                  .putCommandResults(id, command.result())
                  .putCommandFingerprints(id, command.fingerprint()));
      return snapshot.build();
    };
  }
}
