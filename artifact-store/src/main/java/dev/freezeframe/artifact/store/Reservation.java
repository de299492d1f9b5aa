package dev.freezeframe.artifact.store;

import dev.freezeframe.protocol.Digest;
import java.util.HashSet;
import java.util.Set;

/** Protects blobs, stored now or later, from eviction until it is closed. Thread-safe. */
public final class Reservation implements AutoCloseable {
  private final BlobStore store;
  private final Set<Digest> digests = new HashSet<>();
  private final Set<Digest> verifiedDigests = new HashSet<>();

  Reservation(BlobStore store) {
    this.store = store;
  }

  public synchronized void addBlob(Digest digest) {
    if (digests.add(digest)) {
      store.addReference(digest);
    }
  }

  /** Records that the blob was hashed on its way into the store, after it had been reserved. */
  public synchronized void markVerified(Digest digest) {
    verifiedDigests.add(digest);
  }

  public synchronized boolean isVerified(Digest digest) {
    return verifiedDigests.contains(digest);
  }

  @Override
  public synchronized void close() {
    digests.forEach(store::removeReference);
    digests.clear();
    verifiedDigests.clear();
  }
}
