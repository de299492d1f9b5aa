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
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.TaskLogPage;
import dev.freezeframe.protocol.TaskLogRequest;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.Termination;
import dev.freezeframe.protocol.WorkerAddress;
import java.util.Base64;
import java.util.List;
import java.util.OptionalLong;

/** Reads an attempt's log from the holders of its result or, if it has none, from its worker. */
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
            : getDefaultAttempt(run, state);
    TaskLogRequest.Builder request =
        TaskLogRequest.newBuilder()
            .setAttempt(
                Identifiers.createAttemptId(run.header().getId(), task, attempt.getNumber()))
            .setOffsetBytes(offsetBytes);
    TaskLogPage page = TaskLogPage.getDefaultInstance();
    if (attempt.getResult().hasLog()) {
      page =
          fetchPage(
              request.setSaved(attempt.getResult().getLog()).build(),
              attempt.getResult().getSaved().getHoldersList(),
              taskName);
    } else if (attempt.getArchivedLog().getBundle().getBlobsCount() > 0) {
      page =
          fetchPage(
              request.setSaved(attempt.getArchivedLog().getBundle().getBlobs(0)).build(),
              attempt.getArchivedLog().getHoldersList(),
              taskName);
    } else if (attempt.hasWorker()
        && (!attempt.hasResult()
            || attempt.getResult().getTermination().getCause() == Termination.Cause.LOST)) {
      page =
          fetchPage(
              request.setWriter(attempt.getWorker()).build(),
              List.of(attempt.getWorker()),
              taskName);
    }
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

  /** The end of a run supersedes its live attempts, and their successors never start. */
  private static AttemptState getDefaultAttempt(RunView run, TaskState state) {
    boolean abandoned =
        RunStates.isFinished(run.header())
            && !TaskStates.hasStarted(state)
            && state.getEarlierCount() > 0;
    return abandoned ? state.getEarlierList().getLast() : TaskStates.getLatestAttempt(state);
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
    boolean unreaped =
        state.hasUnreaped() && state.getUnreaped().getNumber() == attempt.getNumber();
    return !unreaped
        && (attempt.getNumber() < state.getCurrent().getNumber()
            || RunStates.isFinished(run.header()));
  }
}
