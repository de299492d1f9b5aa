package dev.freezeframe.artifact.transfer;

import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.store.FileAdvisor;
import dev.freezeframe.artifact.store.PendingBlob;
import dev.freezeframe.artifact.store.PinnedBundles;
import dev.freezeframe.artifact.store.Reservation;
import dev.freezeframe.files.BlobFrames;
import dev.freezeframe.files.CorruptBlobException;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.BlobOffer;
import dev.freezeframe.protocol.BlobTrailer;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.PutFrame;
import dev.freezeframe.protocol.PutRequest;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.CRC32;
import java.util.zip.CheckedOutputStream;

/** The receiving end of one {@link BundleUpload}. */
final class BundleReceiver {
  private final BlobStore store;
  private final StorageClient client;
  private final InputStream input;
  private final PutRequest request;
  private final AtomicInteger largeUploadCount;

  /**
   * {@code largeUploadCount} counts the large blobs that all uploads to this worker are sending.
   */
  BundleReceiver(
      BlobStore store,
      StorageClient client,
      PutRequest request,
      InputStream input,
      AtomicInteger largeUploadCount) {
    this.store = store;
    this.client = client;
    this.request = request;
    this.input = new BufferedInputStream(input);
    this.largeUploadCount = largeUploadCount;
  }

  /** Returns the receipt for the pinned bundle. */
  Incarnation receiveBundle(PinnedBundles pins, OutputStream replies) throws IOException {
    try (Reservation reservation = store.createReservation()) {
      while (true) {
        PutFrame frame = BlobFrames.readMessage(input, PutFrame.parser());
        if (frame.hasPin()) {
          if (request.getReportsStorage()) {
            Incarnation.getDefaultInstance().writeDelimitedTo(replies);
            replies.flush();
          }
          return pins.pinBundle(frame.getPin());
        }
        receiveBlob(frame, reservation);
      }
    }
  }

  private void receiveBlob(PutFrame header, Reservation reservation) throws IOException {
    long sizeBytes =
        switch (header.getKindCase()) {
          case OFFER -> header.getOffer().getToken().getSizeBytes();
          case HASHED_BLOB_SIZE_BYTES -> header.getHashedBlobSizeBytes();
          case BLOB_SIZE_BYTES, PIN, KIND_NOT_SET -> header.getBlobSizeBytes();
        };
    if (sizeBytes < 0) {
      throw new IOException("blob size " + Long.toUnsignedString(sizeBytes) + " is out of range");
    }
    int largeBlobCount = sizeBytes >= ReplicaSelector.MIN_LARGE_UPLOAD_BYTES ? 1 : 0;
    largeUploadCount.addAndGet(largeBlobCount);
    try {
      if (header.hasOffer()) {
        fetchOffer(header.getOffer(), sizeBytes, reservation);
      } else {
        readContent(header, sizeBytes, reservation);
      }
    } finally {
      largeUploadCount.addAndGet(-largeBlobCount);
    }
  }

  private void readContent(PutFrame header, long sizeBytes, Reservation reservation)
      throws IOException {
    try (PendingBlob pending = store.createPendingBlob(sizeBytes)) {
      Digest digest;
      try (OutputStream output = pending.openOutput()) {
        OutputStream observed =
            pending.findFile().map(file -> observeWrites(file, sizeBytes, output)).orElse(output);
        if (header.hasHashedBlobSizeBytes()) {
          var checksum = new CRC32();
          Digests.copyBytes(input, sizeBytes, new CheckedOutputStream(observed, checksum));
          digest = verifyTrailer(checksum, sizeBytes);
        } else {
          digest = BlobFrames.readBlob(header, input, observed);
        }
      }
      reservation.addBlob(digest);
      pending.installBlob(digest);
    }
  }

  private void fetchOffer(BlobOffer offer, long sizeBytes, Reservation reservation)
      throws IOException {
    try (PendingBlob.InFile pending = store.createPendingFile(sizeBytes)) {
      Path file = pending.file().path();
      var checksum = new CRC32();
      new StripedDownload(client, sizeBytes, file, pending.claim()::recordWrite)
          .downloadOffer(
              offer,
              new CheckedOutputStream(
                  observeWrites(file, sizeBytes, OutputStream.nullOutputStream()), checksum));
      Digest digest = verifyTrailer(checksum, sizeBytes);
      reservation.addBlob(digest);
      pending.installBlob(digest);
    }
  }

  /**
   * Returns the sender's digest if the received bytes are those that it has hashed. The checksum
   * only has to detect accidents, because every later read of the blob is verified against that
   * digest.
   */
  private Digest verifyTrailer(CRC32 checksum, long sizeBytes) throws IOException {
    BlobTrailer trailer = BlobFrames.readMessage(input, BlobTrailer.parser());
    if (trailer.getCrc32() != (int) checksum.getValue()
        || trailer.getDigest().getSizeBytes() != sizeBytes) {
      throw new CorruptBlobException(trailer.getDigest());
    }
    return trailer.getDigest();
  }

  private OutputStream observeWrites(Path file, long sizeBytes, OutputStream output) {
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
    return new ObservedOutputStream(
        new ObservedOutputStream(output, rateMonitor),
        new WritebackObserver(store.getFileAdvisor(), file, advice));
  }
}
