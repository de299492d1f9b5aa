package dev.freezeframe.artifact.transfer;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.store.MissingBlobException;
import dev.freezeframe.artifact.store.ParallelTasks;
import dev.freezeframe.artifact.store.Reservation;
import dev.freezeframe.files.CorruptBlobException;
import dev.freezeframe.files.Digests;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.transport.rpc.RpcException;
import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/** Brings blobs from their holders into the local store. Thread-safe. */
public final class BlobFetcher {
  private final BlobStore store;
  private final StorageClient client;
  private final WorkerAddress self;
  private final BlobReceiver receiver;
  private final ProxyGroups proxyGroups;
  private final Comparator<WorkerAddress> largeBlobPreference;
  private final Comparator<WorkerAddress> smallBlobPreference;

  public BlobFetcher(BlobStore store, StorageClient client, WorkerAddress self) {
    this.store = store;
    this.client = client;
    this.self = self;
    this.receiver = new BlobReceiver(store, client, self);
    this.proxyGroups = new ProxyGroups(client::isSuspect);
    // Sorting is stable, and the first holder is the producer, which has the blob in its page
    // cache.
    this.largeBlobPreference =
        Comparator.comparing(holder -> !holder.getMachine().equals(self.getMachine()));
    // A fixed order keeps one worker's connections few. It differs between workers to spread load.
    this.smallBlobPreference =
        largeBlobPreference.thenComparing(RendezvousOrder.createComparator(self.getWorker()));
  }

  public void fetchTrees(List<RemoteTree> trees, Reservation reservation)
      throws IOException, InterruptedException {
    fetchTrees(trees, Map.of(), reservation);
  }

  /**
   * Fetches every blob of {@code trees}, one level at a time. See {@link #fetchBlobs}.
   *
   * @param earlierConsumers for some files, workers to ask before the holders
   */
  public void fetchTrees(
      List<RemoteTree> trees,
      Map<Digest, List<WorkerAddress>> earlierConsumers,
      Reservation reservation)
      throws IOException, InterruptedException {
    Map<Digest, List<WorkerAddress>> files = new LinkedHashMap<>();
    Set<Digest> visitedDirectories = new HashSet<>();
    for (List<RemoteTree> level = trees; !level.isEmpty(); ) {
      Map<Digest, List<WorkerAddress>> directoryBlobs = new LinkedHashMap<>();
      List<RemoteTree> directories = new ArrayList<>();
      for (RemoteTree tree : level) {
        FileEntry entry = tree.entry();
        FileTrees.findBlob(entry)
            .ifPresent(
                digest ->
                    (entry.hasFile() ? files : directoryBlobs).putIfAbsent(digest, tree.holders()));
        if (entry.hasDirectory() && visitedDirectories.add(entry.getDirectory())) {
          directories.add(tree);
        }
      }
      if (!directoryBlobs.isEmpty()) {
        fetchBlobs(directoryBlobs, reservation);
      }
      level = new ArrayList<>();
      for (RemoteTree directory : directories) {
        for (FileEntry child : FileTrees.readEntries(directory.entry(), store)) {
          level.add(new RemoteTree(child, directory.holders()));
        }
      }
    }
    fetchBlobs(files, earlierConsumers, reservation);
  }

  /**
   * Fetches the listings of the directories in {@code trees}, and returns their total size. It
   * stops before a level that would exceed {@code maxBytes}, and then returns more than that.
   */
  public long fetchListings(List<RemoteTree> trees, long maxBytes, Reservation reservation)
      throws IOException, InterruptedException {
    Set<Digest> visitedDirectories = new HashSet<>();
    Predicate<FileEntry> isNewDirectory =
        entry -> entry.hasDirectory() && visitedDirectories.add(entry.getDirectory());
    List<RemoteTree> level = new ArrayList<>(trees);
    level.removeIf(tree -> !isNewDirectory.test(tree.entry()));
    long totalBytes = 0;
    while (!level.isEmpty()) {
      Map<Digest, List<WorkerAddress>> listings = new LinkedHashMap<>();
      for (RemoteTree directory : level) {
        totalBytes += directory.entry().getDirectory().getSizeBytes();
        FileTrees.findBlob(directory.entry())
            .ifPresent(digest -> listings.put(digest, directory.holders()));
      }
      if (totalBytes > maxBytes) {
        break;
      }
      fetchBlobs(listings, reservation);
      List<RemoteTree> nextLevel = new ArrayList<>();
      for (RemoteTree directory : level) {
        for (FileEntry child : FileTrees.readEntries(directory.entry(), store)) {
          if (isNewDirectory.test(child)) {
            nextLevel.add(new RemoteTree(child, directory.holders()));
          }
        }
      }
      level = nextLevel;
    }
    return totalBytes;
  }

  /**
   * Reserves the blobs and fetches those that are not stored. Each holder is tried once, and what
   * has been fetched stays after a failure. That is a {@link BlobUnavailableException} unless this
   * worker is at fault.
   */
  public void fetchBlobs(Map<Digest, List<WorkerAddress>> holdersByBlob, Reservation reservation)
      throws IOException, InterruptedException {
    fetchBlobs(holdersByBlob, Map.of(), reservation);
  }

  private void fetchBlobs(
      Map<Digest, List<WorkerAddress>> holdersByBlob,
      Map<Digest, List<WorkerAddress>> earlierConsumers,
      Reservation reservation)
      throws IOException, InterruptedException {
    holdersByBlob.keySet().forEach(reservation::addBlob);
    List<Digest> missing = listMissing(holdersByBlob.keySet());
    store
        .getSpace()
        .ensureSpace(
            FetchBatch.sumSizes(
                missing.stream().filter(digest -> findIncoming(digest).isEmpty()).toList()));
    receiveThroughProxies(missing, holdersByBlob);
    Map<Digest, List<FetchSource>> sources = new LinkedHashMap<>();
    for (Digest digest : listMissing(missing)) {
      sources.put(
          digest,
          listSources(
              digest,
              requireNonNull(holdersByBlob.get(digest)),
              earlierConsumers.getOrDefault(digest, List.of())));
    }
    receiveFromSources(sources);
  }

  private List<Digest> listMissing(Collection<Digest> digests) {
    return digests.stream().filter(digest -> !store.containsBlob(digest)).toList();
  }

  /** Ignores failures, because the holders of what is still missing are then asked directly. */
  private void receiveThroughProxies(
      List<Digest> digests, Map<Digest, List<WorkerAddress>> holdersByBlob)
      throws InterruptedException {
    Map<Digest, WorkerAddress> holderByBlob = new LinkedHashMap<>();
    for (Digest digest : digests) {
      if (!FetchBatch.isLarge(digest)) {
        requireNonNull(holdersByBlob.get(digest)).stream()
            .filter(holder -> !client.isSuspect(holder))
            .min(smallBlobPreference)
            .ifPresent(holder -> holderByBlob.put(digest, holder));
      }
    }
    List<FetchBatch> batches = proxyGroups.planBatches(holderByBlob);
    if (!batches.isEmpty()) {
      batches.forEach(
          batch ->
              Thread.startVirtualThread(
                  () -> BlobProxy.prepareConnections(client, batch, holderByBlob)));
      receiveBatches(batches, (_, _) -> {});
    }
  }

  private void receiveFromSources(Map<Digest, List<FetchSource>> untriedSources)
      throws IOException, InterruptedException {
    AtomicReference<String> lastFailure = new AtomicReference<>("no other worker holds it");
    Queue<IOException> localFailures = new ConcurrentLinkedQueue<>();
    while (!untriedSources.isEmpty()) {
      List<FetchBatch> batches = planBatches(untriedSources);
      if (batches.isEmpty()) {
        if (!localFailures.isEmpty()) {
          throw localFailures.remove();
        }
        throw new BlobUnavailableException(
            "cannot fetch blob %s: %s"
                .formatted(
                    Digests.toHex(untriedSources.keySet().iterator().next()), lastFailure.get()));
      }
      receiveBatches(
          batches,
          (source, failure) -> {
            lastFailure.set(
                "the transfer from " + source.getWorker() + " failed: " + failure.getMessage());
            if (!isCausedBySource(failure)) {
              localFailures.add(failure);
            }
          });
      untriedSources.keySet().removeIf(store::containsBlob);
    }
  }

  private static boolean isCausedBySource(IOException failure) {
    return failure instanceof RpcException
        || failure instanceof BlobUnavailableException
        || failure instanceof MissingBlobException
        || failure instanceof CorruptBlobException
        || failure instanceof EOFException;
  }

  StorageClient getClient() {
    return client;
  }

  Optional<IncomingBlob> findIncoming(Digest digest) {
    return receiver.findIncoming(digest);
  }

  private List<FetchSource> listSources(
      Digest digest, List<WorkerAddress> holders, List<WorkerAddress> earlierConsumers) {
    List<FetchSource> sources = new ArrayList<>();
    if (shouldStripe(digest, earlierConsumers)) {
      sources.add(new FetchSource.Striped(client.sortByHealth(earlierConsumers), false));
    } else if (!earlierConsumers.isEmpty()) {
      sources.add(new FetchSource.EarlierConsumer(earlierConsumers.getFirst()));
    }
    if (shouldStripe(digest, holders)) {
      sources.add(new FetchSource.Striped(holders, true));
    }
    holders.stream()
        .sorted(FetchBatch.isLarge(digest) ? largeBlobPreference : smallBlobPreference)
        .map(FetchSource.Holder::new)
        .forEach(sources::add);
    sources.removeIf(source -> source.worker().getWorker().equals(self.getWorker()));
    return sources;
  }

  private boolean shouldStripe(Digest digest, List<WorkerAddress> workers) {
    return digest.getSizeBytes() >= StripedDownload.MIN_BLOB_BYTES
        && workers.size() > 1
        && workers.stream().noneMatch(worker -> worker.getMachine().equals(self.getMachine()));
  }

  /** Assigns each blob to its best untried source, which then counts as tried. */
  private List<FetchBatch> planBatches(Map<Digest, List<FetchSource>> untriedSources) {
    Map<FetchSource, List<Digest>> blobsBySource = new LinkedHashMap<>();
    untriedSources.forEach(
        (digest, sources) -> {
          if (!sources.isEmpty()) {
            FetchSource source =
                sources.stream()
                    .filter(candidate -> !client.isSuspect(candidate.worker()))
                    .findFirst()
                    .orElse(sources.getFirst());
            sources.remove(source);
            blobsBySource.computeIfAbsent(source, _ -> new ArrayList<>()).add(digest);
          }
        });
    List<FetchBatch> batches = new ArrayList<>();
    blobsBySource.forEach(
        (source, digests) -> batches.addAll(FetchBatch.createBatches(source, digests)));
    // The largest blob would otherwise be left to transfer alone at the end.
    batches.sort(
        Comparator.comparingLong(
            batch ->
                batch.hasLargeBlob()
                    ? -batch.digests().getFirst().getSizeBytes()
                    : Long.MIN_VALUE));
    return batches;
  }

  private void receiveBatches(
      List<FetchBatch> batches, BiConsumer<WorkerAddress, IOException> onFailure)
      throws InterruptedException {
    Set<WorkerAddress> unreachableWorkers = ConcurrentHashMap.newKeySet();
    ParallelTasks.runAll(
        batches,
        BlobReceiver.MAX_SMALL_BATCH_STREAMS,
        batch -> {
          WorkerAddress worker = batch.source().worker();
          try {
            if (!unreachableWorkers.contains(worker)) {
              receiver.receiveBatch(batch);
            }
          } catch (IOException e) {
            if (e instanceof RpcException) {
              unreachableWorkers.add(worker);
            }
            onFailure.accept(worker, e);
          }
        });
  }
}
