package dev.freezeframe.coordinator.storage;

import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.storage.LogPage;
import dev.freezeframe.artifact.transfer.StorageClient;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.coordinator.storage.maintenance.BundleReference;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.TaskLogPage;
import dev.freezeframe.protocol.TaskLogRequest;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerAddress;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** Reads an attempt's log from one of its holders. */
final class LogService {
  private final CoordinatorService coordinator;
  private final StorageClient client;

  LogService(CoordinatorService coordinator, StorageClient client) {
    this.coordinator = coordinator;
    this.client = client;
  }

  LogPage readPage(RunView run, String taskName, OptionalLong attemptNumber, long offsetBytes)
      throws InterruptedException {
    int task = run.graph().getTaskIndex(taskName);
    TaskState state = run.tasks().get(task);
    AttemptState attempt =
        attemptNumber.isPresent()
            ? findAttempt(state, attemptNumber.getAsLong(), taskName)
            : LogLocation.getDefaultAttempt(run, state);
    Optional<LogLocation> location = LogLocation.findLog(run, task, attempt);
    TaskLogPage page =
        location.isPresent()
            ? fetchPage(
                location.get().request().toBuilder().setOffsetBytes(offsetBytes).build(),
                location.get().holders(),
                taskName)
            : TaskLogPage.getDefaultInstance();
    long nextOffset = page.getOffsetBytes() + page.getData().size();
    // The state was read before the page, so nothing can have been appended after an end seen here.
    boolean complete = hasEnded(run, state, attempt) && nextOffset == page.getSizeBytes();
    return new LogPage(
        attempt.getNumber(),
        page.getOffsetBytes(),
        nextOffset,
        page.getSizeBytes(),
        complete,
        Base64.getEncoder().encodeToString(page.getData().toByteArray()));
  }

  private TaskLogPage fetchPage(TaskLogRequest request, List<Incarnation> holders, String taskName)
      throws InterruptedException {
    List<WorkerAddress> addresses =
        Holders.resolveAddresses(holders, Futures.await(coordinator.getWorkers()));
    return Holders.callAnyHolder(
        client,
        addresses,
        "the log of task \"" + taskName + "\"",
        holder -> client.readLog(holder, request));
  }

  private static AttemptState findAttempt(TaskState state, long number, String taskName) {
    List<AttemptState> attempts = BundleReference.listAttempts(state);
    return attempts.stream()
        .filter(attempt -> attempt.getNumber() == number)
        .findFirst()
        .orElseThrow(
            () ->
                new ApiException(
                    ErrorCode.NOT_FOUND,
                    "task \"%s\" has no log of attempt %d; its recorded attempts are %s"
                        .formatted(
                            taskName,
                            number,
                            attempts.stream().map(AttemptState::getNumber).toList())));
  }

  private static boolean hasEnded(RunView run, TaskState state, AttemptState attempt) {
    if (attempt.hasResult()) {
      return true;
    }
    return !TaskStates.isUnreaped(state, attempt.getNumber())
        && (attempt.getNumber() < state.getCurrent().getNumber()
            || RunStates.isFinished(run.header()));
  }
}
