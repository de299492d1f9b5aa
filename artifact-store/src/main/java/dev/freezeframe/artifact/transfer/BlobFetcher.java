package dev.freezeframe.artifact.transfer;

import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.store.ParallelTasks;
import dev.freezeframe.artifact.store.Reservation;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.files.Digests;
import dev.freezeframe.protocol.files.FileTrees;
import dev.freezeframe.transport.rpc.RpcException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/** Brings blobs from their holders into the local store. Thread-safe. */
public final class BlobFetcher {
  private final BlobStore store;
  private final StorageClient client;
  private final WorkerAddress self;
  private final BlobReceiver receiver;
  private final Comparator<WorkerAddress> holderPreference;

  public BlobFetcher(BlobStore store, StorageClient client, WorkerAddress self) {
    this.store = store;
    this.client = client;
    this.self = self;
    this.receiver = new BlobReceiver(store, client, self);
    // A fixed order keeps one worker's connections few. It differs between workers to spread load.
    this.holderPreference =
        Comparator.comparing(
                (WorkerAddress holder) -> !holder.getMachine().equals(self.getMachine()))
            .thenComparing(RendezvousOrder.createComparator(self.getWorker()));
  }

  /** Fetches every blob of {@code trees}, one level at a time. See {@link #fetchBlobs}. */
  public void fetchTrees(List<RemoteTree> trees, Reservation reservation)
      throws IOException, InterruptedException {
    Map<Digest, List<WorkerAddress>> files = new LinkedHashMap<>();
    for (List<RemoteTree> level = trees; !level.isEmpty(); ) {
      Map<Digest, List<WorkerAddress>> directories = new LinkedHashMap<>();
      for (RemoteTree tree : level) {
        FileTrees.findBlob(tree.entry())
            .ifPresent(
                digest ->
                    (tree.entry().hasFile() ? files : directories)
                        .putIfAbsent(digest, tree.holders()));
      }
      fetchBlobs(directories, reservation);
      level = new ArrayList<>();
      for (Map.Entry<Digest, List<WorkerAddress>> directory : directories.entrySet()) {
        for (FileEntry child : store.readDirectory(directory.getKey()).getEntriesList()) {
          level.add(new RemoteTree(child, directory.getValue()));
        }
      }
    }
    fetchBlobs(files, reservation);
  }

  /**
   * Reserves the blobs and fetches those that are not stored. Each holder is tried once, and what
   * has been fetched stays after a failure.
   */
  public void fetchBlobs(Map<Digest, List<WorkerAddress>> holdersByBlob, Reservation reservation)
      throws IOException, InterruptedException {
    Map<Digest, List<WorkerAddress>> untriedHolders = new LinkedHashMap<>();
    holdersByBlob.forEach(
        (digest, holders) -> {
          reservation.addBlob(digest);
          if (!store.containsBlob(digest)) {
            untriedHolders.put(digest, sortHolders(holders));
          }
        });
    AtomicReference<String> lastFailure = new AtomicReference<>("no other worker holds it");
    while (!untriedHolders.isEmpty()) {
      List<FetchBatch> batches = planBatches(untriedHolders);
      if (batches.isEmpty()) {
        throw new IOException(
            "cannot fetch blob %s: %s"
                .formatted(
                    Digests.toHex(untriedHolders.keySet().iterator().next()), lastFailure.get()));
      }
      receiveBatches(batches, lastFailure::set);
      untriedHolders.keySet().removeIf(store::containsBlob);
    }
  }

  Optional<IncomingBlob> findIncoming(Digest digest) {
    return receiver.findIncoming(digest);
  }

  private List<WorkerAddress> sortHolders(List<WorkerAddress> holders) {
    List<WorkerAddress> sorted = new ArrayList<>(holders);
    sorted.removeIf(holder -> holder.getWorker().equals(self.getWorker()));
    sorted.sort(holderPreference);
    return sorted;
  }

  /** Assigns each blob to its best untried holder, which then counts as tried. */
  private List<FetchBatch> planBatches(Map<Digest, List<WorkerAddress>> untriedHolders) {
    Map<WorkerAddress, List<Digest>> blobsByHolder = new LinkedHashMap<>();
    untriedHolders.forEach(
        (digest, holders) -> {
          if (!holders.isEmpty()) {
            WorkerAddress holder = client.sortByHealth(holders).getFirst();
            holders.remove(holder);
            blobsByHolder.computeIfAbsent(holder, _ -> new ArrayList<>()).add(digest);
          }
        });
    List<FetchBatch> batches = new ArrayList<>();
    blobsByHolder.forEach(
        (holder, digests) -> batches.addAll(FetchBatch.createBatches(holder, digests)));
    return batches;
  }

  private void receiveBatches(List<FetchBatch> batches, Consumer<String> onFailure)
      throws InterruptedException {
    Set<WorkerAddress> unreachableHolders = ConcurrentHashMap.newKeySet();
    ParallelTasks.runAll(
        batches,
        BlobReceiver.MAX_SMALL_BATCH_STREAMS,
        batch -> {
          try {
            if (!unreachableHolders.contains(batch.holder())) {
              receiver.receiveBatch(batch);
            }
          } catch (IOException e) {
            if (e instanceof RpcException) {
              unreachableHolders.add(batch.holder());
            }
            onFailure.accept(
                "the transfer from " + batch.holder().getWorker() + " failed: " + e.getMessage());
          }
        });
  }
}
