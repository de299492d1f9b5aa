package dev.freezeframe.coordinator.control;

import dev.freezeframe.coordinator.applier.RunManager;
import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.StateListener;
import dev.freezeframe.protocol.CoalescedAction;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Requests that wait for a run to reach some condition. */
final class RunWaiters implements StateListener {
  private record Waiter(Predicate<Run> condition, CompletableFuture<Run> result) {}

  private final ControlThread thread;
  private final CoalescedAction check;
  private final CoalescedAction urgentCheck;
  private final Map<String, Map<Long, Waiter>> waitersByRun = new LinkedHashMap<>();
  private final Set<Run> changedRuns = new LinkedHashSet<>();
  private final ClusterState cluster;
  private long lastWaiterId;

  RunWaiters(ClusterState cluster, ControlThread thread) {
    this.cluster = cluster;
    this.thread = thread;
    this.check = new CoalescedAction(thread, this::checkChangedRuns);
    this.urgentCheck = new CoalescedAction(thread::executeUrgently, this::checkChangedRuns);
  }

  /** Completes when {@code condition} holds or {@code timeout} has passed. */
  CompletableFuture<Run> waitUntil(Run run, Predicate<Run> condition, Duration timeout) {
    if (!timeout.isPositive() || condition.test(run)) {
      return CompletableFuture.completedFuture(run);
    }
    long waiterId = ++lastWaiterId;
    String runId = run.getId();
    Waiter waiter = new Waiter(condition, new CompletableFuture<>());
    waitersByRun.computeIfAbsent(runId, _ -> new LinkedHashMap<>()).put(waiterId, waiter);
    // The timer holds IDs only, so a long timeout keeps neither the reply nor a deleted run in
    // memory.
    thread.schedule(timeout, () -> completeWaiter(runId, waiterId));
    return waiter.result();
  }

  private void completeWaiter(String runId, long waiterId) {
    Map<Long, Waiter> waiters = waitersByRun.get(runId);
    Waiter waiter = waiters == null ? null : waiters.remove(waiterId);
    if (waiter != null) {
      waiter.result().complete(cluster.getRun(runId));
    }
  }

  /** The run's state, or a worker's answer to it, is what a debugger's command waits for. */
  void onEpochProgress(Run run) {
    boolean hasHadCommand =
        run.getHeader().getDirectiveVersion() > RunManager.FIRST_DIRECTIVE_VERSION;
    requestCheck(run, hasHadCommand ? urgentCheck : check);
  }

  private void onRunChanged(Run run) {
    requestCheck(run, check);
  }

  private void requestCheck(Run run, CoalescedAction action) {
    if (!waitersByRun.getOrDefault(run.getId(), Map.of()).isEmpty()) {
      changedRuns.add(run);
      action.request();
    }
  }

  @Override
  public void onHeaderChanged(Run run, RunHeader previous) {
    onEpochProgress(run);
  }

  @Override
  public void onTaskChanged(Run run, int task, TaskState previous) {
    onRunChanged(run);
  }

  @Override
  public void onWorkerChanged(WorkerId worker) {
    cluster.getActiveRuns().stream().filter(Run::hasSuspendedTasks).forEach(this::onRunChanged);
  }

  @Override
  public void onRunRemoved(Run run) {
    failWaiters(
        run.getId(),
        new RefusalException(
            RefusalException.Code.NOT_FOUND, "run " + run.getId() + " has been deleted"));
  }

  void abandonAll() {
    List.copyOf(waitersByRun.keySet())
        .forEach(runId -> failWaiters(runId, RefusalException.createNotLeader()));
  }

  private void failWaiters(String runId, RefusalException refusal) {
    Map<Long, Waiter> waiters = waitersByRun.remove(runId);
    if (waiters != null) {
      waiters.values().forEach(waiter -> waiter.result().completeExceptionally(refusal));
    }
  }

  private void checkChangedRuns() {
    // The last step of the end of a run requests another check. See RecordQueue.
    changedRuns.removeIf(
        run -> RunStates.isFinished(run.getHeader()) && run.getLiveAttemptCount() > 0);
    for (Run run : changedRuns) {
      new LinkedHashMap<>(waitersByRun.getOrDefault(run.getId(), Map.of()))
          .forEach(
              (waiterId, waiter) -> {
                if (waiter.condition().test(run)) {
                  completeWaiter(run.getId(), waiterId);
                }
              });
    }
    changedRuns.clear();
  }
}
