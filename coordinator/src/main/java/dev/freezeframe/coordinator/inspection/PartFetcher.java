package dev.freezeframe.coordinator.inspection;

import dev.freezeframe.coordinator.inspection.RunCut.FetchedPart;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.CutPart;
import dev.freezeframe.protocol.CutParts;
import dev.freezeframe.protocol.CutPartsRequest;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.transport.NodeAddress;
import dev.freezeframe.transport.rpc.CutMethods;
import dev.freezeframe.transport.rpc.RpcClient;
import dev.freezeframe.transport.rpc.RpcErrorCode;
import dev.freezeframe.transport.rpc.RpcException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads parts from many workers in parallel, falling back to their backups. */
final class PartFetcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(PartFetcher.class);
  private static final int MAX_CONCURRENT_WORKERS = 128;
  private static final int MAX_CALLS_PER_WORKER = 3;
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  /** How long a reachable worker has before the holders of its backup are asked as well. */
  private static final Duration HEDGE_DELAY = Duration.ofMillis(500);

  private final RpcClient rpc;
  private final WorkerDirectory workers;
  private final Map<Integer, FetchedPart> parts = new ConcurrentHashMap<>();
  private final Semaphore workerPermits = new Semaphore(MAX_CONCURRENT_WORKERS);
  private volatile boolean finished;

  PartFetcher(RpcClient rpc, WorkerDirectory workers) {
    this.rpc = rpc;
    this.workers = workers;
  }

  /**
   * Returns the parts of the assigned {@code tasks} that could be read within {@code timeout}.
   *
   * @param live whether to read current values instead of the cut of the run's epoch
   */
  Map<Integer, FetchedPart> fetchParts(
      RunView run, Collection<Integer> tasks, boolean live, Duration timeout)
      throws InterruptedException {
    Map<WorkerAddress, CutPartsRequest.Builder> requests = groupByWorker(run, tasks);
    CountDownLatch remainingWorkers = new CountDownLatch(requests.size());
    requests.forEach(
        (owner, request) -> {
          if (!live) {
            request.setEpoch(run.header().getEpoch());
          }
          runInBackground(
              () -> fetchWithPermit(owner, request.build()), remainingWorkers::countDown);
        });
    try {
      var _ = remainingWorkers.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
      return Map.copyOf(parts);
    } finally {
      finished = true;
    }
  }

  private Map<WorkerAddress, CutPartsRequest.Builder> groupByWorker(
      RunView run, Collection<Integer> tasks) {
    Map<WorkerAddress, CutPartsRequest.Builder> requests = new HashMap<>();
    for (int task : tasks) {
      TaskState state = run.tasks().get(task);
      if (state.getPhase() == TaskState.Phase.ASSIGNED) {
        workers
            .findAddress(state.getCurrent().getWorker())
            .map(owner -> requests.computeIfAbsent(owner, _ -> CutPartsRequest.newBuilder()))
            .ifPresent(request -> request.addAttempts(run.getCurrentAttempt(task)));
      }
    }
    return requests;
  }

  private void fetchWithPermit(WorkerAddress owner, CutPartsRequest request) {
    workerPermits.acquireUninterruptibly();
    try {
      if (finished) {
        return;
      }
      if (request.hasEpoch()) {
        fetchFromOwnerOrBackup(owner, request);
      } else {
        callWorker(owner, request);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      workerPermits.release();
    }
  }

  private void fetchFromOwnerOrBackup(WorkerAddress owner, CutPartsRequest request)
      throws InterruptedException {
    Semaphore completedCalls = new Semaphore(0);
    runInBackground(() -> callWorker(owner, request), completedCalls::release);
    long hedgeNanos = workers.isReachable(owner) ? HEDGE_DELAY.toNanos() : 0;
    int pendingCallCount = completedCalls.tryAcquire(hedgeNanos, TimeUnit.NANOSECONDS) ? 0 : 1;
    if (finished || isAnswered(request)) {
      return;
    }
    for (WorkerAddress peer : workers.findBackupCandidates(owner)) {
      runInBackground(() -> callWorker(peer, request), completedCalls::release);
      pendingCallCount++;
    }
    for (; pendingCallCount > 0 && !isAnswered(request); pendingCallCount--) {
      completedCalls.acquire();
    }
  }

  private boolean isAnswered(CutPartsRequest request) {
    return request.getAttemptsList().stream()
        .allMatch(attempt -> parts.containsKey(attempt.getTask()));
  }

  private void callWorker(WorkerAddress worker, CutPartsRequest request) {
    try {
      CutParts response = requestParts(worker, request);
      for (CutPart part : response.getPartsList()) {
        parts.putIfAbsent(part.getAttempt().getTask(), new FetchedPart(part, worker));
      }
    } catch (RpcException e) {
      LOGGER.debug("cannot read cut parts from {}: {}", worker.getWorker(), e.getMessage());
    }
  }

  /** A pooled connection can still fail because of a partition that has just healed. */
  private CutParts requestParts(WorkerAddress worker, CutPartsRequest request) throws RpcException {
    for (int callCount = 1; ; callCount++) {
      try {
        return rpc.call(NodeAddress.of(worker), CutMethods.GET_PARTS, request, CALL_TIMEOUT);
      } catch (RpcException e) {
        if (e.getCode() != RpcErrorCode.UNAVAILABLE
            || !workers.isReachable(worker)
            || callCount == MAX_CALLS_PER_WORKER) {
          throw e;
        }
      }
    }
  }

  private static void runInBackground(Runnable action, Runnable onCompleted) {
    Thread.startVirtualThread(
        () -> {
          try {
            action.run();
          } finally {
            onCompleted.run();
          }
        });
  }
}
