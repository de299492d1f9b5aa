package dev.freezeframe.worker.execution;

import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.store.PinnedBundles;
import dev.freezeframe.artifact.transfer.BundleUpload;
import dev.freezeframe.artifact.transfer.BundleWriter;
import dev.freezeframe.artifact.transfer.ReplicaSelector;
import dev.freezeframe.artifact.transfer.StorageClient;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.files.BlobSink;
import dev.freezeframe.transport.rpc.RpcErrorCode;
import dev.freezeframe.transport.rpc.RpcException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Saves bundles on this worker and on a working peer that has space and little load. Thread-safe.
 */
final class BundleSaver {
  /** Adds a bundle's blobs to a sink. It is called again for each peer that is tried. */
  interface BundleContent {
    Bundle addBlobs(BlobSink sink) throws IOException;
  }

  private final BlobStore store;
  private final PinnedBundles pins;
  private final StorageClient client;
  private final WorkerAddress self;
  private final ReplicaSelector selector;
  private volatile List<WorkerAddress> peers = List.of();

  BundleSaver(BlobStore store, PinnedBundles pins, StorageClient client, WorkerAddress self) {
    this.self = self;
    this.store = store;
    this.pins = pins;
    this.client = client;
    this.selector = new ReplicaSelector(client);
  }

  void setPeers(List<WorkerAddress> peers) {
    this.peers = peers;
  }

  /** Tries each peer once, and throws {@link RpcException} if none stores the bundle. */
  SavedBundle saveReplicated(BundleContent content, long estimatedBytes) throws IOException {
    RpcException failure =
        new RpcException(RpcErrorCode.UNAVAILABLE, "no worker on a second machine is available");
    for (WorkerAddress peer : selector.rankPeers(peers, estimatedBytes)) {
      try {
        BundleUpload upload = client.startUpload(peer, self, peers);
        long startNanos = System.nanoTime();
        SavedBundle saved = saveBundle(content, Optional.of(upload));
        selector.recordUpload(
            peer, estimatedBytes, Duration.ofNanos(System.nanoTime() - startNanos));
        return saved;
      } catch (RpcException e) {
        failure = e;
      }
    }
    throw failure;
  }

  SavedBundle saveLocally(BundleContent content) throws IOException {
    return saveBundle(content, Optional.empty());
  }

  private SavedBundle saveBundle(BundleContent content, Optional<BundleUpload> replica)
      throws IOException {
    try (BundleWriter writer = new BundleWriter(store, pins, replica)) {
      return writer.pinBundle(content.addBlobs(writer));
    }
  }
}
