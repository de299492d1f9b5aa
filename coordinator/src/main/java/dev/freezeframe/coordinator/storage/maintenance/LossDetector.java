package dev.freezeframe.coordinator.storage.maintenance;

import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Decides when to stop waiting for a needed bundle of which no copy is reachable. That is after the
 * grace period or, if the holders are known to be gone, once the wait has lasted as long as the
 * rerun would. A futile wait then at most doubles the delay. Free of I/O.
 */
final class LossDetector {
  /** Long enough for a worker to restart. */
  private static final Duration MIN_WAIT = Duration.ofSeconds(10);

  /** A rerun that affects more tasks counts as longer than the grace period. */
  private static final int MAX_AFFECTED_TASK_COUNT = 1000;

  private final long gracePeriodMs;
  private final GraceTimers<AttemptId> timers = new GraceTimers<>(Duration.ZERO);

  /** When each worker was first seen to be unreachable. */
  private final Map<WorkerId, Long> outageStartNanos = new HashMap<>();

  LossDetector(Duration gracePeriod) {
    this.gracePeriodMs = gracePeriod.toMillis();
  }

  /** A bundle becomes unhealthy only when its holders are fenced, long after their outage began. */
  void recordOutages(ClusterView cluster, long nowNanos) {
    Set<WorkerId> unreachable = new HashSet<>(cluster.workers().keySet());
    unreachable.removeAll(cluster.reachableWorkers());
    outageStartNanos.keySet().retainAll(unreachable);
    unreachable.forEach(worker -> outageStartNanos.putIfAbsent(worker, nowNanos));
  }

  /** Returns for how long no holder of the bundle has been available. */
  private long getWaitedMs(AttemptId attempt, BundleReference bundle, long nowNanos) {
    long outageNanos =
        bundle.saved().getHoldersList().stream()
            .mapToLong(
                holder -> nowNanos - outageStartNanos.getOrDefault(WorkerId.of(holder), nowNanos))
            .min()
            .orElse(0);
    return TimeUnit.NANOSECONDS.toMillis(
        Math.max(outageNanos, nowNanos - timers.getStartNanos(attempt)));
  }

  /** Takes all unhealthy bundles, and returns the attempts that should run again now. */
  List<AttemptId> selectLosses(
      List<BundleReference> unhealthy, RepairPlanner planner, long nowNanos, long wallTimeMs) {
    Map<AttemptId, BundleReference> unavailable = new LinkedHashMap<>();
    for (BundleReference bundle : unhealthy) {
      bundle
          .attempt()
          .filter(_ -> !planner.isAvailable(bundle.saved()))
          .ifPresent(attempt -> unavailable.put(attempt, bundle));
    }
    timers.selectExpired(unavailable.keySet(), nowNanos);
    long minWaitMs = Math.min(gracePeriodMs, MIN_WAIT.toMillis());
    unavailable
        .entrySet()
        .removeIf(entry -> getWaitedMs(entry.getKey(), entry.getValue(), nowNanos) < minWaitMs);
    unavailable.values().removeIf(bundle -> !bundle.needsRebuild());
    // When many workers are gone together, the reruns compete for the slots that are left.
    long totalMs = 0;
    for (Map.Entry<AttemptId, BundleReference> entry : unavailable.entrySet()) {
      totalMs += getWorkMs(entry.getValue().run().tasks().get(entry.getKey().getTask()), 0);
    }
    long slotCount = planner.countSlots();
    long queueingMs = slotCount == 0 ? Long.MAX_VALUE : totalMs / slotCount;
    List<AttemptId> losses = new ArrayList<>();
    unavailable.forEach(
        (attempt, bundle) -> {
          long waitedMs = getWaitedMs(attempt, bundle, nowNanos);
          if (waitedMs >= gracePeriodMs
              || (waitedMs >= queueingMs
                  && planner.areHoldersGone(bundle.saved())
                  && isRerunShorter(bundle.run(), attempt.getTask(), waitedMs, wallTimeMs))) {
            losses.add(attempt);
          }
        });
    return losses;
  }

  /** Counts the producer and every started task downstream, all of which may execute again. */
  private static boolean isRerunShorter(RunView run, int producer, long waitedMs, long wallTimeMs) {
    // What a live attempt has done since the loss is not counted, because it may only have waited.
    long lossTimeMs = RunStates.getRunningTimeMs(run.header(), wallTimeMs) - waitedMs;
    Set<Integer> affectedTasks = new HashSet<>(List.of(producer));
    Queue<Integer> remainingTasks = new ArrayDeque<>(affectedTasks);
    long rerunMs = 0;
    while (!remainingTasks.isEmpty()) {
      int task = remainingTasks.remove();
      rerunMs += getWorkMs(run.tasks().get(task), lossTimeMs);
      if (rerunMs > waitedMs || affectedTasks.size() > MAX_AFFECTED_TASK_COUNT) {
        return false;
      }
      List<Integer> successors = new ArrayList<>(run.graph().getTask(task).getReceiversList());
      Arrays.stream(run.graph().getDependents(task)).forEach(successors::add);
      for (int successor : successors) {
        if (TaskStates.hasStarted(run.tasks().get(successor)) && affectedTasks.add(successor)) {
          remainingTasks.add(successor);
        }
      }
    }
    return true;
  }

  /** Returns how long the task's latest attempt took or, if it is live, had taken by then. */
  private static long getWorkMs(TaskState state, long runningTimeMs) {
    AttemptState attempt = TaskStates.getLatestAttempt(state);
    return attempt.hasResult()
        ? attempt.getResult().getElapsedMs() + attempt.getResult().getPhaseTimes().getSaveMs()
        : Math.max(0, runningTimeMs - attempt.getAssignedAtRunningTimeMs());
  }
}
