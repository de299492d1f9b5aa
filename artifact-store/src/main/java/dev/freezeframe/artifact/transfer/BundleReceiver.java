package dev.freezeframe.artifact.transfer;

import com.google.protobuf.ByteString;
import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.store.FileAdvisor;
import dev.freezeframe.artifact.store.PinnedBundles;
import dev.freezeframe.artifact.store.Reservation;
import dev.freezeframe.artifact.store.SpaceClaim;
import dev.freezeframe.artifact.store.TemporaryFile;
import dev.freezeframe.protocol.BlobOffer;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.PutFrame;
import dev.freezeframe.protocol.PutRequest;
import dev.freezeframe.protocol.files.BlobFrames;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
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
        if (!frame.hasOffer() && BlobStore.isSmall(frame.getBlobSizeBytes())) {
          receiveSmallBlob(frame, reservation);
        } else {
          receiveLargeBlob(frame, reservation);
        }
      }
    }
  }

  private void receiveSmallBlob(PutFrame header, Reservation reservation) throws IOException {
    ByteString.Output content = ByteString.newOutput((int) header.getBlobSizeBytes());
    Digest digest = BlobFrames.readBlob(header, input, content);
    reservation.addBlob(digest);
    store.installSmallBlob(content.toByteString(), digest);
  }

  private void receiveLargeBlob(PutFrame header, Reservation reservation) throws IOException {
    long sizeBytes =
        header.hasOffer() ? header.getOffer().getToken().getSizeBytes() : header.getBlobSizeBytes();
    int largeBlobCount = sizeBytes >= ReplicaSelector.MIN_LARGE_UPLOAD_BYTES ? 1 : 0;
    largeUploadCount.addAndGet(largeBlobCount);
    try (TemporaryFile file = store.createTemporaryFile()) {
      Digest digest =
          header.hasOffer() ? fetchOffer(header.getOffer(), file) : readContent(header, file);
      reservation.addBlob(digest);
      store.installBlob(file, digest);
    } finally {
      largeUploadCount.addAndGet(-largeBlobCount);
    }
  }

  private Digest readContent(PutFrame header, TemporaryFile file) throws IOException {
    try (SpaceClaim claim = store.allocateFile(file, header.getBlobSizeBytes());
        OutputStream output =
            observeWrites(
                file,
                header.getBlobSizeBytes(),
                Files.newOutputStream(file.path(), StandardOpenOption.WRITE))) {
      return BlobFrames.readBlob(
          header,
          input,
          new ObservedOutputStream(output, (_, _, length) -> claim.recordWrite(length)));
    }
  }

  private Digest fetchOffer(BlobOffer offer, TemporaryFile file) throws IOException {
    long sizeBytes = offer.getToken().getSizeBytes();

    try (SpaceClaim claim = store.allocateFile(file, sizeBytes)) {
      Digest actual =
          new StripedDownload(client, sizeBytes, file.path(), claim::recordWrite)
              .downloadOffer(
                  offer, observeWrites(file, sizeBytes, OutputStream.nullOutputStream()));
      return BlobFrames.verifyTrailer(actual, input);
    }
  }

  private OutputStream observeWrites(TemporaryFile file, long sizeBytes, OutputStream output) {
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
        new WritebackObserver(store.getFileAdvisor(), file.path(), advice));
  }
}
