package dev.freezeframe.worker.channel.socket;

import dev.freezeframe.worker.channel.endpoint.TaskLimits;
import java.nio.channels.SelectionKey;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Bounds the memory of one task's requests in progress, however many connections it has. Confined
 * to the loop's thread.
 */
final class RequestBudget {
  private final Set<SelectionKey> suspendedKeys = new LinkedHashSet<>();
  private int chargedBytes;

  /**
   * Returns whether a connection may begin a request. If not, it is not read until bytes are
   * released.
   */
  boolean admitRequest(SelectionKey key) {
    if (chargedBytes < TaskLimits.MAX_CONCURRENT_REQUEST_BYTES) {
      return true;
    }
    suspendedKeys.add(key.interestOps(0));
    return false;
  }

  void chargeBytes(int byteCount) {
    chargedBytes += byteCount;
  }

  void releaseBytes(int byteCount) {
    chargedBytes -= byteCount;
    if (!suspendedKeys.isEmpty()) {
      suspendedKeys.stream()
          .filter(SelectionKey::isValid)
          .forEach(key -> key.interestOps(SelectionKey.OP_READ));
      suspendedKeys.clear();
    }
  }
}
