package dev.freezeframe.coordinator.storage;

import dev.freezeframe.artifact.transfer.StorageClient;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.protocol.BuildWorkspace;
import dev.freezeframe.protocol.Directory;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.LayerContent;
import dev.freezeframe.protocol.LayerPrefetch;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has workers create a large overlay layer in advance, if enough tasks need it for each worker to
 * get one. Nothing depends on its success, and no method blocks. Thread-safe.
 */
final class LayerPrefetcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(LayerPrefetcher.class);

  /** About how long a wide edge's own worker takes, with which the others should not compete. */
  private static final Duration DELAY_PER_INPUT = Duration.ofNanos(100_000);

  private final StorageClient client;

  LayerPrefetcher(StorageClient client) {
    this.client = client;
  }

  /** Returns the workers that run tasks, or none if they are more than {@code taskCount}. */
  static List<WorkerAddress> selectTargets(Map<WorkerId, WorkerState> workers, long taskCount) {
    List<WorkerAddress> targets =
        workers.values().stream()
            .filter(worker -> !worker.getFenced() && worker.getRegistration().getSlots() > 0)
            .map(worker -> worker.getRegistration().getAddress())
            .toList();
    return targets.size() <= taskCount ? targets : List.of();
  }

  /** Prefetches the directories in the {@code manifest} of a Ninja build's upload. */
  void prefetchUpload(
      Directory manifest, List<WorkerAddress> holders, List<WorkerAddress> targets) {
    List<FileEntry> roots =
        manifest.getEntriesList().stream().filter(FileEntry::hasDirectory).toList();
    BuildWorkspace workspace = BuildWorkspace.newBuilder().addAllRoots(roots).build();
    LayerContent.Builder content = LayerContent.newBuilder().addAllWorkers(holders);
    List<Integer> holderIndexes = IntStream.range(0, holders.size()).boxed().toList();
    roots.forEach(root -> content.addInputsBuilder().setEntry(root).addAllHolders(holderIndexes));
    LayerPrefetch.Builder request =
        LayerPrefetch.newBuilder()
            .setKey(LayerStack.computeRootsKey(workspace))
            .setWorkspace(workspace)
            .setContent(content);
    sendRequests(targets, request.build(), Duration.ZERO);
  }

  /**
   * Prefetches {@code content}, the topmost layer of {@code task}, if its dependents use it too.
   */
  void prefetchForDependents(RecentRunViews.Views views, int task, LayerContent content) {
    TaskGraph graph = views.run().graph();
    if (LayerStack.getPartition(graph).isHighFanInBase(task)) {
      LayerPrefetch.Builder request =
          LayerPrefetch.newBuilder()
              .setKey(new LayerStack(views.run(), task).listKeys().getFirst())
              .setWorkspace(graph.getPlan().getSettings().getWorkspace())
              .setContent(content);
      sendRequests(
          selectTargets(views.workers(), graph.getDependentCount(task)),
          request.build(),
          DELAY_PER_INPUT.multipliedBy(content.getInputsCount()));
    }
  }

  private void sendRequests(List<WorkerAddress> targets, LayerPrefetch request, Duration delay) {
    targets.forEach(target -> Thread.startVirtualThread(() -> sendRequest(target, request, delay)));
  }

  private void sendRequest(WorkerAddress target, LayerPrefetch request, Duration delay) {
    try {
      Thread.sleep(delay);
      client.prefetchLayer(target, request);
    } catch (IOException | InterruptedException e) {
      LOGGER
          .atInfo()
          .addKeyValue("worker", target.getWorker())
          .log("cannot prefetch a layer: {}", e.getMessage());
    }
  }
}
