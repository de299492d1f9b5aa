package dev.freezeframe.coordinator.control;

import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.protocol.EpochCommand;
import dev.freezeframe.protocol.EpochEvent;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.PlanRevised;
import dev.freezeframe.protocol.RestartCommand;
import dev.freezeframe.protocol.RunCreated;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskAppended;
import dev.freezeframe.protocol.User;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import dev.freezeframe.protocol.WorkflowPlan;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * What the HTTP API and the background services ask of the coordinator. Thread-safe.
 *
 * <p>Futures complete on the control thread, so callers wait for them on a thread of their own
 * instead of chaining work. They fail with a {@link
 * dev.freezeframe.coordinator.state.RefusalException}, which on a follower has the code {@code
 * NOT_LEADER}.
 *
 * <p>Reads return the state that this leader has applied. They are linearizable when they follow
 * {@link #confirmLeadership} or a commit.
 */
public interface CoordinatorService {
  /** Completes once a quorum has confirmed this leader and all earlier commits are applied. */
  CompletableFuture<Void> confirmLeadership();

  /**
   * Commits a record. The result is the breakpoint's ID for {@code breakpoint_set}, and 0 for
   * records that create nothing. Use {@link #submitRun} and {@link #executeCommand} for their
   * records.
   */
  CompletableFuture<Long> commitRecord(LogRecord record);

  /**
   * Creates a run from a validated and prioritized plan, and returns its ID. The submission ID,
   * task count and settings of {@code options} are filled in here.
   */
  CompletableFuture<String> submitRun(WorkflowPlan plan, RunCreated options);

  /** Adds a verified task to an open run, and returns its index. */
  CompletableFuture<Long> appendTask(String run, TaskAppended appended);

  /** Merges a verified {@code plan} into the graph of a Ninja build, and returns {@code run}. */
  CompletableFuture<String> revisePlan(String run, WorkflowPlan plan, PlanRevised options);

  /**
   * Sets which submissions this leader refuses, and returns the previous value. A repeated
   * idempotency key is never refused.
   */
  CompletableFuture<SubmissionRefusals> restrictSubmissions(SubmissionRefusals refusals);

  /**
   * Commits a command and waits up to {@code timeout} for its effect: a pause or step until the run
   * is frozen, a resume until the reachable workers have confirmed it, a restart until it is
   * acknowledged. A pause whose epoch a resume has ended is refused as stale.
   */
  CompletableFuture<CommandResult> executeCommand(
      String run, EpochCommand command, Duration timeout);

  /** Returns an event that lists the attempts which the restart would undo now. */
  CompletableFuture<EpochEvent> previewRestart(String run, RestartCommand restart);

  /**
   * Returns the run's status once {@code condition} holds or {@code timeout} has passed. The
   * condition is tested on the control thread.
   */
  CompletableFuture<RunReport> awaitRun(
      String run, Predicate<RunHeader> condition, Duration timeout);

  /**
   * Returns the status once every worker has installed the breakpoints or {@code timeout} has
   * passed.
   */
  CompletableFuture<RunReport> awaitInstallation(String run, Duration timeout);

  /**
   * Returns an open run once more than {@code finishedCount} of its tasks have succeeded or failed,
   * it has left {@code epoch}, it has ended or {@code timeout} has passed. The call restarts the
   * run's idle timeout.
   */
  CompletableFuture<RunView> awaitResults(
      String run, int finishedCount, long epoch, Duration timeout);

  CompletableFuture<RunReport> getReport(String run);

  /** Returns the replicated state alone, which is cheaper than a report. */
  CompletableFuture<RunView> getRun(String run);

  /** Returns, newest first, up to {@code limit} matching runs that have a success. */
  CompletableFuture<List<RunView>> findLatestRuns(Predicate<TaskGraph> filter, int limit);

  /**
   * Waits for runs that succeed once the holders of their final outputs have answered. A run is
   * returned again each second for as long as it waits.
   */
  CompletableFuture<List<RunView>> takeUnconfirmedRuns();

  CompletableFuture<ClusterView> getCluster();

  CompletableFuture<List<PauseReport>> listPausedRuns();

  /** Tells leaving workers that they may exit. */
  CompletableFuture<?> releaseWorkers(List<Incarnation> workers);

  /** Returns the registered workers by ID, which is cheaper than a cluster view. */
  CompletableFuture<Map<WorkerId, WorkerState>> getWorkers();

  /** Returns whether a record with this {@code cluster_command_id} has been applied recently. */
  CompletableFuture<Boolean> hasCommandId(String commandId);

  /** Fences {@code worker} if its lease has run out, and returns whether it did. */
  CompletableFuture<Boolean> fenceIfExpired(WorkerId worker);

  /**
   * Returns the worker on which a pending task is going to run, so that its inputs can be sent
   * there early. The plan is advisory, takes no slot and is not replicated. It stays the same for
   * as long as the worker is suitable.
   */
  CompletableFuture<Optional<WorkerAddress>> planWorker(String run, int task);

  /** Returns the users by name, as far as this replica has applied the log. Works on a follower. */
  Map<String, User> getUsers();
}
