package dev.freezeframe.coordinator.reuse;

import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.AddedInputs;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.EdgePlan;
import dev.freezeframe.protocol.Explanation;
import dev.freezeframe.protocol.PreviousResult;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.Verdict;
import dev.freezeframe.workflow.InvalidWorkflowException;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Reaches the verdicts on the tasks of one run. It may be called concurrently. */
public final class VerdictFinder {
  private final RunFiles files;
  private final DyndepResolver dyndeps;

  public VerdictFinder(RunFiles files) {
    this.files = files;
    this.dyndeps = new DyndepResolver(files);
  }

  /**
   * Returns the verdict on {@code task} in the state that the run's files have been updated to.
   *
   * @throws IOException if a file that extends the graph cannot be read now
   */
  public Verdict reachVerdict(int task) throws IOException {
    RunView run = files.getRun();
    Verdict.Builder verdict =
        Verdict.newBuilder()
            .setAttempt(run.getCurrentAttempt(task))
            .setViewVersion(run.tasks().get(task).getViewVersion());
    EdgePlan edge = run.graph().getTask(task).getEdge();
    try {
      if (edge.hasDyndep()) {
        List<Integer> missing = dyndeps.findMissingDependencies(task, files.createBuildView(task));
        if (!missing.isEmpty()) {
          return verdict
              .setAddedInputs(AddedInputs.newBuilder().addAllDependencies(missing))
              .build();
        }
      }
      TaskState state = run.tasks().get(task);
      boolean checksReads =
          state.getRevalidation().getChecksReads()
              && (state.hasOverride() || edge.getIsSequential());
      if (checksReads && !edge.getIsSequential()) {
        Set<String> observedPaths = UnorderedReads.loadObservedPaths(files, task);
        AddedInputs missing = UnorderedReads.findMissingInputs(run, task, observedPaths);
        if (missing.getDependenciesCount() > 0) {
          return verdict.setAddedInputs(missing).build();
        }
      }
      if (checksReads) {
        verdict.addAllReadPathIds(UnorderedReads.computeReadPathIds(files, task));
      }
      if (edge.hasExpansion()) {
        verdict.addAllAddedTasks(TaskExpander.expandTask(files, task, files.createBuildView(task)));
      }
    } catch (InvalidWorkflowException e) {
      return verdict.setFailureMessage(e.getMessage()).build();
    }
    return verdict.setDecided(decideReuse(task)).build();
  }

  private Explanation.Builder decideReuse(int task) {
    TaskState state = files.getRun().tasks().get(task);
    TaskPlan plan = files.getRun().graph().getTask(task);
    if (TaskStates.isFresh(state)) {
      return Explanation.newBuilder().setDecision(Explanation.Decision.RESTORED);
    }
    if (TaskStates.isStale(state)) {
      return compareResult(
          task, state.getRevalidation().getStale().getResult(), Explanation.Decision.RESTORED);
    }
    return plan.hasPreviousResult() && !state.getRevalidation().getMustExecute()
        ? compareResult(task, TaskStates.getPreviousResult(plan), Explanation.Decision.UP_TO_DATE)
        : Explanation.newBuilder();
  }

  /** The task executes unless a result is known to be valid. */
  private Explanation.Builder compareResult(
      int task, AttemptResult result, Explanation.Decision decisionIfValid) {
    try {
      PreviousResult previous = files.getRun().graph().getTask(task).getPreviousResult();
      if (result.getSkipped() && previous.getSourceTreeOutputsCount() > 0) {
        return Explanation.newBuilder().setReason("its record lacks some of its outputs");
      }
      Optional<String> incompatible =
          files.getRun().graph().getTask(task).getEdge().getIsSequential()
              ? files.findIncompatibleOutput(result, files.createView(task))
              : Optional.empty();
      if (incompatible.isPresent()) {
        return Explanation.newBuilder()
            .setReason("it has written " + incompatible.get() + ", which has another type or mode")
            .setPath(incompatible.get());
      }
      Optional<String> linked = files.findLinkedOutput(result, files.createView(task));
      if (linked.isPresent()) {
        return Explanation.newBuilder()
            .setReason("it has written " + linked.get() + ", which has a new hard link")
            .setPath(linked.get());
      }
      return files
          .findDifference(result, files.createView(task))
          .map(
              difference ->
                  Explanation.newBuilder()
                      .setReason(difference.describe())
                      .setPath(difference.recorded().getPath()))
          .orElse(Explanation.newBuilder().setDecision(decisionIfValid));
    } catch (IOException e) {
      return Explanation.newBuilder()
          .setReason("its earlier result could not be compared: " + e.getMessage());
    }
  }
}
