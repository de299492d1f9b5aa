package dev.freezeframe.worker.execution;

import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.store.PinnedBundles;
import dev.freezeframe.artifact.transfer.BundleUpload;
import dev.freezeframe.artifact.transfer.BundleWriter;
import dev.freezeframe.artifact.transfer.ReplicaSelector;
import dev.freezeframe.artifact.transfer.StorageClient;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.EarlierOutputs;
import dev.freezeframe.protocol.OutputUse;
import dev.freezeframe.protocol.PutRequest;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.transport.rpc.RpcErrorCode;
import dev.freezeframe.transport.rpc.RpcException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves bundles on this worker and on a second one: that of their consumer, or else a working peer
 * that has space and little load. Thread-safe.
 */
final class BundleSaver {

  /** What decides where the replica of an attempt's bundle goes. */
  record ReplicaHints(AttemptId attempt, OutputUse outputUse, long estimatedBytes) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(BundleSaver.class);

  /** For this long after a large output, further ones are likely enough to connect in advance. */
  private static final Duration EARLY_CONNECTION_DURATION = Duration.ofMinutes(2);

  private static final Duration SPARE_PEERS_INTERVAL = Duration.ofSeconds(2);
  private static final Duration MAX_SPARE_PEERS_AGE = Duration.ofSeconds(10);

  /** A short run's download follows its last save, and finds the pages still cached. */
  private static final Executor FINAL_PAGE_EXPIRY =
      CompletableFuture.delayedExecutor(10, TimeUnit.SECONDS, Thread::startVirtualThread);

  private final BlobStore store;
  private final PinnedBundles pins;
  private final StorageClient client;
  private final LeaderClient leader;
  private final WorkerAddress self;
  private final ReplicaSelector selector;
  private volatile List<WorkerAddress> peers = List.of();
  private volatile List<WorkerAddress> sparePeers = List.of();
  private final AtomicLong sparePeersNanos = new AtomicLong(System.nanoTime());
  private volatile long earlyConnectionExpiryNanos = System.nanoTime();

  BundleSaver(
      BlobStore store,
      PinnedBundles pins,
      StorageClient client,
      LeaderClient leader,
      WorkerAddress self) {
    this.leader = leader;
    this.self = self;
    this.store = store;
    this.pins = pins;
    this.client = client;
    this.selector = new ReplicaSelector(client);
  }

  void setPeers(List<WorkerAddress> peers) {
    this.peers = peers;
  }

  /** Connects, in the background, to the worker that would get the replica of a large output. */
  void prepareConnection(AttemptId attempt, OutputUse outputUse) {
    if (outputUse != OutputUse.OUTPUT_USE_JOINED
        || System.nanoTime() - earlyConnectionExpiryNanos >= 0) {
      return;
    }
    Thread.startVirtualThread(
        () -> {
          try {
            client.connectToWorkers(locateConsumer(attempt).stream().toList());
          } catch (InterruptedException _) {
            // The save connects if necessary.
          }
        });
  }

  BundleWriter createWriter() {
    return new BundleWriter(store, pins);
  }

  /**
   * Saves the bundle on the holders of {@code earlier} if they answer and have most of it, and then
   * closes {@code writer}.
   */
  Optional<SavedBundle> trySaveOnEarlierHolders(
      BundleWriter writer, Bundle bundle, EarlierOutputs earlier, OutputUse outputUse)
      throws IOException, InterruptedException {
    if (earlier.getHoldersList().stream().anyMatch(client::isSuspect)) {
      return Optional.empty();
    }
    long sizeBytes = writer.getTotalBytes();
    PutRequest request =
        PutRequest.newBuilder().setKeepsPages(outputUse != OutputUse.OUTPUT_USE_FINAL).build();
    Duration timeout = StorageClient.computeStallTimeout(sizeBytes, 0);
    Optional<SavedBundle> saved;
    try {
      saved =
          writer.tryPinOnEarlierHolders(
              bundle, earlier, holder -> client.startUpload(holder, self, peers, request, timeout));
    } catch (RpcException e) {
      LOGGER.atInfo().log("cannot save on the holders of an earlier run: {}", e.getMessage());
      return Optional.empty();
    }
    // A consumer that has started early fetches from this worker.
    if (saved.isPresent()
        && (outputUse == OutputUse.OUTPUT_USE_FINAL
            || sizeBytes < ReplicaSelector.MIN_LARGE_UPLOAD_BYTES)) {
      writer.evictBlobs();
    }
    return saved;
  }

  /**
   * Tries each peer once, and throws {@link RpcException} if none stores the bundle. That has a
   * code of {@code TIMEOUT} if a peer stalled, and {@code stallCount} counts such earlier calls.
   */
  SavedBundle saveReplicated(BundleWriter writer, Bundle bundle, ReplicaHints hints, int stallCount)
      throws IOException, InterruptedException {
    RpcException failure =
        new RpcException(RpcErrorCode.UNAVAILABLE, "no worker on a second machine is available");
    Duration timeout = StorageClient.computeStallTimeout(writer.getTotalBytes(), stallCount);
    Optional<WorkerAddress> consumer = findConsumerWithSpace(hints);
    List<WorkerAddress> rankedPeers =
        consumer.isPresent()
            ? client.sortByHealth(peers)
            : selector.rankPeers(peers, hints.estimatedBytes());
    List<WorkerAddress> candidates =
        Stream.of(consumer.stream().toList(), rankedPeers, listSparePeers())
            .flatMap(List::stream)
            .distinct()
            .toList();
    for (WorkerAddress peer : candidates) {
      // Only one upload may be abandoned, because this worker may be the slow end.
      boolean mayAbandon = peer.equals(candidates.getFirst()) && hasAlternative(candidates);
      try {
        SavedBundle saved = saveOnPeer(writer, bundle, peer, hints, mayAbandon, timeout);
        if (consumer.equals(Optional.of(peer))) {
          // The only reader has its own copy, and these pages would displace useful ones.
          writer.dropCachedPages();
        } else if (hints.outputUse() == OutputUse.OUTPUT_USE_FINAL
            && hints.estimatedBytes() >= ReplicaSelector.MIN_LARGE_UPLOAD_BYTES) {
          FINAL_PAGE_EXPIRY.execute(writer::dropCachedPages);
        }
        return saved;
      } catch (RpcException e) {
        logFailure(peer, e);
        if (failure.getCode() != RpcErrorCode.TIMEOUT) {
          failure = e;
        }
      }
    }
    if (!candidates.isEmpty()) {
      refreshSparePeers();
    }
    throw failure;
  }

  /** An old sample may have workers that have since been drained. */
  private List<WorkerAddress> listSparePeers() {
    return System.nanoTime() - sparePeersNanos.get() < MAX_SPARE_PEERS_AGE.toNanos()
        ? client.sortByHealth(sparePeers)
        : List.of();
  }

  /** All peers may be on one full or cut-off machine, so the next try also has other workers. */
  private void refreshSparePeers() throws InterruptedException {
    long nowNanos = System.nanoTime();
    long lastNanos = sparePeersNanos.get();
    if (nowNanos - lastNanos >= SPARE_PEERS_INTERVAL.toNanos()
        && sparePeersNanos.compareAndSet(lastNanos, nowNanos)) {
      try {
        sparePeers = leader.samplePeers(self);
      } catch (RpcException _) {
        sparePeers = List.of();
      }
    }
  }

  private SavedBundle saveOnPeer(
      BundleWriter writer,
      Bundle bundle,
      WorkerAddress peer,
      ReplicaHints hints,
      boolean mayAbandon,
      Duration timeout)
      throws IOException {
    double minBytesPerSecond = mayAbandon ? selector.getMinBytesPerSecond(peer) : 0;
    PutRequest request =
        PutRequest.newBuilder()
            .setKeepsPages(hints.outputUse() != OutputUse.OUTPUT_USE_FINAL)
            .setMinBytesPerSecond(minBytesPerSecond)
            .build();
    try (BundleUpload upload = client.startUpload(peer, self, peers, request, timeout)) {
      long startNanos = System.nanoTime();
      SavedBundle saved = writer.pinBundle(bundle, upload);
      selector.recordUpload(
          peer, hints.estimatedBytes(), Duration.ofNanos(System.nanoTime() - startNanos));
      return saved;
    } catch (RpcException e) {
      if (e.getCode() == RpcErrorCode.RESOURCE_EXHAUSTED && minBytesPerSecond > 0) {
        selector.recordAbandonedUpload(peer, minBytesPerSecond);
      }
      throw e;
    }
  }

  private boolean hasAlternative(List<WorkerAddress> candidates) {
    return candidates.size() > 1 && !client.isSuspect(candidates.get(1));
  }

  private static void logFailure(WorkerAddress peer, RpcException failure) {
    LOGGER
        .atInfo()
        .addKeyValue("peer", peer.getWorker())
        .log("cannot store a replica: {}", failure.getMessage());
  }

  private Optional<WorkerAddress> findConsumerWithSpace(ReplicaHints hints)
      throws InterruptedException {
    long sizeBytes = hints.estimatedBytes();
    if (hints.outputUse() != OutputUse.OUTPUT_USE_JOINED
        || sizeBytes < ReplicaSelector.MIN_LARGE_UPLOAD_BYTES) {
      return Optional.empty();
    }
    earlyConnectionExpiryNanos = System.nanoTime() + EARLY_CONNECTION_DURATION.toNanos();
    return locateConsumer(hints.attempt())
        .filter(consumer -> selector.canStoreReplica(consumer, sizeBytes));
  }

  /** Returns the planned worker of the attempt's consumer, if that is on another machine. */
  private Optional<WorkerAddress> locateConsumer(AttemptId attempt) throws InterruptedException {
    try {
      return leader.locateConsumer(attempt).stream()
          .filter(worker -> !worker.getMachine().equals(self.getMachine()))
          .findFirst();
    } catch (RpcException _) {
      // Saving needs no leader.
      return Optional.empty();
    }
  }
}
