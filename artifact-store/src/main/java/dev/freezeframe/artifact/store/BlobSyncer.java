package dev.freezeframe.artifact.store;

import dev.freezeframe.files.BlobFingerprint;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.protocol.Digest;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the large blobs of a {@link BlobStore} durable. Thread-safe. */
final class BlobSyncer {
  private static final Logger LOGGER = LoggerFactory.getLogger(BlobSyncer.class);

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

  /**
   * Syncs blobs that an earlier start has pinned, and returns those that are now durable. Their
   * files may be unsynced copies, if the directory was restored from a backup. Needs no free space.
   */
  Set<Digest> syncPinnedBlobs(List<Digest> digests) throws IOException {
    Set<Digest> syncedBlobs = ConcurrentHashMap.newKeySet();
    try {
      ParallelTasks.runAll(
          digests,
          MAX_CONCURRENT_SYNCS,
          digest -> {
            if (store.containsBlob(digest)
                && trySync(() -> ((BlobFile) store.getBlob(digest)).syncPinnedContent())) {
              syncedBlobs.add(digest);
            }
          });
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the sync of pinned blobs was interrupted");
    }
    return syncedBlobs.isEmpty()
            || trySync(() -> directorySync.syncChanges(directorySync.getFailureCount()))
        ? syncedBlobs
        : Set.of();
  }

  private static boolean trySync(SharedSync.Operation operation) {
    try {
      operation.sync();
      return true;
    } catch (IOException e) {
      LOGGER.atWarn().log("a pinned blob is not durable: {}", e.getMessage());
      return false;
    }
  }

  private BlobFile copyBlob(Digest digest, BlobFile original) throws IOException {
    try (PendingFile copy = store.createPendingFile(digest.getSizeBytes())) {
      copy.expectContent(new BlobFingerprint(digest, original.getMac()));
      store.readChunks(digest, copy);
      BlobFingerprint fingerprint = copy.finishContent();
      // An earlier pin may depend on the original.
      LocalFiles.syncFile(copy.getFile().path());
      return (BlobFile)
          store.replaceBlob(
              digest, original, () -> BlobFile.installFile(store, copy.getFile(), fingerprint));
    }
  }
}
