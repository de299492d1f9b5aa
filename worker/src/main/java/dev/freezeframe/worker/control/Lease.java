package dev.freezeframe.worker.control;

import dev.freezeframe.protocol.ControlThread;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The time for which the worker may let tasks execute, on its own clock. */
final class Lease {
  private static final Logger LOGGER = LoggerFactory.getLogger(Lease.class);

  private final Duration duration;
  private final ControlThread thread;
  private final WorkerPorts ports;
  private final Runnable onValidityChanged;
  private long expiryNanos;
  private boolean timerPending;

  Lease(Duration duration, ControlThread thread, WorkerPorts ports, Runnable onValidityChanged) {
    this.duration = duration;
    this.thread = thread;
    this.ports = ports;
    this.onValidityChanged = onValidityChanged;
    this.expiryNanos = thread.getNanoTime();
  }

  boolean isValid() {
    return expiryNanos - thread.getNanoTime() > 0;
  }

  /** Applies the grant of a request that was sent at {@code startNanos}. */
  void extendFrom(long startNanos) {
    long nextExpiryNanos = startNanos + duration.toNanos();
    if (nextExpiryNanos - expiryNanos <= 0) {
      return;
    }
    boolean wasValid = isValid();
    expiryNanos = nextExpiryNanos;
    ports.extendLease(expiryNanos);
    if (!timerPending) {
      checkExpiry();
    }
    if (!wasValid) {
      onValidityChanged.run();
    }
  }

  private void checkExpiry() {
    timerPending = isValid();
    if (timerPending) {
      thread.schedule(Duration.ofNanos(expiryNanos - thread.getNanoTime()), this::checkExpiry);
    } else {
      LOGGER.warn("lease expired: stopping all tasks until a leader renews it");
      onValidityChanged.run();
    }
  }
}
