package dev.freezeframe.artifact.transfer;

import dev.freezeframe.protocol.WorkerAddress;
import java.util.Comparator;
import java.util.SplittableRandom;

/**
 * Orders workers pseudo-randomly for a key. Adding or removing a worker does not reorder the
 * others.
 */
public final class RendezvousOrder {
  private RendezvousOrder() {}

  public static Comparator<WorkerAddress> createComparator(String key) {
    long keyBits = (long) key.hashCode() << Integer.SIZE;
    return Comparator.comparingLong(
        worker -> new SplittableRandom(keyBits + worker.getWorker().hashCode()).nextLong());
  }
}
