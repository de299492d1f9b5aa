package dev.freezeframe.coordinator.scheduler;

import dev.freezeframe.coordinator.applier.UncommittedInputs;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.LocalOutputs;
import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.protocol.WorkerId;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntPredicate;

/**
 * Finds the tasks of one run that can start on a machine while their producers are still saving
 * from it. They yield to ready tasks of at least their priority. See {@link UncommittedInputs}.
 */
final class EarlyStarts {
  /** Keeps a search independent of the fan-in and the fan-out. */
  private static final int MAX_EDGE_COUNT = 32;

  private final Run run;
  private final WorkerPool workers;
  private final Map<MachineId, Map<Integer, LocalOutputs>> outputsByMachine = new HashMap<>();

  EarlyStarts(Run run, WorkerPool workers) {
    this.run = run;
    this.workers = workers;
  }

  /** The attempt of {@code outputs} must be assigned. */
  void addOutputs(LocalOutputs outputs) {
    int producer = outputs.getAttempt().getTask();
    MachineId machine = getMachine(run.getTask(producer).getCurrent().getWorker());
    outputsByMachine.computeIfAbsent(machine, _ -> new LinkedHashMap<>()).put(producer, outputs);
    workers.markCapacityIncreased(machine);
  }

  /** Forgets the outputs of the attempt of {@code producer} that has ended on {@code worker}. */
  void removeOutputs(int producer, Incarnation worker) {
    outputsByMachine.computeIfPresent(
        getMachine(worker),
        (_, outputs) -> {
          outputs.remove(producer);
          return outputs.isEmpty() ? null : outputs;
        });
  }

  boolean hasOutputs() {
    return !outputsByMachine.isEmpty();
  }

  /** Returns the most urgent task that passes {@code filter} and can start on {@code worker}. */
  Optional<Integer> findConsumer(WorkerId worker, IntPredicate filter) {
    TaskGraph graph = run.getGraph();
    return getOutputs(worker).keySet().stream()
        .flatMapToInt(
            producer -> Arrays.stream(graph.getDependents(producer)).limit(MAX_EDGE_COUNT))
        .filter(filter)
        .filter(
            task ->
                graph.getDependencyCount(task) <= MAX_EDGE_COUNT
                    && graph.getChannelCycle(task).isEmpty())
        .filter(
            task ->
                workers.canTake(worker, graph.getRequirements(task)) && shouldStart(task, worker))
        .boxed()
        .min(ReadyQueue.createPriorityOrder(graph::getPriority));
  }

  /** Returns the inputs of {@code task} that are being saved from the machine of {@code worker}. */
  List<LocalOutputs> listInputs(int task, WorkerId worker) {
    return run.isReady(task)
        ? List.of()
        : run.getGraph()
            .getDependencies(task)
            .mapToObj(getOutputs(worker)::get)
            .filter(Objects::nonNull)
            .toList();
  }

  /** Fetching other inputs must not take longer than the replication that the task would await. */
  private boolean shouldStart(int task, WorkerId worker) {
    List<LocalOutputs> inputs = listInputs(task, worker);
    return !inputs.isEmpty()
        && UncommittedInputs.canStart(run, task, inputs)
        // The success of the duplicate would supersede the task.
        && inputs.stream()
            .noneMatch(input -> run.getTask(input.getAttempt().getTask()).hasDuplicate())
        // At its hit, the inputs could not be downloaded and a step could not finish the task.
        && !RunStates.hasBreakpoint(run.getHeader(), run.getGraph().getTaskName(task))
        && InputLocality.countRemoteBytes(run, task, workers.getMachine(worker), workers)
            <= inputs.stream()
                .mapToLong(input -> InputLocality.sumFileBytes(input.getEntriesList()))
                .sum();
  }

  private Map<Integer, LocalOutputs> getOutputs(WorkerId worker) {
    return outputsByMachine.getOrDefault(workers.getMachine(worker), Map.of());
  }

  private MachineId getMachine(Incarnation worker) {
    return workers.getMachine(WorkerId.of(worker));
  }
}
