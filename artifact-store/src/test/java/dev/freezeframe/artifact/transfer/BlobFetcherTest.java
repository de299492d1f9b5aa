package dev.freezeframe.artifact.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.InputHandle;
import dev.freezeframe.protocol.PrefetchRequest;
import dev.freezeframe.transport.NodeIdentity;
import dev.freezeframe.transport.netty.NettyTransport;
import dev.freezeframe.transport.rpc.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class BlobFetcherTest extends TransferFixture {
  @Test
  void fetchesSmallBlobsInBatches() throws Exception {
    Path tree = Files.createDirectory(directory.resolve("tree"));
    for (int index = 0; index < 600; index++) {
      writeFile("tree/" + index, 100);
    }
    Bundle bundle = holder.saveTree(tree, Optional.empty());

    assertThat(consumer.fetchBundle(bundle, holder)).isTrue();
    assertThat(holder.blobRequestCount).hasValue(4);
  }

  @Test
  void mergesConcurrentFetchesOfOneBlob() throws Exception {
    Bundle bundle = holder.saveTree(writeFile("file", LARGE_BYTES), Optional.empty());
    holder.transferGate = new CompletableFuture<>();

    List<Future<Boolean>> fetches = startFetches(bundle, Collections.nCopies(12, consumer));
    waitUntil(() -> holder.sentBytes.get() > 0);
    holder.transferGate.complete(true);

    for (Future<Boolean> fetch : fetches) {
      assertThat(fetch.get()).isTrue();
    }
    assertThat(holder.blobRequestCount).hasValue(1);
  }

  @Test
  void makesAHolderDiscardItsCorruptCopyAndRepairsIt() throws Exception {
    Bundle bundle = holder.saveTree(writeFile("file", LARGE_BYTES), Optional.of(peer));
    Digest digest = bundle.getEntries(0).getFile();
    Files.write(holder.store.getBlobFile(digest), new byte[LARGE_BYTES]);

    assertThatThrownBy(() -> consumer.fetchBundle(bundle, holder))
        .hasMessageContaining("does not match its digest");
    assertThat(consumer.store.containsBlob(digest)).isFalse();
    assertThat(holder.store.containsBlob(digest)).isFalse();
    assertThat(consumer.fetchBundle(bundle, holder, peer)).isTrue();
    assertThat(holder.fetchBundle(bundle, holder, peer)).isTrue();
  }

  @Test
  void abandonsAHolderThatStopsAnsweringLongBeforeTheStreamTimeout() throws Exception {
    Bundle bundle = holder.saveTree(writeFile("file", LARGE_BYTES), Optional.of(peer));
    holder.transferGate = new CompletableFuture<>();
    Future<Boolean> fetch = startFetches(bundle, List.of(consumer)).getFirst();
    waitUntil(() -> holder.sentBytes.get() > 0);

    holder.pingGate = new CompletableFuture<>();

    assertThatThrownBy(() -> fetch.get(15, TimeUnit.SECONDS)).hasMessageContaining("cannot fetch");
    assertThat(consumer.fetchBundle(bundle, holder, peer)).isTrue();
    assertThat(holder.blobRequestCount).hasValue(1);
  }

  @Test
  void waitsForAStalledHolderThatAnswersPings() throws Exception {
    Bundle bundle = holder.saveTree(writeFile("file", LARGE_BYTES), Optional.empty());
    holder.transferGate = new CompletableFuture<>();
    Future<Boolean> fetch = startFetches(bundle, List.of(consumer)).getFirst();
    waitUntil(() -> holder.sentBytes.get() > 0);

    // A holder that answered no ping would be abandoned within 6 s.
    assertThatThrownBy(() -> fetch.get(7, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
    holder.transferGate.complete(true);

    assertThat(fetch.get()).isTrue();
  }

  @Test
  void refusesABlobThatDoesNotFitBeforeRequestingIt() {
    Digest oversized = Digests.createDigest(new byte[32], 1L << 60);
    Bundle bundle =
        Bundle.newBuilder().addEntries(FileEntry.newBuilder().setFile(oversized)).build();

    assertThatThrownBy(() -> consumer.fetchBundle(bundle, holder))
        .hasMessageContaining("No space left on device");
    assertThat(holder.blobRequestCount).hasValue(0);
  }

  @Test
  void refusesAPrefetchThatWouldEvictAnEarlierBatch() throws Exception {
    StorageNode target = startNode("target", 3L * LARGE_BYTES / 2);
    Bundle first = holder.saveTree(writeFile("first", LARGE_BYTES), Optional.empty());
    Bundle second = peer.saveTree(writeFile("second", LARGE_BYTES), Optional.empty());
    sendPrefetch(target, createPrefetch(first, holder).build());

    PrefetchRequest request = createPrefetch(second, peer).setEarlierBytes(LARGE_BYTES).build();

    assertThatThrownBy(() -> sendPrefetch(target, request)).hasMessageContaining("disk quota");
    assertThat(target.containsBundle(first)).isTrue();
  }

  private static void sendPrefetch(StorageNode target, PrefetchRequest request) throws IOException {
    try (Transport transport =
        NettyTransport.create(
            AUTHORITY.issueCredentials(NodeIdentity.ofCoordinator("leader"), List.of()))) {
      new StorageClient(transport.getRpcClient()).prefetchInputs(target.address, request);
    }
  }

  private static PrefetchRequest.Builder createPrefetch(Bundle bundle, StorageNode source) {
    return PrefetchRequest.newBuilder()
        .addInputs(InputHandle.newBuilder().setEntry(bundle.getEntries(0)).addHolders(0))
        .addWorkers(source.address);
  }
}
