package dev.freezeframe.artifact.store;

import dev.freezeframe.protocol.Digest;
import java.util.HashSet;
import java.util.Set;

/** Protects blobs, stored now or later, from eviction until it is closed. Thread-safe. */
public final class Reservation implements AutoCloseable {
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

  @Override
  public synchronized void close() {
    digests.forEach(store::removeReference);
    digests.clear();
  }
}
