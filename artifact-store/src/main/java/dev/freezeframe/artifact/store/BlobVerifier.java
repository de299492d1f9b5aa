package dev.freezeframe.artifact.store;

import dev.freezeframe.files.ChunkHandler;
import dev.freezeframe.files.Chunks;
import dev.freezeframe.files.CorruptBlobException;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.Digest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Optional;
import java.util.OptionalLong;

/** Compares content with the {@link BlobChecksum} of a blob or, if that is unknown, its digest. */
public final class BlobVerifier implements ChunkHandler {
  private final Digest digest;
  private final OptionalLong expectedChecksum;
  private final Optional<MessageDigest> hash;
  private final BlobChecksum checksum = new BlobChecksum();

  public BlobVerifier(Digest digest, OptionalLong expectedChecksum) {
    this.digest = digest;
    this.expectedChecksum = expectedChecksum;
    this.hash = expectedChecksum.isPresent() ? Optional.empty() : Optional.of(Digests.createHash());
  }

  /** Passes the content of {@code file} to {@code consumer}. See {@link #verifyContent}. */
  public long verifyFile(Path file, ChunkHandler consumer) throws IOException {
    try (FileChannel channel = BlobFile.openFile(file, digest)) {
      Chunks.processChunks(
          digest.getSizeBytes(), Chunks.createReader(channel, 0).andThen(this).andThen(consumer));
    }
    return verifyContent();
  }

  @Override
  public void handleChunk(ByteBuffer chunk) {
    if (hash.isPresent()) {
      hash.get().update(chunk.duplicate());
    }
    checksum.handleChunk(chunk);
  }

  /** Returns the checksum once all bytes are handled, or throws {@link CorruptBlobException}. */
  public long verifyContent() throws CorruptBlobException {
    long actualChecksum = checksum.finishBlob();
    boolean intact =
        hash.isPresent()
            ? Digests.createDigest(hash.get().digest(), digest.getSizeBytes()).equals(digest)
            : actualChecksum == expectedChecksum.orElseThrow();
    if (!intact) {
      throw new CorruptBlobException(digest);
    }
    return actualChecksum;
  }
}
