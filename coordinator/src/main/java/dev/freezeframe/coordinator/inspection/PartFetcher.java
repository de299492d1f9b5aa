package dev.freezeframe.coordinator.inspection;

import dev.freezeframe.coordinator.inspection.RunCut.FetchedPart;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.CutPart;
import dev.freezeframe.protocol.CutParts;
import dev.freezeframe.protocol.CutPartsRequest;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.transport.NodeAddress;
import dev.freezeframe.transport.rpc.CutMethods;
import dev.freezeframe.transport.rpc.RpcClient;
import dev.freezeframe.transport.rpc.RpcException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads parts from many workers in parallel, falling back to the leader's copies and then to the
 * backups. Counters come from the leader's copies first, since only processes are not among those.
 */
final class PartFetcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(PartFetcher.class);
  private static final int MAX_CONCURRENT_WORKERS = 128;
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  /** How long a reachable worker has before the holders of its backup are asked as well. */
  private static final Duration HEDGE_DELAY = Duration.ofMillis(500);

  /** Whether parts include their variables, which can have 16 MiB each. */
  enum Detail {
    COUNTERS,
    VARIABLES
  }

  private final RpcClient rpc;
  private final RunView run;
  private final LeaderCopies copies;
  private final Detail detail;
  private final WorkerDirectory workers;
  private final Map<Integer, FetchedPart> parts = new ConcurrentHashMap<>();
  private final Set<WorkerAddress> failedWorkers = ConcurrentHashMap.newKeySet();
  private final Semaphore workerPermits = new Semaphore(MAX_CONCURRENT_WORKERS);
  private final Set<WorkerAddress> answeredWorkers = ConcurrentHashMap.newKeySet();
  private volatile boolean finished;

  PartFetcher(RpcClient rpc, WorkerDirectory workers, RunCut table, Detail detail) {
    this.run = table.run();
    this.copies = table.copies();
    this.rpc = rpc;
    this.detail = detail;
    this.workers = workers;
  }

  /**
   * Returns the parts of the assigned {@code tasks} that could be read within {@code timeout}.
   *
   * @param live whether to read current values instead of the cut of the run's epoch
   */
  Map<Integer, FetchedPart> fetchParts(Collection<Integer> tasks, boolean live, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    if (!live) {
      tasks.stream()
          .filter(task -> detail == Detail.COUNTERS || !isOwnerReachable(task))
          .forEach(this::addLeaderCopy);
    }
    Map<WorkerAddress, CutPartsRequest.Builder> requests = groupByWorker(tasks);
    CountDownLatch remainingWorkers = new CountDownLatch(requests.size());
    requests.forEach(
        (owner, request) -> {
          request.setOmitsVariables(detail == Detail.COUNTERS);
          if (!live) {
            request.setEpoch(run.header().getEpoch());
          }
          runInBackground(
              () -> fetchWithPermit(owner, request.build()), remainingWorkers::countDown);
        });
    try {
      if (remainingWorkers.await(timeout.toNanos(), TimeUnit.NANOSECONDS) && !live) {
        searchAllWorkers(tasks, deadlineNanos);
      }
      return Map.copyOf(parts);
    } finally {
      finished = true;
    }
  }

  /**
   * Asks every reachable worker for the parts of lost owners. Drains, outages and joins can put any
   * number of workers between an owner and the holder of its backup on the ring.
   */
  private void searchAllWorkers(Collection<Integer> tasks, long deadlineNanos)
      throws InterruptedException {
    CutPartsRequest.Builder builder =
        CutPartsRequest.newBuilder()
            .setEpoch(run.header().getEpoch())
            .setOmitsVariables(detail == Detail.COUNTERS);
    for (int task : tasks) {
      TaskState state = run.tasks().get(task);
      if (state.getPhase() == TaskState.Phase.ASSIGNED
          && !parts.containsKey(task)
          && !isAnsweredByOwner(state.getCurrent().getWorker())) {
        addAttempt(builder, task);
      }
    }
    CutPartsRequest request = builder.build();
    List<WorkerAddress> candidates =
        request.getAttemptsCount() == 0 ? List.of() : workers.listReachableWorkers();
    Semaphore completedCalls = new Semaphore(0);
    for (WorkerAddress worker : candidates) {
      runInBackground(() -> searchWorker(worker, request), completedCalls::release);
    }
    int pendingCallCount = candidates.size();
    while (pendingCallCount > 0
        && !isAnswered(request)
        && completedCalls.tryAcquire(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
      pendingCallCount--;
    }
  }

  private boolean isAnsweredByOwner(Incarnation owner) {
    return workers.isCurrent(owner)
        && workers.findAddress(owner).filter(answeredWorkers::contains).isPresent();
  }

  private void searchWorker(WorkerAddress worker, CutPartsRequest request) {
    workerPermits.acquireUninterruptibly();
    try {
      if (!finished && !failedWorkers.contains(worker)) {
        callWorker(worker, request);
      }
    } finally {
      workerPermits.release();
    }
  }

  private Map<WorkerAddress, CutPartsRequest.Builder> groupByWorker(Collection<Integer> tasks) {
    Map<WorkerAddress, CutPartsRequest.Builder> requests = new HashMap<>();
    for (int task : tasks) {
      TaskState state = run.tasks().get(task);
      if (state.getPhase() == TaskState.Phase.ASSIGNED && !parts.containsKey(task)) {
        workers
            .findAddress(state.getCurrent().getWorker())
            .map(owner -> requests.computeIfAbsent(owner, _ -> CutPartsRequest.newBuilder()))
            .ifPresent(request -> addAttempt(request, task));
      }
    }
    return requests;
  }

  private boolean isOwnerReachable(int task) {
    Incarnation owner = run.tasks().get(task).getCurrent().getWorker();
    return workers.isCurrent(owner)
        && workers.findAddress(owner).filter(workers::isReachable).isPresent();
  }

  private void addLeaderCopy(int task) {
    copies
        .findPart(task, detail)
        .ifPresent(part -> parts.putIfAbsent(task, new FetchedPart(part, Optional.empty())));
  }

  private void addAttempt(CutPartsRequest.Builder request, int task) {
    request
        .putMinEpochs(task, copies.getValidity().getMinEpoch(task))
        .addAttempts(run.getCurrentAttempt(task))
        .putOwnerNonces(task, run.tasks().get(task).getCurrent().getWorker().getNonce());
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
    if (pendingCallCount == 0) {
      addLeaderCopies(request);
    }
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
    addLeaderCopies(request);
  }

  private void addLeaderCopies(CutPartsRequest request) {
    request.getAttemptsList().stream()
        .map(AttemptId::getTask)
        .filter(task -> !parts.containsKey(task))
        .forEach(this::addLeaderCopy);
  }

  private boolean isAnswered(CutPartsRequest request) {
    return request.getAttemptsList().stream()
        .allMatch(attempt -> parts.containsKey(attempt.getTask()));
  }

  private void callWorker(WorkerAddress worker, CutPartsRequest request) {
    try {
      CutPartsRequest.Builder remaining = request.toBuilder();
      while (remaining.getAttemptsCount() > 0 && !finished) {
        CutParts response = requestParts(worker, remaining.build());
        for (CutPart part : response.getPartsList()) {
          parts.putIfAbsent(
              part.getAttempt().getTask(), new FetchedPart(part, Optional.of(worker)));
        }
        remaining.clearAttempts();
        response.getRemainingAttemptsList().stream()
            .filter(attempt -> !parts.containsKey(attempt.getTask()))
            .forEach(remaining::addAttempts);
      }
      answeredWorkers.add(worker);
    } catch (RpcException e) {
      failedWorkers.add(worker);
      LOGGER.debug("cannot read cut parts from {}: {}", worker.getWorker(), e.getMessage());
    }
  }

  private CutParts requestParts(WorkerAddress worker, CutPartsRequest request) throws RpcException {
    for (int callCount = 1; ; callCount++) {
      try {
        return rpc.call(NodeAddress.of(worker), CutMethods.GET_PARTS, request, CALL_TIMEOUT);
      } catch (RpcException e) {
        if (!workers.shouldRetryRead(worker, e, callCount)) {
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
