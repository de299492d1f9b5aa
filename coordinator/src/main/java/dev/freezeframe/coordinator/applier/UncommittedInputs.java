package dev.freezeframe.coordinator.applier;

import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.LocalOutputs;
import dev.freezeframe.protocol.TaskState;
import java.util.Arrays;
import java.util.List;

/**
 * The inputs of attempts that have started before their producers' outputs were saved. Such an
 * attempt finishes only after each producer has succeeded with exactly the outputs that it read.
 */
public final class UncommittedInputs {
  private UncommittedInputs() {}

  /** Returns whether {@code task} may start with {@code inputs} in place of saved outputs. */
  public static boolean canStart(Run run, int task, List<LocalOutputs> inputs) {
    if (inputs.isEmpty()) {
      return run.isReady(task);
    }
    TaskState state = run.getTask(task);
    return state.getPhase() == TaskState.Phase.PENDING
        && !TaskStates.hasUnreapedAttempt(state)
        && !state.hasRevalidation()
        && inputs.stream().allMatch(input -> mayRead(run, task, input.getAttempt()))
        && run.getGraph()
            .getDependencies(task)
            .allMatch(
                dependency ->
                    run.getTask(dependency).getPhase() == TaskState.Phase.SUCCEEDED
                        || inputs.stream()
                            .anyMatch(input -> input.getAttempt().getTask() == dependency));
  }

  /** The success of a Ninja edge can still be undone by a write conflict. */
  private static boolean mayRead(Run run, int task, AttemptId producer) {
    TaskGraph graph = run.getGraph();
    return !graph.hasSharedWorkspace()
        && run.isCurrent(producer, TaskState.Phase.ASSIGNED)
        && !TaskStates.isSuspended(run.getTask(producer.getTask()))
        && Arrays.stream(graph.getOrderedDependents(producer.getTask()))
            .noneMatch(ordered -> ordered == task);
  }

  /**
   * Returns {@code inputs} without those whose producer has succeeded since they were proposed. The
   * attempt reads the saved outputs of those.
   */
  static List<LocalOutputs> removeCommitted(Run run, List<LocalOutputs> inputs) {
    return inputs.isEmpty()
        ? inputs
        : inputs.stream()
            .filter(input -> !run.isCurrent(input.getAttempt(), TaskState.Phase.SUCCEEDED))
            .toList();
  }

  /**
   * Confirms the inputs that came from {@code producer}, which has finished, or supersedes their
   * readers.
   */
  static void resolveConsumers(Run run, int producer, ClusterState cluster) {
    TaskState state = run.getTask(producer);
    List<FileEntry> savedEntries =
        state.getCurrent().getResult().getSaved().getBundle().getEntriesList();
    for (int consumer : run.getGraph().getDependents(producer)) {
      if (!run.hasUncommittedInputs(consumer)) {
        continue;
      }
      List<LocalOutputs> inputs = run.getTask(consumer).getCurrent().getUncommittedInputsList();
      for (LocalOutputs input : inputs) {
        if (input.getAttempt().getTask() != producer) {
          continue;
        }
        // A repeated save reads the files again, and exec may have changed them in between.
        if (state.getPhase() == TaskState.Phase.SUCCEEDED
            && input.getEntriesList().equals(savedEntries)) {
          run.updateAttempt(
              consumer, attempt -> attempt.removeUncommittedInputs(inputs.indexOf(input)));
        } else {
          Supersession.supersedeWithConsumers(
              run, List.of(consumer), AttemptState.SupersessionCause.INPUTS_CHANGED, cluster);
        }
      }
    }
  }
}
