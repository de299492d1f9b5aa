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
  private final Path file;
  private final long offset;
  private final Digest digest;
  private final Closeable deallocation;

  FileRange(Path file, long offset, Digest digest, Closeable deallocation) {
    this.file = file;
    this.offset = offset;
    this.digest = digest;
    this.deallocation = deallocation;
  }

  boolean isInFile(Path other) {
    return file.equals(other);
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
    return deallocation;
  }

  ByteString readAndVerify() throws IOException {
    ByteString content = readContent();
    if (!Digests.computeDigest(content).equals(digest)) {
      throw new CorruptBlobException(digest);
    }
    return content;
  }

  /** Returns other or fewer bytes if the content has been freed or damaged. */
  private ByteString readContent() throws IOException {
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
