package dev.freezeframe.coordinator.storage;

import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.OutputLocation;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Reads the state of this replica, which must lead.
 *
 * @param failedTasks the tasks among {@code attempts} that have failed; the others have succeeded
 */
record LeaderOutputCatalog(
    CoordinatorService coordinator,
    String run,
    List<OutputSelection> selections,
    List<AttemptId> attempts,
    Set<Integer> failedTasks)
    implements OutputCatalog {
  LeaderOutputCatalog(
      CoordinatorService coordinator,
      String run,
      List<OutputSelection> selections,
      List<AttemptId> attempts) {
    this(coordinator, run, selections, attempts, Set.of());
  }

  @Override
  public List<OutputLocation> locateOutputs() throws InterruptedException {
    Map<WorkerId, WorkerState> workers = Futures.await(coordinator.getWorkers());
    return selections.stream()
        .map(
            selection ->
                OutputLocation.newBuilder()
                    .setOutput(selection.output())
                    .setPath(selection.path())
                    .addAllHolders(Holders.resolveAddresses(selection.holders(), workers))
                    .build())
        .toList();
  }

  @Override
  public void checkAttemptsCurrent() throws InterruptedException {
    Futures.await(coordinator.confirmLeadership());
    RunView view = Futures.await(coordinator.getRun(run));
    for (AttemptId attempt : attempts) {
      // A task whose result has become stale keeps its attempt number.
      TaskState.Phase expectedPhase =
          failedTasks.contains(attempt.getTask())
              ? TaskState.Phase.FAILED
              : TaskState.Phase.SUCCEEDED;
      if (!view.getCurrentAttempt(attempt.getTask()).equals(attempt)
          || view.tasks().get(attempt.getTask()).getPhase() != expectedPhase) {
        throw new ApiException(
            ErrorCode.CONFLICT,
            "attempt %d of task \"%s\" was superseded during the download"
                .formatted(attempt.getNumber(), view.graph().getTaskName(attempt.getTask())));
      }
    }
  }
}
