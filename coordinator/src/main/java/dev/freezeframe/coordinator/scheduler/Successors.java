package dev.freezeframe.coordinator.scheduler;

import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.protocol.TaskState;
import java.util.OptionalInt;

/**
 * Finds the next task of a chain, whose assignment can share the commit of its producer's success.
 * The replicas refuse that assignment if they have refused the success.
 */
final class Successors {
  /** Keeps a search independent of the fan-in. */
  private static final int MAX_DEPENDENCY_COUNT = 32;

  private Successors() {}

  /**
   * Returns the only dependent of {@code producer}, if the producer's success will make it ready
   * and {@code machine} has its other large inputs.
   */
  static OptionalInt findSuccessor(Run run, int producer, MachineId machine, WorkerPool workers) {
    TaskGraph graph = run.getGraph();
    // Write conflicts can undo the success of a Ninja edge, and receivers may have to be deferred.
    if (!RunStates.isRunning(run.getHeader())
        || graph.hasSharedWorkspace()
        || graph.hasChannels()
        || graph.getDependentCount(producer) != 1) {
      return OptionalInt.empty();
    }
    int task = graph.getDependents(producer)[0];
    TaskState state = run.getTask(task);
    boolean isSuccessor =
        state.getPhase() == TaskState.Phase.PENDING
            && state.getEarlierCount() == 0
            && !state.hasRevalidation()
            // If the success is refused, the assignment can turn into an early start.
            && !RunStates.hasBreakpoint(run.getHeader(), graph.getTaskName(task))
            && graph.getDependencyCount(task) <= MAX_DEPENDENCY_COUNT
            && graph
                .getDependencies(task)
                .allMatch(
                    dependency ->
                        dependency == producer
                            || run.getTask(dependency).getPhase() == TaskState.Phase.SUCCEEDED)
            && InputLocality.countRemoteBytes(run, task, machine, workers)
                < InputLocality.MIN_LOCAL_BYTES;
    return isSuccessor ? OptionalInt.of(task) : OptionalInt.empty();
  }
}
