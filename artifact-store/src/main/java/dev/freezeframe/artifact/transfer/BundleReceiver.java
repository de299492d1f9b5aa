package dev.freezeframe.artifact.transfer;

import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import dev.freezeframe.artifact.store.BlobChecksum;
import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.store.FileAdvisor;
import dev.freezeframe.artifact.store.PendingBlob;
import dev.freezeframe.artifact.store.PinnedBundles;
import dev.freezeframe.artifact.store.Reservation;
import dev.freezeframe.artifact.store.SpaceClaim;
import dev.freezeframe.artifact.store.StoreSpace;
import dev.freezeframe.artifact.store.TemporaryFile;
import dev.freezeframe.files.BlobFrames;
import dev.freezeframe.files.ChunkHandler;
import dev.freezeframe.files.CorruptBlobException;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.BlobOffer;
import dev.freezeframe.protocol.BlobTrailer;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.PutFrame;
import dev.freezeframe.protocol.PutRequest;
import dev.freezeframe.transport.rpc.RpcException;
import dev.freezeframe.transport.rpc.RpcStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;

/** The receiving end of one {@link BundleUpload}. */
final class BundleReceiver {
  private final BlobStore store;
  private final StorageClient client;
  private final RpcStream stream;
  private final PutRequest request;
  private final AtomicInteger largeUploadCount;

  /** The temporary files of offers, by the random bytes of their tokens. */
  private final Map<ByteString, StripedFile> offeredFiles = new HashMap<>();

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
    try (Reservation reservation = store.createReservation()) {
      while (true) {
        PutFrame frame = readMessage(PutFrame.parser());
        if (frame.hasPin()) {
          if (request.getReportsStorage()) {
            Incarnation.getDefaultInstance().writeDelimitedTo(stream.getOutputStream());
          }
          return pins.pinBundle(frame.getPin());
        }
        receiveBlob(frame, reservation);
      }
    } finally {
      for (StripedFile file : offeredFiles.values()) {
        Files.deleteIfExists(file.getPath());
      }
    }
  }

  private void receiveBlob(PutFrame header, Reservation reservation) throws IOException {
    long sizeBytes =
        switch (header.getKindCase()) {
          case OFFER -> header.getOffer().getToken().getSizeBytes();
          case EARLY_OFFER -> header.getEarlyOffer().getToken().getSizeBytes();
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
        fetchOffer(header.getOffer(), reservation);
      } else if (header.hasEarlyOffer()) {
        fetchEarlyOffer(header.getEarlyOffer());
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
      var checksum = new BlobChecksum();
      ChunkHandler writer = checksum.andThen(pending);
      if (pending.findFile().isPresent()) {
        writer = writer.andThen(createObserver(pending.findFile().get(), sizeBytes, sizeBytes));
      }
      Digest digest;
      boolean intact;
      if (header.hasHashedBlobSizeBytes()) {
        stream.receiveChunks(sizeBytes, writer);
        BlobTrailer trailer = readTrailer(sizeBytes);
        digest = trailer.getDigest();
        intact = trailer.getStripeChecksumsList().equals(checksum.finishStripes());
      } else {
        MessageDigest hash = Digests.createHash();
        stream.receiveChunks(sizeBytes, writer.andThen(hash::update));
        digest = readMessage(Digest.parser());
        intact = Digests.createDigest(hash.digest(), sizeBytes).equals(digest);
      }
      if (!intact) {
        throw new CorruptBlobException(digest);
      }
      reservation.addBlob(digest);
      pending.installBlob(digest, checksum.finishBlob());
    }
  }

  /** The stripes that do not arrive now are fetched for the final offer. */
  private void fetchEarlyOffer(BlobOffer offer) throws RpcException {
    StoreSpace space = store.getSpace();
    if (space.getAvailableBytes() - offer.getToken().getSizeBytes()
        < 2 * space.getHeadroomBytes()) {
      return;
    }
    try {
      downloadMissingStripes(offer);
    } catch (RpcException e) {
      // The link is too slow, so the producer should choose another peer.
      throw e;
    } catch (IOException _) {
      // The command has truncated or removed the file.
    }
  }

  private void fetchOffer(BlobOffer offer, Reservation reservation) throws IOException {
    StripedFile file = downloadMissingStripes(offer);
    BlobTrailer trailer = readTrailer(file.getSizeBytes());
    // The command may have changed stripes after they were fetched for an early offer.
    file.discardDifferingStripes(trailer.getStripeChecksumsList());
    if (!file.isComplete()) {
      downloadMissingStripes(offer);
    }
    Digest digest = trailer.getDigest();
    long checksum =
        file.verifyContent(
            digest, OptionalLong.of(BlobChecksum.combineStripes(trailer.getStripeChecksumsList())));
    reservation.addBlob(digest);
    offeredFiles.remove(offer.getToken().getSha256());
    try (var temporaryFile = new TemporaryFile(file.getPath())) {
      store.installFile(temporaryFile, digest, checksum);
    }
  }

  private StripedFile downloadMissingStripes(BlobOffer offer) throws IOException {
    long sizeBytes = offer.getToken().getSizeBytes();
    StripedFile file = getOfferedFile(offer.getToken());
    try (SpaceClaim claim =
        store.getSpace().allocateFile(file.getPath(), file.getSizeBytes(), sizeBytes)) {
      file.extendTo(sizeBytes);
      new StripedDownload(client, file, claim::recordWrite, _ -> {})
          .downloadOffer(
              offer, createObserver(file.getPath(), sizeBytes, file.estimateMissingBytes()));
    }
    return file;
  }

  /** Starts again with a file that has shrunk, whose preallocated blocks would otherwise remain. */
  private StripedFile getOfferedFile(Digest token) throws IOException {
    StripedFile previous = offeredFiles.get(token.getSha256());
    if (previous != null && previous.getSizeBytes() > token.getSizeBytes()) {
      Files.deleteIfExists(previous.getPath());
      offeredFiles.remove(token.getSha256());
    }
    return offeredFiles.computeIfAbsent(
        token.getSha256(), _ -> new StripedFile(store.createTemporaryFile().path()));
  }

  private BlobTrailer readTrailer(long sizeBytes) throws IOException {
    BlobTrailer trailer = readMessage(BlobTrailer.parser());
    if (trailer.getDigest().getSizeBytes() != sizeBytes
        || trailer.getStripeChecksumsCount()
            != Math.ceilDiv(sizeBytes, BlobChecksum.STRIPE_BYTES)) {
      throw new CorruptBlobException(trailer.getDigest());
    }
    return trailer;
  }

  private <T> T readMessage(Parser<T> parser) throws IOException {
    return BlobFrames.readMessage(stream.getInputStream(), parser);
  }

  private ProgressObserver createObserver(Path file, long sizeBytes, long missingBytes)
      throws IOException {
    // A replica that no task reads would displace more useful pages.
    FileAdvisor.Advice advice =
        request.getKeepsPages()
            ? FileAdvisor.Advice.WRITE_BACK
            : FileAdvisor.Advice.WRITE_BACK_AND_DROP;
    // The producers of one consumer share its link, and their outputs have to cross it anyway.
    var rateMonitor =
        new UploadRateMonitor(
            sizeBytes,
            missingBytes,
            () -> request.getMinBytesPerSecond() / Math.max(1, largeUploadCount.get()),
            System::nanoTime);
    var writeback = new WritebackObserver(store.getFileAdvisor(), file, advice);
    writeback.onWritten(sizeBytes - missingBytes);
    return byteCount -> {
      rateMonitor.onWritten(byteCount);
      writeback.onWritten(byteCount);
    };
  }
}
