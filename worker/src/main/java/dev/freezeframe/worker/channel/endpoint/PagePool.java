package dev.freezeframe.worker.channel.endpoint;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The memory of a worker's log tails. A tail lives long enough to reach the old generation, so its
 * pages are reused: as garbage they would grow the heap until a full collection.
 */
final class PagePool {
  /** Small, because a task can have thousands of channels with one short message each. */
  static final int PAGE_BYTES = 256;

  private static final int BUDGET_BYTES = 1 << 20;
  private static final int MAX_FREE_PAGE_COUNT = 2 * BUDGET_BYTES / PAGE_BYTES;

  private final Deque<byte[]> freePages = new ArrayDeque<>();
  private long usedBytes;

  byte[] acquirePage() {
    usedBytes += PAGE_BYTES;
    return freePages.isEmpty() ? new byte[PAGE_BYTES] : freePages.pop();
  }

  void releasePage(byte[] page) {
    usedBytes -= PAGE_BYTES;
    if (freePages.size() < MAX_FREE_PAGE_COUNT) {
      freePages.push(page);
    }
  }

  /** Returns whether tails should be spilled early. */
  boolean isOverBudget() {
    return usedBytes > BUDGET_BYTES;
  }
}
