package dev.freezeframe.coordinator.control;

import dev.freezeframe.coordinator.applier.RecordCosts;
import dev.freezeframe.coordinator.applier.RestartManager;
import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunFork;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.EpochCommand;
import dev.freezeframe.protocol.EpochEvent;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.PauseDetails;
import dev.freezeframe.protocol.PlanRevised;
import dev.freezeframe.protocol.RestartCommand;
import dev.freezeframe.protocol.RunCreated;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskAppended;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.User;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import dev.freezeframe.protocol.WorkflowPlan;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Carries each request to the control thread and hands it to the current leader. */
final class ControlThreadService implements CoordinatorService {
  private final ClusterState cluster;
  private final RecordQueue records;
  private final CoordinatorSettings settings;
  private final ControlThread thread;
  private final CoordinatorPorts ports;
  private final Supplier<Optional<Leader>> currentLeader;

  /** The end of each run's latest unfinished preview. Confined to the control thread. */
  private final Map<Run, CompletableFuture<Boolean>> previewEndsByRun = new HashMap<>();

  ControlThreadService(
      ClusterState cluster,
      RecordQueue records,
      CoordinatorSettings settings,
      ControlThread thread,
      CoordinatorPorts ports,
      Supplier<Optional<Leader>> currentLeader) {
    this.cluster = cluster;
    this.records = records;
    this.settings = settings;
    this.thread = thread;
    this.ports = ports;
    this.currentLeader = currentLeader;
  }

  private <T> CompletableFuture<T> callLeader(Function<Leader, T> request) {
    return awaitLeader(leader -> CompletableFuture.completedFuture(request.apply(leader)));
  }

  private <T> CompletableFuture<T> awaitLeader(Function<Leader, CompletableFuture<T>> request) {
    return awaitLeader(thread, request);
  }

  private <T> CompletableFuture<T> awaitLeader(
      Executor executor, Function<Leader, CompletableFuture<T>> request) {
    return CompletableFuture.completedFuture(currentLeader)
        .thenComposeAsync(
            leader -> request.apply(leader.get().orElseThrow(RefusalException::createNotLeader)),
            executor);
  }

  private <T> CompletableFuture<T> callRun(String runId, BiFunction<Leader, Run, T> request) {
    return awaitRunState(
        runId, (leader, run) -> CompletableFuture.completedFuture(request.apply(leader, run)));
  }

  /** Passes the run to {@code request} once its committed records have been applied. */
  private <T> CompletableFuture<T> awaitRunState(
      String runId, BiFunction<Leader, Run, CompletableFuture<T>> request) {
    return awaitRunState(thread, runId, request);
  }

  private <T> CompletableFuture<T> awaitRunState(
      Executor executor, String runId, BiFunction<Leader, Run, CompletableFuture<T>> request) {
    return awaitLeader(
        executor,
        leader ->
            records
                .awaitRun(runId)
                .thenCompose(
                    _ ->
                        request.apply(
                            currentLeader
                                .get()
                                .filter(leader::equals)
                                .orElseThrow(RefusalException::createNotLeader),
                            cluster.getRun(runId))));
  }

  @Override
  public CompletableFuture<Void> confirmLeadership() {
    return this.<Boolean>awaitLeader(
            _ -> {
              CompletableFuture<Boolean> confirmation = new CompletableFuture<>();
              ports.confirmLeadership(confirmation::complete);
              return confirmation;
            })
        .thenAccept(
            confirmed -> {
              if (!confirmed) {
                throw RefusalException.createNotLeader();
              }
            });
  }

  @Override
  public CompletableFuture<Long> commitRecord(LogRecord record) {
    return awaitLeader(leader -> leader.proposals.commitRecord(record));
  }

  @Override
  public CompletableFuture<String> submitRun(WorkflowPlan plan, RunCreated options) {
    Submissions.ChunkedPlan chunks = Submissions.splitPlan(plan);
    RunCreated created =
        options.toBuilder()
            .setTaskCount(plan.getTasksCount())
            .setSettings(plan.getSettings())
            .build();
    return awaitLeader(leader -> leader.submissions.submitRun(chunks, created));
  }

  @Override
  public CompletableFuture<Long> appendTask(String run, TaskAppended appended) {
    return awaitLeader(leader -> leader.submissions.appendTask(run, appended));
  }

  @Override
  public CompletableFuture<String> revisePlan(String run, WorkflowPlan plan, PlanRevised options) {
    Submissions.ChunkedPlan chunks = Submissions.splitPlan(plan);
    PlanRevised revised =
        options.toBuilder()
            .setTaskCount(plan.getTasksCount())
            .setSettings(plan.getSettings())
            .build();
    return awaitLeader(leader -> leader.submissions.revisePlan(run, chunks, revised));
  }

  @Override
  public CompletableFuture<SubmissionRefusals> restrictSubmissions(SubmissionRefusals refusals) {
    return callLeader(leader -> leader.submissions.replaceRefusals(refusals));
  }

  @Override
  public CompletableFuture<CommandResult> executeCommand(
      String runId, EpochCommand command, Duration timeout) {
    return awaitRunState(
        thread::executeUrgently,
        runId,
        (leader, run) -> new CommandExecution(leader, run, command, timeout).start());
  }

  @Override
  public CompletableFuture<EpochEvent> previewRestart(String runId, RestartCommand restart) {
    return awaitRunState(
        runId,
        (leader, run) -> {
          RestartCommand proposed =
              restart.toBuilder().setCut(leader.freezes.collectEvidence(run, restart)).build();
          return RecordCosts.isExpensive(run, proposed, settings.maxTasksPerStep())
              ? describeRestartInBackground(run, proposed)
              : CompletableFuture.completedFuture(describeRestart(run, proposed));
        });
  }

  /** The previews of one run take turns, since each holds a copy of it. */
  private CompletableFuture<EpochEvent> describeRestartInBackground(
      Run run, RestartCommand restart) {
    Supplier<RunFork> fork = cluster.forkRun(run);
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    return Optional.ofNullable(previewEndsByRun.put(run, end))
        .orElseGet(() -> CompletableFuture.completedFuture(true))
        .thenApplyAsync(
            _ -> describeRestart(fork.get().getRun(), restart), ports::executeInBackground)
        .whenCompleteAsync(
            (_, _) -> {
              previewEndsByRun.remove(run, end);
              end.complete(true);
            },
            thread);
  }

  private static EpochEvent describeRestart(Run run, RestartCommand restart) {
    return RestartManager.describePlan(run, RestartManager.planRestart(run, restart)).build();
  }

  @Override
  public CompletableFuture<RunReport> awaitRun(
      String runId, Predicate<RunHeader> condition, Duration timeout) {
    return awaitRunState(
        runId,
        (leader, run) ->
            leader
                .waiters
                .waitUntil(run, _ -> condition.test(run.getHeader()), timeout)
                .thenApply(leader::createReport));
  }

  @Override
  public CompletableFuture<RunReport> awaitInstallation(String runId, Duration timeout) {
    return awaitRunState(
        runId,
        (leader, run) ->
            leader
                .waiters
                .waitUntil(
                    run, _ -> leader.directives.getUnconfirmedWorkers(run).isEmpty(), timeout)
                .thenApply(leader::createReport));
  }

  @Override
  public CompletableFuture<RunView> awaitResults(
      String runId, int finishedCount, long epoch, Duration timeout) {
    return awaitRunState(
        runId,
        (leader, run) -> {
          leader.idleRuns.recordActivity(run);
          return leader
              .waiters
              .waitUntil(
                  run,
                  _ ->
                      RunStates.isFinished(run.getHeader())
                          || run.getHeader().getEpoch() != epoch
                          || run.getFinishedTaskCount() > finishedCount,
                  timeout)
              .thenApply(Run::createView);
        });
  }

  @Override
  public CompletableFuture<RunReport> getReport(String run) {
    return callRun(run, Leader::createReport);
  }

  @Override
  public CompletableFuture<RunView> getRun(String run) {
    return callRun(run, (_, state) -> state.createView());
  }

  @Override
  public CompletableFuture<List<RunView>> findLatestRuns(Predicate<TaskGraph> filter, int limit) {
    return callLeader(
        _ -> cluster.findLatestRuns(filter, limit).stream().map(Run::createView).toList());
  }

  @Override
  public CompletableFuture<List<RunView>> takeUnconfirmedRuns() {
    return awaitLeader(leader -> leader.unconfirmedRuns.takeRuns());
  }

  @Override
  public CompletableFuture<ClusterView> getCluster() {
    return callLeader(
        leader ->
            new ClusterView(
                cluster.getWorkers(),
                leader.leases.getReachableWorkers(),
                cluster.getDrainedMachines(),
                cluster.getRuns().stream().map(Run::getHeader).toList(),
                leader.sessions.listLeavingWorkers(),
                leader.scheduler.describeAvoidedMachines(),
                leader.scheduler.listWorkersLowOnDiskSpace()));
  }

  @Override
  public CompletableFuture<List<PauseReport>> listPausedRuns() {
    return callLeader(
        leader ->
            cluster.getActiveRuns().stream()
                .filter(run -> run.getHeader().hasPause() && !RunStates.isFinished(run.getHeader()))
                .map(run -> describePausedRun(leader, run))
                .toList());
  }

  private PauseReport describePausedRun(Leader leader, Run run) {
    PauseDetails pause = run.getHeader().getPause();
    return new PauseReport(
        run.getId(),
        pause.getUser(),
        Math.max(
            0,
            ports.getWallTimeMs()
                - run.createView().getEvent(new Epoch(pause.getFirstEpoch())).getTimeMs()),
        run.getTaskCounts().getOrDefault(TaskState.Phase.ASSIGNED, 0),
        leader.scheduler.getReservedMemoryBytes(run));
  }

  @Override
  public CompletableFuture<?> releaseWorkers(List<Incarnation> workers) {
    return callLeader(
        leader -> {
          leader.departures.releaseWorkers(workers);
          return workers;
        });
  }

  @Override
  public CompletableFuture<Map<WorkerId, WorkerState>> getWorkers() {
    return callLeader(_ -> cluster.getWorkers());
  }

  @Override
  public CompletableFuture<Boolean> hasCommandId(String commandId) {
    return callLeader(_ -> cluster.hasCommandId(commandId));
  }

  @Override
  public CompletableFuture<Boolean> fenceIfExpired(WorkerId worker) {
    return awaitLeader(leader -> leader.leases.fenceIfExpired(worker));
  }

  @Override
  public CompletableFuture<Optional<WorkerAddress>> planWorker(String run, int task) {
    return callLeader(leader -> leader.scheduler.planWorker(cluster.getRun(run), task));
  }

  @Override
  public Map<String, User> getUsers() {
    return cluster.getUsers();
  }
}
