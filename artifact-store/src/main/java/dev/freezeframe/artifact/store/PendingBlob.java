package dev.freezeframe.artifact.store;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.Digest;
import java.io.Closeable;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;

/** A blob that is being received. Closing it discards what has not been installed. */
public sealed interface PendingBlob extends Closeable {
  OutputStream openOutput() throws IOException;

  Optional<Path> findFile();

  /** Moves the content, which the caller has hashed, into the store. */
  void installBlob(Digest digest) throws IOException;

  /** A small blob. */
  record InMemory(BlobStore store, ByteString.Output content) implements PendingBlob {
    @Override
    public OutputStream openOutput() {
      return content;
    }

    @Override
    public Optional<Path> findFile() {
      return Optional.empty();
    }

    @Override
    public void installBlob(Digest digest) throws IOException {
      store.installContent(content.toByteString(), digest);
    }

    @Override
    public void close() {}
  }

  /** A large blob. What is not written through {@link #openOutput} is recorded in {@code claim}. */
  record InFile(BlobStore store, TemporaryFile file, SpaceClaim claim) implements PendingBlob {
    @Override
    public OutputStream openOutput() throws IOException {
      return new FilterOutputStream(Files.newOutputStream(file.path(), StandardOpenOption.WRITE)) {
        @Override
        public void write(byte[] buffer, int offset, int length) throws IOException {
          out.write(buffer, offset, length);
          claim.recordWrite(length);
        }
      };
    }

    @Override
    public Optional<Path> findFile() {
      return Optional.of(file.path());
    }

    @Override
    public void installBlob(Digest digest) throws IOException {
      store.installFile(file, digest);
    }

    @Override
    public void close() throws IOException {
      claim.close();
      file.close();
    }
  }
}
