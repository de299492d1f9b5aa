package dev.freezeframe.coordinator.storage;

import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.protocol.EarlierOutputs;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Finds the workers that hold a task's outputs from an earlier run of the same workflow. The result
 * is only a hint, so it may be outdated. Thread-safe.
 */
final class EarlierOutputFinder {
  private static final Executor EXPIRY = CompletableFuture.delayedExecutor(10, TimeUnit.SECONDS);

  /** Includes the run that asks. */
  private static final int MAX_RUN_COUNT = 4;

  /** Bounds the size of a specification. */
  private static final int MAX_ENTRY_COUNT = 64;

  /** Up to this size of a cluster, each worker can stay connected to all others. */
  private static final int MAX_CONNECTED_WORKER_COUNT = 48;

  // Smaller outputs cost less to send than two pins, or than two handshakes.
  private static final long MIN_BYTES_IF_CONNECTED = 4 << 10;
  private static final long MIN_BYTES = 1 << 20;

  private final CoordinatorService coordinator;
  private final Map<String, CompletableFuture<List<RunView>>> readsByRun =
      new ConcurrentHashMap<>();

  EarlierOutputFinder(CoordinatorService coordinator) {
    this.coordinator = coordinator;
  }

  /** Ninja edges are omitted, because the cache reuses their results. */
  Optional<EarlierOutputs> findOutputs(RunView run, int task, Map<WorkerId, WorkerState> workers)
      throws InterruptedException {
    if (run.graph().hasSharedWorkspace() || run.graph().getTask(task).getOutputsCount() == 0) {
      return Optional.empty();
    }
    String taskName = run.graph().getTaskName(task);
    return Futures.await(
            readsByRun.computeIfAbsent(
                run.header().getId(),
                id -> startRead(id, run.graph().getPlan().getSettings().getName())))
        .stream()
        .filter(earlier -> earlier.graph().hasTask(taskName))
        .map(earlier -> earlier.tasks().get(earlier.graph().getTaskIndex(taskName)))
        .filter(state -> state.getPhase() == TaskState.Phase.SUCCEEDED)
        .findFirst()
        .flatMap(state -> describeOutputs(state.getCurrent().getResult().getSaved(), workers));
  }

  private CompletableFuture<List<RunView>> startRead(String runId, String workflowName) {
    EXPIRY.execute(() -> readsByRun.remove(runId));
    // Continued asynchronously, so that the control thread does not wake each waiting thread.
    return coordinator
        .findLatestRuns(
            graph -> graph.getPlan().getSettings().getName().equals(workflowName), MAX_RUN_COUNT)
        .exceptionally(_ -> List.of())
        .thenApplyAsync(
            runs -> runs.stream().filter(run -> !run.header().getId().equals(runId)).toList(),
            Thread::startVirtualThread);
  }

  private static Optional<EarlierOutputs> describeOutputs(
      SavedBundle saved, Map<WorkerId, WorkerState> workers) {
    List<WorkerAddress> holders =
        saved.getHoldersList().stream()
            .flatMap(holder -> Optional.ofNullable(workers.get(WorkerId.of(holder))).stream())
            .filter(worker -> !worker.getFenced())
            .map(worker -> worker.getRegistration().getAddress())
            .limit(2)
            .toList();
    if (holders.stream().map(WorkerAddress::getMachine).distinct().count() < 2) {
      return Optional.empty();
    }
    EarlierOutputs.Builder outputs =
        EarlierOutputs.newBuilder()
            .addAllHolders(holders)
            .setMinBytes(
                workers.size() <= MAX_CONNECTED_WORKER_COUNT ? MIN_BYTES_IF_CONNECTED : MIN_BYTES);
    List<FileEntry> entries = saved.getBundle().getEntriesList();
    if (entries.size() <= MAX_ENTRY_COUNT && entries.stream().noneMatch(FileEntry::hasDirectory)) {
      entries.forEach(entry -> FileTrees.findBlob(entry).ifPresent(outputs::addFiles));
    }
    return Optional.of(outputs.build());
  }
}
