package dev.freezeframe.artifact.transfer;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.freezeframe.artifact.store.MissingBlobException;
import dev.freezeframe.artifact.store.ParallelTasks;
import dev.freezeframe.files.CorruptBlobException;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.BlobOffer;
import dev.freezeframe.protocol.BlobReply;
import dev.freezeframe.protocol.BlobRequest;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.BundleIdList;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.DigestList;
import dev.freezeframe.protocol.HostComparison;
import dev.freezeframe.protocol.HostComparisonRequest;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.LayerPrefetch;
import dev.freezeframe.protocol.LogSearchReply;
import dev.freezeframe.protocol.LogSearchRequest;
import dev.freezeframe.protocol.PinInventory;
import dev.freezeframe.protocol.PrefetchRequest;
import dev.freezeframe.protocol.PutRequest;
import dev.freezeframe.protocol.ReplicationRequest;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.SavedLogRange;
import dev.freezeframe.protocol.SharedPinReceipt;
import dev.freezeframe.protocol.SharedPinRequest;
import dev.freezeframe.protocol.StorageStatus;
import dev.freezeframe.protocol.TaskLogPage;
import dev.freezeframe.protocol.TaskLogRequest;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.transport.rpc.RpcClient;
import dev.freezeframe.transport.rpc.RpcException;
import dev.freezeframe.transport.rpc.StreamMethod;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Calls the storage of workers. A dead or cut-off worker fails a call in about six seconds.
 * Thread-safe.
 */
public final class StorageClient {
  private static final Logger LOGGER = LoggerFactory.getLogger(StorageClient.class);

  static final Duration READ_TIMEOUT = Duration.ofMinutes(1);

  /** Covers hashing or syncing a large bundle on a busy disk. */
  private static final Duration DISK_TIMEOUT = Duration.ofMinutes(10);

  /** After this time without progress, the client's retry goes to other workers. */
  private static final Duration SOURCE_UPLOAD_TIMEOUT = Duration.ofMinutes(2);

  private static final Duration REPLICATION_TIMEOUT = Duration.ofHours(1);

  private static final Duration MIN_STALL_TIMEOUT = Duration.ofSeconds(15);
  private static final long MIN_BYTES_PER_SECOND = 2 << 20;
  private static final int MAX_STALL_TIMEOUT_DOUBLINGS = 8;

  private static final int MAX_CONCURRENT_HANDSHAKES = 48;

  private final PeerMonitor monitor;

  public StorageClient(RpcClient rpc) {
    this.monitor = new PeerMonitor(rpc);
  }

  /**
   * Returns for how long a worker that answers pings may seem to do nothing with {@code sizeBytes},
   * before another one is tried. It doubles with each retry, so a disk that is merely slow
   * succeeds.
   */
  public static Duration computeStallTimeout(long sizeBytes, int retryCount) {
    long seconds = MIN_STALL_TIMEOUT.toSeconds() + sizeBytes / MIN_BYTES_PER_SECOND;
    return Duration.ofSeconds(seconds << Math.min(retryCount, MAX_STALL_TIMEOUT_DOUBLINGS));
  }

  /** Returns {@code workers} in their order, except that those that recently failed come last. */
  public List<WorkerAddress> sortByHealth(Collection<WorkerAddress> workers) {
    List<WorkerAddress> sorted = new ArrayList<>(workers.size());
    List<WorkerAddress> suspects = new ArrayList<>();
    workers.forEach(worker -> (monitor.isSuspect(worker) ? suspects : sorted).add(worker));
    sorted.addAll(suspects);
    return sorted;
  }

  PeerMonitor getMonitor() {
    return monitor;
  }

  /** Connects to many workers at once. Those that do not answer are suspect afterwards. */
  public void connectToWorkers(Collection<WorkerAddress> workers) throws InterruptedException {
    ParallelTasks.runAll(
        workers.stream().filter(monitor::isUnknown).toList(),
        MAX_CONCURRENT_HANDSHAKES,
        monitor::tryPingPeer);
  }

  /** Sets an action for each worker that fails a ping. It must not block. */
  public void setUnreachableListener(Consumer<WorkerAddress> listener) {
    monitor.setUnreachableListener(listener);
  }

  /** Returns the IDs of the workers that have recently failed a ping. */
  public List<String> listUnreachableWorkers() {
    return monitor.listUnreachablePeers();
  }

  /** Returns whether {@code worker} has recently failed a ping or stalled. */
  public boolean isSuspect(WorkerAddress worker) {
    return monitor.isSuspect(worker);
  }

  /** Streams one blob to {@code output}, and throws afterwards if it was corrupt. */
  public void copyBlob(WorkerAddress holder, Digest digest, OutputStream output)
      throws IOException {
    try (PeerStream stream = requestBlob(holder, digest)) {
      receiveBlob(holder, stream, digest, output);
    }
  }

  /** Like {@link #copyBlob}, for a reader of {@code output} that verifies the content. */
  public void copyUnverifiedBlob(WorkerAddress holder, Digest digest, OutputStream output)
      throws IOException {
    try (PeerStream stream = requestBlob(holder, digest)) {
      Digests.copyBytes(stream.getInput(), digest.getSizeBytes(), output);
    }
  }

  /** Returns a stream that is positioned at the content. */
  private PeerStream requestBlob(WorkerAddress holder, Digest digest) throws IOException {
    PeerStream stream = requestBlobs(holder, BlobRequest.newBuilder().addDigests(digest).build());
    try {
      if (!stream.readMessage(BlobReply.parser()).hasContentFollows()) {
        throw new MissingBlobException(digest);
      }
      return stream;
    } catch (IOException | RuntimeException e) {
      stream.close();
      throw e;
    }
  }

  /** Reads small blobs in one request. The result lacks those that {@code holder} does not have. */
  public Map<Digest, ByteString> readBlobs(WorkerAddress holder, Collection<Digest> digests)
      throws IOException {
    Map<Digest, ByteString> contents = new HashMap<>();
    try (PeerStream stream =
        requestBlobs(holder, BlobRequest.newBuilder().addAllDigests(digests).build())) {
      for (Digest digest : digests) {
        if (stream.readMessage(BlobReply.parser()).hasContentFollows()) {
          ByteString.Output content = ByteString.newOutput(Math.toIntExact(digest.getSizeBytes()));
          receiveBlob(holder, stream, digest, content);
          contents.put(digest, content.toByteString());
        }
      }
    }
    return contents;
  }

  /** Returns those of {@code digests} of which {@code worker} has no intact copy. */
  public List<Digest> findMissing(WorkerAddress worker, Collection<Digest> digests)
      throws IOException {
    DigestList request = DigestList.newBuilder().addAllDigests(digests).build();
    return call(worker, StorageMethods.FIND_MISSING, request, DigestList.parser(), DISK_TIMEOUT)
        .getDigestsList();
  }

  /** Returns whether {@code worker} would keep half its headroom after {@code sizeBytes}. */
  public boolean hasSpace(WorkerAddress worker, long sizeBytes) throws RpcException {
    monitor.pingPeer(worker);
    StorageStatus status = monitor.getStatus(worker);
    return status.getAvailableBytes() - sizeBytes >= status.getHeadroomBytes() / 2;
  }

  public BundleUpload startUpload(WorkerAddress worker) throws RpcException {
    return new BundleUpload(
        openUploadStream(
            worker, PutRequest.newBuilder().setReportsStorage(true).build(), SOURCE_UPLOAD_TIMEOUT),
        Optional.empty());
  }

  /**
   * Starts an upload whose large blobs {@code worker} fetches from {@code producer}. See {@link
   * BlobOffer}.
   */
  public BundleUpload startUpload(
      WorkerAddress worker,
      WorkerAddress producer,
      List<WorkerAddress> peers,
      PutRequest request,
      Duration idleTimeout)
      throws RpcException {
    PeerStream stream = openUploadStream(worker, request, idleTimeout).enableCompression();
    List<WorkerAddress> forwarders =
        peers.stream()
            .filter(peer -> !peer.getMachine().equals(worker.getMachine()) && !isSuspect(peer))
            .toList();
    BlobOffer template =
        BlobOffer.newBuilder().setProducer(producer).addAllForwarders(forwarders).build();
    return new BundleUpload(stream, Optional.of(template));
  }

  private PeerStream openUploadStream(
      WorkerAddress worker, PutRequest request, Duration idleTimeout) throws RpcException {
    return monitor.openStream(worker, StorageMethods.PUT_BLOBS, request, idleTimeout);
  }

  /** Makes {@code worker} create an overlay layer. */
  public void prefetchLayer(WorkerAddress worker, LayerPrefetch request) throws IOException {
    call(worker, StorageMethods.PREFETCH_LAYER, request, Empty.parser(), DISK_TIMEOUT);
  }

  /** Makes {@code worker} fetch files into its cache. */
  public void prefetchInputs(WorkerAddress worker, PrefetchRequest request) throws IOException {
    call(worker, StorageMethods.PREFETCH, request, Empty.parser(), DISK_TIMEOUT);
  }

  /** Makes {@code target} pin the bundle, fetching what it lacks from {@code sources}. */
  public Incarnation replicateBundle(
      WorkerAddress target, Bundle bundle, List<WorkerAddress> sources) throws IOException {
    ReplicationRequest request =
        ReplicationRequest.newBuilder().setBundle(bundle).addAllSources(sources).build();
    return call(
        target, StorageMethods.REPLICATE, request, Incarnation.parser(), REPLICATION_TIMEOUT);
  }

  public SharedPinReceipt sharePins(WorkerAddress holder, SharedPinRequest request)
      throws IOException {
    return call(
        holder, StorageMethods.SHARE_PINS, request, SharedPinReceipt.parser(), READ_TIMEOUT);
  }

  public HostComparison compareHostFiles(WorkerAddress worker, HostComparisonRequest request)
      throws IOException {
    return call(
        worker, StorageMethods.COMPARE_HOST_FILES, request, HostComparison.parser(), READ_TIMEOUT);
  }

  public PinInventory listPins(WorkerAddress worker) throws IOException {
    return call(
        worker,
        StorageMethods.LIST_PINS,
        Empty.getDefaultInstance(),
        PinInventory.parser(),
        READ_TIMEOUT);
  }

  /** The reply omits a pin that lacks an entry or a blob of its bundle in {@code bundles}. */
  public PinInventory checkPins(WorkerAddress worker, List<Bundle> bundles) throws IOException {
    BundleIdList request =
        BundleIdList.newBuilder()
            .addAllBundleIds(bundles.stream().map(Bundle::getId).toList())
            .addAllExpectedBundles(
                bundles.stream()
                    .filter(bundle -> bundle.getEntriesCount() + bundle.getBlobsCount() > 0)
                    .toList())
            .build();
    return call(worker, StorageMethods.CHECK_PINS, request, PinInventory.parser(), READ_TIMEOUT);
  }

  public void unpinBundles(WorkerAddress worker, PinInventory garbage) throws IOException {
    call(worker, StorageMethods.UNPIN, garbage, Empty.parser(), DISK_TIMEOUT);
  }

  public TaskLogPage readLog(WorkerAddress worker, TaskLogRequest request) throws IOException {
    return call(worker, StorageMethods.READ_LOG, request, TaskLogPage.parser(), READ_TIMEOUT);
  }

  public LogSearchReply searchLogs(WorkerAddress worker, LogSearchRequest request)
      throws IOException {
    return call(worker, StorageMethods.SEARCH_LOGS, request, LogSearchReply.parser(), READ_TIMEOUT);
  }

  public ByteString readChannelLog(WorkerAddress holder, SavedLogRange range) throws IOException {
    return call(holder, StorageMethods.READ_CHANNEL_LOG, range, BytesValue.parser(), READ_TIMEOUT)
        .getValue();
  }

  public SavedBundle describeLog(WorkerAddress worker, AttemptId attempt) throws IOException {
    return call(worker, StorageMethods.DESCRIBE_LOG, attempt, SavedBundle.parser(), READ_TIMEOUT);
  }

  PeerStream requestBlobs(WorkerAddress holder, BlobRequest request) throws RpcException {
    return monitor.openStream(holder, StorageMethods.GET_BLOBS, request, READ_TIMEOUT);
  }

  PeerStream requestRanges(RangeRoute route) throws RpcException {
    return monitor
        .openStream(
            route.worker(),
            route.connectionIndex(),
            StorageMethods.GET_RANGES,
            route.request(),
            READ_TIMEOUT)
        .enableCompression();
  }

  /**
   * Holders do not verify what they send. This makes each of {@code sources} verify its copy, and
   * discard a corrupt one. A source that misses the report finds the damage when it scrubs.
   */
  void reportCorruptBlob(List<WorkerAddress> sources, Digest digest) throws InterruptedIOException {
    try {
      ParallelTasks.runAll(
          sources,
          sources.size(),
          source -> {
            try {
              findMissing(source, List.of(digest));
            } catch (IOException e) {
              LOGGER.atDebug().setCause(e).log("cannot report a corrupt blob");
            }
          });
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the report of a corrupt blob was interrupted");
    }
  }

  private void receiveBlob(
      WorkerAddress holder, PeerStream stream, Digest digest, OutputStream output)
      throws IOException {
    try {
      Digests.copyAndVerify(stream.getInput(), digest, output);
    } catch (CorruptBlobException e) {
      reportCorruptBlob(List.of(holder), digest);
      throw e;
    }
  }

  private <Q extends MessageLite, R> R call(
      WorkerAddress worker,
      StreamMethod<Q> method,
      Q request,
      Parser<R> replyParser,
      Duration timeout)
      throws IOException {
    try (PeerStream stream = monitor.openStream(worker, method, request, timeout)) {
      return stream.readMessage(replyParser);
    }
  }
}
