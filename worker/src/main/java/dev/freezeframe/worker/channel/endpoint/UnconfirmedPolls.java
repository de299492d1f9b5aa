package dev.freezeframe.worker.channel.endpoint;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * The senders on which an attempt that polls may have given up: each was held, a later poll found
 * nothing, and it has neither delivered a message nor ended its channel since.
 */
final class UnconfirmedPolls {
  /** The workers of a run do not pause and resume at the same instant. */
  static final long MAX_HOLD_NANOS = Duration.ofSeconds(1).toNanos();

  private static final Duration SAMPLING_INTERVAL = Duration.ofMillis(100);

  private final WorkerContext context;

  /** The senders that have been held since the last poll. */
  private final Set<Integer> heldSenders = new HashSet<>();

  private final Set<Integer> unconfirmedSenders = new HashSet<>();
  private long holdCount;
  private boolean isSampling;

  UnconfirmedPolls(WorkerContext context) {
    this.context = context;
  }

  /**
   * Begins a hold, unless one is in progress.
   *
   * @param isUnreachable whether the hold has lasted for a while before it was detected
   */
  void startSampling(BooleanSupplier isUnreachable, Supplier<List<Integer>> listHeldSenders) {
    if (!isSampling) {
      isSampling = true;
      long startNanos = context.getNanoTime();
      sampleHold(
          ++holdCount,
          () -> isUnreachable.getAsBoolean() || context.getNanoTime() - startNanos > MAX_HOLD_NANOS,
          listHeldSenders);
    }
  }

  void stopSampling() {
    isSampling = false;
  }

  private void sampleHold(
      long holdNumber, BooleanSupplier isLong, Supplier<List<Integer>> listHeldSenders) {
    if (isSampling && holdNumber == holdCount) {
      if (isLong.getAsBoolean()) {
        heldSenders.addAll(listHeldSenders.get());
      }
      context.scheduleLocked(
          SAMPLING_INTERVAL, () -> sampleHold(holdNumber, isLong, listHeldSenders));
    }
  }

  /** Records a poll that has found nothing and has not waited for the senders. */
  void recordEmptyPoll() {
    unconfirmedSenders.addAll(heldSenders);
    heldSenders.clear();
  }

  /** Records a timeout that has waited until every sender was able to send. */
  void recordConfirmedTimeout() {
    heldSenders.clear();
  }

  /** Records a message of {@code sender}, or the end of its channel. */
  void confirmSender(int sender) {
    heldSenders.remove(sender);
    unconfirmedSenders.remove(sender);
  }

  boolean hasUnconfirmedSender() {
    return !unconfirmedSenders.isEmpty();
  }
}
