package dev.freezeframe.transport.tunnel;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Lets the tunnels of one thread send a segment each in rotation, within a common budget of
 * unacknowledged bytes. Their windows alone would let thousands of tunnels queue hundreds of
 * megabytes in the control event loops and the network interface, ahead of every directive.
 *
 * <p>Apart from {@link #execute}, it is confined to the thread of its executor.
 */
public final class TunnelScheduler {
  static final int BUDGET_BYTES = 1 << 20;

  /** After this time bytes no longer count, so that unresponsive peers do not stop the others. */
  static final Duration CHARGE_DURATION = Duration.ofMillis(20);

  /** Bytes for which an acknowledgement has been requested. Compared by identity. */
  static final class Charge {
    final int byteCount;
    final long sendNanos;

    private Charge(int byteCount, long sendNanos) {
      this.byteCount = byteCount;
      this.sendNanos = sendNanos;
    }
  }

  private final ScheduledExecutorService executor;
  private final LongSupplier nanoClock;
  private final SequencedSet<Tunnel> readyTunnels = new LinkedHashSet<>();
  private final SequencedSet<Charge> charges = new LinkedHashSet<>();
  private int chargedBytes;
  private boolean isExpiryScheduled;

  /** {@code executor} must have one thread, which is not a control event loop. */
  public TunnelScheduler(ScheduledExecutorService executor, LongSupplier nanoClock) {
    this.executor = executor;
    this.nanoClock = nanoClock;
  }

  /** Thread-safe. */
  void execute(Runnable task) {
    try {
      executor.execute(task);
    } catch (RejectedExecutionException _) {
      // The transport is closed, with all of its connections.
    }
  }

  /** Sends the segments of {@code tunnel}, now or when the budget allows. */
  void scheduleTunnel(Tunnel tunnel) {
    readyTunnels.add(tunnel);
    sendSegments();
  }

  Charge addCharge(int byteCount) {
    Charge charge = new Charge(byteCount, nanoClock.getAsLong());
    charges.add(charge);
    chargedBytes += byteCount;
    return charge;
  }

  /** Returns the age of {@code charge} in nanoseconds. It may have expired already. */
  long releaseCharge(Charge charge) {
    if (charges.remove(charge)) {
      chargedBytes -= charge.byteCount;
    }
    return nanoClock.getAsLong() - charge.sendNanos;
  }

  private void sendSegments() {
    while (chargedBytes < BUDGET_BYTES && !readyTunnels.isEmpty()) {
      Tunnel tunnel = readyTunnels.removeFirst();
      if (tunnel.sendSegment()) {
        readyTunnels.add(tunnel);
      }
    }
    if (!readyTunnels.isEmpty() && !isExpiryScheduled) {
      isExpiryScheduled = true;
      var _ =
          executor.schedule(
              this::expireCharges, getRemainingNanos(charges.getFirst()), TimeUnit.NANOSECONDS);
    }
  }

  private void expireCharges() {
    isExpiryScheduled = false;
    while (!charges.isEmpty() && getRemainingNanos(charges.getFirst()) <= 0) {
      releaseCharge(charges.getFirst());
    }
    sendSegments();
  }

  private long getRemainingNanos(Charge charge) {
    return charge.sendNanos + CHARGE_DURATION.toNanos() - nanoClock.getAsLong();
  }
}
