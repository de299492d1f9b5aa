package dev.freezeframe.artifact.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Digest;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

class StripedDownloadTest extends TransferFixture {
  @Test
  void fetchesMostStripesFromTheFasterHolder() throws Exception {
    Bundle bundle = holder.saveTree(writeFile("file", STRIPED_BYTES), Optional.of(peer));
    holder.transferGate = new CompletableFuture<>();
    peer.transferGate = new CompletableFuture<>();

    Future<Boolean> fetch = executor.submit(() -> consumer.fetchBundle(bundle, holder, peer));
    waitUntil(() -> holder.sentBytes.get() >= Digests.CHUNK_BYTES);
    peer.transferGate.complete(true);
    waitUntil(() -> peer.sentBytes.get() > STRIPED_BYTES * 3 / 4);
    holder.transferGate.complete(true);

    assertThat(fetch.get()).isTrue();
    assertThat(holder.sentBytes).hasValueLessThan(STRIPED_BYTES / 3);
  }

  @Test
  void asksEachHolderAloneAfterCorruptStripes() throws Exception {
    Bundle bundle = holder.saveTree(writeFile("file", STRIPED_BYTES), Optional.of(peer));
    Digest digest = bundle.getEntries(0).getFile();
    Files.write(holder.store.getBlobFile(digest), new byte[STRIPED_BYTES]);
    peer.transferGate = new CompletableFuture<>();

    Future<Boolean> fetch = executor.submit(() -> consumer.fetchBundle(bundle, holder, peer));
    waitUntil(() -> holder.sentBytes.get() >= Digests.CHUNK_BYTES);
    peer.transferGate.complete(true);

    assertThat(fetch.get()).isTrue();
    assertThat(holder.store.containsBlob(digest)).isFalse();
  }

  @Test
  void reportsCorruptStripesToAHolderThatIsNotAskedAgain() throws Exception {
    Bundle bundle = holder.saveTree(writeFile("file", STRIPED_BYTES), Optional.of(peer));
    Digest digest = bundle.getEntries(0).getFile();
    Files.write(peer.store.getBlobFile(digest), new byte[STRIPED_BYTES]);
    holder.transferGate = new CompletableFuture<>();

    Future<Boolean> fetch = executor.submit(() -> consumer.fetchBundle(bundle, holder, peer));
    waitUntil(() -> peer.sentBytes.get() > 2 * StripedFile.STRIPE_BYTES);
    holder.transferGate.complete(true);

    assertThat(fetch.get()).isTrue();
    assertThat(peer.pins.getInventory().getPins(0).getDamaged()).isTrue();
  }

  @Test
  void completesAStripedFetchWhoseHolderStops() throws Exception {
    Bundle bundle = holder.saveTree(writeFile("file", STRIPED_BYTES), Optional.of(peer));
    holder.transferGate = new CompletableFuture<>();
    peer.transferGate = holder.transferGate;

    Future<Boolean> fetch = executor.submit(() -> consumer.fetchBundle(bundle, holder, peer));
    waitUntil(() -> holder.sentBytes.get() >= Digests.CHUNK_BYTES);
    holder.close();

    assertThat(fetch.get()).isTrue();
    assertThat(consumer.store.getSpace().getIncomingBytes()).isZero();
  }

  @Test
  void fetchesStripesFromAnEarlierConsumerThatIsStillReceiving() throws Exception {
    Bundle bundle = holder.saveTree(writeFile("file", STRIPED_BYTES), Optional.empty());
    Digest digest = bundle.getEntries(0).getFile();
    var earlierConsumers = Map.of(digest, List.of(startNode().address, peer.address));
    holder.chunkDelay = Duration.ofMillis(250);
    startFetches(bundle, List.of(peer));
    waitUntil(() -> holder.sentBytes.get() > 0);

    Future<Boolean> fetch =
        executor.submit(() -> consumer.fetchBundle(bundle, earlierConsumers, holder));
    waitUntil(() -> peer.sentBytes.get() >= Digests.CHUNK_BYTES);
    assertThat(peer.store.containsBlob(digest)).isFalse();
    holder.chunkDelay = Duration.ZERO;

    assertThat(fetch.get()).isTrue();
    assertThat(holder.blobRequestCount).hasValue(1);
  }
}
