package dev.freezeframe.coordinator.reuse;

import dev.freezeframe.action.Difference;
import dev.freezeframe.action.FileView;
import dev.freezeframe.artifact.store.ParallelTasks;
import dev.freezeframe.coordinator.reuse.HostComparer.HostAnswer;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.Explanation;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.Verdict;
import dev.freezeframe.protocol.WorkerAddress;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Completes the verdicts that keep a task's own earlier result, for which {@link VerdictFinder} has
 * compared only the task's view.
 */
record HostRevalidator(RunFiles files, HostComparer hostComparer) {
  /** A verdict that keeps a result, and that result's observations of host files. */
  private record PendingVerdict(Verdict verdict, List<Observation> observations) {}

  /** Returns {@code verdicts} in their order, with an execution wherever a host file differs. */
  List<Verdict> reviseVerdicts(Collection<Verdict> verdicts) throws InterruptedException {
    Map<Verdict, Explanation.Builder> executions = new ConcurrentHashMap<>();
    Map<Requirements, Queue<PendingVerdict>> groups = new ConcurrentHashMap<>();
    ParallelTasks.runAll(
        verdicts.stream().filter(this::keepsEarlierResult).toList(),
        RevalidationService.MAX_CONCURRENT_TASKS,
        verdict -> {
          int task = verdict.getAttempt().getTask();
          try {
            List<Observation> observations = listHostObservations(verdict);
            if (!observations.isEmpty()) {
              groups
                  .computeIfAbsent(
                      files.getRun().graph().getTask(task).getRequirements(),
                      _ -> new ConcurrentLinkedQueue<>())
                  .add(new PendingVerdict(verdict, observations));
            }
          } catch (IOException e) {
            executions.put(verdict, explainUnknownAnswer(String.valueOf(e.getMessage())));
          }
        });
    for (Map.Entry<Requirements, Queue<PendingVerdict>> group : groups.entrySet()) {
      Map<WorkerAddress, HostAnswer> answers =
          hostComparer.askHosts(
              group.getKey(),
              HostComparer.getToolchain(files.getRun(), group.getKey()),
              group.getValue().stream()
                  .flatMap(pending -> pending.observations().stream())
                  .distinct()
                  .toList());
      for (PendingVerdict pending : group.getValue()) {
        findDifference(pending.observations(), answers)
            .ifPresent(explanation -> executions.put(pending.verdict(), explanation));
      }
    }
    return verdicts.stream()
        .map(
            verdict ->
                executions.containsKey(verdict)
                    ? verdict.toBuilder().setDecided(executions.get(verdict)).build()
                    : verdict)
        .toList();
  }

  private boolean keepsEarlierResult(Verdict verdict) {
    TaskState state = files.getRun().tasks().get(verdict.getAttempt().getTask());
    // A result that has only outlived a source is as new as a fresh one.
    if (TaskStates.isFresh(state)
        || (state.getRevalidation().getChecksReads()
            && state.getRevalidation().getStale().getReplacedSourcesCount() > 0)) {
      return false;
    }
    return verdict.getDecided().getDecision() == Explanation.Decision.RESTORED
        || verdict.getDecided().getDecision() == Explanation.Decision.UP_TO_DATE;
  }

  private List<Observation> listHostObservations(Verdict verdict) throws IOException {
    RunView run = files.getRun();
    int task = verdict.getAttempt().getTask();
    TaskPlan plan = run.graph().getTask(task);
    if (!run.graph().hasSharedWorkspace() && !plan.getCacheable()) {
      return List.of();
    }
    AttemptResult result =
        verdict.getDecided().getDecision() == Explanation.Decision.RESTORED
            ? run.tasks().get(task).getRevalidation().getStale().getResult()
            : TaskStates.getPreviousResult(plan);
    FileView view =
        run.graph().hasSharedWorkspace() ? files.createSourceView() : files.createView(task);
    return files.loadObservations(result).stream()
        .filter(observation -> !view.covers(observation.getPath()))
        .toList();
  }

  private static Optional<Explanation.Builder> findDifference(
      List<Observation> observations, Map<WorkerAddress, HostAnswer> answers) {
    if (answers.isEmpty()) {
      return Optional.of(explainUnknownAnswer("no worker that could run it has answered"));
    }
    for (Map.Entry<WorkerAddress, HostAnswer> answer : answers.entrySet()) {
      for (Observation recorded : observations) {
        Observation actual = answer.getValue().differences().get(recorded);
        if (actual != null) {
          String change = new Difference(recorded, actual).describe();
          return Optional.of(
              Explanation.newBuilder()
                  .setReason(change + " on worker " + answer.getKey().getWorker())
                  .setPath(recorded.getPath()));
        }
      }
    }
    return Optional.empty();
  }

  private static Explanation.Builder explainUnknownAnswer(String cause) {
    return Explanation.newBuilder().setReason("its earlier result could not be compared: " + cause);
  }
}
