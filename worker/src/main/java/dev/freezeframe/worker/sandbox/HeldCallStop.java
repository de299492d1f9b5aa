package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.disturbance.DelayRecord;
import dev.freezeframe.worker.linux.EventLoop;
import java.time.Duration;
import java.util.Optional;

/**
 * Stops a task, and so its clocks, while the worker holds one of its calls. A task that a pause
 * waits for has to run on to its safepoints, and so sees the delay. Runs on the event loop.
 */
final class HeldCallStop {
  private static final Duration CHECK_INTERVAL = Sandbox.HELD_CALL_STOP_DELAY;

  /** One period in which a call is held. */
  private static final class Hold implements StopListener {
    Duration visibleTime = Duration.ZERO;

    @Override
    public void onStopped() {}

    @Override
    public void onStopDelayed(DelayReason reason) {}

    @Override
    public void onContinued() {}
  }

  private final LinuxSandbox sandbox;
  private final EventLoop loop;
  private final DelayRecord delays;
  private Optional<Hold> currentHold = Optional.empty();
  private boolean runningToSafepoint;

  HeldCallStop(LinuxSandbox sandbox, EventLoop loop, DelayRecord delays) {
    this.sandbox = sandbox;
    this.loop = loop;
    this.delays = delays;
  }

  boolean isCallHeld() {
    return currentHold.isPresent();
  }

  boolean ownsRequest(StopRequest request) {
    return currentHold.filter(request::hasListener).isPresent();
  }

  void setRunningToSafepoint(boolean running) {
    runningToSafepoint = running;
  }

  void setCallHeld(boolean held) {
    if (held && currentHold.isEmpty()) {
      currentHold = Optional.of(new Hold());
      scheduleCheck(currentHold.get());
    } else if (!held) {
      currentHold.ifPresent(hold -> sandbox.getStops().finishInspection(hold, Optional.empty()));
      currentHold = Optional.empty();
    }
  }

  private void scheduleCheck(Hold hold) {
    loop.scheduleAction(CHECK_INTERVAL.toNanos(), () -> checkHold(hold));
  }

  private void checkHold(Hold hold) {
    if (!currentHold.equals(Optional.of(hold))) {
      return;
    }
    if (runningToSafepoint) {
      sandbox.getStops().finishInspection(hold, Optional.empty());
      if (sandbox.getStops().isExecuting()) {
        hold.visibleTime = hold.visibleTime.plus(CHECK_INTERVAL);
        delays.recordHeldCall(hold.visibleTime);
      }
    } else {
      sandbox.getStops().stopForHeldCall(hold);
    }
    scheduleCheck(hold);
  }
}
