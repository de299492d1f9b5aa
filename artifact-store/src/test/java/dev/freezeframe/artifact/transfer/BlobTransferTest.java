package dev.freezeframe.artifact.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.freezeframe.artifact.store.Reservation;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.InputHandle;
import dev.freezeframe.protocol.PrefetchRequest;
import dev.freezeframe.protocol.PutRequest;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.files.BlobFrames;
import dev.freezeframe.protocol.files.Digests;
import dev.freezeframe.transport.NodeIdentity;
import dev.freezeframe.transport.Transport;
import dev.freezeframe.transport.netty.NettyTransport;
import dev.freezeframe.transport.tls.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(50)
class BlobTransferTest {
  private static final CertificateAuthority AUTHORITY = CertificateAuthority.create("test");
  private static final int STRIPED_BYTES = (int) StripedDownload.MIN_BLOB_BYTES + 12_345;
  private static final int SMALL_BYTES = 100_000;
  private static final int LARGE_BYTES = 3 << 20;

  @TempDir Path directory;
  private final List<StorageNode> nodes = new ArrayList<>();
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final Random random = new Random(1);
  private StorageNode holder;
  private StorageNode peer;
  private StorageNode consumer;

  @BeforeEach
  void startNodes() throws IOException {
    holder = startNode();
    peer = startNode();
    consumer = startNode();
  }

  @AfterEach
  void stopNodes() throws IOException {
    executor.shutdownNow();
    for (StorageNode node : nodes) {
      node.close();
    }
  }

  @Test
  void savesOnBothWorkersWithoutCopyingTheFile() throws Exception {
    Path file = writeFile("file", LARGE_BYTES);

    Bundle bundle = holder.saveTree(file, Optional.of(peer));

    assertThat(peer.containsBundle(bundle)).isTrue();
    assertThat(peer.pins.listBlobs("bundle")).isEqualTo(holder.pins.listBlobs("bundle")).hasSize(1);
    assertThat(Files.isSameFile(file, holder.store.getBlobFile(bundle.getEntries(0).getFile())))
        .isTrue();
  }

  @Test
  void copiesAFileThatHasAnotherLink() throws Exception {
    Path file = writeFile("file", LARGE_BYTES);
    Path link = Files.createLink(directory.resolve("link"), file);

    Bundle bundle = holder.saveTree(file, Optional.empty());
    Files.writeString(link, "modified");

    assertThat(holder.containsBundle(bundle)).isTrue();
  }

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

  @Test
  void mergesConcurrentFetchesOfOneBlob() throws Exception {
    Bundle bundle = holder.saveTree(writeFile("file", LARGE_BYTES), Optional.empty());

    for (Future<Boolean> fetch : startFetches(bundle, Collections.nCopies(12, consumer))) {
      assertThat(fetch.get()).isTrue();
    }

    assertThat(holder.blobRequestCount).hasValue(1);
  }

  @Test
  void spreadsAHotBlobThroughWorkersThatAreStillReceivingIt() throws Exception {
    Bundle bundle = holder.saveTree(writeFile("file", LARGE_BYTES), Optional.empty());
    List<StorageNode> consumers =
        List.of(peer, consumer, startNode(), startNode(), startNode(), startNode(), startNode());
    holder.transferGate = new CompletableFuture<>();

    List<Future<Boolean>> fetches = startFetches(bundle, consumers);
    await()
        .until(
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
    await().until(() -> holder.sentBytes.get() > 0);

    Future<Boolean> fetch =
        executor.submit(
            () -> sibling.fetchBundle(bundle, Map.of(digest, List.of(consumer.address)), holder));
    await().until(() -> consumer.blobRequestCount.get() == 1);
    holder.transferGate.complete(true);

    assertThat(fetch.get()).isTrue();
    assertThat(
            Files.isSameFile(sibling.store.getBlobFile(digest), consumer.store.getBlobFile(digest)))
        .isTrue();
  }

  @Test
  void fetchesMostStripesFromTheFasterHolder() throws Exception {
    Bundle bundle = holder.saveTree(writeFile("file", STRIPED_BYTES), Optional.of(peer));
    holder.transferGate = new CompletableFuture<>();
    peer.transferGate = new CompletableFuture<>();

    Future<Boolean> fetch = executor.submit(() -> consumer.fetchBundle(bundle, holder, peer));
    await().until(() -> holder.sentBytes.get() >= Digests.CHUNK_BYTES);
    peer.transferGate.complete(true);
    await().until(() -> peer.sentBytes.get() > STRIPED_BYTES * 3 / 4);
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
    await().until(() -> holder.sentBytes.get() >= Digests.CHUNK_BYTES);
    peer.transferGate.complete(true);

    assertThat(fetch.get()).isTrue();
    assertThat(holder.store.containsBlob(digest)).isFalse();
  }

  @Test
  void completesAStripedFetchWhoseHolderStops() throws Exception {
    Bundle bundle = holder.saveTree(writeFile("file", STRIPED_BYTES), Optional.of(peer));
    holder.transferGate = new CompletableFuture<>();
    peer.transferGate = holder.transferGate;

    Future<Boolean> fetch = executor.submit(() -> consumer.fetchBundle(bundle, holder, peer));
    await().until(() -> holder.sentBytes.get() >= Digests.CHUNK_BYTES);
    holder.close();

    assertThat(fetch.get()).isTrue();
    assertThat(consumer.store.getIncomingBytes()).isZero();
  }

  @Test
  void fetchesStripesFromAnEarlierConsumerThatIsStillReceiving() throws Exception {
    Bundle bundle = holder.saveTree(writeFile("file", STRIPED_BYTES), Optional.empty());
    var earlierConsumers =
        Map.of(bundle.getEntries(0).getFile(), List.of(startNode().address, peer.address));
    holder.transferGate = new CompletableFuture<>();
    startFetches(bundle, List.of(peer));
    await().until(() -> holder.sentBytes.get() > 0);

    Future<Boolean> fetch =
        executor.submit(() -> consumer.fetchBundle(bundle, earlierConsumers, holder));
    await().until(() -> consumer.store.getIncomingBytes() > 0);
    holder.transferGate.complete(true);

    assertThat(fetch.get()).isTrue();
    assertThat(holder.blobRequestCount).hasValue(1);
  }

  @Test
  void replicatesThroughAForwarderIfTheDirectLinkIsSlowAndSurvivesItsFailure() throws Exception {
    Path file = writeFile("file", (int) BundleWriter.MIN_OFFERED_BYTES + 1);
    holder.chunkDelay = Duration.ofMillis(250);

    Future<Bundle> save =
        executor.submit(() -> holder.saveTree(file, Optional.of(peer), consumer.address));
    await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> consumer.sentBytes.get() > 5L * Digests.CHUNK_BYTES);
    consumer.close();
    holder.chunkDelay = Duration.ZERO;

    assertThat(peer.containsBundle(save.get())).isTrue();
    assertThat(peer.pins.listBlobs("bundle")).hasSize(1);
    assertThat(holder.store.createTemporaryFile().path().getParent()).isEmptyDirectory();
  }

  @Test
  void forwardsOnlyOnceTheForwarderIsNoLongerBusy() throws Exception {
    Path file = writeFile("file", (int) BundleWriter.MIN_OFFERED_BYTES);
    holder.chunkDelay = Duration.ofMillis(250);
    consumer.busy = true;

    Future<Bundle> save =
        executor.submit(() -> holder.saveTree(file, Optional.of(peer), consumer.address));
    await().atMost(Duration.ofSeconds(30)).until(() -> consumer.forwardingRequestCount.get() > 1);
    assertThat(consumer.sentBytes).hasValue(0);
    consumer.busy = false;
    await().atMost(Duration.ofSeconds(30)).until(() -> consumer.sentBytes.get() > 0);
    holder.chunkDelay = Duration.ZERO;

    assertThat(peer.containsBundle(save.get())).isTrue();
  }

  @Test
  void abandonsAnUploadBelowItsMinimumRateAndOffersTheFileAgain() throws Exception {
    Path file = writeFile("file", (int) BundleWriter.MIN_OFFERED_BYTES);
    holder.chunkDelay = Duration.ofMillis(250);
    holder.putRequest = PutRequest.newBuilder().setMinBytesPerSecond(20e6).build();

    assertThatThrownBy(() -> holder.saveTree(file, Optional.of(peer)))
        .hasMessageContaining("is too slow");
    assertThat(peer.pins.listBlobs("bundle")).isEmpty();
    assertThat(peer.store.getIncomingBytes()).isZero();

    holder.chunkDelay = Duration.ZERO;
    holder.putRequest = PutRequest.getDefaultInstance();
    assertThat(consumer.containsBundle(holder.saveTree(file, Optional.of(consumer)))).isTrue();
    assertThat(holder.sentBytes).hasValueGreaterThan(BundleWriter.MIN_OFFERED_BYTES);
  }

  @Test
  void ranksPeersForALargeUploadByRateAndLoad() throws Exception {
    assumeTrue(
        peer.store.getAvailableBytes() > 3 * peer.store.getHeadroomBytes(),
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
      await().until(() -> peer.store.getIncomingBytes() == STRIPED_BYTES);
      holder.client.connectToWorkers(peers);

      assertThat(selector.rankPeers(peers, STRIPED_BYTES))
          .containsExactly(consumer.address, peer.address, slow.address);
    }
    await().until(() -> peer.store.getIncomingBytes() == 0);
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
        peer.store.getAvailableBytes() > 3 * peer.store.getHeadroomBytes(),
        "a consumer with little space is refused");
    peer.pingGate =
        new CompletableFuture<Boolean>().completeOnTimeout(true, 300, TimeUnit.MILLISECONDS);
    ReplicaSelector selector = new ReplicaSelector(holder.client);
    selector.rankPeers(List.of(peer.address), 0);

    assertThat(selector.canStoreReplica(peer.address, STRIPED_BYTES)).isTrue();
  }

  @Test
  void doesNotShareACorruptFile() throws Exception {
    Bundle bundle = holder.saveTree(writeFile("file", LARGE_BYTES), Optional.of(peer));
    Digest digest = bundle.getEntries(0).getFile();
    Files.write(holder.store.getBlobFile(digest), new byte[LARGE_BYTES]);

    assertThat(startNode(holder.address.getMachine()).fetchBundle(bundle, holder, peer)).isTrue();
    assertThat(holder.store.containsBlob(digest)).isFalse();
  }

  @Test
  void refusesBlobsThatDoNotFitBeforeTransferringThem() throws Exception {
    Digest oversized = Digests.createDigest(new byte[32], 1L << 60);
    Bundle bundle =
        Bundle.newBuilder().addEntries(FileEntry.newBuilder().setFile(oversized)).build();

    assertThatThrownBy(() -> consumer.fetchBundle(bundle, holder))
        .hasMessageContaining("No space left on device");
    try (BundleUpload upload = holder.client.startUpload(peer.address)) {
      BlobFrames.writeHeader(oversized.getSizeBytes(), upload.getOutput());
      upload.getOutput().flush();
      assertThatThrownBy(upload::awaitReceipt).hasMessageContaining("No space left on device");
    }
  }

  @Test
  void fetchesFromManyHoldersThroughProxies() throws Exception {
    Map<Digest, List<WorkerAddress>> holdersByBlob = saveOnNewHolders(100);

    try (Reservation reservation = consumer.store.createReservation()) {
      consumer.fetcher.fetchBlobs(holdersByBlob, reservation);
    }

    assertThat(holdersByBlob.keySet()).allMatch(consumer.store::containsBlob);
    // A proxy receives the consumer's request and its own. One machine's holders fill two groups.
    assertThat(nodes).filteredOn(node -> node.blobRequestCount.get() == 2).hasSize(2);
  }

  @Test
  void asksHoldersDirectlyIfAProxyOrItsHoldersFail() throws Exception {
    Map<Digest, List<WorkerAddress>> holdersByBlob = saveOnNewHolders(50);
    try (Reservation reservation = peer.store.createReservation()) {
      peer.fetcher.fetchBlobs(holdersByBlob, reservation);
    }
    holdersByBlob.replaceAll((_, holders) -> List.of(holders.getFirst(), peer.address));
    List<StorageNode> holders = List.copyOf(nodes.subList(3, nodes.size()));
    // It prefers the holders on its own machine to the peer.
    StorageNode sibling = startNode(holders.getFirst().address.getMachine());
    for (int index = 0; index < holders.size(); index += 3) {
      holders.get(index).close();
      StorageNode corrupt = holders.get(index + 1);
      Files.write(
          corrupt.store.getBlobFile(corrupt.pins.listBlobs("bundle").getFirst()),
          new byte[SMALL_BYTES]);
    }

    try (Reservation reservation = sibling.store.createReservation()) {
      sibling.fetcher.fetchBlobs(holdersByBlob, reservation);
    }

    assertThat(holder.client.findMissing(sibling.address, holdersByBlob.keySet())).isEmpty();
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
    await().until(() -> holder.sentBytes.get() > 0);

    holder.pingGate = new CompletableFuture<>();

    assertThatThrownBy(() -> fetch.get(15, TimeUnit.SECONDS)).hasMessageContaining("cannot fetch");
    assertThat(consumer.fetchBundle(bundle, holder, peer)).isTrue();
    assertThat(holder.blobRequestCount).hasValue(1);
  }

  @Test
  void waitsForAStalledHolderThatAnswersPings() throws Exception {
    Bundle bundle = holder.saveTree(writeFile("file", LARGE_BYTES), Optional.empty());
    holder.transferGate =
        new CompletableFuture<Boolean>().completeOnTimeout(true, 2, TimeUnit.SECONDS);

    assertThat(consumer.fetchBundle(bundle, holder)).isTrue();
  }

  private Map<Digest, List<WorkerAddress>> saveOnNewHolders(int holderCount) throws IOException {
    Map<Digest, List<WorkerAddress>> holdersByBlob = new HashMap<>();
    for (int index = 0; index < holderCount; index++) {
      StorageNode node = new StorageNode("holder-" + index, "remote", AUTHORITY, directory);
      nodes.add(node);
      Bundle bundle = node.saveTree(writeFile("file-" + index, SMALL_BYTES), Optional.empty());
      holdersByBlob.put(bundle.getEntries(0).getFile(), List.of(node.address));
    }
    return holdersByBlob;
  }

  private List<Future<Boolean>> startFetches(Bundle bundle, List<StorageNode> consumers) {
    return consumers.stream()
        .map(node -> executor.submit(() -> node.fetchBundle(bundle, holder)))
        .toList();
  }

  private StorageNode startNode() throws IOException {
    return startNode("machine-" + nodes.size());
  }

  private StorageNode startNode(String machine) throws IOException {
    return startNode(machine, Long.MAX_VALUE);
  }

  private StorageNode startNode(String machine, long quotaBytes) throws IOException {
    StorageNode node =
        new StorageNode("worker-" + nodes.size(), machine, AUTHORITY, directory, quotaBytes);
    nodes.add(node);
    // The first TLS handshake of a JVM on a loaded machine can take longer than a ping may.
    await()
        .atMost(Duration.ofSeconds(40))
        .pollDelay(Duration.ZERO)
        .ignoreExceptions()
        .until(() -> node.client.findMissing(nodes.getFirst().address, List.of()).isEmpty());
    return node;
  }

  private Path writeFile(String path, int sizeBytes) throws IOException {
    byte[] content = new byte[sizeBytes];
    random.nextBytes(content);
    return Files.write(directory.resolve(path), content);
  }
}
