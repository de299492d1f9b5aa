package dev.freezeframe.artifact.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.freezeframe.files.BlobFingerprint;
import dev.freezeframe.files.ChunkHandler;
import dev.freezeframe.files.CorruptBlobException;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.Digest;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Optional;

/** A blob that is being received. Closing it discards what has not been installed. */
public sealed interface PendingBlob extends ChunkHandler, Closeable
    permits PendingBlob.InMemory, PendingFile {
  Optional<Path> findFile();

  /** Lets a blob of which no byte has been hashed yet be verified by its MAC. */
  default void expectContent(BlobFingerprint expected) {}

  /**
   * Moves the complete content into the store.
   *
   * @throws CorruptBlobException if it does not have {@code digest}
   */
  void installBlob(Digest digest) throws IOException;

  /** A small blob. */
  record InMemory(BlobStore store, ByteBuffer content) implements PendingBlob {
    @Override
    public void handleChunk(ByteBuffer chunk) {
      content.put(chunk);
    }

    @Override
    public Optional<Path> findFile() {
      return Optional.empty();
    }

    @Override
    public void installBlob(Digest digest) throws IOException {
      ByteString received = UnsafeByteOperations.unsafeWrap(content.flip());
      if (!Digests.computeDigest(received).equals(digest)) {
        throw new CorruptBlobException(digest);
      }
      store.installContent(received, digest);
    }

    @Override
    public void close() {}
  }
}
