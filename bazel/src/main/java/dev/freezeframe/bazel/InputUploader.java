package dev.freezeframe.bazel;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.api.ApiError;
import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.files.BlobSource;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.UploadPlan;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;

/**
 * Saves the input trees of actions on two workers, which stay the same for as long as they work.
 * Each blob is sent there once: from the spool, or directly from the workers that hold it as an
 * output. Thread-safe.
 */
final class InputUploader {
  /** Bounds the memory of a gateway that runs for long. */
  private static final int MAX_KNOWN_BLOB_COUNT = 1_000_000;

  /** What is known about the two workers of a placement key. After any failure it is discarded. */
  private static final class Target {
    final String placementKey;
    final AtomicReference<List<String>> workers = new AtomicReference<>(List.of());

    /** Completes with whether the workers have the blob. A blob without an entry is unknown. */
    final Map<Digest, CompletableFuture<Boolean>> transfers = new ConcurrentHashMap<>();

    Target(String placementKey) {
      this.placementKey = placementKey;
    }

    /**
     * Throws unless {@code plan} is for the same workers as all earlier ones. That counts as a
     * worker's failure, which limits the retries: two calls can get different workers every time,
     * for example if a worker has space for the blobs of only one.
     */
    void acceptPlan(UploadPlan plan) {
      List<String> planned = plan.getWorkersList().stream().sorted().toList();
      List<String> expected = workers.updateAndGet(known -> known.isEmpty() ? planned : known);
      if (!planned.equals(expected)) {
        throw new ClientException(
            ClientException.Kind.UNREACHABLE,
            ApiError.of(
                ErrorCode.WORKER_UNAVAILABLE,
                "the inputs are planned for the workers %s, expected %s"
                    .formatted(planned, expected)));
      }
    }

    boolean hasBlob(Digest digest) {
      CompletableFuture<Boolean> transfer = transfers.get(digest);
      return transfer != null && transfer.getNow(false);
    }
  }

  private interface TargetCall<T> {
    /** Returns nothing if the call has to be repeated. */
    Optional<T> tryCall(Target target) throws IOException, InterruptedException;
  }

  private final InputStore store;
  private final BlobSpool spool;
  private final String firstPlacementKey;
  private final AtomicReference<Target> currentTarget;

  InputUploader(InputStore store, BlobSpool spool, String placementKey) {
    this.store = store;
    this.spool = spool;
    this.firstPlacementKey = placementKey;
    this.currentTarget = new AtomicReference<>(new Target(placementKey));
  }

  /** Returns those of {@code digests} that a client has to upload. */
  List<Digest> findMissingBlobs(List<Digest> digests) throws IOException, InterruptedException {
    return callTarget(target -> Optional.of(queryMissingBlobs(digests, target)));
  }

  private List<Digest> queryMissingBlobs(List<Digest> digests, Target target) throws IOException {
    List<Digest> unknown =
        digests.stream()
            .distinct()
            .filter(digest -> !spool.hasBlob(digest) && !target.hasBlob(digest))
            .toList();
    if (unknown.isEmpty()) {
      return unknown;
    }
    UploadPlan plan = store.stageBlobs(target.placementKey, unknown);
    target.acceptPlan(plan);
    Set<Digest> missing = new HashSet<>(plan.getMissingList());
    CompletableFuture<Boolean> present = CompletableFuture.completedFuture(true);
    unknown.stream()
        .filter(digest -> !missing.contains(digest))
        .forEach(digest -> target.transfers.putIfAbsent(digest, present));
    return plan.getMissingList();
  }

  /** Returns the workers that are known to have {@code digest} as an input. */
  List<String> listHolders(Digest digest) {
    Target target = getTarget();
    return target.hasBlob(digest) ? requireNonNull(target.workers.get()) : List.of();
  }

  void forgetBlob(Digest digest) {
    getTarget().transfers.remove(digest);
  }

  /** Returns the upload ID, or throws {@link MissingBlobsException}. */
  String uploadTree(InputTree tree) throws IOException, InterruptedException {
    return callTarget(target -> tryUpload(tree, target));
  }

  /** Repeats {@code call}, with a new target after a failure, until it has a result. */
  private <T> T callTarget(TargetCall<T> call) throws IOException, InterruptedException {
    WorkerRetries retries = new WorkerRetries();
    while (true) {
      Target target = getTarget();
      try {
        Optional<T> result = call.tryCall(target);
        if (result.isPresent()) {
          return result.get();
        }
      } catch (ClientException e) {
        // A request is invalid if it names a worker that has been removed.
        if (!e.getError().hasCode(ErrorCode.WORKER_UNAVAILABLE)
            && !(e.getError().hasCode(ErrorCode.INVALID_REQUEST) && retries.getCount() == 0)) {
          throw e;
        }
        // First a blob may have been evicted. Later a worker is more likely unable to store any.
        replaceTarget(
            target,
            retries.getCount() < 2
                ? target.placementKey
                : firstPlacementKey + "." + UUID.randomUUID());
        retries.awaitRetry(e);
      }
    }
  }

  /** Returns nothing if another action's transfer has failed. */
  private Optional<String> tryUpload(InputTree tree, Target target)
      throws IOException, InterruptedException {
    Predicate<Digest> isLocal = digest -> tree.hasListing(digest) || spool.hasBlob(digest);
    CompletableFuture<Boolean> ownTransfer = new CompletableFuture<>();
    List<Digest> claimed = new ArrayList<>();
    List<CompletableFuture<Boolean>> otherTransfers = new ArrayList<>();
    for (Digest digest : tree.listBlobs()) {
      CompletableFuture<Boolean> transfer = target.transfers.putIfAbsent(digest, ownTransfer);
      if (transfer == null) {
        claimed.add(digest);
      } else if (!transfer.getNow(false)) {
        otherTransfers.add(transfer);
      }
    }
    try {
      // The client has uploaded a blob only because the workers lack it.
      List<String> workers = requireNonNull(target.workers.get());
      UploadPlan plan =
          !workers.isEmpty() && claimed.stream().allMatch(isLocal)
              ? UploadPlan.newBuilder().addAllWorkers(workers).addAllMissing(claimed).build()
              : store.stageBlobs(target.placementKey, claimed);
      target.acceptPlan(plan);
      List<Digest> absent = plan.getMissingList().stream().filter(isLocal.negate()).toList();
      if (!absent.isEmpty()) {
        throw new MissingBlobsException(absent);
      }
      if (!otherTransfers.isEmpty()) {
        // No action waits while it has a claim, so no two wait for each other.
        if (plan.getMissingCount() > 0) {
          sendUpload(listAsFiles(plan.getMissingList()), tree, plan);
        }
        ownTransfer.complete(true);
        if (!otherTransfers.stream().allMatch(CompletableFuture::join)) {
          return Optional.empty();
        }
        plan = plan.toBuilder().clearMissing().build();
      }
      String uploadId = sendUpload(tree.getRootEntries(), tree, plan);
      ownTransfer.complete(true);
      return Optional.of(uploadId);
    } finally {
      if (!ownTransfer.isDone()) {
        claimed.forEach(digest -> target.transfers.remove(digest, ownTransfer));
        ownTransfer.complete(false);
      }
    }
  }

  private static List<FileEntry> listAsFiles(List<Digest> digests) {
    return digests.stream()
        .map(
            digest -> FileEntry.newBuilder().setPath(Digests.toHex(digest)).setFile(digest).build())
        .toList();
  }

  private String sendUpload(List<FileEntry> entries, InputTree tree, UploadPlan plan)
      throws IOException, InterruptedException {
    BlobSource blobs =
        (digest, output) -> {
          try (InputStream content =
              tree.hasListing(digest)
                  ? tree.getListing(digest).newInput()
                  : spool
                      .openBlob(digest)
                      .orElseThrow(() -> new MissingBlobsException(List.of(digest)))) {
            content.transferTo(output);
          }
        };
    return store.uploadEntries(entries, blobs, plan);
  }

  private Target getTarget() {
    Target target = requireNonNull(currentTarget.get());
    if (target.transfers.size() > MAX_KNOWN_BLOB_COUNT) {
      replaceTarget(target, target.placementKey);
    }
    return requireNonNull(currentTarget.get());
  }

  private void replaceTarget(Target outdated, String placementKey) {
    currentTarget.compareAndSet(outdated, new Target(placementKey));
  }
}
