package dev.freezeframe.coordinator.raft;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Notices when a leader's heartbeats stop. SOFAJRaft's election timer does so only at its next
 * random check, and on a follower that may be too far behind to win. Thread-safe.
 */
final class HeartbeatMonitor {
  static final Duration SILENCE_TIMEOUT = Duration.ofMillis(400);

  /** Lets a replica that was itself stalled read the heartbeats that arrived meanwhile. */
  private static final Duration CONFIRMATION_DELAY = Duration.ofMillis(50);

  private record Heartbeat(String peerId, long receivedNanos) {
    Duration getRemainingTime() {
      return SILENCE_TIMEOUT.minusNanos(System.nanoTime() - receivedNanos);
    }
  }

  private final Consumer<String> silenceListener;
  private final Thread thread =
      Thread.ofPlatform().name("raft-heartbeat-monitor").daemon().unstarted(this::reportSilences);
  private volatile Optional<Heartbeat> lastHeartbeat = Optional.empty();

  /** Calls {@code silenceListener} with the leader's node ID once for each silence. */
  HeartbeatMonitor(Consumer<String> silenceListener) {
    this.silenceListener = silenceListener;
  }

  void start() {
    thread.start();
  }

  void stopMonitoring() throws InterruptedException {
    thread.interrupt();
    thread.join();
  }

  void recordHeartbeat(String leaderPeerId) {
    lastHeartbeat = Optional.of(new Heartbeat(leaderPeerId, System.nanoTime()));
  }

  /** Returns the node ID of the last heartbeat's sender, if {@link #SILENCE_TIMEOUT} has passed. */
  Optional<String> findSilentLeader() {
    return lastHeartbeat
        .filter(heartbeat -> !heartbeat.getRemainingTime().isPositive())
        .map(heartbeat -> PeerIds.decodeEndpoint(heartbeat.peerId()).id());
  }

  private void reportSilences() {
    Optional<Heartbeat> reported = Optional.empty();
    try {
      while (true) {
        Optional<Heartbeat> observed = lastHeartbeat;
        if (observed.equals(reported)) {
          Thread.sleep(SILENCE_TIMEOUT);
        } else if (waitForSilence(observed.orElseThrow())) {
          reported = observed;
          findSilentLeader().ifPresent(silenceListener);
        }
      }
    } catch (InterruptedException _) {
      // The replica is closing.
    }
  }

  private boolean waitForSilence(Heartbeat heartbeat) throws InterruptedException {
    Thread.sleep(heartbeat.getRemainingTime());
    Thread.sleep(CONFIRMATION_DELAY);
    return lastHeartbeat.equals(Optional.of(heartbeat));
  }
}
