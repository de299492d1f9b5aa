package dev.freezeframe.artifact.transfer;

import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.store.MissingBlobException;
import dev.freezeframe.artifact.store.PendingBlob;
import dev.freezeframe.artifact.store.PendingFile;
import dev.freezeframe.files.BlobFingerprint;
import dev.freezeframe.files.CorruptBlobException;
import dev.freezeframe.protocol.BlobReply;
import dev.freezeframe.protocol.BlobRequest;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.WorkerAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Executes fetch batches, with a bounded number of streams and at most one transfer of each blob.
 */
final class BlobReceiver {
  /** High, because a task with inputs on thousands of workers mostly waits for new connections. */
  static final int MAX_SMALL_BATCH_STREAMS = 48;

  private static final int MAX_LARGE_BLOB_STREAMS = 4;
  private static final int MAX_REDIRECTS = 3;
  private static final Logger LOGGER = LoggerFactory.getLogger(BlobReceiver.class);

  private final BlobStore store;
  private final StorageClient client;
  private final WorkerAddress self;
  private final Map<Digest, IncomingBlob> incomingBlobs = new ConcurrentHashMap<>();

  // Separate limits, so that a task with small inputs does not wait behind large transfers.
  private final Semaphore smallBatchPermits = new Semaphore(MAX_SMALL_BATCH_STREAMS, true);
  private final Semaphore largeBlobPermits = new Semaphore(MAX_LARGE_BLOB_STREAMS, true);

  BlobReceiver(BlobStore store, StorageClient client, WorkerAddress self) {
    this.store = store;
    this.client = client;
    this.self = self;
  }

  Optional<IncomingBlob> findIncoming(Digest digest) {
    return Optional.ofNullable(incomingBlobs.get(digest));
  }

  /** Stores every blob of the batch that its holder can provide, and throws if that is not all. */
  void receiveBatch(FetchBatch batch) throws IOException, InterruptedException {
    List<Digest> remaining = batch.digests();
    while (!remaining.isEmpty()) {
      for (Digest digest : remaining) {
        IncomingBlob concurrent = incomingBlobs.get(digest);
        if (concurrent != null) {
          concurrent.awaitEnd();
        }
      }
      remaining = remaining.stream().filter(digest -> !store.containsBlob(digest)).toList();
      if (!remaining.isEmpty()) {
        remaining = receiveUnclaimed(new FetchBatch(batch.source(), remaining));
      }
    }
  }

  /** Returns the blobs that another thread had started to fetch. */
  private List<Digest> receiveUnclaimed(FetchBatch batch) throws IOException, InterruptedException {
    Semaphore permits = batch.hasLargeBlob() ? largeBlobPermits : smallBatchPermits;
    Map<Digest, IncomingBlob> claimed = new LinkedHashMap<>();
    int permitCount = batch.getPermitCount();
    permits.acquire(permitCount);
    try {
      for (Digest digest : batch.digests()) {
        IncomingBlob incoming = new IncomingBlob();
        if (!store.containsBlob(digest) && incomingBlobs.putIfAbsent(digest, incoming) == null) {
          claimed.put(digest, incoming);
        }
      }
      if (claimed.isEmpty()) {
        return batch.digests();
      }
      receiveClaimed(batch, claimed);
      return batch.digests().stream().filter(digest -> !claimed.containsKey(digest)).toList();
    } finally {
      claimed.keySet().forEach(incomingBlobs::remove);
      claimed.values().forEach(IncomingBlob::markEnded);
      permits.release(permitCount);
    }
  }

  private void receiveClaimed(FetchBatch batch, Map<Digest, IncomingBlob> claimed)
      throws IOException {
    FetchSource source = batch.source();
    BlobRequest.Builder request =
        BlobRequest.newBuilder().setAwaitsFetch(source instanceof FetchSource.EarlierConsumer);
    if (source instanceof FetchSource.Proxy proxy) {
      receiveBlobs(
          proxy.worker(),
          claimed,
          request.addAllProxiedRanges(BlobProxy.listRanges(claimed.keySet(), proxy)));
    } else if (source instanceof FetchSource.Striped sources) {
      receiveStriped(sources, claimed);
    } else if (batch.hasLargeBlob() && source.worker().getMachine().equals(self.getMachine())) {
      receiveBlobs(source.worker(), claimed, request.setAcceptsPath(true));
      if (!store.containsBlob(batch.digests().getFirst())) {
        receiveBlobs(source.worker(), claimed, BlobRequest.newBuilder());
      }
    } else if (batch.hasLargeBlob() && source instanceof FetchSource.Holder) {
      receiveThroughTree(source.worker(), claimed);
    } else {
      receiveBlobs(source.worker(), claimed, request);
    }
  }

  private void receiveStriped(FetchSource.Striped sources, Map<Digest, IncomingBlob> claimed)
      throws IOException {
    for (Map.Entry<Digest, IncomingBlob> blob : claimed.entrySet()) {
      Digest digest = blob.getKey();
      try (PendingFile pending = store.createPendingFile(digest.getSizeBytes())) {
        IncomingBlob incoming = blob.getValue();
        incoming.startWriting(pending);
        new StripedDownload(client, new StripedFile(pending), incoming::addBytes)
            .downloadBlob(digest, sources);
        pending.installBlob(digest);
      } catch (CorruptBlobException e) {
        // Any of the sources may have sent the corrupt stripe.
        client.reportCorruptBlob(sources.workers(), digest);
        throw e;
      }
    }
  }

  private void receiveThroughTree(WorkerAddress holder, Map<Digest, IncomingBlob> claimed)
      throws IOException {
    for (int redirectCount = 0; ; redirectCount++) {
      BlobRequest.Builder request = BlobRequest.newBuilder();
      if (redirectCount < MAX_REDIRECTS) {
        request.setRequester(self);
      }
      Optional<WorkerAddress> parent = receiveBlobs(holder, claimed, request);
      try {
        if (parent.isPresent()) {
          receiveBlobs(parent.get(), claimed, BlobRequest.newBuilder());
        }
        return;
      } catch (IOException e) {
        LOGGER.atDebug().setCause(e).log("a parent in a distribution tree failed");
        claimed.replaceAll(this::restartTransfer);
      }
    }
  }

  /** Fails the readers of a partial file, and keeps the claim on the blob. */
  private IncomingBlob restartTransfer(Digest digest, IncomingBlob failed) {
    IncomingBlob replacement = new IncomingBlob();
    incomingBlobs.put(digest, replacement);
    failed.markEnded();
    return replacement;
  }

  /** Returns the worker that {@code source} redirects to, if it does. */
  private Optional<WorkerAddress> receiveBlobs(
      WorkerAddress source, Map<Digest, IncomingBlob> claimed, BlobRequest.Builder request)
      throws IOException {
    request.addAllDigests(claimed.keySet());
    List<Digest> missing = new ArrayList<>();
    try (PeerStream stream = client.requestBlobs(source, request.build()).enableCompression()) {
      for (Map.Entry<Digest, IncomingBlob> blob : claimed.entrySet()) {
        BlobReply reply = stream.readMessage(BlobReply.parser());
        var expected = new BlobFingerprint(blob.getKey(), reply.getMac());
        switch (reply.getAnswerCase()) {
          case CONTENT_FOLLOWS -> storeContent(source, stream, expected, blob.getValue());
          case PATH -> store.tryImportBlob(Path.of(reply.getPath()), expected);
          case ANSWER_NOT_SET -> missing.add(blob.getKey());
          case REDIRECT -> {
            return Optional.of(reply.getRedirect());
          }
        }
      }
    }
    if (!missing.isEmpty()) {
      throw new MissingBlobException(missing.getFirst());
    }
    return Optional.empty();
  }

  private void storeContent(
      WorkerAddress source, PeerStream stream, BlobFingerprint expected, IncomingBlob incoming)
      throws IOException {
    Digest digest = expected.digest();
    try (PendingBlob pending = store.createPendingBlob(digest.getSizeBytes())) {
      pending.expectContent(expected);
      if (pending instanceof PendingFile file) {
        incoming.startWriting(file);
      }
      stream.receiveChunks(
          digest.getSizeBytes(), pending.andThen(chunk -> incoming.addBytes(chunk.remaining())));
      pending.installBlob(digest);
    } catch (CorruptBlobException e) {
      client.reportCorruptBlob(List.of(source), digest);
      throw e;
    }
    // Those that wait for this blob need not wait for the rest of its batch.
    incoming.markEnded();
  }
}
