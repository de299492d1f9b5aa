package dev.freezeframe.worker.channel.endpoint;

import dev.freezeframe.protocol.WorkerAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Probes the worker's peers while one attempt fetches or saves, to tell a transfer that a fault may
 * delay from a large one. A transfer takes much longer to time out, and the leader does not see a
 * partition between workers.
 */
final class TransferMonitor {
  /** Most transfers end before the first check, and cause no probe. */
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  /** Counts checks instead of time, so that a stall of this worker is not blamed on another. */
  private static final int MAX_FAILED_CHECK_COUNT = 2;

  private final WorkerContext context;
  private final Runnable onChanged;

  /** The peers that have not answered since {@link #roundStartNanos}. */
  private final List<WorkerAddress> pendingPeers = new ArrayList<>();

  private long roundStartNanos;
  private long transferCount;
  private int failedCheckCount;
  private boolean isEnabled;

  /** {@code onChanged} runs after each change of {@link #hasSilentPeer}. */
  TransferMonitor(WorkerContext context, Runnable onChanged) {
    this.context = context;
    this.onChanged = onChanged;
  }

  boolean hasSilentPeer() {
    return failedCheckCount >= MAX_FAILED_CHECK_COUNT;
  }

  void setEnabled(boolean enabled) {
    if (enabled != isEnabled) {
      isEnabled = enabled;
      transferCount++;
      pendingPeers.clear();
      setFailedCheckCount(0);
      if (enabled) {
        scheduleCheck(transferCount);
      }
    }
  }

  private void scheduleCheck(long transferNumber) {
    context.scheduleLocked(
        CHECK_INTERVAL,
        () -> {
          if (transferNumber == transferCount) {
            checkPeers();
            scheduleCheck(transferNumber);
          }
        });
  }

  private void checkPeers() {
    pendingPeers.retainAll(context.peers);
    pendingPeers.removeIf(peer -> context.probes.hasContactSince(peer, roundStartNanos));
    setFailedCheckCount(pendingPeers.isEmpty() ? 0 : failedCheckCount + 1);
    if (pendingPeers.isEmpty()) {
      roundStartNanos = context.getNanoTime();
      pendingPeers.addAll(context.peers);
    }
    pendingPeers.forEach(context.probes::probeWorker);
  }

  private void setFailedCheckCount(int count) {
    boolean hadSilentPeer = hasSilentPeer();
    failedCheckCount = count;
    if (hasSilentPeer() != hadSilentPeer) {
      onChanged.run();
    }
  }
}
