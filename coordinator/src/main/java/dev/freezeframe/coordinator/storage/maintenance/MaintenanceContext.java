package dev.freezeframe.coordinator.storage.maintenance;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.control.SubmissionRefusals;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.WorkerAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes calls whose futures complete on the maintenance thread, on which all state is kept. */
record MaintenanceContext(
    CoordinatorService coordinator, MaintenancePorts ports, ControlThread thread) {
  private static final Logger LOGGER = LoggerFactory.getLogger(MaintenanceContext.class);

  static final Duration MAX_STEP_WAIT = Duration.ofSeconds(2);

  CompletableFuture<ClusterView> readCluster() {
    return transferResult(coordinator.getCluster());
  }

  /** Returns a view that includes every record that was committed before this call. */
  CompletableFuture<ClusterView> readClusterLinearizably() {
    return transferResult(coordinator.confirmLeadership()).thenCompose(_ -> readCluster());
  }

  /** Returns the runs of {@code headers} that still exist, taking one view at a time. */
  CompletableFuture<List<RunView>> readRuns(List<RunHeader> headers) {
    List<RunView> runs = new ArrayList<>();
    return runAll(
            headers,
            1,
            header ->
                tryRequest(coordinator.getRun(header.getId()))
                    .thenAccept(run -> run.ifPresent(runs::add)))
        .thenApply(_ -> runs);
  }

  CompletableFuture<List<RunView>> takeUnconfirmedRuns() {
    return transferResult(coordinator.takeUnconfirmedRuns());
  }

  /**
   * Completes with {@code step}, or with {@code fallback} after {@link #MAX_STEP_WAIT}. The step
   * then goes on by itself, so that a worker with a stalled disk holds up no pass.
   */
  <T> CompletableFuture<T> limitWait(CompletableFuture<T> step, T fallback) {
    CompletableFuture<T> result = step.copy();
    if (!step.isDone()) {
      thread.schedule(
          MAX_STEP_WAIT,
          () -> {
            if (result.complete(fallback)) {
              detachStep(step);
            }
          });
    }
    return result;
  }

  /** Reports an unexpected failure of a step for which no pass waits. */
  void detachStep(CompletableFuture<?> step) {
    var _ =
        step.whenComplete(
            (_, failure) -> {
              if (failure != null && !(unwrapFailure(failure) instanceof RefusalException)) {
                ports.reportFailure(unwrapFailure(failure));
              }
            });
  }

  /** Returns false after a refusal, which means that state has changed since the plan was made. */
  CompletableFuture<Boolean> tryCommit(LogRecord.Builder record) {
    return tryRequest(coordinator.commitRecord(record.build())).thenApply(Optional::isPresent);
  }

  CompletableFuture<?> releaseWorkers(List<Incarnation> workers) {
    return transferResult(coordinator.releaseWorkers(workers));
  }

  CompletableFuture<?> restrictSubmissions(SubmissionRefusals refusals) {
    return transferResult(coordinator.restrictSubmissions(refusals));
  }

  /** Returns the reply to a call of {@link #ports}, or logs its failure and returns nothing. */
  <T> CompletableFuture<Optional<T>> awaitWorker(
      WorkerAddress worker, String operation, CompletableFuture<T> call) {
    return transferResult(call)
        .thenApply(Optional::of)
        .exceptionally(
            failure -> {
              LOGGER
                  .atInfo()
                  .addKeyValue("worker", worker.getWorker())
                  .log("cannot {}: {}", operation, unwrapFailure(failure).getMessage());
              return Optional.empty();
            });
  }

  /** Applies {@code action} to the items in order, with at most {@code maxPendingCount} pending. */
  static <T> CompletableFuture<?> runAll(
      Collection<T> items, int maxPendingCount, Function<T, CompletableFuture<?>> action) {
    Iterator<T> remaining = items.iterator();
    return CompletableFuture.allOf(
        Stream.generate(CompletableFuture<Boolean>::new)
            .limit(Math.min(maxPendingCount, items.size()))
            .map(done -> runRemaining(remaining, action, done))
            .toArray(CompletableFuture<?>[]::new));
  }

  static Throwable unwrapFailure(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }

  /** Iterates over actions that complete at once, so that neither the stack nor a chain grows. */
  private static <T> CompletableFuture<?> runRemaining(
      Iterator<T> remaining,
      Function<T, CompletableFuture<?>> action,
      CompletableFuture<Boolean> done) {
    while (remaining.hasNext()) {
      CompletableFuture<?> result = completedFuture(remaining.next()).thenCompose(action::apply);
      if (result.state() != Future.State.SUCCESS) {
        var _ =
            result.handle(
                (_, failure) ->
                    failure == null
                        ? runRemaining(remaining, action, done)
                        : done.completeExceptionally(failure));
        return done;
      }
    }
    done.complete(true);
    return done;
  }

  /** Returns nothing after a refusal, but fails if this replica no longer leads. */
  private <T> CompletableFuture<Optional<T>> tryRequest(CompletableFuture<T> request) {
    return transferResult(request)
        .thenApply(Optional::of)
        .exceptionallyCompose(
            failure ->
                unwrapFailure(failure) instanceof RefusalException refusal
                        && refusal.getCode() != RefusalException.Code.NOT_LEADER
                    ? completedFuture(Optional.empty())
                    : CompletableFuture.failedFuture(failure));
  }

  private <T> CompletableFuture<T> transferResult(CompletableFuture<T> future) {
    return future.whenCompleteAsync((_, _) -> {}, thread);
  }
}
