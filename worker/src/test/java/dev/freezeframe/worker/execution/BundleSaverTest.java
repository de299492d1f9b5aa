package dev.freezeframe.worker.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.store.FileAdvisor;
import dev.freezeframe.artifact.store.PinnedBundles;
import dev.freezeframe.artifact.transfer.BlobFetcher;
import dev.freezeframe.artifact.transfer.BundleWriter;
import dev.freezeframe.artifact.transfer.ReplicaSelector;
import dev.freezeframe.artifact.transfer.StorageClient;
import dev.freezeframe.artifact.transfer.StorageMethods;
import dev.freezeframe.artifact.transfer.StorageServer;
import dev.freezeframe.files.Digests;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.EarlierOutputs;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.OutputUse;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerAddressList;
import dev.freezeframe.transport.NodeAddress;
import dev.freezeframe.transport.NodeIdentity;
import dev.freezeframe.transport.netty.NettyTransport;
import dev.freezeframe.transport.rpc.RpcException;
import dev.freezeframe.transport.rpc.RpcMethod;
import dev.freezeframe.transport.rpc.Transport;
import dev.freezeframe.transport.tls.CertificateAuthority;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class BundleSaverTest {
  private static final ByteString CONTENT = ByteString.copyFrom(new byte[100_000]);

  private final CertificateAuthority authority = CertificateAuthority.create("test");
  private final List<Closeable> resources = new ArrayList<>();
  private final List<Path> droppedFiles = new CopyOnWriteArrayList<>();

  @TempDir Path directory;

  private record Node(
      Transport transport,
      WorkerAddress address,
      BlobStore store,
      PinnedBundles pins,
      StorageClient client) {}

  @AfterEach
  void closeResources() throws IOException {
    for (Closeable resource : resources) {
      resource.close();
    }
  }

  @Test
  void triesWorkersThatTheLeaderNamesAfterEveryPeerHasFailed() throws Exception {
    Node producer = startWorker("producer");
    Node brokenPeer = startWorker("broken");
    Node spare = startWorker("spare");
    LocalFiles.deleteRecursively(directory.resolve("broken"));
    BundleSaver saver = createSaver(producer, StorageMethods.SAMPLE_PEERS, spare);
    saver.setPeers(List.of(brokenPeer.address()));
    var hints =
        new BundleSaver.ReplicaHints(AttemptId.getDefaultInstance(), OutputUse.OUTPUT_USE_FINAL, 0);

    try (BundleWriter writer = saver.createWriter()) {
      Bundle bundle =
          Bundle.newBuilder()
              .setId("bundle")
              .addBlobs(writer.addContent(ByteString.copyFromUtf8("content")))
              .build();
      await()
          .atMost(Duration.ofSeconds(50))
          .ignoreException(RpcException.class)
          .until(() -> saver.saveReplicated(writer, bundle, hints, 0).getHoldersCount() == 2);
    }

    assertThat(spare.pins().listBlobs("bundle")).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"OUTPUT_USE_JOINED", "OUTPUT_USE_INTERMEDIATE"})
  void dropsThePagesOfAnOutputOnlyIfItsConsumerHasTheReplica(OutputUse use) throws Exception {
    Node producer = startWorker("producer");
    BundleSaver saver =
        createSaver(producer, StorageMethods.LOCATE_CONSUMER, startWorker("consumer"));
    saver.setPeers(List.of(startWorker("peer").address()));
    var hints =
        new BundleSaver.ReplicaHints(
            AttemptId.getDefaultInstance(), use, ReplicaSelector.MIN_LARGE_UPLOAD_BYTES);

    try (BundleWriter writer = saver.createWriter()) {
      Digest digest = writer.addContent(CONTENT);
      saver.saveReplicated(
          writer, Bundle.newBuilder().setId("bundle").addBlobs(digest).build(), hints, 0);

      assertThat(droppedFiles)
          .isEqualTo(
              use == OutputUse.OUTPUT_USE_JOINED
                  ? List.of(producer.store().getBlobFile(digest))
                  : List.of());
    }
  }

  @Test
  void earlierHoldersReplaceACorruptCopyAndTheProducerKeepsNothing() throws Exception {
    Node producer = startWorker("producer");
    List<Node> holders = List.of(startHolder("intact"), startHolder("corrupt"));
    Digest digest = Digests.computeDigest(CONTENT);
    Files.writeString(holders.getLast().store().getBlobFile(digest), "x", StandardOpenOption.WRITE);

    Optional<SavedBundle> saved = saveOnEarlierHolders(producer, holders);

    assertThat(saved.orElseThrow().getHoldersList())
        .extracting(Incarnation::getWorker)
        .containsExactly("intact", "corrupt");
    for (Node holder : holders) {
      assertThat(holder.pins().listBlobs("bundle")).containsExactly(digest);
      assertThat(holder.store().verifyBlob(digest)).isTrue();
    }
    assertThat(producer.store().containsBlob(digest)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theProducerKeepsItsCopyIfTheEarlierHoldersAreEmptyOrOneIsDown(boolean isDown)
      throws Exception {
    Node producer = startWorker("producer");
    List<Node> holders =
        isDown
            ? List.of(startHolder("first"), startHolder("second"))
            : List.of(startWorker("first"), startWorker("second"));
    if (isDown) {
      holders.getLast().transport().close();
    }

    assertThat(saveOnEarlierHolders(producer, holders)).isEmpty();

    assertThat(holders.getFirst().pins().listBlobs("bundle")).isEmpty();
    assertThat(producer.store().containsBlob(Digests.computeDigest(CONTENT))).isTrue();
  }

  private Node startHolder(String id) throws IOException {
    Node holder = startWorker(id);
    try (var writer = new BundleWriter(holder.store(), holder.pins())) {
      writer.pinBundle(
          Bundle.newBuilder().setId("earlier").addBlobs(writer.addContent(CONTENT)).build());
    }
    return holder;
  }

  private Optional<SavedBundle> saveOnEarlierHolders(Node producer, List<Node> holders)
      throws IOException, InterruptedException {
    BundleSaver saver = createSaver(producer, StorageMethods.SAMPLE_PEERS, producer);
    try (BundleWriter writer = saver.createWriter()) {
      return saver.trySaveOnEarlierHolders(
          writer,
          Bundle.newBuilder().setId("bundle").addBlobs(writer.addContent(CONTENT)).build(),
          EarlierOutputs.newBuilder()
              .addAllHolders(holders.stream().map(Node::address).toList())
              .build(),
          OutputUse.OUTPUT_USE_FINAL);
    }
  }

  /** The leader of the result answers {@code method} with {@code namedWorker}. */
  private <Q extends MessageLite> BundleSaver createSaver(
      Node producer, RpcMethod<Q, WorkerAddressList> method, Node namedWorker) throws IOException {
    Transport coordinator = createTransport(NodeIdentity.ofCoordinator("coordinator"));
    coordinator
        .getRpcServer()
        .registerMethod(
            method,
            (_, _) -> WorkerAddressList.newBuilder().addWorkers(namedWorker.address()).build());
    var leader = new LeaderClient(producer.transport().getRpcClient());
    resources.add(leader::close);
    leader.setLeader(
        new NodeAddress(
            NodeIdentity.ofCoordinator("coordinator"), "127.0.0.1", listenOnLoopback(coordinator)));
    return new BundleSaver(
        producer.store(), producer.pins(), producer.client(), leader, producer.address());
  }

  private Node startWorker(String id) throws IOException {
    Transport transport = createTransport(NodeIdentity.ofWorker(id));
    WorkerAddress address =
        WorkerAddress.newBuilder()
            .setWorker(id)
            .setMachine(id)
            .setHost("127.0.0.1")
            .setPort(listenOnLoopback(transport))
            .build();
    BlobStore store =
        BlobStore.open(
            directory.resolve(id),
            Long.MAX_VALUE / 2,
            (file, _, advice) -> {
              if (advice == FileAdvisor.Advice.WRITE_BACK_AND_DROP) {
                droppedFiles.add(file);
              }
            });
    var pins = new PinnedBundles(store, Incarnation.newBuilder().setWorker(id).build(), () -> {});
    resources.add(pins);
    var client = new StorageClient(transport.getRpcClient());
    new StorageServer(store, pins, new BlobFetcher(store, client, address), () -> false)
        .registerMethods(transport.getRpcServer());
    return new Node(transport, address, store, pins, client);
  }

  private Transport createTransport(NodeIdentity identity) throws IOException {
    Transport transport = NettyTransport.create(authority.issueCredentials(identity, List.of()));
    resources.add(transport::close);
    return transport;
  }

  private static int listenOnLoopback(Transport transport) throws IOException {
    return transport.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
  }
}
