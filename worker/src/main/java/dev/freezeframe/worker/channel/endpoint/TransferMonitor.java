package dev.freezeframe.worker.channel.endpoint;

import java.time.Duration;
import java.util.OptionalLong;

/**
 * Probes the worker's peers while one attempt fetches or saves, to tell a transfer that a fault may
 * delay from a large one. A transfer takes much longer to time out, and the leader does not see a
 * partition between workers. One peer that answers suffices, because the transfer may not need the
 * others.
 */
final class TransferMonitor {
  /** Most transfers end before the first check, and cause no probe. */
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  /** Counts checks instead of time, so that a stall of this worker is not blamed on another. */
  private static final int MAX_FAILED_CHECK_COUNT = 4;

  private final WorkerContext context;
  private final Runnable onChanged;

  /** The time of the first probes that no peer has answered. */
  private OptionalLong roundStartNanos = OptionalLong.empty();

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
      roundStartNanos = OptionalLong.empty();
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
    boolean hasFailed =
        roundStartNanos.isPresent()
            && !context.peers.isEmpty()
            && context.peers.stream()
                .noneMatch(
                    peer -> context.probes.hasContactSince(peer, roundStartNanos.getAsLong()));
    setFailedCheckCount(hasFailed ? failedCheckCount + 1 : 0);
    if (!hasFailed) {
      roundStartNanos = OptionalLong.of(context.getNanoTime());
    }
    context.peers.forEach(context.probes::probeWorker);
  }

  private void setFailedCheckCount(int count) {
    boolean hadSilentPeer = hasSilentPeer();
    failedCheckCount = count;
    if (hasSilentPeer() != hadSilentPeer) {
      onChanged.run();
    }
  }
}
