package dev.freezeframe.artifact.transfer;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.protobuf.ByteString;
import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.store.FileAdvisor;
import dev.freezeframe.artifact.store.PinnedBundles;
import dev.freezeframe.artifact.store.Reservation;
import dev.freezeframe.artifact.store.TemporaryFile;
import dev.freezeframe.files.BlobFrames;
import dev.freezeframe.files.BlobSink;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.BlobTrailer;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.PutFrame;
import dev.freezeframe.protocol.SavedBundle;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.zip.CRC32;
import java.util.zip.CheckedOutputStream;

/**
 * Saves one bundle locally and on a peer. Each file is read once, which hashes it and streams it to
 * the peer, and unless it is small enters the local store as a hard link. A very large file is
 * offered instead, and the peer fetches it on several routes. A failure of the peer is an {@link
 * RpcException}.
 */
public final class BundleWriter implements BlobSink, AutoCloseable {
  static final long MIN_OFFERED_BYTES = 128 << 20;

  private final BlobStore store;
  private final PinnedBundles pins;
  private final Optional<BundleUpload> replica;
  private final Set<Path> linkedFiles;
  private final OutputStream replicaOutput;
  private final Reservation reservation;
  private final List<TemporaryFile> offeredFiles = new ArrayList<>();

  /** Takes ownership of {@code replica}. Without one, the bundle is saved only locally. */
  public BundleWriter(BlobStore store, PinnedBundles pins, Optional<BundleUpload> replica) {
    this(store, pins, replica, new HashSet<>());
  }

  /**
   * Successive tries to save one bundle share {@code linkedFiles}, so that they need not copy what
   * an earlier one has linked.
   */
  public BundleWriter(
      BlobStore store, PinnedBundles pins, Optional<BundleUpload> replica, Set<Path> linkedFiles) {
    this.store = store;
    this.pins = pins;
    this.replica = replica;
    this.linkedFiles = linkedFiles;
    this.replicaOutput =
        replica.map(BundleUpload::getOutput).orElseGet(OutputStream::nullOutputStream);
    this.reservation = store.createReservation();
  }

  /** Adds a file that no process writes any more. */
  @Override
  public Digest addFile(Path file, long sizeBytes) throws IOException {
    return BlobStore.isSmall(sizeBytes)
        ? addSmallFile(file, sizeBytes)
        : addLargeFile(file, sizeBytes);
  }

  private Digest addSmallFile(Path file, long sizeBytes) throws IOException {
    try (InputStream input = Files.newInputStream(file, NOFOLLOW_LINKS)) {
      ByteString.Output content = ByteString.newOutput((int) sizeBytes);
      Digests.copyBytes(input, sizeBytes, content);
      return addContent(content.toByteString());
    }
  }

  private Digest addLargeFile(Path file, long sizeBytes) throws IOException {
    try (InputStream input = Files.newInputStream(file, NOFOLLOW_LINKS);
        TemporaryFile stored = store.createTemporaryFile()) {
      boolean linked = tryLink(file, stored);
      OutputStream replicaContent = startReplication(stored, linked, sizeBytes);
      var checksum = new CRC32();
      Digest digest;
      try (OutputStream copy =
          linked ? OutputStream.nullOutputStream() : Files.newOutputStream(stored.path())) {
        OutputStream bothCopies =
            new ObservedOutputStream(
                new CheckedOutputStream(replicaContent, checksum), copy::write);
        var writeback =
            new WritebackObserver(
                store.getFileAdvisor(), stored.path(), FileAdvisor.Advice.WRITE_BACK);
        digest =
            Digests.copyAndHash(input, sizeBytes, new ObservedOutputStream(bothCopies, writeback));
      }
      BlobTrailer.newBuilder()
          .setDigest(digest)
          .setCrc32((int) checksum.getValue())
          .build()
          .writeDelimitedTo(replicaOutput);
      reservation.addBlob(digest);
      store.installFile(stored, digest);
      return digest;
    }
  }

  @Override
  public Digest addContent(ByteString content) throws IOException {
    Digest digest = store.addContent(content, reservation);
    BlobFrames.writeBlob(digest, (_, output) -> content.writeTo(output), replicaOutput);
    return digest;
  }

  /** Pins {@code bundle}, all of whose blobs have been added, on both workers at once. */
  public SavedBundle pinBundle(Bundle bundle) throws IOException {
    if (replica.isPresent()) {
      replica.get().requestPin(bundle);
    }
    SavedBundle.Builder saved =
        SavedBundle.newBuilder().setBundle(bundle).addHolders(pins.pinBundle(bundle));
    if (replica.isPresent()) {
      saved.addHolders(replica.get().awaitReceipt());
    }
    return saved.build();
  }

  @Override
  public void close() throws IOException {
    replica.ifPresent(BundleUpload::close);
    reservation.close();
    for (TemporaryFile offered : offeredFiles) {
      offered.close();
    }
  }

  /** Announces a blob to the peer, and returns the stream for its content. */
  private OutputStream startReplication(TemporaryFile stored, boolean isComplete, long sizeBytes)
      throws IOException {
    if (!isComplete
        || sizeBytes < MIN_OFFERED_BYTES
        || replica.isEmpty()
        || !replica.get().acceptsOffers()) {
      PutFrame.newBuilder()
          .setHashedBlobSizeBytes(sizeBytes)
          .build()
          .writeDelimitedTo(replicaOutput);
      return replicaOutput;
    }
    byte[] randomBytes = new byte[16];
    ThreadLocalRandom.current().nextBytes(randomBytes);
    Digest token = Digests.createDigest(randomBytes, sizeBytes);
    offeredFiles.add(
        new TemporaryFile(Files.createLink(store.getOfferedFile(token), stored.path())));
    replica.get().offerBlob(token);
    return OutputStream.nullOutputStream();
  }

  /** A file that has another link is not shared, because it could be modified through that link. */
  private boolean tryLink(Path file, TemporaryFile link) throws IOException {
    if (!linkedFiles.contains(file)
        && !Files.getAttribute(file, "unix:nlink", NOFOLLOW_LINKS).equals(1)) {
      return false;
    }
    try {
      Files.createLink(link.path(), file);
      linkedFiles.add(file);
      return true;
    } catch (FileSystemException _) {
      return false;
    }
  }
}
