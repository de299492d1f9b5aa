package dev.freezeframe.artifact.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.WorkerAddress;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlobDistributionTest extends TransferFixture {
  @Test
  void spreadsAHotBlobThroughWorkersThatAreStillReceivingIt() throws Exception {
    Bundle bundle = holder.saveTree(writeFile("file", LARGE_BYTES), Optional.empty());
    List<StorageNode> consumers =
        List.of(peer, consumer, startNode(), startNode(), startNode(), startNode(), startNode());
    holder.transferGate = new CompletableFuture<>();

    List<Future<Boolean>> fetches = startFetches(bundle, consumers);
    waitUntil(
        () ->
            nodes.stream().mapToLong(node -> node.sentBytes.get()).sum()
                > (long) consumers.size() * Digests.CHUNK_BYTES);
    holder.transferGate.complete(true);

    for (Future<Boolean> fetch : fetches) {
      assertThat(fetch.get()).isTrue();
    }
    assertThat(nodes)
        .allSatisfy(
            node ->
                assertThat(node.sentBytes.get() / LARGE_BYTES)
                    .isLessThanOrEqualTo(DistributionTrees.FAN_OUT));
  }

  /** A worker that needs SHA-256 computes a MAC under a new key. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void passesTheMacOnWhileItIsStillReceiving(boolean isStriped) throws Exception {
    Bundle bundle =
        holder.saveTree(
            writeFile("file", isStriped ? STRIPED_BYTES : LARGE_BYTES), Optional.empty());
    Digest digest = bundle.getEntries(0).getFile();
    var earlierConsumers = Map.of(digest, List.of(peer.address, startNode().address));
    holder.chunkDelay = Duration.ofMillis(250);
    Future<Boolean> parentFetch = startBlobFetch(peer, bundle, Map.of());
    waitUntil(() -> holder.sentBytes.get() > 0);

    Future<Boolean> childFetch = startBlobFetch(consumer, bundle, earlierConsumers);
    waitUntil(() -> peer.sentBytes.get() >= Digests.CHUNK_BYTES);
    holder.chunkDelay = Duration.ZERO;
    parentFetch.get();
    childFetch.get();

    assertThat(consumer.store.getMac(digest)).isEqualTo(holder.store.getMac(digest));
  }

  private Future<Boolean> startBlobFetch(
      StorageNode node, Bundle bundle, Map<Digest, List<WorkerAddress>> earlierConsumers) {
    return executor.submit(
        () -> {
          node.fetchBlobs(bundle, earlierConsumers, holder);
          return true;
        });
  }

  @Test
  void asksAnEarlierConsumerFirstAndTheHolderIfThatLacksTheBlob() throws Exception {
    Bundle bundle = holder.saveTree(writeFile("file", LARGE_BYTES), Optional.empty());
    Digest digest = bundle.getEntries(0).getFile();

    assertThat(peer.fetchBundle(bundle, Map.of(digest, List.of(consumer.address)), holder))
        .isTrue();
    assertThat(consumer.fetchBundle(bundle, Map.of(digest, List.of(peer.address)), holder))
        .isTrue();

    assertThat(nodes).allSatisfy(node -> assertThat(node.blobRequestCount).hasValue(1));
  }

  @Test
  void sharesTheFileOfAWorkerOnTheSameMachineOnceThatHasReceivedIt() throws Exception {
    Bundle bundle = holder.saveTree(writeFile("file", LARGE_BYTES), Optional.empty());
    Digest digest = bundle.getEntries(0).getFile();
    StorageNode sibling = startNode(consumer.address.getMachine());
    holder.transferGate = new CompletableFuture<>();
    startFetches(bundle, List.of(consumer));
    waitUntil(() -> holder.sentBytes.get() > 0);

    Future<Boolean> fetch =
        executor.submit(
            () -> sibling.fetchBundle(bundle, Map.of(digest, List.of(consumer.address)), holder));
    waitUntil(() -> consumer.blobRequestCount.get() == 1);
    holder.transferGate.complete(true);

    assertThat(fetch.get()).isTrue();
    assertThat(
            Files.isSameFile(sibling.store.getBlobFile(digest), consumer.store.getBlobFile(digest)))
        .isTrue();
  }

  @Test
  void doesNotShareACorruptFile() throws Exception {
    Bundle bundle = holder.saveTree(writeFile("file", LARGE_BYTES), Optional.of(peer));
    Digest digest = bundle.getEntries(0).getFile();
    Files.write(holder.store.getBlobFile(digest), new byte[LARGE_BYTES]);

    assertThat(startNode(holder.address.getMachine()).fetchBundle(bundle, holder, peer)).isTrue();
    assertThat(holder.store.containsBlob(digest)).isFalse();
  }
}
