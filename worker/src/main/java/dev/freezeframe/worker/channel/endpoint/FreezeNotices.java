package dev.freezeframe.worker.channel.endpoint;

import java.time.Duration;
import java.util.OptionalInt;
import java.util.function.Supplier;

/**
 * Tells an attempt's receivers whether a pause holds it, or holds a task that it receives from,
 * directly or through others. A notice has the distance in channels to that task. An unreachable
 * sender counts as such a task, and so does one that a debugger keeps stopped.
 *
 * <p>A relayed notice is withdrawn as soon as no sender is nearer to a frozen task than it claims,
 * so the tasks on a cycle do not keep each other's notices alive.
 */
final class FreezeNotices {
  /** Keeps the notices to the receivers out of the freeze itself, and out of a brief pause. */
  private static final Duration NOTICE_DELAY = Duration.ofMillis(200);

  /** How long a withdrawal has to pass through a cycle before a notice is relayed again. */
  private static final Duration HOLD_DOWN_DURATION = Duration.ofMillis(200);

  /** Ends a notice that circulates in a cycle whose withdrawals take longer. */
  private static final int MAX_DISTANCE = 1024;

  private final WorkerContext context;
  private final Supplier<OptionalInt> nearestSenderDistance;
  private final Outbox outbox;
  private OptionalInt announcedDistance = OptionalInt.empty();
  private long gateOpeningCount;
  private boolean gateOpen;
  private boolean isHeldDown;
  private boolean stoppedByDebugger;

  FreezeNotices(WorkerContext context, Supplier<OptionalInt> nearestSenderDistance, Outbox outbox) {
    this.context = context;
    this.nearestSenderDistance = nearestSenderDistance;
    this.outbox = outbox;
  }

  void onGateOpened() {
    gateOpen = true;
    gateOpeningCount++;
    updateRelayedNotice();
  }

  void onGateClosed() {
    gateOpen = false;
    long expectedOpeningCount = gateOpeningCount;
    if (outbox.hasChannels()) {
      context.scheduleLocked(
          NOTICE_DELAY,
          () -> {
            if (gateOpeningCount == expectedOpeningCount) {
              announceDistance(OptionalInt.of(0));
            }
          });
    }
  }

  boolean isStoppedByDebugger() {
    return stoppedByDebugger;
  }

  void setStoppedByDebugger(boolean stopped) {
    stoppedByDebugger = stopped;
    updateRelayedNotice();
  }

  void updateRelayedNotice() {
    if (!gateOpen) {
      return;
    }
    if (stoppedByDebugger) {
      if (!announcedDistance.equals(OptionalInt.of(0))) {
        announceDistance(OptionalInt.of(0));
      }
      return;
    }
    int senderDistance = nearestSenderDistance.get().orElse(MAX_DISTANCE);
    if (announcedDistance.isEmpty()) {
      if (senderDistance < MAX_DISTANCE && !isHeldDown) {
        announceDistance(OptionalInt.of(senderDistance + 1));
      }
    } else if (senderDistance >= announcedDistance.getAsInt()) {
      announceDistance(OptionalInt.empty());
      isHeldDown = true;
      context.scheduleLocked(
          HOLD_DOWN_DURATION,
          () -> {
            isHeldDown = false;
            updateRelayedNotice();
          });
    }
  }

  private void announceDistance(OptionalInt distance) {
    announcedDistance = distance;
    outbox.setFrozenDistance(distance);
  }
}
