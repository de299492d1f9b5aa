package dev.freezeframe.coordinator.reuse;

import com.google.protobuf.ByteString;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.Explanation;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.Verdict;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * Remembers which task last missed the cache for each action, so that an identical task of another
 * run can wait for its result. It is only a hint: that result is tested like any other.
 * Thread-safe.
 */
public final class InFlightActions {
  /** Exceeds the slots of a farm. The oldest entries are evicted. */
  private static final int MAX_ACTION_COUNT = 100_000;

  /** Two links of different objects have the same key, and must not wait for each other. */
  record Action(ByteString key, int artifactInputsHash) {
    static Action of(RunView run, int task) {
      int artifactInputsHash =
          run.graph().getTask(task).getDependenciesList().stream()
              .map(dependency -> run.tasks().get(dependency).getCurrent().getResult().getSaved())
              .flatMap(saved -> saved.getBundle().getEntriesList().stream())
              .mapToInt(entry -> Objects.hash(entry.getFile(), entry.getDirectory()))
              .sum();
      return new Action(CacheKeys.computeKey(run.graph(), task), artifactInputsHash);
    }
  }

  private final SequencedMap<Action, AttemptId> executionsByAction = new LinkedHashMap<>();

  /**
   * Returns the actions of {@code lookups}, by task. Their executions that have ended are removed,
   * and indexed without waiting for the next scan.
   */
  Map<Integer, Action> prepareLookups(
      RunView run, List<CacheLookup> lookups, CachePorts ports, CacheIndexer indexer)
      throws InterruptedException {
    Map<Integer, Action> actionsByTask = new HashMap<>();
    Map<String, Optional<RunView>> viewsByRun = new HashMap<>();
    for (CacheLookup lookup : lookups) {
      Action action = Action.of(run, lookup.getTask());
      actionsByTask.put(lookup.getTask(), action);
      Optional<AttemptId> execution = findExecution(action);
      if (execution.isPresent()) {
        int task = execution.get().getTask();
        Optional<RunView> view = viewsByRun.get(execution.get().getRun());
        if (view == null) {
          view = ports.findRun(execution.get().getRun());
          viewsByRun.put(execution.get().getRun(), view);
        }
        view = view.filter(source -> source.graph().hasTask(task));
        if (view.filter(source -> isInFlight(source, task)).isEmpty()) {
          view.ifPresent(source -> indexer.indexTask(source, task));
          removeExecution(action, execution.get());
        }
      }
    }
    return actionsByTask;
  }

  /**
   * Returns {@code verdict} with the other run's execution that it may wait for. A miss without one
   * becomes the execution of its action.
   */
  synchronized Verdict registerMiss(Verdict verdict, Map<Integer, Action> actionsByTask) {
    Action action = actionsByTask.get(verdict.getAttempt().getTask());
    if (action == null
        || verdict.getDecided().getIsProbe()
        || verdict.getDecided().getDecision() != Explanation.Decision.EXECUTED) {
      return verdict;
    }
    AttemptId execution = executionsByAction.putIfAbsent(action, verdict.getAttempt());
    if (executionsByAction.size() > MAX_ACTION_COUNT) {
      executionsByAction.pollFirstEntry();
    }
    return execution == null || execution.getRun().equals(verdict.getAttempt().getRun())
        ? verdict
        : verdict.toBuilder().setIdenticalAttempt(execution).build();
  }

  private static boolean isInFlight(RunView run, int task) {
    TaskState.Phase phase = run.tasks().get(task).getPhase();
    return RunStates.isRunning(run.header())
        && (phase == TaskState.Phase.PENDING || phase == TaskState.Phase.ASSIGNED);
  }

  private synchronized Optional<AttemptId> findExecution(Action action) {
    return Optional.ofNullable(executionsByAction.get(action));
  }

  private synchronized void removeExecution(Action action, AttemptId execution) {
    executionsByAction.remove(action, execution);
  }
}
