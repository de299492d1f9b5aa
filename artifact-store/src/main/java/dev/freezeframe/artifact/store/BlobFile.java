package dev.freezeframe.artifact.store;

import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.files.CorruptBlobException;
import dev.freezeframe.protocol.files.Digests;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** A large blob in a file of its own. */
final class BlobFile implements StoredBlob {
  private final BlobStore store;
  private final Digest digest;

  BlobFile(BlobStore store, Digest digest) {
    this.store = store;
    this.digest = digest;
  }

  static void copyAndVerifyFile(Path file, Digest digest, OutputStream output) throws IOException {
    try (InputStream input = openFile(file, digest)) {
      Digests.copyAndVerify(input, digest, output);
    }
  }

  @Override
  public void copyAndVerify(OutputStream output) throws IOException {
    copyAndVerifyFile(store.getBlobFile(digest), digest, output);
  }

  @Override
  public InputStream openContent() throws IOException {
    return openFile(store.getBlobFile(digest), digest);
  }

  @Override
  public Closeable beginDeletion() throws IOException {
    Path file = store.getBlobFile(digest);
    TemporaryFile deleted = store.createTemporaryFile();
    try {
      Files.move(file, deleted.path(), StandardCopyOption.ATOMIC_MOVE);
    } catch (FileSystemException _) {
      // The file is already gone, or the disk is too full for a new directory entry.
      Files.deleteIfExists(file);
    }
    return deleted;
  }

  /** See {@link BlobStore#tryLinkBlob}. */
  boolean tryLink(Path link, boolean executable) throws IOException {
    Path file = store.getBlobFile(digest);
    Set<PosixFilePermission> mode =
        PosixFilePermissions.fromString(executable ? "rwxr-xr-x" : "rw-r--r--");
    try {
      if (!Files.getPosixFilePermissions(file).equals(mode)) {
        if (!Files.getAttribute(file, "unix:nlink").equals(1)) {
          return false;
        }
        Files.setPosixFilePermissions(file, mode);
      }
      Files.createLink(link, file);
      return true;
    } catch (FileSystemException _) {
      return false;
    }
  }

  private static InputStream openFile(Path file, Digest digest) throws IOException {
    try {
      if (Files.size(file) != digest.getSizeBytes()) {
        throw new CorruptBlobException(digest);
      }
      return Files.newInputStream(file);
    } catch (NoSuchFileException _) {
      throw new CorruptBlobException(digest);
    }
  }
}
