package dev.freezeframe.worker.execution;

import com.google.protobuf.Empty;
import dev.freezeframe.action.DigestCache;
import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.store.MissingBlobException;
import dev.freezeframe.artifact.store.PinnedBundles;
import dev.freezeframe.artifact.store.Reservation;
import dev.freezeframe.artifact.store.Scrubber;
import dev.freezeframe.artifact.transfer.BlobFetcher;
import dev.freezeframe.artifact.transfer.StorageClient;
import dev.freezeframe.artifact.transfer.StorageMethods;
import dev.freezeframe.artifact.transfer.StorageServer;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.StoredBackups;
import dev.freezeframe.protocol.Topology;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.transport.BackgroundLoop;
import dev.freezeframe.transport.NodeAddress;
import dev.freezeframe.transport.config.WorkerConfig;
import dev.freezeframe.transport.rpc.RpcServer;
import dev.freezeframe.transport.rpc.Transport;
import dev.freezeframe.worker.cache.HostFiles;
import dev.freezeframe.worker.channel.log.SavedLogFetcher;
import dev.freezeframe.worker.cut.BackupHost;
import dev.freezeframe.worker.overlay.LayerCache;
import dev.freezeframe.worker.overlay.LayerIndex;
import dev.freezeframe.worker.overlay.ScratchDirectories;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** One worker's blob store, connected to its peers and to the leader. */
public final class WorkerStorage implements SavedLogFetcher, BackupHost, Closeable {
  private final long incarnationNonce;
  private final StorageClient client;
  private final BlobStore store;
  private final PinnedBundles pins;
  private final BackgroundLoop scrubber;
  private final BlobFetcher fetcher;
  private final BundleSaver saver;
  private final LeaderClient leader;
  private final TaskLogs logs;
  private final DiskMonitor diskMonitor;
  private final LayerCache layers;
  private final InputPool inputPool;
  private final ScratchDirectories scratchDirectories;
  private final InputMemory inputMemory = new InputMemory(Runtime.getRuntime().maxMemory() / 3);
  private final LayerIndex layerIndex = new LayerIndex();
  private final DigestCache digests = new DigestCache();

  /** Opens the store below {@code dataDirectory}. */
  private volatile Optional<StorageServer> storageServer = Optional.empty();

  public WorkerStorage(
      Transport transport, WorkerConfig config, Incarnation incarnation, Path dataDirectory)
      throws IOException {
    this.incarnationNonce = incarnation.getNonce();
    this.client = new StorageClient(transport.getRpcClient());
    this.leader = new LeaderClient(transport.getRpcClient());
    // Before the store needs space, because it deletes the files of earlier tasks.
    this.scratchDirectories = new ScratchDirectories(dataDirectory.resolve("attempts"));
    this.store =
        BlobStore.open(
            dataDirectory.resolve("blobs"), config.diskQuotaBytes(), new LinuxFileAdvisor());
    this.pins = new PinnedBundles(store, incarnation, leader::reportDamage);
    this.fetcher = new BlobFetcher(store, client, config.address());
    this.saver = new BundleSaver(store, pins, client, leader, config.address());
    this.layers = new LayerCache(dataDirectory.resolve("layers"), store, fetcher);
    this.inputPool =
        new InputPool(dataDirectory.resolve("idle-inputs"), store.getSpace(), config.slots());
    this.diskMonitor =
        new DiskMonitor(
            store.getSpace(),
            dataDirectory,
            () -> {
              layers.reclaimSpace();
              inputPool.discardIdleCopies();
            });
    this.logs = TaskLogs.start(dataDirectory.resolve("task-logs"), store, pins, incarnation);
    this.scrubber =
        new BackgroundLoop(Thread.ofVirtual().name("scrubber"), new Scrubber(store, pins)::runStep);
    scrubber.start();
  }

  /** Serves the store to other nodes. While {@code isBusy} holds, it forwards no large blobs. */
  public void registerMethods(RpcServer server, BooleanSupplier isBusy) {
    var storage = new StorageServer(store, pins, fetcher, isBusy);
    storage.registerMethods(server);
    storageServer = Optional.of(storage);
    StorageServer.registerHandler(
        server, StorageMethods.READ_LOG, (request, _) -> logs.readPage(request));
    StorageServer.registerHandler(
        server,
        StorageMethods.SEARCH_LOGS,
        (request, _) -> LogSearcher.searchLogs(logs::readPage, request));
    StorageServer.registerHandler(
        server, StorageMethods.DESCRIBE_LOG, (attempt, _) -> logs.describeArchive(attempt));
    StorageServer.registerHandler(
        server,
        StorageMethods.READ_CHANNEL_LOG,
        (range, _) -> RemoteLogStream.readRange(store, range));
    StorageServer.registerHandler(
        server,
        StorageMethods.COMPARE_HOST_FILES,
        (request, _) -> HostFiles.compareFiles(request, digests));
    StorageServer.registerHandler(
        server,
        StorageMethods.PREFETCH_LAYER,
        (request, _) -> {
          layers.prefetchLayer(request);
          return Empty.getDefaultInstance();
        });
  }

  /** Lets other workers prefer faster peers for their replicas. Any thread may call it. */
  public void setWithheldCpuPercent(int percent) {
    storageServer.ifPresent(server -> server.setWithheldCpuPercent(percent));
  }

  /** Tells {@code listener}, on another thread, when disk space becomes low or sufficient. */
  public void monitorDiskSpace(Consumer<Boolean> listener) {
    diskMonitor.start(listener);
  }

  /** Tells {@code listener}, on any thread, of each worker that fails to answer a transfer. */
  public void setUnreachableListener(Consumer<WorkerAddress> listener) {
    client.setUnreachableListener(listener);
  }

  /** Does not block. */
  public void setLeader(NodeAddress coordinator) {
    leader.setLeader(coordinator);
  }

  /** Does not block. */
  public void applyTopology(Topology topology) {
    saver.setPeers(topology.getPeersList());
  }

  @Override
  public InputStream openLog(AttemptId sender, Digest log, List<WorkerAddress> holders)
      throws IOException, InterruptedException {
    try (Reservation reservation = store.createReservation()) {
      reservation.addBlob(log);
      try {
        return store.openBlob(log);
      } catch (MissingBlobException _) {
        if (log.getSizeBytes() > getAvailableBytes() - store.getSpace().getHeadroomBytes()) {
          // Only the sender's disk may limit a queue.
          return new RemoteLogStream(
              log,
              client.sortByHealth(holders),
              client::readChannelLog,
              () -> {
                reportUnreachableWorkers();
                return client.sortByHealth(leader.locateBundle(sender));
              });
        }
        fetchLog(sender, log, holders, reservation);
        return store.openBlob(log);
      }
    }
  }

  @Override
  public long getIncarnationNonce() {
    return incarnationNonce;
  }

  @Override
  public long getAvailableBytes() {
    return store.getSpace().getAvailableBytes();
  }

  @Override
  public boolean wasNearlyFullSince(long startNanos) {
    return diskMonitor.wasNearlyFullSince(startNanos);
  }

  @Override
  public StoredBackups findObsoleteBackups(StoredBackups stored)
      throws IOException, InterruptedException {
    return leader.findObsoleteBackups(stored);
  }

  private void fetchLog(
      AttemptId sender, Digest log, List<WorkerAddress> holders, Reservation reservation)
      throws IOException, InterruptedException {
    try {
      fetcher.fetchBlobs(Map.of(log, holders), reservation);
    } catch (IOException _) {
      reportUnreachableWorkers();
      fetcher.fetchBlobs(Map.of(log, leader.locateBundle(sender)), reservation);
    }
  }

  @Override
  public void close() throws IOException {
    scrubber.close();
    diskMonitor.close();
    inputPool.close();
    layers.close();
    leader.close();
    pins.close();
  }

  /** A holder that nobody can connect to may still have its session, so the leader is told. */
  void reportUnreachableWorkers() {
    leader.reportUnreachableWorkers(client.listUnreachableWorkers());
  }

  /** Returns whether the disk lacks the space or the inodes for an attempt to start. */
  public boolean isDiskFull() {
    return diskMonitor.measureFreeBytes() < DiskMonitor.MIN_START_BYTES;
  }

  DiskMonitor getDiskMonitor() {
    return diskMonitor;
  }

  public BlobStore getStore() {
    return store;
  }

  BlobFetcher getFetcher() {
    return fetcher;
  }

  BundleSaver getSaver() {
    return saver;
  }

  LeaderClient getLeader() {
    return leader;
  }

  InputMemory getInputMemory() {
    return inputMemory;
  }

  InputPool getInputPool() {
    return inputPool;
  }

  LayerCache getLayers() {
    return layers;
  }

  LayerIndex getLayerIndex() {
    return layerIndex;
  }

  ScratchDirectories getScratchDirectories() {
    return scratchDirectories;
  }

  DigestCache getDigests() {
    return digests;
  }

  TaskLogs getLogs() {
    return logs;
  }
}
