package dev.freezeframe.worker.execution;

import dev.freezeframe.artifact.store.BlobChecksum;

/** Decides from successive polls when an unfinished output is worth sending. Not thread-safe. */
final class WatchedOutput {
  private final String path;
  private long previousBytes;
  private long previousModifiedMs;
  private long offeredBytes;

  WatchedOutput(String path) {
    this.path = path;
  }

  String getPath() {
    return path;
  }

  /**
   * Records a poll, and returns whether to offer {@code sizeBytes}. A file that changes without
   * growing is being written in place, and would have to be sent twice.
   */
  boolean shouldOffer(long sizeBytes, long modifiedMs) {
    boolean isUnchanged = sizeBytes == previousBytes && modifiedMs == previousModifiedMs;
    boolean isGrowing = previousBytes > 0 && sizeBytes > previousBytes;
    previousBytes = sizeBytes;
    previousModifiedMs = modifiedMs;
    long newBytes = sizeBytes - offeredBytes;
    // Offers grow with the file, because only a long download adds routes to a slow link.
    if (newBytes < BlobChecksum.STRIPE_BYTES
        || !(isUnchanged || (isGrowing && newBytes >= offeredBytes / 4))) {
      return false;
    }
    offeredBytes = sizeBytes;
    return true;
  }
}
