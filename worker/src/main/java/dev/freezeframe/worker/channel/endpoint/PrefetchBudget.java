package dev.freezeframe.worker.channel.endpoint;

import dev.freezeframe.protocol.WorkerAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Bounds the backlog that all receivers of a worker hold: what is being pulled, what is buffered,
 * and what a task has yet to read from its socket.
 *
 * <p>Frozen and idle receivers keep their bytes indefinitely. Most of the budget is therefore left
 * to receivers that are waiting for a message, and one of those is admitted at intervals even if it
 * is exhausted.
 */
final class PrefetchBudget {
  private static final long SPECULATIVE_BYTES = 48 << 20;
  private static final long TOTAL_BYTES = 160 << 20;

  /** Keeps a slow or unreachable worker from holding the budget. */
  private static final long MAX_PULLED_BYTES_PER_WORKER = 16 << 20;

  private static final Duration OVERDRAFT_INTERVAL = Duration.ofMillis(250);

  private final WorkerContext context;
  private final Map<WorkerAddress, Long> pulledBytesByWorker = new HashMap<>();
  private final Set<ReceiveWindow> waitingWindows = new LinkedHashSet<>();
  private long chargedBytes;
  private boolean hasOverdraft;
  private boolean isTimerArmed;

  PrefetchBudget(WorkerContext context) {
    this.context = context;
  }

  boolean hasRoom(boolean isStarved) {
    return chargedBytes < (isStarved ? TOTAL_BYTES : SPECULATIVE_BYTES);
  }

  /** An empty {@code worker} stands for a saved log. */
  boolean mayPullFrom(Optional<WorkerAddress> worker) {
    return worker.isEmpty()
        || pulledBytesByWorker.getOrDefault(worker.get(), 0L) < MAX_PULLED_BYTES_PER_WORKER;
  }

  /** Returns true at most once per interval. */
  boolean takeOverdraft() {
    boolean hadOverdraft = hasOverdraft;
    hasOverdraft = false;
    return hadOverdraft;
  }

  void setWaiting(ReceiveWindow window, boolean isWaiting) {
    if (isWaiting) {
      waitingWindows.add(window);
      armTimer();
    } else {
      waitingWindows.remove(window);
    }
  }

  void chargeBytes(Optional<WorkerAddress> pulledFrom, long byteCount) {
    chargedBytes += byteCount;
    pulledFrom.ifPresent(
        worker ->
            pulledBytesByWorker.merge(
                worker, byteCount, (sum, added) -> sum + added == 0 ? null : sum + added));
  }

  void releaseBytes(Optional<WorkerAddress> pulledFrom, long byteCount) {
    if (byteCount > 0) {
      chargeBytes(pulledFrom, -byteCount);
      List.copyOf(waitingWindows).forEach(ReceiveWindow::grantCredit);
    }
  }

  private void armTimer() {
    if (!isTimerArmed) {
      isTimerArmed = true;
      context.scheduleLocked(OVERDRAFT_INTERVAL, this::offerOverdraft);
    }
  }

  private void offerOverdraft() {
    isTimerArmed = false;
    hasOverdraft = true;
    List.copyOf(waitingWindows).forEach(ReceiveWindow::repeatWaitingCalls);
    if (!waitingWindows.isEmpty()) {
      armTimer();
    }
  }
}
