package dev.freezeframe.bazel;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.freezeframe.files.CorruptBlobException;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.Digest;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.UUID;

/**
 * The blobs that clients have uploaded to the gateway, in a temporary directory. They reach the
 * cluster only as the inputs of an action. The least recently used ones are evicted, and a client
 * uploads them again when an execution names them as missing. Thread-safe.
 */
final class BlobSpool implements AutoCloseable {
  /** Bounds the index in memory, which has one entry for each blob. */
  private static final long MIN_CHARGED_BYTES = 16 << 10;

  private static final long MAX_CAPACITY_BYTES = 32L << 30;

  private final SpoolDirectory directory;
  private final long capacityBytes;
  private final SequencedMap<Digest, Path> filesByDigest =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private long usedBytes;

  BlobSpool(SpoolDirectory directory, long capacityBytes) {
    this.directory = directory;
    this.capacityBytes = capacityBytes;
  }

  /** Creates a spool that takes at most half of the free space of the temporary directory. */
  static BlobSpool createTemporary() throws IOException {
    SpoolDirectory directory = SpoolDirectory.create(Path.of(System.getProperty("java.io.tmpdir")));
    return new BlobSpool(
        directory, Math.min(MAX_CAPACITY_BYTES, directory.path().toFile().getUsableSpace() / 2));
  }

  /** Only the user can enter the directory. */
  Path createFile() throws IOException {
    return Files.createFile(directory.path().resolve(UUID.randomUUID().toString()));
  }

  synchronized boolean hasBlob(Digest digest) {
    return digest.equals(WireDigests.EMPTY) || filesByDigest.get(digest) != null;
  }

  /** The stream stays readable after an eviction. */
  synchronized Optional<InputStream> openBlob(Digest digest) throws IOException {
    if (digest.equals(WireDigests.EMPTY)) {
      return Optional.of(InputStream.nullInputStream());
    }
    Path file = filesByDigest.get(digest);
    try {
      return file == null ? Optional.empty() : Optional.of(Files.newInputStream(file));
    } catch (NoSuchFileException _) {
      // A cleaner of the temporary directory has deleted it.
      removeBlob(digest);
      return Optional.empty();
    }
  }

  Digest addContent(ByteString content) throws IOException {
    Digest digest = Digests.computeDigest(content);
    if (!hasBlob(digest)) {
      addBlob(digest, content.newInput());
    }
    return digest;
  }

  /** Reads {@code content} to its end, and stores nothing unless it matches {@code digest}. */
  void addBlob(Digest digest, InputStream content) throws IOException {
    if (digest.getSizeBytes() > capacityBytes) {
      throw Statuses.createInvalidArgument(
          "blob %s exceeds the gateway's limit of %d bytes"
              .formatted(WireDigests.formatDigest(digest), capacityBytes));
    }
    Path file = createFile();
    boolean isKept = false;
    try {
      try (OutputStream output = Files.newOutputStream(file)) {
        Digests.copyAndVerify(content, digest, output);
      }
      if (content.read() >= 0) {
        throw new CorruptBlobException(digest);
      }
      isKept = indexBlob(digest, file);
    } catch (CorruptBlobException | EOFException _) {
      throw Statuses.createInvalidArgument(
          "the uploaded data does not match digest " + WireDigests.formatDigest(digest));
    } finally {
      if (!isKept) {
        Files.deleteIfExists(file);
      }
    }
  }

  private synchronized boolean indexBlob(Digest digest, Path file) throws IOException {
    if (hasBlob(digest)) {
      return false;
    }
    usedBytes += getChargedBytes(digest);
    while (usedBytes > capacityBytes && !filesByDigest.isEmpty()) {
      removeBlob(filesByDigest.firstEntry().getKey());
    }
    filesByDigest.put(digest, file);
    return true;
  }

  private void removeBlob(Digest digest) throws IOException {
    usedBytes -= getChargedBytes(digest);
    Files.deleteIfExists(requireNonNull(filesByDigest.remove(digest)));
  }

  private static long getChargedBytes(Digest digest) {
    return Math.max(MIN_CHARGED_BYTES, digest.getSizeBytes());
  }

  @Override
  public void close() throws IOException {
    directory.close();
  }
}
