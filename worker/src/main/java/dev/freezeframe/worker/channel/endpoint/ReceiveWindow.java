package dev.freezeframe.worker.channel.endpoint;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bounds what one receiver prefetches, however many senders it has.
 *
 * <p>Every channel has a small share of its own, because a pull on an idle channel waits
 * indefinitely and must not hold memory that a busy one needs. A backlog that exceeds the share is
 * pulled with credit from a common budget, which is granted in order of request.
 */
final class ReceiveWindow {
  private static final int BUDGET_BYTES = 512 << 10;
  private static final int TOTAL_SHARE_BYTES = 256 << 10;
  private static final int MIN_SHARE_BYTES = 128;
  private static final int MAX_SHARE_BYTES = 128 << 10;

  private final SequencedSet<LogPuller> waitingPullers = new LinkedHashSet<>();
  private final int shareBytes;
  private long chargedBytes;

  ReceiveWindow(int senderCount) {
    shareBytes =
        Math.clamp(TOTAL_SHARE_BYTES / Math.max(1, senderCount), MIN_SHARE_BYTES, MAX_SHARE_BYTES);
  }

  int getShareBytes() {
    return shareBytes;
  }

  /** Calls {@link LogPuller#pullBacklog} once the budget is not exhausted. */
  void requestCredit(LogPuller puller) {
    waitingPullers.add(puller);
    grantCredit();
  }

  void cancelRequest(LogPuller puller) {
    waitingPullers.remove(puller);
  }

  void chargeBytes(int byteCount) {
    chargedBytes += byteCount;
  }

  void releaseBytes(int byteCount) {
    chargedBytes -= byteCount;
    grantCredit();
  }

  private void grantCredit() {
    while (chargedBytes < BUDGET_BYTES && !waitingPullers.isEmpty()) {
      waitingPullers.removeFirst().pullBacklog();
    }
  }
}
