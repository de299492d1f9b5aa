package dev.freezeframe.worker.channel.endpoint;

import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.SequencedSet;

/**
 * Bounds what one receiver prefetches, however many senders it has.
 *
 * <p>Every channel has a small share of its own, because a pull on an idle channel waits
 * indefinitely and must not hold memory that a busy one needs. A backlog that exceeds the share is
 * pulled with credit from a common budget, which is granted in order of request, and only within
 * the worker's {@link PrefetchBudget}.
 */
final class ReceiveWindow {
  private static final int BUDGET_BYTES = 512 << 10;
  private static final int TOTAL_SHARE_BYTES = 256 << 10;
  private static final int MIN_SHARE_BYTES = 128;
  private static final int MAX_SHARE_BYTES = 128 << 10;

  private final SequencedSet<LogPuller> waitingPullers = new LinkedHashSet<>();
  private final int shareBytes;
  private final PrefetchBudget workerBudget;
  private final Runnable dispatchCalls;
  private long chargedBytes;

  /** Whether a receive has found no message, and none has arrived since, behind an open gate. */
  private boolean isStarved;

  ReceiveWindow(int senderCount, PrefetchBudget workerBudget, Runnable dispatchCalls) {
    this.workerBudget = workerBudget;
    this.dispatchCalls = dispatchCalls;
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
    if (waitingPullers.remove(puller) && waitingPullers.isEmpty()) {
      workerBudget.setWaiting(this, false);
    }
  }

  void chargeBytes(int byteCount) {
    chargedBytes += byteCount;
  }

  void releaseBytes(int byteCount) {
    chargedBytes -= byteCount;
    grantCredit();
  }

  /** Charges buffered records to this window and to the worker. */
  void chargeBuffer(int byteCount) {
    isStarved = false;
    chargeBytes(byteCount);
    workerBudget.chargeBytes(Optional.empty(), byteCount);
  }

  void releaseBuffer(int byteCount) {
    releaseBytes(byteCount);
    workerBudget.releaseBytes(Optional.empty(), byteCount);
  }

  /** Reports that a receive has just found no message. */
  void markStarved() {
    isStarved = true;
    grantCredit();
    if (chargedBytes < BUDGET_BYTES) {
      findAdmissiblePuller().filter(_ -> workerBudget.takeOverdraft()).ifPresent(this::startPull);
    }
  }

  void clearStarved() {
    isStarved = false;
  }

  void repeatWaitingCalls() {
    if (isStarved) {
      dispatchCalls.run();
    }
  }

  void grantCredit() {
    while (chargedBytes < BUDGET_BYTES && workerBudget.hasRoom(isStarved)) {
      Optional<LogPuller> puller = findAdmissiblePuller();
      if (puller.isEmpty()) {
        break;
      }
      startPull(puller.get());
    }
    workerBudget.setWaiting(this, chargedBytes < BUDGET_BYTES && !waitingPullers.isEmpty());
  }

  private Optional<LogPuller> findAdmissiblePuller() {
    for (LogPuller puller : waitingPullers) {
      if (workerBudget.mayPullFrom(puller.findLiveWorker())) {
        return Optional.of(puller);
      }
    }
    return Optional.empty();
  }

  private void startPull(LogPuller puller) {
    cancelRequest(puller);
    puller.pullBacklog();
  }
}
