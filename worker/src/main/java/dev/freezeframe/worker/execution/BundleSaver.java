package dev.freezeframe.worker.execution;

import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.store.PinnedBundles;
import dev.freezeframe.artifact.transfer.BundleUpload;
import dev.freezeframe.artifact.transfer.BundleWriter;
import dev.freezeframe.artifact.transfer.ReplicaSelector;
import dev.freezeframe.artifact.transfer.StorageClient;
import dev.freezeframe.files.BlobSink;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptSpecification;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.OutputUse;
import dev.freezeframe.protocol.PutRequest;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.transport.rpc.RpcErrorCode;
import dev.freezeframe.transport.rpc.RpcException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves bundles on this worker and on a second one: that of their consumer, or else a working peer
 * that has space and little load. Thread-safe.
 */
final class BundleSaver {
  /** Adds a bundle's blobs to a sink. It is called again for each peer that is tried. */
  interface BundleContent {
    Bundle addBlobs(BlobSink sink) throws IOException;
  }

  /** What decides where the replica of an attempt's bundle goes. */
  record ReplicaHints(AttemptId attempt, OutputUse outputUse, long estimatedBytes) {}

  /** An upload to {@code peer}, which abandons it below {@code minBytesPerSecond}. */
  record Replica(WorkerAddress peer, BundleUpload upload, double minBytesPerSecond) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(BundleSaver.class);

  /** For this long after a large output, further ones are likely enough to connect in advance. */
  private static final Duration EARLY_CONNECTION_DURATION = Duration.ofMinutes(2);

  private final BlobStore store;
  private final PinnedBundles pins;
  private final StorageClient client;
  private final LeaderClient leader;
  private final WorkerAddress self;
  private final ReplicaSelector selector;
  private final OutputPoller poller = new OutputPoller();
  private volatile List<WorkerAddress> peers = List.of();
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

  /**
   * Replicates large outputs in {@code directory} as they appear, until the save or {@link
   * #stopWatching}.
   */
  void watchOutputs(AttemptId attempt, AttemptSpecification specification, Path directory) {
    if (!specification.hasOverlay() && specification.getOutputsCount() > 0) {
      OutputUse outputUse = specification.getOutputUse();
      poller.addWatch(
          attempt,
          new OutputWatch(
              directory,
              specification.getOutputsList(),
              sizeBytes -> startEarlyUpload(new ReplicaHints(attempt, outputUse, sizeBytes))));
    }
  }

  /** Makes the peer discard what it has received of the attempt's outputs. */
  void stopWatching(AttemptId attempt) {
    poller.removeWatch(attempt).ifPresent(OutputWatch::closeUpload);
  }

  /** Tries each peer once, and throws {@link RpcException} if none stores the bundle. */
  SavedBundle saveReplicated(BundleContent content, ReplicaHints hints)
      throws IOException, InterruptedException {
    RpcException failure =
        new RpcException(RpcErrorCode.UNAVAILABLE, "no worker on a second machine is available");
    Set<Path> linkedFiles = new HashSet<>();
    Optional<OutputWatch> watch = poller.removeWatch(hints.attempt());
    Optional<Replica> earlyReplica =
        watch.isPresent() ? watch.get().takeUpload() : Optional.empty();
    if (earlyReplica.isPresent()) {
      try {
        long unsentBytes = hints.estimatedBytes() - watch.orElseThrow().getSentBytes();
        return saveOnPeer(content, earlyReplica.get(), unsentBytes, linkedFiles);
      } catch (RpcException e) {
        failure = logFailure(earlyReplica.get().peer(), e);
      }
    }
    List<WorkerAddress> candidates = new ArrayList<>(rankCandidates(hints));
    earlyReplica.ifPresent(failed -> candidates.sort(Comparator.comparing(failed.peer()::equals)));
    for (WorkerAddress peer : candidates) {
      // Only one upload may be abandoned, because this worker may be the slow end.
      boolean isFirstTry = earlyReplica.isEmpty() && peer.equals(candidates.getFirst());
      try {
        Replica replica =
            startUpload(peer, hints.outputUse(), isFirstTry && hasAlternative(candidates));
        return saveOnPeer(content, replica, hints.estimatedBytes(), linkedFiles);
      } catch (RpcException e) {
        failure = logFailure(peer, e);
      }
    }
    throw failure;
  }

  private SavedBundle saveOnPeer(
      BundleContent content, Replica replica, long unsentBytes, Set<Path> linkedFiles)
      throws IOException {
    long startNanos = System.nanoTime();
    try {
      SavedBundle saved = saveBundle(content, Optional.of(replica.upload()), linkedFiles);
      selector.recordUpload(
          replica.peer(), unsentBytes, Duration.ofNanos(System.nanoTime() - startNanos));
      return saved;
    } catch (RpcException e) {
      if (e.getCode() == RpcErrorCode.RESOURCE_EXHAUSTED && replica.minBytesPerSecond() > 0) {
        selector.recordAbandonedUpload(replica.peer(), replica.minBytesPerSecond());
      }
      throw e;
    }
  }

  private Optional<Replica> startEarlyUpload(ReplicaHints hints)
      throws RpcException, InterruptedException {
    List<WorkerAddress> candidates = rankCandidates(hints);
    return !candidates.isEmpty()
            && selector.canStoreReplica(candidates.getFirst(), hints.estimatedBytes())
        ? Optional.of(
            startUpload(candidates.getFirst(), hints.outputUse(), hasAlternative(candidates)))
        : Optional.empty();
  }

  private boolean hasAlternative(List<WorkerAddress> candidates) {
    return candidates.size() > 1 && !client.isSuspect(candidates.get(1));
  }

  private static RpcException logFailure(WorkerAddress peer, RpcException failure) {
    LOGGER
        .atInfo()
        .addKeyValue("peer", peer.getWorker())
        .log("cannot store a replica: {}", failure.getMessage());
    return failure;
  }

  private List<WorkerAddress> rankCandidates(ReplicaHints hints) throws InterruptedException {
    long sizeBytes = hints.estimatedBytes();
    if (hints.outputUse() == OutputUse.OUTPUT_USE_JOINED
        && sizeBytes >= ReplicaSelector.MIN_LARGE_UPLOAD_BYTES) {
      earlyConnectionExpiryNanos = System.nanoTime() + EARLY_CONNECTION_DURATION.toNanos();
      Optional<WorkerAddress> consumer = locateConsumer(hints.attempt());
      if (consumer.isPresent() && selector.canStoreReplica(consumer.get(), sizeBytes)) {
        return Stream.concat(consumer.stream(), client.sortByHealth(peers).stream())
            .distinct()
            .toList();
      }
    }
    return selector.rankPeers(peers, sizeBytes);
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

  private Replica startUpload(WorkerAddress peer, OutputUse outputUse, boolean mayAbandon)
      throws RpcException {
    double minBytesPerSecond = mayAbandon ? selector.getMinBytesPerSecond(peer) : 0;
    PutRequest request =
        PutRequest.newBuilder()
            .setKeepsPages(outputUse != OutputUse.OUTPUT_USE_FINAL)
            .setMinBytesPerSecond(minBytesPerSecond)
            .build();
    return new Replica(peer, client.startUpload(peer, self, peers, request), minBytesPerSecond);
  }

  SavedBundle saveLocally(BundleContent content) throws IOException {
    return saveBundle(content, Optional.empty(), new HashSet<>());
  }

  private SavedBundle saveBundle(
      BundleContent content, Optional<BundleUpload> replica, Set<Path> linkedFiles)
      throws IOException {
    try (BundleWriter writer = new BundleWriter(store, pins, replica, linkedFiles)) {
      return writer.pinBundle(content.addBlobs(writer));
    }
  }
}
