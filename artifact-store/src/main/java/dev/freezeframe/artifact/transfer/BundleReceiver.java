package dev.freezeframe.artifact.transfer;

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

/** The receiving end of one {@link BundleUpload}. */
final class BundleReceiver {
  private final BlobStore store;
  private final StorageClient client;
  private final InputStream input;
  private final FileAdvisor.Advice advice;

  BundleReceiver(BlobStore store, StorageClient client, PutRequest request, InputStream input) {
    this.store = store;
    this.client = client;
    this.input = new BufferedInputStream(input);
    // A replica that no task reads would displace more useful pages.
    this.advice =
        request.getKeepsPages()
            ? FileAdvisor.Advice.WRITE_BACK
            : FileAdvisor.Advice.WRITE_BACK_AND_DROP;
  }

  /** Returns the receipt for the pinned bundle. */
  Incarnation receiveBundle(PinnedBundles pins) throws IOException {
    try (Reservation reservation = store.createReservation()) {
      while (true) {
        PutFrame frame = BlobFrames.readMessage(input, PutFrame.parser());
        if (frame.hasPin()) {
          return pins.pinBundle(frame.getPin());
        }
        receiveBlob(frame, reservation);
      }
    }
  }

  private void receiveBlob(PutFrame header, Reservation reservation) throws IOException {

    try (TemporaryFile file = store.createTemporaryFile()) {
      Digest digest =
          header.hasOffer() ? fetchOffer(header.getOffer(), file) : readContent(header, file);
      reservation.addBlob(digest);
      store.installBlob(file, digest);
    }
  }

  private Digest readContent(PutFrame header, TemporaryFile file) throws IOException {
    try (SpaceClaim claim = store.allocateFile(file, header.getBlobSizeBytes());
        OutputStream output =
            writeBack(file, Files.newOutputStream(file.path(), StandardOpenOption.WRITE))) {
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
              .downloadOffer(offer, writeBack(file, OutputStream.nullOutputStream()));
      return BlobFrames.verifyTrailer(actual, input);
    }
  }

  private OutputStream writeBack(TemporaryFile file, OutputStream output) {
    return new ObservedOutputStream(
        output, new WritebackObserver(store.getFileAdvisor(), file.path(), advice));
  }
}
