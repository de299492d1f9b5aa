package dev.freezeframe.coordinator.storage;

import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.artifact.store.MissingBlobException;
import dev.freezeframe.artifact.store.ParallelTasks;
import dev.freezeframe.artifact.transfer.StorageClient;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.reuse.RemoteResultIndex;
import dev.freezeframe.files.BlobSource;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.InputHandle;
import dev.freezeframe.protocol.PrefetchRequest;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.SharedPinReceipt;
import dev.freezeframe.protocol.SharedPinRequest;
import dev.freezeframe.protocol.UploadPlan;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Gives remote builds access to blobs by their digests alone. Methods block. Thread-safe. */
public final class RemoteBuildStorage {
  /** Begins a reply. */
  public interface OutputOpener {
    OutputStream openOutput() throws IOException;
  }

  private static final class LazyOutputStream extends OutputStream {
    private final OutputOpener opener;
    private @Nullable OutputStream output;

    LazyOutputStream(OutputOpener opener) {
      this.opener = opener;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] buffer, int offset, int length) throws IOException {
      if (output == null) {
        output = opener.openOutput();
      }
      output.write(buffer, offset, length);
    }
  }

  private final CoordinatorService coordinator;
  private final StorageClient client;
  private final UploadService uploads;
  private final BulkTransferLookup bulkLookup;
  private final RemoteResultIndex index;

  RemoteBuildStorage(
      CoordinatorService coordinator,
      StorageClient client,
      UploadService uploads,
      BulkTransferLookup bulkLookup) {
    this.coordinator = coordinator;
    this.client = client;
    this.uploads = uploads;
    this.bulkLookup = bulkLookup;
    this.index = new RemoteResultIndex(new RpcCachePorts(coordinator, client), this::openBundle);
  }

  public RemoteResultIndex getIndex() {
    return index;
  }

  /**
   * Plans an upload whose workers have first fetched, directly from their holders, those of {@code
   * digests} that are outputs of retained remote builds.
   */
  public UploadPlan stageBlobs(String placementKey, List<Digest> digests)
      throws InterruptedException {
    UploadPlan plan = uploads.planPartialUpload(placementKey, digests);
    Map<Digest, List<WorkerAddress>> holdersByBlob = locateBlobs(plan.getMissingList());
    if (holdersByBlob.isEmpty()) {
      return plan;
    }
    Set<Digest> missing = ConcurrentHashMap.newKeySet();
    plan.getMissingList().stream()
        .filter(blob -> !holdersByBlob.containsKey(blob))
        .forEach(missing::add);
    List<WorkerAddress> targets = uploads.resolveWorkers(plan.getWorkersList());
    try {
      ParallelTasks.runUntilFailure(
          targets, targets.size(), target -> missing.addAll(fetchBlobs(target, holdersByBlob)));
    } catch (IOException e) {
      throw new ApiException(
          ErrorCode.WORKER_UNAVAILABLE, "cannot copy the inputs of an action: " + e.getMessage());
    }
    return plan.toBuilder().clearMissing().addAllMissing(missing).build();
  }

  /**
   * Returns the blobs that all of their holders have lost. A client fails its build over those, so
   * any other failure is thrown, and makes it try again.
   */
  private Set<Digest> fetchBlobs(
      WorkerAddress target, Map<Digest, List<WorkerAddress>> holdersByBlob) throws IOException {
    try {
      client.prefetchInputs(target, createPrefetch(holdersByBlob));
      return Set.of();
    } catch (IOException e) {
      Set<Digest> lost = findLostBlobs(holdersByBlob);
      if (lost.isEmpty()) {
        throw e;
      }
      Map<Digest, List<WorkerAddress>> remaining = new HashMap<>(holdersByBlob);
      remaining.keySet().removeAll(lost);
      client.prefetchInputs(target, createPrefetch(remaining));
      return lost;
    }
  }

  private Set<Digest> findLostBlobs(Map<Digest, List<WorkerAddress>> holdersByBlob)
      throws IOException {
    Map<WorkerAddress, Set<Digest>> blobsByHolder = new HashMap<>();
    holdersByBlob.forEach(
        (blob, holders) ->
            holders.forEach(
                holder -> blobsByHolder.computeIfAbsent(holder, _ -> new HashSet<>()).add(blob)));
    Set<Digest> lost = new HashSet<>(holdersByBlob.keySet());
    for (Map.Entry<WorkerAddress, Set<Digest>> held : blobsByHolder.entrySet()) {
      client.findMissing(held.getKey(), held.getValue()).forEach(held.getValue()::remove);
      lost.removeAll(held.getValue());
    }
    return lost;
  }

  private static PrefetchRequest createPrefetch(Map<Digest, List<WorkerAddress>> holdersByBlob) {
    PrefetchRequest.Builder request = PrefetchRequest.newBuilder();
    Map<WorkerAddress, Integer> workerIndexes = new HashMap<>();
    holdersByBlob.forEach(
        (blob, holders) -> {
          InputHandle.Builder input =
              request.addInputsBuilder().setEntry(FileEntry.newBuilder().setFile(blob));
          for (WorkerAddress holder : holders) {
            input.addHolders(
                workerIndexes.computeIfAbsent(
                    holder, _ -> request.addWorkers(holder).getWorkersCount() - 1));
          }
        });
    return request.build();
  }

  /** Returns the holders that are not fenced, and omits the blobs that have none. */
  public Map<Digest, List<WorkerAddress>> locateBlobs(Collection<Digest> digests)
      throws InterruptedException {
    Map<Digest, List<WorkerAddress>> holdersByBlob = new LinkedHashMap<>();
    if (digests.isEmpty()) {
      return holdersByBlob;
    }
    Map<Digest, List<SavedBundle>> bundlesByBlob = index.findBundles(digests);
    // A deposed leader finds no run, which must not count as a missing blob, so this throws.
    Map<WorkerId, WorkerState> workers = Futures.await(coordinator.getWorkers());
    bundlesByBlob.forEach(
        (blob, bundles) -> {
          List<WorkerAddress> holders =
              bundles.stream()
                  .flatMap(saved -> listUnfencedHolders(saved, workers).stream())
                  .distinct()
                  .toList();
          if (!holders.isEmpty()) {
            holdersByBlob.put(blob, client.sortByHealth(holders));
          }
        });
    return holdersByBlob;
  }

  public static List<WorkerAddress> listUnfencedHolders(
      SavedBundle saved, Map<WorkerId, WorkerState> workers) {
    return saved.getHoldersList().stream()
        .map(holder -> workers.get(WorkerId.of(holder)))
        .filter(worker -> worker != null && !worker.getFenced())
        .map(worker -> worker.getRegistration().getAddress())
        .toList();
  }

  /**
   * Streams a blob to an output that is opened only once the worker has the blob, and throws
   * afterwards if it was corrupt. Any replica can call this.
   */
  public void copyBlob(String workerId, Digest digest, OutputOpener opener) {
    try {
      WorkerAddress worker =
          bulkLookup.resolveWorkers(List.of(workerId)).stream()
              .findFirst()
              .orElseThrow(() -> new MissingBlobException(digest));
      client.copyBlob(worker, digest, new LazyOutputStream(opener));
    } catch (IOException e) {
      throw new ApiException(
          e instanceof MissingBlobException ? ErrorCode.NOT_FOUND : ErrorCode.WORKER_UNAVAILABLE,
          workerId + ": " + e.getMessage());
    }
  }

  /**
   * Returns {@code saved} under {@code bundleId}, with the holders that have verified and pinned
   * it.
   */
  public SavedBundle shareBundle(SavedBundle saved, String bundleId) throws InterruptedException {
    Bundle bundle = saved.getBundle().toBuilder().setId(bundleId).build();
    SharedPinRequest request = SharedPinRequest.newBuilder().addBundles(bundle).build();
    List<WorkerAddress> holders =
        listUnfencedHolders(saved, Futures.await(coordinator.getWorkers())).stream()
            .filter(holder -> !client.isSuspect(holder))
            .toList();
    Set<Incarnation> receipts = ConcurrentHashMap.newKeySet();
    ParallelTasks.runAll(
        holders,
        holders.size(),
        holder -> {
          try {
            SharedPinReceipt receipt = client.sharePins(holder, request);
            if (receipt.getPinnedBundleIdsCount() > 0) {
              receipts.add(receipt.getIncarnation());
            }
          } catch (IOException _) {
            // The result lacks this holder.
          }
        });
    return SavedBundle.newBuilder().setBundle(bundle).addAllHolders(receipts).build();
  }

  /** Calls no worker that is fenced, because a scan of the index would wait for each. */
  private BlobSource openBundle(SavedBundle saved) {
    return (digest, output) -> {
      try {
        List<WorkerAddress> holders =
            listUnfencedHolders(saved, Futures.await(coordinator.getWorkers()));
        Holders.readContent(client, holders, "an output directory", digest).writeTo(output);
      } catch (ApiException e) {
        throw new IOException(e.getMessage(), e);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("the read of an output directory was interrupted");
      }
    };
  }
}
