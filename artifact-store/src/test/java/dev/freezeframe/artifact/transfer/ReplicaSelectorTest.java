package dev.freezeframe.artifact.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.freezeframe.files.BlobFrames;
import dev.freezeframe.protocol.WorkerAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ReplicaSelectorTest extends TransferFixture {
  @Test
  void ranksPeersForALargeUploadByRateAndLoad() throws Exception {
    assumeTrue(
        peer.store.getSpace().getAvailableBytes() > 3 * peer.store.getSpace().getHeadroomBytes(),
        "peers with little space are ranked by space alone");
    ReplicaSelector selector = new ReplicaSelector(holder.client);
    StorageNode slow = startNode();
    List<WorkerAddress> peers = List.of(slow.address, peer.address, consumer.address);
    selector.recordUpload(slow.address, STRIPED_BYTES, Duration.ofSeconds(9));
    selector.recordUpload(peer.address, STRIPED_BYTES, Duration.ofSeconds(4));
    selector.recordUpload(consumer.address, STRIPED_BYTES, Duration.ofSeconds(5));

    try (BundleUpload upload = consumer.client.startUpload(peer.address)) {
      BlobFrames.writeHeader(STRIPED_BYTES, upload.getOutput());
      upload.getOutput().flush();
      waitUntil(() -> peer.store.getSpace().getIncomingBytes() == STRIPED_BYTES);
      holder.client.connectToWorkers(peers);

      assertThat(selector.rankPeers(peers, STRIPED_BYTES))
          .containsExactly(consumer.address, peer.address, slow.address);
    }
    waitUntil(() -> peer.store.getSpace().getIncomingBytes() == 0);
  }

  @Test
  void ranksAPeerThatLacksCpuTimeBelowOneThatWasSlower() {
    assumeTrue(
        peer.store.getSpace().getAvailableBytes() > 3 * peer.store.getSpace().getHeadroomBytes(),
        "peers with little space are ranked by space alone");
    ReplicaSelector selector = new ReplicaSelector(holder.client);
    List<WorkerAddress> peers = List.of(peer.address, consumer.address);
    selector.recordUpload(peer.address, STRIPED_BYTES, Duration.ofSeconds(4));
    selector.recordUpload(consumer.address, STRIPED_BYTES, Duration.ofSeconds(5));

    peer.storageServer.setWithheldCpuPercent(50);
    holder.client.getMonitor().refreshStatuses(peers).join();

    assertThat(selector.rankPeers(peers, STRIPED_BYTES))
        .containsExactly(consumer.address, peer.address);
  }

  @Test
  void refusesAConsumerAsReplicaIfItIsDownOrLacksSpace() throws Exception {
    ReplicaSelector selector = new ReplicaSelector(holder.client);
    peer.close();

    assertThat(selector.canStoreReplica(peer.address, STRIPED_BYTES)).isFalse();
    assertThat(selector.canStoreReplica(consumer.address, 1L << 60)).isFalse();
  }

  @Test
  void waitsForAConsumerThatAnotherSaveIsAlreadyPinging() {
    assumeTrue(
        peer.store.getSpace().getAvailableBytes() > 3 * peer.store.getSpace().getHeadroomBytes(),
        "a consumer with little space is refused");
    peer.pingGate = new CompletableFuture<>();
    ReplicaSelector selector = new ReplicaSelector(holder.client);
    selector.rankPeers(List.of(peer.address), 0);
    var _ = peer.pingGate.completeOnTimeout(true, 300, TimeUnit.MILLISECONDS);

    assertThat(selector.canStoreReplica(peer.address, STRIPED_BYTES)).isTrue();
  }
}
