package dev.freezeframe.worker.channel;

import dev.freezeframe.protocol.ControlThread;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Bounds the connections that are being opened at once. A handshake needs several times the memory
 * of an open connection, and a receiver can have senders on thousands of workers. Thread-safe.
 */
final class HandshakeLimiter {
  static final int MAX_ACTIVE_COUNT = 64;

  /**
   * After this time a handshake no longer counts, so that stalled peers do not block the others.
   */
  static final Duration SLOT_TIMEOUT = Duration.ofSeconds(1);

  /** The opening of one connection. */
  interface Handshake {
    void startHandshake();
  }

  private final ControlThread thread;

  // Confined to the thread.
  private final SequencedSet<Handshake> waitingHandshakes = new LinkedHashSet<>();
  private final Set<Handshake> activeHandshakes = new HashSet<>();

  HandshakeLimiter(ControlThread thread) {
    this.thread = thread;
  }

  void addHandshake(Handshake handshake) {
    thread.execute(
        () -> {
          waitingHandshakes.add(handshake);
          startNextHandshake();
        });
  }

  /** Frees the slot of a handshake that has ended, or cancels one that has not started. */
  void removeHandshake(Handshake handshake) {
    thread.execute(
        () -> {
          waitingHandshakes.remove(handshake);
          activeHandshakes.remove(handshake);
          startNextHandshake();
        });
  }

  private void startNextHandshake() {
    if (activeHandshakes.size() < MAX_ACTIVE_COUNT && !waitingHandshakes.isEmpty()) {
      Handshake handshake = waitingHandshakes.removeFirst();
      activeHandshakes.add(handshake);
      thread.schedule(SLOT_TIMEOUT, () -> removeHandshake(handshake));
      handshake.startHandshake();
    }
  }
}
