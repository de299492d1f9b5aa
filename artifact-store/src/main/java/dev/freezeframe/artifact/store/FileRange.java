package dev.freezeframe.artifact.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.freezeframe.files.CorruptBlobException;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.Digest;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A small blob inside a larger file. Every read is verified, because the range may be reused. */
final class FileRange implements StoredBlob {
  /** Closing {@code deallocation} frees the range. */
  record Location(Path file, long offset, Closeable deallocation) {}

  private final Digest digest;

  /** Held while the location changes, and while it is outdated by a replacement of its file. */
  private final Object moveLock;

  private volatile Location location;
  private boolean isDeleted;

  FileRange(Digest digest, Location location, Object moveLock) {
    this.digest = digest;
    this.location = location;
    this.moveLock = moveLock;
  }

  Digest getDigest() {
    return digest;
  }

  boolean isInFile(Path other) {
    return location.file().equals(other);
  }

  boolean isIntactAt(Location other) {
    try {
      readAndVerify(other);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Directs reads to {@code target}, which has the same content, and frees the previous range. */
  void moveTo(Location target) throws IOException {
    Location unused = target;
    synchronized (moveLock) {
      if (!isDeleted) {
        unused = location;
        location = target;
      }
    }
    unused.deallocation().close();
  }

  @Override
  public void copyAndVerify(OutputStream output) throws IOException {
    readAndVerify().writeTo(output);
  }

  @Override
  public void verifyContent() throws IOException {
    readAndVerify();
  }

  @Override
  public Closeable beginDeletion() {
    return () -> {
      synchronized (moveLock) {
        isDeleted = true;
      }
      location.deallocation().close();
    };
  }

  ByteString readAndVerify() throws IOException {
    try {
      return readAndVerify(location);
    } catch (CorruptBlobException _) {
      // The read may have overlapped a move.
      synchronized (moveLock) {
        return readAndVerify(location);
      }
    }
  }

  private ByteString readAndVerify(Location source) throws IOException {
    ByteString content = readContent(source.file(), source.offset());
    if (!Digests.computeDigest(content).equals(digest)) {
      throw new CorruptBlobException(digest);
    }
    return content;
  }

  /** Returns other or fewer bytes if the content has been freed or damaged. */
  private ByteString readContent(Path file, long offset) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      byte[] content = new byte[Math.toIntExact(digest.getSizeBytes())];
      int byteCount =
          Channels.newInputStream(channel.position(offset)).readNBytes(content, 0, content.length);
      return UnsafeByteOperations.unsafeWrap(content, 0, byteCount);
    } catch (IOException e) {
      throw UnreadableBlobException.classifyFailure(e, digest);
    }
  }
}
