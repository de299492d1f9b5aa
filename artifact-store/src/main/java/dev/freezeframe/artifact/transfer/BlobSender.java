package dev.freezeframe.artifact.transfer;

import com.google.protobuf.ByteString;
import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.store.MissingBlobException;
import dev.freezeframe.artifact.store.Reservation;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.BlobReply;
import dev.freezeframe.protocol.BlobRequest;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.RangeRequest;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.transport.rpc.RpcErrorCode;
import dev.freezeframe.transport.rpc.RpcException;
import dev.freezeframe.transport.rpc.RpcStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;

/**
 * Answers requests for blobs, from the store or from a transfer that is still arriving. It needs no
 * lease: the receiver asks by a digest that it got from the leader, and content never changes.
 */
final class BlobSender {

  private static final int SMALL_BUFFER_BYTES = 4096;

  /** How much later than its child in a distribution tree a consumer may begin its own fetch. */
  private static final Duration FETCH_START_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration FETCH_POLL_INTERVAL = Duration.ofMillis(10);

  private final BlobStore store;
  private final BlobFetcher fetcher;
  private final BlobProxy proxy;
  private final BooleanSupplier isBusy;
  private final DistributionTrees trees = new DistributionTrees();

  /** Thousands of workers may ask at once, and the heap has no room for a large buffer for each. */
  private final Semaphore largeBufferPermits = new Semaphore(32);

  BlobSender(BlobStore store, BlobFetcher fetcher, BooleanSupplier isBusy) {
    this.store = store;
    this.fetcher = fetcher;
    this.isBusy = isBusy;
    this.proxy = new BlobProxy(fetcher.getClient());
  }

  void sendBlobs(BlobRequest request, RpcStream stream) throws IOException, InterruptedException {
    stream.enableCompression();
    boolean usesLargeBuffer =
        FetchBatch.sumSizes(request.getDigestsList()) > SMALL_BUFFER_BYTES
            && largeBufferPermits.tryAcquire();
    byte[] buffer =
        usesLargeBuffer ? Digests.CHUNK_BUFFERS.acquireArray() : new byte[SMALL_BUFFER_BYTES];
    try {
      var output = new ChunkedOutputStream(stream, buffer);
      if (request.getProxiedRangesCount() > 0) {
        proxy.forwardBlobs(request, output);
      } else {
        sendOwnBlobs(request, output);
      }
      output.flush();
    } finally {
      if (usesLargeBuffer) {
        Digests.CHUNK_BUFFERS.releaseArray(buffer);
        largeBufferPermits.release();
      }
    }
  }

  /**
   * A holder refuses a blob that is in demand, so that further consumers form a distribution tree.
   */
  void sendRanges(RangeRequest request, RpcStream stream) throws IOException, InterruptedException {
    stream.enableCompression();
    Digest digest = request.getDigest();
    if (request.hasForwardTo()) {
      // Forwarded bytes cost CPU time twice, which a saturated cluster takes from its tasks.
      if (isBusy.getAsBoolean()) {
        throw new RpcException(
            RpcErrorCode.RESOURCE_EXHAUSTED, "the worker is too busy to forward");
      }
      proxy.forwardRanges(request, stream);
      return;
    }
    boolean countsAsReader = !request.getAwaitsFetch() && !request.getAdditional();
    if (request.getAwaitsFetch()) {
      awaitFetch(digest, System.nanoTime() + FETCH_START_TIMEOUT.toNanos());
    } else if (countsAsReader && !trees.tryBeginDirectTransfer(digest)) {
      throw new RpcException(
          RpcErrorCode.RESOURCE_EXHAUSTED, "the blob has too many concurrent readers");
    }
    try (RangeSender sender = RangeSender.openBlob(store, digest, fetcher.findIncoming(digest))) {
      sender.answerRequests(stream, store, digest);
    } catch (RpcException e) {
      throw e;
    } catch (IOException e) {

      throw new RpcException(RpcErrorCode.FAILED_PRECONDITION, String.valueOf(e.getMessage()), e);
    } finally {
      if (countsAsReader) {
        trees.endDirectTransfer(digest);
      }
    }
  }

  private void sendOwnBlobs(BlobRequest request, ChunkedOutputStream output)
      throws IOException, InterruptedException {
    long fetchDeadlineNanos = System.nanoTime() + FETCH_START_TIMEOUT.toNanos();
    try (Reservation reservation = store.createReservation()) {
      for (Digest digest : request.getDigestsList()) {
        reservation.addBlob(digest);
        if (request.getAwaitsFetch()) {
          awaitFetch(digest, fetchDeadlineNanos);
        }
        if (request.getAcceptsPath() && awaitStored(digest)) {
          BlobReply.newBuilder()
              .setPath(store.getBlobFile(digest).toAbsolutePath().toString())
              .setMac(store.getMac(digest))
              .build()
              .writeDelimitedTo(output);
        } else if (request.hasRequester()) {
          sendOrRedirect(digest, request.getRequester(), output);
        } else {
          sendBlob(digest, output);
        }
      }
    }
  }

  private void awaitFetch(Digest digest, long deadlineNanos) throws InterruptedException {
    while (fetcher.findIncoming(digest).isEmpty()
        && !store.wasEvicted(digest)
        && !store.containsBlob(digest)
        && deadlineNanos - System.nanoTime() > 0) {
      Thread.sleep(FETCH_POLL_INTERVAL);
    }
  }

  /** Waits for a transfer in progress, but not so long that the caller's stream times out. */
  private boolean awaitStored(Digest digest) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + StorageClient.READ_TIMEOUT.toNanos() / 2;
    for (Optional<IncomingBlob> incoming = fetcher.findIncoming(digest);
        incoming.isPresent()
            && !store.containsBlob(digest)
            && deadlineNanos - System.nanoTime() > 0;
        incoming = fetcher.findIncoming(digest)) {
      incoming.get().awaitEnd(Duration.ofNanos(deadlineNanos - System.nanoTime()));
      // After a failure, this worker goes on to its next source.
      awaitFetch(digest, System.nanoTime() + FETCH_START_TIMEOUT.toNanos());
    }
    return store.containsBlob(digest);
  }

  private void sendOrRedirect(Digest digest, WorkerAddress requester, ChunkedOutputStream output)
      throws IOException, InterruptedException {
    Optional<WorkerAddress> parent = trees.assignParent(digest, requester);
    if (parent.isPresent()) {
      BlobReply.newBuilder().setRedirect(parent.get()).build().writeDelimitedTo(output);
      return;
    }
    try {
      sendBlob(digest, output);
    } finally {
      trees.endDirectTransfer(digest);
    }
  }

  private void sendBlob(Digest digest, ChunkedOutputStream output)
      throws IOException, InterruptedException {
    if (!sendIncoming(digest, output) && !sendStored(digest, output)) {
      BlobReply.getDefaultInstance().writeDelimitedTo(output);
    }
  }

  private boolean sendIncoming(Digest digest, ChunkedOutputStream output)
      throws IOException, InterruptedException {
    Optional<IncomingBlob> incoming =
        fetcher.findIncoming(digest).filter(_ -> !store.containsBlob(digest));
    Optional<FileChannel> partialFile =
        incoming.isPresent() ? incoming.get().openPartialFile() : Optional.empty();
    if (partialFile.isEmpty()) {
      return false;
    }
    try (FileChannel file = partialFile.get()) {
      announceContent(incoming.orElseThrow().getMac(), output);
      incoming.orElseThrow().copyAsReceived(file, digest.getSizeBytes(), output);
      return true;
    }
  }

  private boolean sendStored(Digest digest, ChunkedOutputStream output) throws IOException {
    try {
      if (BlobStore.isSmall(digest.getSizeBytes())) {
        try (InputStream content = store.openBlob(digest)) {
          announceContent(ByteString.EMPTY, output);
          output.copyFrom(content, digest.getSizeBytes());
        }
      } else {
        try (FileChannel file = store.openBlobFile(digest)) {
          announceContent(store.getMac(digest), output);
          try {
            output.copyFrom(file, 0, digest.getSizeBytes());
          } catch (IOException e) {
            throw checkCopy(store, digest, e);
          }
        }
      }
      return true;
    } catch (MissingBlobException _) {
      return false;
    }
  }

  private static void announceContent(ByteString mac, OutputStream output) throws IOException {
    BlobReply.newBuilder().setContentFollows(true).setMac(mac).build().writeDelimitedTo(output);
  }

  /**
   * Verifies the copy of {@code digest}, which reports its damage, unless {@code failure} came from
   * the connection. Returns the exception for the requester.
   */
  static RpcException checkCopy(BlobStore store, Digest digest, IOException failure)
      throws IOException {
    if (failure instanceof RpcException connectionFailure) {
      return connectionFailure;
    }
    store.verifyBlob(digest);
    return new RpcException(
        RpcErrorCode.FAILED_PRECONDITION,
        "cannot read blob " + Digests.toHex(digest) + ": " + failure.getMessage(),
        failure);
  }
}
