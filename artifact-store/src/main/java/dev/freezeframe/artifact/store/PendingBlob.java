package dev.freezeframe.artifact.store;

import com.google.protobuf.UnsafeByteOperations;
import dev.freezeframe.files.ChunkHandler;
import dev.freezeframe.files.Chunks;
import dev.freezeframe.protocol.Digest;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;

/** A blob that is being received in order. Closing it discards what has not been installed. */
public sealed interface PendingBlob extends ChunkHandler, Closeable {
  Optional<Path> findFile();

  /** Moves the content, which the caller has verified, into the store. */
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
      store.installContent(UnsafeByteOperations.unsafeWrap(content.flip()), digest);
    }

    @Override
    public void close() {}
  }

  /** A large blob. */
  final class InFile implements PendingBlob {
    private final BlobStore store;
    private final TemporaryFile file;
    private final SpaceClaim claim;
    private Optional<FileChannel> channel = Optional.empty();

    InFile(BlobStore store, TemporaryFile file, SpaceClaim claim) {
      this.store = store;
      this.file = file;
      this.claim = claim;
    }

    public TemporaryFile getFile() {
      return file;
    }

    /** Throws {@link CorruptBlobException} unless the file has the content of {@code digest}. */
    public void verifyContent(Digest digest) throws IOException {
      BlobFile.verifyFile(file.path(), digest, _ -> {});
    }

    /** Accounts for bytes that were not written through {@link #handleChunk}. */
    public void recordWrite(long byteCount) {
      claim.recordWrite(byteCount);
    }

    @Override
    public void handleChunk(ByteBuffer chunk) throws IOException {
      if (channel.isEmpty()) {
        channel = Optional.of(FileChannel.open(file.path(), StandardOpenOption.WRITE));
      }
      int byteCount = chunk.remaining();
      Chunks.createWriter(channel.get()).handleChunk(chunk);
      recordWrite(byteCount);
    }

    @Override
    public Optional<Path> findFile() {
      return Optional.of(file.path());
    }

    @Override
    public void installBlob(Digest digest) throws IOException {

      closeChannel();
      store.installFile(file, digest);
    }

    @Override
    public void close() throws IOException {
      try (file;
          claim) {
        closeChannel();
      }
    }

    private void closeChannel() throws IOException {
      if (channel.isPresent()) {
        channel.get().close();
      }
    }
  }
}
