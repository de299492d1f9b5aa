package dev.freezeframe.worker.channel.endpoint;

import dev.freezeframe.protocol.WorkerAddress;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * Tells silent senders of one attempt from unreachable ones, while that attempt waits for messages.
 *
 * <p>A <em>round</em> ends when there has been contact, since about its start, with a worker that
 * serves each channel. One begins at regular checks, and when a timeout expires. The senders are
 * unreachable if a round lasts too long, or if one has no worker while the leader is silent.
 */
final class SenderReachability {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

  /** How old a contact may be, so that a task which polls does not wait for a probe each time. */
  private static final long MAX_CONTACT_AGE_NANOS = Duration.ofMillis(100).toNanos();

  /** Counts checks instead of time, so that a stall of this worker is not blamed on another. */
  private static final int MAX_FAILED_CHECK_COUNT = 4;

  private final WorkerContext context;
  private final Inbox inbox;
  private final BooleanSupplier isReceiving;
  private final LongConsumer onSilenceDetected;
  private final Runnable onChanged;

  /** The probe listener for each group of workers of which none has answered in this round. */
  private final Map<List<WorkerAddress>, Runnable> pendingGroups = new LinkedHashMap<>();

  private long roundStartNanos;
  private OptionalLong confirmedNanos = OptionalLong.empty();
  private int failedCheckCount;
  private boolean isWorkerSilent;
  private boolean isLeaderSilent;
  private boolean isEnabled;
  private boolean isRequested;
  private boolean isCheckScheduled;

  /**
   * Creates a disabled monitor.
   *
   * @param onSilenceDetected gets the nanoseconds for which the senders may already have been
   *     unreachable
   * @param onChanged runs when a round or {@link #isUnreachable} may have changed
   */
  SenderReachability(
      WorkerContext context,
      Inbox inbox,
      BooleanSupplier isReceiving,
      LongConsumer onSilenceDetected,
      Runnable onChanged) {
    this.context = context;
    this.inbox = inbox;
    this.isReceiving = isReceiving;
    this.onSilenceDetected = onSilenceDetected;
    this.onChanged = onChanged;
  }

  boolean isUnreachable() {
    return isWorkerSilent || isLeaderSilent;
  }

  /** Returns whether {@code puller} is among the channels that cause {@link #isUnreachable}. */
  boolean isUnreachable(LogPuller puller) {
    return puller.isSenderUnassigned()
        ? isLeaderSilent
        : failedCheckCount >= MAX_FAILED_CHECK_COUNT
            && puller.listRequiredWorkers().stream().anyMatch(pendingGroups::containsKey);
  }

  /** A disabled monitor sends no probe and keeps its last verdict. */
  void setEnabled(boolean enabled) {
    isEnabled = enabled;
    if (!enabled) {
      List.copyOf(pendingGroups.keySet()).forEach(this::removeGroup);
    } else if (isUnreachable() || isReceiving.getAsBoolean()) {
      startMonitoring();
    }
  }

  void startMonitoring() {
    isRequested = true;
    scheduleCheck();
  }

  private void scheduleCheck() {
    if (isEnabled && !isCheckScheduled) {
      isCheckScheduled = true;
      context.scheduleLocked(CHECK_INTERVAL, this::checkSenders);
    }
  }

  /**
   * Returns whether the senders were reachable at about {@code nanos}. Otherwise the caller calls
   * {@link #startMonitoring}, and asks again at each change.
   */
  boolean tryConfirmAt(long nanos) {
    if (!isConfirmedAt(nanos) && pendingGroups.isEmpty()) {
      startRound();
    }
    return isConfirmedAt(nanos) && findLeaderSilenceStartNanos().isEmpty();
  }

  private OptionalLong findLeaderSilenceStartNanos() {
    OptionalLong startNanos = context.findLeaderSilenceStartNanos();
    return startNanos.isPresent() && inbox.hasUnassignedSender()
        ? startNanos
        : OptionalLong.empty();
  }

  private boolean isConfirmedAt(long nanos) {
    return confirmedNanos.isPresent()
        && nanos - confirmedNanos.getAsLong() <= MAX_CONTACT_AGE_NANOS;
  }

  private void checkSenders() {
    isCheckScheduled = false;
    boolean isNeeded =
        isRequested || isReceiving.getAsBoolean() || isUnreachable() || !pendingGroups.isEmpty();
    isRequested = false;
    if (!isEnabled || !isNeeded) {
      return;
    }
    boolean wasUnreachable = isUnreachable();
    if (pendingGroups.isEmpty()) {
      startRound();
    } else {
      continueRound();
    }
    OptionalLong silenceStartNanos = findLeaderSilenceStartNanos();
    isLeaderSilent = silenceStartNanos.isPresent();
    if (!wasUnreachable && isUnreachable()) {
      onSilenceDetected.accept(
          context.getNanoTime() - silenceStartNanos.orElse(confirmedNanos.orElse(roundStartNanos)));
    }
    onChanged.run();
    scheduleCheck();
  }

  private void startRound() {
    roundStartNanos = context.getNanoTime();
    failedCheckCount = 0;
    for (List<WorkerAddress> group : inbox.listRequiredWorkers()) {
      if (!hasContact(group)) {
        pendingGroups.put(group, () -> handleAnswer(group));
      }
    }
    probeOrEndRound();
  }

  private void continueRound() {
    Set<List<WorkerAddress>> requiredGroups = inbox.listRequiredWorkers();
    for (List<WorkerAddress> group : List.copyOf(pendingGroups.keySet())) {
      if (!requiredGroups.contains(group) || hasContact(group)) {
        removeGroup(group);
      }
    }
    if (!pendingGroups.isEmpty() && ++failedCheckCount >= MAX_FAILED_CHECK_COUNT) {
      isWorkerSilent = true;
    }
    probeOrEndRound();
  }

  private void probeOrEndRound() {
    if (pendingGroups.isEmpty()) {
      endRound();
    }
    pendingGroups.forEach(
        (group, listener) -> group.forEach(worker -> context.probes.probeWorker(worker, listener)));
  }

  private void handleAnswer(List<WorkerAddress> group) {
    if (removeGroup(group) && pendingGroups.isEmpty()) {
      endRound();
      onChanged.run();
    }
  }

  /** The round after a silence gives the messages that the silence has delayed time to arrive. */
  private void endRound() {
    confirmedNanos = OptionalLong.of(roundStartNanos);
    isWorkerSilent = failedCheckCount >= MAX_FAILED_CHECK_COUNT;
  }

  private boolean hasContact(List<WorkerAddress> group) {
    return group.stream()
        .anyMatch(
            worker ->
                context.probes.hasContactSince(worker, roundStartNanos - MAX_CONTACT_AGE_NANOS));
  }

  private boolean removeGroup(List<WorkerAddress> group) {
    Runnable listener = pendingGroups.remove(group);
    if (listener != null) {
      group.forEach(worker -> context.probes.removeListener(worker, listener));
    }
    return listener != null;
  }
}
