package dev.freezeframe.coordinator.storage;

import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.OutputLocation;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import java.util.List;
import java.util.Map;

/** Reads the state of this replica, which must lead. */
record LeaderOutputCatalog(
    CoordinatorService coordinator,
    String run,
    List<OutputSelection> selections,
    List<AttemptId> attempts)
    implements OutputCatalog {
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
      if (!view.getCurrentAttempt(attempt.getTask()).equals(attempt)) {
        throw new ApiException(
            ErrorCode.CONFLICT,
            "attempt %d of task \"%s\" was superseded during the download"
                .formatted(attempt.getNumber(), view.graph().getTaskName(attempt.getTask())));
      }
    }
  }
}
