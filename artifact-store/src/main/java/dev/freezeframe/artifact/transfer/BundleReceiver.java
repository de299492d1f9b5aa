package dev.freezeframe.artifact.transfer;

import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.store.FileAdvisor;
import dev.freezeframe.artifact.store.PendingBlob;
import dev.freezeframe.artifact.store.PinnedBundles;
import dev.freezeframe.artifact.store.Reservation;
import dev.freezeframe.files.BlobFrames;
import dev.freezeframe.protocol.BlobOffer;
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
        header.hasOffer() ? header.getOffer().getToken().getSizeBytes() : header.getBlobSizeBytes();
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
        digest = BlobFrames.readBlob(header, input, observed);
      }
      reservation.addBlob(digest);
      pending.installBlob(digest);
    }
  }

  private void fetchOffer(BlobOffer offer, long sizeBytes, Reservation reservation)
      throws IOException {
    try (PendingBlob.InFile pending = store.createPendingFile(sizeBytes)) {
      Path file = pending.file().path();
      Digest digest =
          new StripedDownload(client, sizeBytes, file, pending.claim()::recordWrite)
              .downloadOffer(
                  offer, observeWrites(file, sizeBytes, OutputStream.nullOutputStream()));
      reservation.addBlob(BlobFrames.verifyTrailer(digest, input));
      pending.installBlob(digest);
    }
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
