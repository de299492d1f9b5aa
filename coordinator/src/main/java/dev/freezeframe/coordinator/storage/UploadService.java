package dev.freezeframe.coordinator.storage;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.artifact.store.ParallelTasks;
import dev.freezeframe.artifact.transfer.BundleUpload;
import dev.freezeframe.artifact.transfer.ObservedOutputStream;
import dev.freezeframe.artifact.transfer.RendezvousOrder;
import dev.freezeframe.artifact.transfer.StorageClient;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.reuse.BundleReader;
import dev.freezeframe.coordinator.storage.maintenance.GarbagePlanner;
import dev.freezeframe.coordinator.storage.maintenance.RepairPlanner;
import dev.freezeframe.files.BlobFrames;
import dev.freezeframe.files.BlobSource;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.protocol.PutFrame;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.UploadPlan;
import dev.freezeframe.protocol.UploadTicket;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import dev.freezeframe.transport.rpc.RpcException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Streams uploads to two machines. The upload ID names the content and its holders, so an upload
 * needs no replicated state and survives a failover.
 */
final class UploadService implements SourceUploads {
  private static final int MAX_RECENT_UPLOADS = 256;

  /** Far below the time for which an unreferenced upload stays pinned. */
  private static final Duration RECEIPT_VALIDITY = Duration.ofSeconds(30);

  /** Covers the reconnection of workers to a new leader. */
  private static final Duration PLACEMENT_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration PLACEMENT_RETRY_DELAY = Duration.ofMillis(100);

  /** A smaller upload takes little longer than the query of two more workers. */
  private static final long MIN_AVOIDED_UPLOAD_BYTES = 16 << 20;

  /** Bounds the time of a plan in a large cluster whose disks are all nearly full. */
  private static final int MAX_DEFERRED_WORKERS = 32;

  private record RecentUpload(SavedBundle saved, long pinnedNanos) {}

  private final CoordinatorService coordinator;
  private final StorageClient client;
  private final LayerPrefetcher layerPrefetcher;
  private final Map<String, RecentUpload> recentUploads = new ConcurrentHashMap<>();

  UploadService(
      CoordinatorService coordinator, StorageClient client, LayerPrefetcher layerPrefetcher) {
    this.coordinator = coordinator;
    this.client = client;
    this.layerPrefetcher = layerPrefetcher;
  }

  /** Plans an upload that consists of {@code digests}, on workers that already have most of it. */
  UploadPlan planUpload(String placementKey, List<Digest> digests) throws InterruptedException {
    Map<WorkerAddress, List<Digest>> missing = queryRankedWorkers(placementKey, digests);
    preferEarlierHolder(placementKey, digests, missing);
    return createPlan(missing);
  }

  /**
   * Plans one of several uploads that must reach the same workers, so the choice ignores which
   * workers have {@code digests}.
   */
  UploadPlan planPartialUpload(String placementKey, List<Digest> digests)
      throws InterruptedException {
    return createPlan(queryRankedWorkers(placementKey, digests));
  }

  /**
   * Chooses the workers for {@code placementKey} and asks them which blobs they lack. One that is
   * low on disk space is chosen only after others have been asked.
   */
  private Map<WorkerAddress, List<Digest>> queryRankedWorkers(
      String placementKey, List<Digest> digests) throws InterruptedException {
    Set<WorkerAddress> deferredWorkers = ConcurrentHashMap.newKeySet();
    return callTwoMachines(
        RendezvousOrder.createComparator(placementKey),
        worker -> {
          List<Digest> blobs = client.findMissing(worker, digests);
          long sizeBytes = sumSizes(blobs);
          if (deferredWorkers.size() < MAX_DEFERRED_WORKERS
              && !client.hasSpace(worker, sizeBytes)
              && deferredWorkers.add(worker)) {
            throw new IOException("too little disk space for " + sizeBytes + " bytes");
          }
          return blobs;
        });
  }

  private static UploadPlan createPlan(Map<WorkerAddress, List<Digest>> missing) {
    return UploadPlan.newBuilder()
        .addAllWorkers(missing.keySet().stream().map(WorkerAddress::getWorker).toList())
        .addAllMissing(missing.values().stream().flatMap(List::stream).distinct().toList())
        .build();
  }

  /**
   * A new worker can take the rank of one that has most of the blobs. If one of the two workers in
   * {@code missing} lacks much more than the other, this asks the next ones, and replaces it by one
   * that lacks much less.
   */
  private void preferEarlierHolder(
      String placementKey, List<Digest> digests, Map<WorkerAddress, List<Digest>> missing)
      throws InterruptedException {
    Map<WorkerAddress, List<Digest>> answers = new HashMap<>(missing);
    Function<WorkerAddress, Long> missingBytes =
        worker -> sumSizes(requireNonNull(answers.get(worker)));
    List<WorkerAddress> chosen =
        missing.keySet().stream().sorted(Comparator.comparing(missingBytes)).toList();
    long maxMissingBytes = missingBytes.apply(chosen.getLast()) - MIN_AVOIDED_UPLOAD_BYTES;
    if (missingBytes.apply(chosen.getFirst()) > maxMissingBytes) {
      return;
    }
    List<WorkerAddress> next =
        RepairPlanner.listTargets(Futures.await(coordinator.getCluster())).stream()
            .filter(
                worker ->
                    !missing.containsKey(worker)
                        && !worker.getMachine().equals(chosen.getFirst().getMachine())
                        && !client.isSuspect(worker))
            .sorted(RendezvousOrder.createComparator(placementKey))
            .limit(2)
            .toList();
    answers.putAll(
        callConcurrently(
            next,
            worker -> {
              List<Digest> blobs = client.findMissing(worker, digests);
              return client.hasSpace(worker, sumSizes(blobs)) ? blobs : digests;
            },
            _ -> {}));
    next.stream()
        .filter(
            worker -> answers.containsKey(worker) && missingBytes.apply(worker) <= maxMissingBytes)
        .findFirst()
        .ifPresent(
            worker -> {
              missing.remove(chosen.getLast());
              missing.put(worker, requireNonNull(answers.get(worker)));
            });
  }

  private static long sumSizes(List<Digest> blobs) {
    return blobs.stream().mapToLong(Digest::getSizeBytes).sum();
  }

  /**
   * Forwards a stream of {@link PutFrame}s to the workers of a plan, and returns the upload ID.
   *
   * @param edgeCount how many Ninja edges are going to mount the uploaded directories
   * @param verifiesBlobs whether to hash the blobs here, as the workers always do
   */
  String receiveUpload(
      List<WorkerAddress> workers, long edgeCount, boolean verifiesBlobs, InputStream input)
      throws IOException {
    List<String> workerIds = workers.stream().map(WorkerAddress::getWorker).toList();
    if (workers.size() != 2
        || workers.getFirst().getMachine().equals(workers.getLast().getMachine())) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "an upload needs two registered workers on different machines, but got " + workerIds);
    }
    try (BundleUpload first = client.startUpload(workers.getFirst());
        BundleUpload second = client.startUpload(workers.getLast())) {
      Digest manifest =
          forwardBlobs(
              input,
              new ObservedOutputStream(first.getOutput(), second.getOutput()::write),
              verifiesBlobs);
      Bundle bundle = createBundle(manifest);
      long pinnedNanos = System.nanoTime();
      first.requestPin(bundle);
      second.requestPin(bundle);
      if (edgeCount > 0) {
        first.awaitStorage();
        second.awaitStorage();
        Thread.startVirtualThread(() -> prefetchLayer(manifest, workers, edgeCount));
      }
      SavedBundle saved =
          SavedBundle.newBuilder()
              .setBundle(bundle)
              .addHolders(first.awaitReceipt())
              .addHolders(second.awaitReceipt())
              .build();
      String uploadId =
          Base64.getUrlEncoder()
              .withoutPadding()
              .encodeToString(
                  UploadTicket.newBuilder()
                      .setManifest(manifest)
                      .addAllWorkers(workerIds)
                      .build()
                      .toByteArray());
      if (recentUploads.size() >= MAX_RECENT_UPLOADS) {
        recentUploads.clear();
      }
      recentUploads.put(uploadId, new RecentUpload(saved, pinnedNanos));
      return uploadId;
    } catch (RpcException e) {
      // The client reads the reply only after it has sent the whole request.
      input.transferTo(OutputStream.nullOutputStream());
      throw new ApiException(
          ErrorCode.WORKER_UNAVAILABLE,
          "cannot store the upload on " + workerIds + ": " + e.getMessage());
    }
  }

  /** Overlaps the layer with the sync and the submission. */
  private void prefetchLayer(Digest manifest, List<WorkerAddress> holders, long edgeCount) {
    try {
      List<WorkerAddress> targets =
          LayerPrefetcher.selectTargets(Futures.await(coordinator.getWorkers()), edgeCount);
      if (!targets.isEmpty()) {
        BlobSource blobs = Holders.createBlobSource(client, holders, "the upload");
        layerPrefetcher.prefetchUpload(blobs.readDirectory(manifest), holders, targets);
      }
    } catch (IOException | InterruptedException | RuntimeException _) {
      // The first attempt on each worker creates the layer.
    }
  }

  @Override
  public SavedBundle getSavedBundle(String uploadId) throws InterruptedException {
    RecentUpload recent = recentUploads.get(uploadId);
    if (recent != null
        && System.nanoTime() - recent.pinnedNanos() < RECEIPT_VALIDITY.toNanos()
        && areHoldersLive(recent.saved())) {
      return recent.saved();
    }
    // Pinning again gives fresh receipts, replaces a lost holder and postpones collection.
    UploadTicket ticket = parseTicket(uploadId);
    Bundle bundle = createBundle(ticket.getManifest());
    List<WorkerAddress> sources = resolveWorkers(ticket.getWorkersList());
    Map<WorkerAddress, Incarnation> receipts =
        callTwoMachines(
            Comparator.comparing(worker -> !sources.contains(worker)),
            worker -> client.replicateBundle(worker, bundle, sources));
    return SavedBundle.newBuilder().setBundle(bundle).addAllHolders(receipts.values()).build();
  }

  @Override
  public SavedBundle getReplacements(String uploadId) throws IOException, InterruptedException {
    SavedBundle.Builder saved = getSavedBundle(uploadId).toBuilder();
    Digest manifest = parseTicket(uploadId).getManifest();
    List<WorkerAddress> holders =
        Holders.resolveAddresses(saved.getHoldersList(), Futures.await(coordinator.getWorkers()));
    List<FileEntry> entries =
        Holders.createBlobSource(client, holders, "the upload")
            .readDirectory(manifest)
            .getEntriesList();
    saved.getBundleBuilder().clearEntries().addAllEntries(entries).addBlobs(manifest);
    return saved.build();
  }

  @Override
  public BundleReader createBundleReader() throws InterruptedException {
    return Holders.createBundleReader(client, Futures.await(coordinator.getWorkers()));
  }

  /** Returns the digest of the manifest, which the last frame names. */
  private static Digest forwardBlobs(InputStream input, OutputStream output, boolean verifiesBlobs)
      throws IOException {
    PutFrame frame = BlobFrames.readMessage(input, PutFrame.parser());
    for (; !frame.hasPin(); frame = BlobFrames.readMessage(input, PutFrame.parser())) {
      if (!frame.hasBlobSizeBytes()) {
        throw ApiException.createInvalidRequest(
            "a frame of the upload is "
                + frame.getKindCase()
                + ", expected BLOB_SIZE_BYTES or PIN");
      }
      frame.writeDelimitedTo(output);
      if (verifiesBlobs) {
        BlobFrames.readBlob(frame, input, output).writeDelimitedTo(output);
      } else {
        Digests.copyBytes(input, frame.getBlobSizeBytes(), output);
        BlobFrames.readMessage(input, Digest.parser()).writeDelimitedTo(output);
      }
    }
    if (frame.getPin().getEntriesCount() != 1 || !frame.getPin().getEntries(0).hasDirectory()) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "the bundle of an upload must have one directory entry, its manifest");
    }
    return frame.getPin().getEntries(0).getDirectory();
  }

  /** A single entry keeps the run's header small, however many sources there are. */
  private static Bundle createBundle(Digest manifest) {
    return Bundle.newBuilder()
        .setId(GarbagePlanner.UPLOAD_ID_PREFIX + Digests.toHex(manifest))
        .addEntries(FileEntry.newBuilder().setPath("manifest").setDirectory(manifest))
        .build();
  }

  /** Calls workers in order of preference until the call has succeeded on two machines. */
  private <T> Map<WorkerAddress, T> callTwoMachines(
      Comparator<WorkerAddress> preference, Holders.HolderCall<T> call)
      throws InterruptedException {
    Map<WorkerAddress, T> results = new LinkedHashMap<>();
    AtomicReference<String> lastFailure =
        new AtomicReference<>("no other machine has a reachable worker and is not drained");
    long deadlineNanos = System.nanoTime() + PLACEMENT_TIMEOUT.toNanos();
    do {
      List<WorkerAddress> untried =
          new ArrayList<>(
              client.sortByHealth(
                  RepairPlanner.listTargets(Futures.await(coordinator.getCluster())).stream()
                      .sorted(preference)
                      .toList()));
      List<WorkerAddress> candidates;
      do {
        candidates = selectCandidates(untried, results.keySet());
        untried.removeAll(candidates);
        results.putAll(callConcurrently(candidates, call, lastFailure::set));
        if (results.size() == 2) {
          return results;
        }
      } while (!candidates.isEmpty() && deadlineNanos - System.nanoTime() > 0);
      Thread.sleep(PLACEMENT_RETRY_DELAY);
    } while (deadlineNanos - System.nanoTime() > 0);
    throw new ApiException(
        countUndrainedMachines() < 2 ? ErrorCode.INVALID_STATE : ErrorCode.WORKER_UNAVAILABLE,
        "sources must be saved on two machines, but only %d can store them (%s)"
            .formatted(results.size(), lastFailure.get()));
  }

  /** Returns the first of {@code workers} that would complete {@code chosen} to two machines. */
  private static List<WorkerAddress> selectCandidates(
      List<WorkerAddress> workers, Set<WorkerAddress> chosen) {
    Set<String> machines = new HashSet<>();
    chosen.forEach(worker -> machines.add(worker.getMachine()));
    List<WorkerAddress> candidates = new ArrayList<>();
    for (WorkerAddress worker : workers) {
      if (machines.size() < 2 && machines.add(worker.getMachine())) {
        candidates.add(worker);
      }
    }
    return candidates;
  }

  /** Returns the results of the calls that succeed, in the order of {@code workers}. */
  private static <T> Map<WorkerAddress, T> callConcurrently(
      List<WorkerAddress> workers, Holders.HolderCall<T> call, Consumer<String> onFailure)
      throws InterruptedException {
    Map<WorkerAddress, T> results =
        new ConcurrentSkipListMap<>(Comparator.comparingInt(workers::indexOf));
    ParallelTasks.runAll(
        workers,
        workers.size(),
        worker -> {
          try {
            results.put(worker, call.callHolder(worker));
          } catch (IOException e) {
            onFailure.accept(worker.getWorker() + ": " + e.getMessage());
          }
        });
    return results;
  }

  private long countUndrainedMachines() throws InterruptedException {
    ClusterView cluster = Futures.await(coordinator.getCluster());
    return cluster.workers().values().stream()
        .map(worker -> MachineId.of(worker.getRegistration().getAddress()))
        .filter(machine -> !cluster.drainedMachines().contains(machine))
        .distinct()
        .count();
  }

  private boolean areHoldersLive(SavedBundle saved) throws InterruptedException {
    ClusterView cluster = Futures.await(coordinator.getCluster());
    return saved.getHoldersList().stream()
        .allMatch(
            holder -> {
              WorkerState worker = cluster.workers().get(WorkerId.of(holder));
              return worker != null
                  && !worker.getFenced()
                  && worker.getRegistration().getIncarnation().equals(holder)
                  && !cluster
                      .drainedMachines()
                      .contains(MachineId.of(worker.getRegistration().getAddress()));
            });
  }

  /** Omits the workers that are not registered. */
  List<WorkerAddress> resolveWorkers(List<String> workerIds) throws InterruptedException {
    return workerIds.stream()
        .map(WorkerId::new)
        .map(Futures.await(coordinator.getWorkers())::get)
        .filter(Objects::nonNull)
        .map(worker -> worker.getRegistration().getAddress())
        .toList();
  }

  private static UploadTicket parseTicket(String uploadId) {
    try {
      UploadTicket ticket = UploadTicket.parseFrom(Base64.getUrlDecoder().decode(uploadId));
      if (ticket.getManifest().getSha256().size() == Digests.createHash().getDigestLength()) {
        return ticket;
      }
    } catch (InvalidProtocolBufferException | IllegalArgumentException _) {
      // Refused below.
    }
    throw new ApiException(ErrorCode.INVALID_REQUEST, "\"" + uploadId + "\" is not an upload ID");
  }
}
