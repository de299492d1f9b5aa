package dev.freezeframe.artifact.store;

import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.protocol.Digest;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;

/** Makes the large blobs of a {@link BlobStore} durable. Thread-safe. */
final class BlobSyncer {
  private static final int MAX_CONCURRENT_SYNCS = 16;

  private final BlobStore store;
  private final SharedSync directorySync;

  BlobSyncer(BlobStore store, Path directory) {
    this.store = store;
    this.directorySync = new SharedSync(directory, () -> LocalFiles.syncFile(directory));
  }

  long getDirectoryFailureCount() {
    return directorySync.getFailureCount();
  }

  /**
   * Syncs blobs and their directory entries concurrently, so the file system can merge the commits.
   * A file that {@linkplain BlobFile#isSyncReliable an fsync cannot vouch for} is copied first.
   */
  void syncBlobs(List<Digest> digests) throws IOException {
    long failureCount = directorySync.getFailureCount();
    List<SharedSync.Operation> syncs = new ArrayList<>();
    syncs.add(() -> directorySync.syncChanges(failureCount));
    for (Digest digest : digests) {
      BlobFile file = (BlobFile) store.getBlob(digest);
      syncs.add((file.isSyncReliable(failureCount) ? file : copyBlob(digest, file))::syncContent);
    }
    try {
      ParallelTasks.runUntilFailure(syncs, MAX_CONCURRENT_SYNCS, SharedSync.Operation::sync);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the sync of blobs was interrupted");
    }
  }

  private BlobFile copyBlob(Digest digest, BlobFile original) throws IOException {
    try (PendingBlob.InFile copy = store.createPendingFile(digest.getSizeBytes())) {
      try (OutputStream output =
          Files.newOutputStream(copy.getFile().path(), StandardOpenOption.WRITE)) {
        store.copyBlob(digest, output);
      }
      // An earlier pin may depend on the original.
      LocalFiles.syncFile(copy.getFile().path());
      return (BlobFile)
          store.replaceBlob(
              digest, original, () -> BlobFile.installFile(store, copy.getFile(), digest));
    }
  }
}
