package dev.freezeframe.artifact.transfer;

import com.google.protobuf.Parser;
import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.store.FileAdvisor;
import dev.freezeframe.artifact.store.PendingBlob;
import dev.freezeframe.artifact.store.PendingFile;
import dev.freezeframe.artifact.store.PinnedBundles;
import dev.freezeframe.artifact.store.Reservation;
import dev.freezeframe.files.BlobFingerprint;
import dev.freezeframe.files.BlobFrames;
import dev.freezeframe.files.CorruptBlobException;
import dev.freezeframe.protocol.BlobOffer;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.DigestList;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.PutFrame;
import dev.freezeframe.protocol.PutRequest;
import dev.freezeframe.transport.rpc.RpcStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;

/** The receiving end of one {@link BundleUpload}. */
final class BundleReceiver {
  private final BlobStore store;
  private final StorageClient client;
  private final RpcStream stream;
  private final PutRequest request;
  private final AtomicInteger largeUploadCount;

  /**
   * {@code largeUploadCount} counts the large blobs that all uploads to this worker are sending.
   */
  BundleReceiver(
      BlobStore store,
      StorageClient client,
      PutRequest request,
      RpcStream stream,
      AtomicInteger largeUploadCount) {
    this.store = store;
    this.client = client;
    this.request = request;
    this.stream = stream;
    this.largeUploadCount = largeUploadCount;
  }

  /** Returns the receipt for the pinned bundle. */
  Incarnation receiveBundle(PinnedBundles pins) throws IOException {
    stream.enableCompression();
    try (Reservation reservation = store.createReservation()) {
      while (true) {
        PutFrame frame = readMessage(PutFrame.parser());
        if (frame.hasPin()) {
          if (request.getReportsStorage()) {
            Incarnation.getDefaultInstance().writeDelimitedTo(stream.getOutputStream());
          }
          return pins.pinBundle(frame.getPin());
        }
        if (frame.hasQuery()) {
          answerQuery(frame.getQuery(), reservation, pins);
        } else {
          pins.checkSaveMemory(reservation);
          receiveBlob(frame, reservation);
        }
      }
    }
  }

  private void receiveBlob(PutFrame header, Reservation reservation) throws IOException {
    long sizeBytes =
        header.hasOffer()
            ? header.getOffer().getDigest().getSizeBytes()
            : header.getBlobSizeBytes();
    if (sizeBytes < 0) {
      throw new IOException("blob size " + Long.toUnsignedString(sizeBytes) + " is out of range");
    }
    int largeBlobCount = sizeBytes >= ReplicaSelector.MIN_LARGE_UPLOAD_BYTES ? 1 : 0;
    largeUploadCount.addAndGet(largeBlobCount);
    try {
      if (header.hasOffer()) {
        receiveOffer(header.getOffer(), reservation);
      } else {
        readContent(sizeBytes, reservation);
      }
    } finally {
      largeUploadCount.addAndGet(-largeBlobCount);
    }
  }

  private void readContent(long sizeBytes, Reservation reservation) throws IOException {
    try (PendingBlob pending = store.createPendingBlob(sizeBytes)) {
      receiveContent(pending, sizeBytes);
      Digest digest = readMessage(Digest.parser());
      reservation.addBlob(digest);
      pending.installBlob(digest);
    }
  }

  private void receiveOffer(BlobOffer offer, Reservation reservation) throws IOException {
    Digest digest = offer.getDigest();
    try (PendingFile pending = store.createPendingFile(digest.getSizeBytes())) {
      pending.expectContent(new BlobFingerprint(digest, offer.getMac()));
      if (offer.getContentFollows()) {
        receiveContent(pending, digest.getSizeBytes());
      } else {
        new StripedDownload(client, new StripedFile(pending), _ -> {})
            .downloadOffer(offer, createObserver(pending.getFile().path(), digest.getSizeBytes()));
      }
      reservation.addBlob(digest);
      pending.installBlob(digest);
    } catch (CorruptBlobException e) {
      client.reportCorruptBlob(List.of(offer.getProducer()), digest);
      throw e;
    }
  }

  private void receiveContent(PendingBlob pending, long sizeBytes) throws IOException {
    Optional<Path> file = pending.findFile();
    stream.receiveChunks(
        sizeBytes,
        file.isEmpty() ? pending : pending.andThen(createObserver(file.get(), sizeBytes)));
  }

  /** The blobs that the reply omits are intact, and stay until the pin. */
  private void answerQuery(DigestList query, Reservation reservation, PinnedBundles pins)
      throws IOException {
    DigestList.Builder missing = DigestList.newBuilder();
    for (Digest digest : query.getDigestsList()) {
      pins.checkSaveMemory(reservation);
      reservation.addBlob(digest);
      if (!store.verifyBlob(digest)) {
        missing.addDigests(digest);
      }
    }
    missing.build().writeDelimitedTo(stream.getOutputStream());
  }

  private <T> T readMessage(Parser<T> parser) throws IOException {
    return BlobFrames.readMessage(stream.getInputStream(), parser);
  }

  private ProgressObserver createObserver(Path file, long sizeBytes) {
    // A replica that no task reads would displace more useful pages.
    FileAdvisor.Advice advice =
        request.getKeepsPages()
            ? FileAdvisor.Advice.WRITE_BACK
            : FileAdvisor.Advice.WRITE_BACK_AND_DROP;
    // The producers of one consumer share its link, and their outputs have to cross it anyway.
    var rateMonitor =
        new UploadRateMonitor(
            sizeBytes,
            () -> request.getMinBytesPerSecond() / Math.max(1, largeUploadCount.get()),
            System::nanoTime);
    var writeback = new WritebackObserver(store.getFileAdvisor(), file, advice);

    return byteCount -> {
      rateMonitor.onWritten(byteCount);
      writeback.onWritten(byteCount);
    };
  }
}
