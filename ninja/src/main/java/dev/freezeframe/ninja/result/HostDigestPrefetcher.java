package dev.freezeframe.ninja.result;

import dev.freezeframe.action.FileView;
import dev.freezeframe.action.LocalFileView;
import dev.freezeframe.ninja.state.FileDigests;
import dev.freezeframe.protocol.Observation;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Hashes the compilers and system headers that tasks have read while the run continues.
 * Thread-safe.
 */
public final class HostDigestPrefetcher {
  private final FileView roots;
  private final FileDigests digests;
  private final Queue<CompletableFuture<Void>> prefetches = new ConcurrentLinkedQueue<>();

  /** {@code roots} covers the source and build directories. */
  public HostDigestPrefetcher(FileView roots, FileDigests digests) {
    this.roots = roots;
    this.digests = digests;
  }

  public void startPrefetch(Observation observation) {
    if ((observation.getType() == Observation.Type.FILE
            || observation.getType() == Observation.Type.EXECUTABLE)
        && !roots.covers(observation.getPath())) {
      prefetches.add(CompletableFuture.runAsync(() -> hashFile(observation.getPath())));
    }
  }

  public void awaitPrefetches() {
    prefetches.forEach(CompletableFuture::join);
  }

  private void hashFile(String path) {
    try {
      var _ = new LocalFileView(digests).findEntry(path);
    } catch (IOException _) {
      // The recording of the results reads the file again.
    }
  }
}
