package dev.freezeframe.artifact.store;

import dev.freezeframe.protocol.Digest;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Protects blobs, stored now or later, from eviction until it is closed. Thread-safe. */
public final class Reservation implements AutoCloseable {
  /** See {@link #readBlobs}. */
  public interface BlobReader {
    void readBlobs() throws IOException, InterruptedException;
  }

  private final BlobStore store;
  private final Set<Digest> digests = new HashSet<>();

  Reservation(BlobStore store) {
    this.store = store;
  }

  public synchronized void addBlob(Digest digest) {
    if (digests.add(digest)) {
      store.addReference(digest);
    }
  }

  /**
   * Runs {@code reader}, which reserves blobs and reads them. If one is corrupt, this discards
   * every other corrupt one before it throws, so that one retry replaces all of them.
   */
  public void readBlobs(BlobReader reader) throws IOException, InterruptedException {
    try {
      reader.readBlobs();
    } catch (MissingBlobException e) {
      for (Digest digest : listBlobs()) {
        store.verifyBlob(digest);
      }
      throw e;
    }
  }

  synchronized int getBlobCount() {
    return digests.size();
  }

  private synchronized List<Digest> listBlobs() {
    return List.copyOf(digests);
  }

  @Override
  public synchronized void close() {
    digests.forEach(store::removeReference);
    digests.clear();
  }
}
