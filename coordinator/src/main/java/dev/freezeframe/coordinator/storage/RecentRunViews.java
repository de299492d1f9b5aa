package dev.freezeframe.coordinator.storage;

import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Shares one read of a run among the attempts that were assigned together, which would otherwise
 * each visit the control thread. Thread-safe.
 */
final class RecentRunViews {
  private static final Executor EXPIRY =
      CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);

  /** A run and the registered workers. */
  record Views(RunView run, Map<WorkerId, WorkerState> workers) {}

  private final CoordinatorService coordinator;
  private final Map<String, CompletableFuture<Views>> readsByRun = new ConcurrentHashMap<>();

  RecentRunViews(CoordinatorService coordinator) {
    this.coordinator = coordinator;
  }

  /** Returns recent views that satisfy {@code isSufficient}, or else ones read during this call. */
  Views getViews(String run, Predicate<RunView> isSufficient) throws InterruptedException {
    CompletableFuture<Views> read = readsByRun.computeIfAbsent(run, this::startRead);
    Views views = Futures.await(read);
    if (isSufficient.test(views.run())) {
      return views;
    }
    readsByRun.remove(run, read);
    return Futures.await(readsByRun.computeIfAbsent(run, this::startRead));
  }

  private CompletableFuture<Views> startRead(String run) {
    // Combined asynchronously, so that the control thread does not wake each waiting thread.
    CompletableFuture<Views> read =
        coordinator
            .getRun(run)
            .thenCombineAsync(coordinator.getWorkers(), Views::new, Thread::startVirtualThread);
    EXPIRY.execute(() -> readsByRun.remove(run, read));
    return read;
  }
}
