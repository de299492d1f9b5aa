package dev.freezeframe.artifact.transfer;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.protobuf.ByteString;
import dev.freezeframe.artifact.store.BlobChecksum;
import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.store.FileAdvisor;
import dev.freezeframe.artifact.store.PinnedBundles;
import dev.freezeframe.artifact.store.Reservation;
import dev.freezeframe.artifact.store.TemporaryFile;
import dev.freezeframe.files.BlobFrames;
import dev.freezeframe.files.BlobSink;
import dev.freezeframe.files.ChunkHandler;
import dev.freezeframe.files.Chunks;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.BlobTrailer;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.SavedBundle;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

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
    try (FileChannel input = FileChannel.open(file, NOFOLLOW_LINKS);
        TemporaryFile stored = store.createTemporaryFile()) {
      MessageDigest hash = Digests.createHash();
      var checksum = new BlobChecksum();
      ChunkHandler reader = Chunks.createReader(input, 0).andThen(hash::update).andThen(checksum);
      var writeback =
          new WritebackObserver(
              store.getFileAdvisor(), stored.path(), FileAdvisor.Advice.WRITE_BACK);
      if (tryLink(file, stored)) {
        replicateFile(file, sizeBytes, reader.andThen(writeback));
      } else {
        try (FileChannel copy =
            FileChannel.open(
                stored.path(), StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
          replicateFile(
              file, sizeBytes, reader.andThen(Chunks.createWriter(copy)).andThen(writeback));
        }
      }
      Digest digest = Digests.createDigest(hash.digest(), sizeBytes);
      BlobTrailer.newBuilder()
          .setDigest(digest)
          .addAllStripeChecksums(checksum.finishStripes())
          .build()
          .writeDelimitedTo(replicaOutput);
      reservation.addBlob(digest);
      store.installFile(stored, digest, checksum.finishBlob());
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
  public void close() {
    replica.ifPresent(BundleUpload::close);
    reservation.close();
  }

  /** Runs {@code reader} over the whole file, and brings the content to the peer. */
  private void replicateFile(Path file, long sizeBytes, ChunkHandler reader) throws IOException {
    if (replica.isEmpty()) {
      Chunks.processChunks(sizeBytes, reader);
    } else if (replica.get().shouldOffer(file, sizeBytes)) {
      replica.get().offerFile(file, sizeBytes);
      Chunks.processChunks(sizeBytes, reader);
    } else {
      replica.get().sendContent(sizeBytes, reader);
    }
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
