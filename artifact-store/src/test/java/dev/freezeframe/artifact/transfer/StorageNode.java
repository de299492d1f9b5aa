package dev.freezeframe.artifact.transfer;

import com.google.protobuf.MessageLite;
import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.store.PinnedBundles;
import dev.freezeframe.artifact.store.Reservation;
import dev.freezeframe.files.ChunkHandler;
import dev.freezeframe.files.Digests;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.files.TreeScanner;
import dev.freezeframe.protocol.BlobRequest;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.PutRequest;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.transport.NodeIdentity;
import dev.freezeframe.transport.netty.NettyTransport;
import dev.freezeframe.transport.rpc.RpcMethod;
import dev.freezeframe.transport.rpc.RpcServer;
import dev.freezeframe.transport.rpc.RpcStream;
import dev.freezeframe.transport.rpc.StreamMethod;
import dev.freezeframe.transport.rpc.Transport;
import dev.freezeframe.transport.tls.CertificateAuthority;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** The storage of one worker on a real transport, with hooks into what it serves. */
final class StorageNode implements RpcServer, Closeable {
  final BlobStore store;
  final PinnedBundles pins;
  final StorageClient client;
  final BlobFetcher fetcher;
  final StorageServer storageServer;
  final WorkerAddress address;
  final AtomicInteger blobRequestCount = new AtomicInteger();
  final AtomicInteger forwardingRequestCount = new AtomicInteger();
  final AtomicLong sentBytes = new AtomicLong();

  /** The content of the blobs that were uploaded to this node. */
  final AtomicLong receivedBytes = new AtomicLong();

  volatile boolean busy;
  volatile Duration uploadTimeout = Duration.ofMinutes(1);
  volatile PutRequest putRequest = PutRequest.getDefaultInstance();

  /** Until it completes, each stream that this node serves stalls after its first large chunk. */
  volatile CompletableFuture<Boolean> transferGate = CompletableFuture.completedFuture(true);

  /** The delay after each large chunk that this node serves. */
  volatile Duration chunkDelay = Duration.ZERO;

  /** Until it completes, this node answers no ping. */
  volatile CompletableFuture<Boolean> pingGate = CompletableFuture.completedFuture(true);

  private final Transport transport;
  private final Path temporaryDirectory;

  StorageNode(String id, String machine, CertificateAuthority authority, Path directory)
      throws IOException {
    this(id, machine, authority, directory, Long.MAX_VALUE);
  }

  StorageNode(
      String id, String machine, CertificateAuthority authority, Path directory, long quotaBytes)
      throws IOException {
    transport =
        NettyTransport.create(authority.issueCredentials(NodeIdentity.ofWorker(id), List.of()));
    int port = transport.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    address =
        WorkerAddress.newBuilder()
            .setWorker(id)
            .setMachine(machine)
            .setHost("127.0.0.1")
            .setPort(port)
            .build();
    temporaryDirectory = directory.resolve(id).resolve("tmp");
    store = BlobStore.open(directory.resolve(id), quotaBytes);
    pins = new PinnedBundles(store, Incarnation.newBuilder().setWorker(id).build(), () -> {});
    client = new StorageClient(transport.getRpcClient());
    fetcher = new BlobFetcher(store, client, address);
    storageServer =
        new StorageServer(
            store,
            pins,
            fetcher,
            () -> {
              forwardingRequestCount.incrementAndGet();
              return busy;
            });
    storageServer.registerMethods(this);
  }

  Bundle saveTree(Path file, Optional<StorageNode> peer, WorkerAddress... forwarders)
      throws IOException {
    try (BundleWriter writer = new BundleWriter(store, pins)) {
      Bundle bundle =
          Bundle.newBuilder()
              .setId("bundle")
              .addEntries(new TreeScanner(writer).scanFile(file, "tree"))
              .build();
      if (peer.isEmpty()) {
        return writer.pinBundle(bundle).getBundle();
      }
      try (BundleUpload upload =
          client.startUpload(
              peer.get().address, address, List.of(forwarders), putRequest, uploadTimeout)) {
        return writer.pinBundle(bundle, upload).getBundle();
      }
    }
  }

  /** Fetches the bundle and returns whether all of it is then intact. */
  boolean fetchBundle(Bundle bundle, StorageNode... holders)
      throws IOException, InterruptedException {
    return fetchBundle(bundle, Map.of(), holders);
  }

  boolean fetchBundle(
      Bundle bundle, Map<Digest, List<WorkerAddress>> earlierConsumers, StorageNode... holders)
      throws IOException, InterruptedException {
    fetchBlobs(bundle, earlierConsumers, holders);
    return containsBundle(bundle);
  }

  /** Unlike {@link #fetchBundle}, it does not verify the result, which would renew the MACs. */
  void fetchBlobs(
      Bundle bundle, Map<Digest, List<WorkerAddress>> earlierConsumers, StorageNode... holders)
      throws IOException, InterruptedException {
    try (Reservation reservation = store.createReservation()) {
      fetcher.fetchTrees(
          List.of(
              new RemoteTree(
                  bundle.getEntries(0), Stream.of(holders).map(holder -> holder.address).toList())),
          earlierConsumers,
          reservation);
    }
  }

  List<Path> listTemporaryFiles() throws IOException {
    try (Stream<Path> files = Files.walk(temporaryDirectory)) {
      return files
          .filter(file -> Files.isRegularFile(file) && !file.endsWith("small-blobs"))
          .toList();
    }
  }

  boolean containsBundle(Bundle bundle) throws IOException {
    for (Digest digest : FileTrees.listBlobs(bundle, store)) {
      if (!store.verifyBlob(digest)) {
        return false;
      }
    }
    return true;
  }

  @Override
  public <Q extends MessageLite, R extends MessageLite> void registerMethod(
      RpcMethod<Q, R> method, RpcServer.CallHandler<Q, R> handler) {
    transport
        .getRpcServer()
        .registerMethod(
            method,
            (peer, request) -> {
              pingGate.join();
              return handler.handleCall(peer, request);
            });
  }

  @Override
  public <Q extends MessageLite> void registerStream(
      StreamMethod<Q> method, RpcServer.StreamHandler<Q> handler) {
    transport
        .getRpcServer()
        .registerStream(
            method,
            (peer, request, stream) -> {
              if (request instanceof BlobRequest blobs && blobs.getDigestsCount() > 0) {
                blobRequestCount.incrementAndGet();
              }
              handler.handleStream(
                  peer,
                  request,
                  new ObservedStream(
                      stream,
                      receivedBytes,
                      length -> {
                        sentBytes.addAndGet(length);
                        if (length == Digests.CHUNK_BYTES) {
                          transferGate.join();
                          LockSupport.parkNanos(chunkDelay.toNanos());
                        }
                      }));
            });
  }

  @Override
  public void close() throws IOException {
    transport.close();
    transferGate.complete(true);
    pingGate.complete(true);
    pins.close();
  }

  private record ObservedStream(
      RpcStream stream, AtomicLong receivedBytes, ProgressObserver observer) implements RpcStream {
    @Override
    public InputStream getInputStream() {
      return stream.getInputStream();
    }

    @Override
    public OutputStream getOutputStream() {
      return new ObservedOutputStream(
          stream.getOutputStream(), (_, _, length) -> observer.onWritten(length));
    }

    @Override
    public void receiveChunks(long byteCount, ChunkHandler consumer) throws IOException {
      receivedBytes.addAndGet(byteCount);
      stream.receiveChunks(byteCount, consumer);
    }

    @Override
    public void sendChunks(long byteCount, ChunkHandler producer) throws IOException {
      for (long remainingBytes = byteCount;
          remainingBytes > 0;
          remainingBytes -= Digests.CHUNK_BYTES) {
        long length = Math.min(remainingBytes, Digests.CHUNK_BYTES);
        stream.sendChunks(length, producer);
        observer.onWritten(length);
      }
    }

    @Override
    public void enableCompression() {
      stream.enableCompression();
    }

    @Override
    public void close() {
      stream.close();
    }
  }
}
