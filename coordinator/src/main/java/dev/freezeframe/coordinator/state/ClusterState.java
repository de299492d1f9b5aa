package dev.freezeframe.coordinator.state;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.BatchId;
import dev.freezeframe.protocol.ClusterSnapshot;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.MachineDrained;
import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.protocol.RecordBatch;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.RunSnapshot;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.TasksStaged;
import dev.freezeframe.protocol.User;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import dev.freezeframe.protocol.WorkflowSettings;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The root of the replicated state. Only applying a record changes it. */
public final class ClusterState {
  private static final int MAX_COMMAND_ID_COUNT = 10_000;

  /** Bounds the time that a search takes on the control thread. */
  private static final int MAX_SEARCHED_RUNS = 10_000;

  private final List<StateListener> listeners = new ArrayList<>();
  private final SequencedMap<String, Run> runs = new LinkedHashMap<>();
  private final NavigableMap<Long, Run> activeRunsByNumber = new TreeMap<>();
  private final Map<WorkerId, WorkerState> workers = new LinkedHashMap<>();
  private final Set<MachineId> drainedMachines = new TreeSet<>();
  private final SequencedSet<String> commandIds = new LinkedHashSet<>();
  private final Map<String, TaskGraph.Builder> stagedPlans = new TreeMap<>();
  private ByteString partialRecord = ByteString.EMPTY;
  private long lastRunNumber;
  private long recordTimeMs;
  private int recordFormatVersion = StateSnapshot.FORMAT_VERSION;
  private BatchId appliedBatch = BatchId.getDefaultInstance();
  private @Nullable Map<WorkerId, WorkerState> cachedWorkersView;

  /** Volatile because every HTTP request is authenticated on its own thread. */
  private volatile Map<String, User> users = Map.of();

  /** Replaces all state. Only a follower installs a snapshot, so there are no listeners. */
  public void restoreSnapshot(StateSnapshot snapshot) {
    ClusterSnapshot cluster = snapshot.cluster();
    StateSnapshot.checkFormatVersion(cluster.getFormatVersion());
    lastRunNumber = cluster.getLastRunNumber();
    partialRecord = cluster.getPartialRecord();
    workers.clear();
    cachedWorkersView = null;
    cluster.getWorkersList().forEach(this::putWorker);
    commandIds.clear();
    commandIds.addAll(cluster.getCommandIdsList());
    drainedMachines.clear();
    cluster.getDrainedMachinesList().stream().map(MachineId::new).forEach(drainedMachines::add);
    users =
        cluster.getUsersList().stream()
            .collect(Collectors.toUnmodifiableMap(User::getName, user -> user));
    stagedPlans.clear();
    cluster
        .getStagedMap()
        .forEach(
            (id, plan) ->
                stagedPlans.put(id, new TaskGraph.Builder().addTasks(plan.getTasksList())));
    runs.clear();
    activeRunsByNumber.clear();
    snapshot.runs().stream()
        .map(Supplier::get)
        .forEach(run -> addRun(run, new TaskGraph(run.getPlan())));
  }

  public StateSnapshot takeSnapshot() {
    ClusterSnapshot.Builder cluster = describeCluster();
    stagedPlans.forEach(
        (id, staged) -> {
          RunPlan plan = staged.build(WorkflowSettings.getDefaultInstance()).getPlan();
          cluster.putStaged(id, plan.toBuilder().clearSettings().build());
        });
    return new StateSnapshot(
        cluster.build(), runs.values().stream().map(Run::takeSnapshot).toList());
  }

  private ClusterSnapshot.Builder describeCluster() {
    return ClusterSnapshot.newBuilder()
        .setFormatVersion(StateSnapshot.FORMAT_VERSION)
        .setLastRunNumber(lastRunNumber)
        .setPartialRecord(partialRecord)
        .addAllWorkers(workers.values())
        .addAllDrainedMachines(drainedMachines.stream().map(MachineId::value).toList())
        .addAllCommandIds(commandIds)
        .addAllUsers(new TreeMap<>(users).values());
  }

  /**
   * Captures the present state, without the other runs and the staged plans. The supplier restores
   * it as a private copy, on any thread. That copy may edit the graph, but not append to it.
   */
  public Supplier<RunFork> forkRun(Run run) {
    ClusterSnapshot cluster = describeCluster().build();
    Supplier<RunSnapshot> snapshot = run.takeSnapshot();
    TaskGraph graph = run.getGraph();
    return () -> {
      ClusterState copy = new ClusterState();
      copy.restoreSnapshot(new StateSnapshot(cluster, List.of()));
      return new RunFork(copy, copy.addRun(snapshot.get(), graph));
    };
  }

  /** Keeps a step of the leaders' wall clock out of the running time and the age of every run. */
  public void applyClockStep(long stepMs) {
    if (stepMs == 0) {
      return;
    }
    for (Run run : runs.values()) {
      RunHeader header = run.getHeader();
      if (RunStates.isRunning(header)
          || (RunStates.isFinished(header)
              && !followsRule(ReleasedRule.CLOCK_STEP_AGES_FINISHED_RUNS))) {
        RunHeader.Builder moved =
            header.toBuilder().setTransitionTimeMs(header.getTransitionTimeMs() + stepMs);
        if (header.getRetentionStartTimeMs() != 0) {
          moved.setRetentionStartTimeMs(RunStates.getRetentionStartTimeMs(header) + stepMs);
        }
        run.setHeader(moved);
      }
    }
  }

  /**
   * Keeps {@code durationMs}, which may be an error of a clock, out of the age of finished runs.
   */
  public void extendRetention(long durationMs) {
    if (durationMs == 0) {
      return;
    }
    for (Run run : runs.values()) {
      RunHeader header = run.getHeader();
      if (RunStates.isFinished(header)) {
        run.setHeader(
            header.toBuilder()
                .setRetentionStartTimeMs(RunStates.getRetentionStartTimeMs(header) + durationMs));
      }
    }
  }

  /** Sets the wall-clock time and the format version of the record that is about to be applied. */
  public void beginRecord(RecordBatch batch) {
    recordTimeMs = batch.getTimeMs();
    recordFormatVersion = batch.getFormatVersion();
  }

  /** Returns whether the record that is being applied is from a release that had {@code rule}. */
  public boolean followsRule(ReleasedRule rule) {
    return recordFormatVersion < rule.endFormatVersion;
  }

  /** Returns the running time of {@code run} at the record that is being applied. */
  public long getRunningTimeMs(Run run) {
    return RunStates.getRunningTimeMs(run.getHeader(), recordTimeMs);
  }

  /** Records that every record of {@code batch} has been applied. */
  public void finishBatch(RecordBatch batch) {
    appliedBatch =
        BatchId.newBuilder().setTerm(batch.getTerm()).setSequence(batch.getSequence()).build();
    activeRunsByNumber.values().forEach(run -> run.finishBatch(appliedBatch));
    activeRunsByNumber
        .values()
        .removeIf(run -> RunStates.isFinished(run.getHeader()) && run.getWorkers().isEmpty());
  }

  public BatchId getAppliedBatch() {
    return appliedBatch;
  }

  public void addListener(StateListener listener) {
    listeners.add(listener);
    runs.values().forEach(listener::onRunAdded);
  }

  public void removeListeners() {
    listeners.clear();
  }

  public Collection<Run> getRuns() {
    return Collections.unmodifiableCollection(runs.values());
  }

  /**
   * Returns, in order of submission, at least the runs that are unfinished or have something on a
   * worker. Frequent events visit only these, since tens of thousands of others may be retained.
   */
  public Collection<Run> getActiveRuns() {
    return Collections.unmodifiableCollection(activeRunsByNumber.values());
  }

  /** Returns the run that a record is about to change, or refuses if there is none. */
  public Run activateRun(String id) {
    Run run = getRun(id);
    activeRunsByNumber.put(run.getHeader().getNumber(), run);
    return run;
  }

  /** Returns, newest first, up to {@code limit} matching runs that have a success. */
  public List<Run> findLatestRuns(Predicate<TaskGraph> filter, int limit) {
    return runs.sequencedValues().reversed().stream()
        .limit(MAX_SEARCHED_RUNS)
        .filter(run -> filter.test(run.getGraph()))
        .filter(run -> run.getTaskCounts().getOrDefault(TaskState.Phase.SUCCEEDED, 0) > 0)
        .limit(limit)
        .toList();
  }

  public Optional<Run> findRun(String id) {
    return Optional.ofNullable(runs.get(id));
  }

  /** Returns the run, or refuses if there is none. */
  public Run getRun(String id) {
    return findRun(id)
        .orElseThrow(
            () ->
                new RefusalException(
                    RefusalException.Code.NOT_FOUND, "there is no run \"" + id + "\""));
  }

  public long allocateRunNumber() {
    return ++lastRunNumber;
  }

  /** Adds a run whose plan is that of {@code graph}. */
  public Run addRun(RunSnapshot snapshot, TaskGraph graph) {
    return addRun(new Run(snapshot, graph, new SnapshotList<>(snapshot.getTasksList()), listeners));
  }

  /** Adds a run with the header and history of {@code snapshot}, and the {@code staged} tasks. */
  public Run createRun(RunSnapshot snapshot, TaskGraph.Builder staged, WorkflowSettings settings) {
    return addRun(new Run(snapshot, staged.build(settings), staged.initialStates, listeners));
  }

  private Run addRun(Run run) {
    runs.put(run.getId(), run);
    activeRunsByNumber.put(run.getHeader().getNumber(), run);
    listeners.forEach(listener -> listener.onRunAdded(run));
    return run;
  }

  public void removeRun(Run run) {
    runs.remove(run.getId());
    activeRunsByNumber.remove(run.getHeader().getNumber());
    listeners.forEach(listener -> listener.onRunRemoved(run));
  }

  public void stageTasks(TasksStaged staged) {
    stagedPlans
        .computeIfAbsent(staged.getSubmissionId(), _ -> new TaskGraph.Builder())
        .addTasks(staged.getTasksList());
  }

  public TaskGraph.Builder removeStagedPlan(String submissionId) {
    TaskGraph.Builder plan = stagedPlans.remove(submissionId);
    return plan != null ? plan : new TaskGraph.Builder();
  }

  public void appendRecordPart(ByteString data) {
    partialRecord = partialRecord.concat(data);
  }

  public ByteString takePartialRecord() {
    ByteString record = partialRecord;
    partialRecord = ByteString.EMPTY;
    return record;
  }

  public void discardStagedPlans() {
    stagedPlans.clear();
  }

  /** Returns an immutable copy, which is shared until a worker changes. */
  public Map<WorkerId, WorkerState> getWorkers() {
    if (cachedWorkersView == null) {
      cachedWorkersView = Collections.unmodifiableMap(new LinkedHashMap<>(workers));
    }
    return cachedWorkersView;
  }

  public Optional<WorkerState> findWorker(WorkerId worker) {
    return Optional.ofNullable(workers.get(worker));
  }

  /** Returns the latest registration of a worker that has joined. */
  public WorkerDescriptor getRegistration(WorkerId worker) {
    return findWorker(worker).orElseThrow().getRegistration();
  }

  /** Returns whether no later incarnation of the worker has joined. */
  public boolean isCurrent(Incarnation incarnation) {
    WorkerState worker = workers.get(WorkerId.of(incarnation));
    return worker != null
        && worker.getRegistration().getIncarnation().getNonce() == incarnation.getNonce();
  }

  /** Returns whether the incarnation is current and not fenced. */
  public boolean isLive(Incarnation incarnation) {
    return findLiveWorker(incarnation).isPresent();
  }

  /** Returns the registration of the incarnation if {@link #isLive} holds. */
  public Optional<WorkerDescriptor> findLiveWorker(Incarnation incarnation) {
    WorkerState worker = workers.get(WorkerId.of(incarnation));
    return worker != null
            && !worker.getFenced()
            && worker.getRegistration().getIncarnation().getNonce() == incarnation.getNonce()
        ? Optional.of(worker.getRegistration())
        : Optional.empty();
  }

  public void putWorker(WorkerState worker) {
    WorkerId id = WorkerId.of(worker.getRegistration().getIncarnation());
    if (!worker.equals(workers.put(id, worker))) {
      cachedWorkersView = null;
      listeners.forEach(listener -> listener.onWorkerChanged(id));
    }
  }

  /** The worker must be fenced, so listeners have already dropped it. */
  public void removeWorker(WorkerId worker) {
    workers.remove(worker);
    cachedWorkersView = null;
  }

  public Set<MachineId> getDrainedMachines() {
    return Set.copyOf(drainedMachines);
  }

  public boolean hasDrainedMachines() {
    return !drainedMachines.isEmpty();
  }

  public boolean isDrained(WorkerId worker) {
    return hasDrainedMachines()
        && drainedMachines.contains(MachineId.of(getRegistration(worker).getAddress()));
  }

  public void setDrained(MachineDrained change) {
    if (change.getDrained()) {
      drainedMachines.add(new MachineId(change.getMachine()));
    } else {
      drainedMachines.remove(new MachineId(change.getMachine()));
    }
    workers.forEach(
        (id, worker) -> {
          if (worker.getRegistration().getAddress().getMachine().equals(change.getMachine())) {
            listeners.forEach(listener -> listener.onWorkerChanged(id));
          }
        });
  }

  /** Thread-safe. */
  public Map<String, User> getUsers() {
    return users;
  }

  /** Returns whether a recent change of a user or a drain had {@code commandId}. */
  public boolean hasCommandId(String commandId) {
    return commandIds.contains(commandId);
  }

  /** Ignores an empty {@code commandId}. */
  public void addCommandId(String commandId) {
    if (!commandId.isEmpty()
        && commandIds.add(commandId)
        && commandIds.size() > MAX_COMMAND_ID_COUNT) {
      commandIds.removeFirst();
    }
  }

  public void putUser(User user) {
    Map<String, User> updated = new HashMap<>(users);
    updated.put(user.getName(), user);
    users = Map.copyOf(updated);
    listeners.forEach(StateListener::onUsersChanged);
  }
}
