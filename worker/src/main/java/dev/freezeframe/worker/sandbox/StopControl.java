package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.disturbance.DelayRecord;
import dev.freezeframe.worker.disturbance.Disturbance;
import dev.freezeframe.worker.freezer.TaskFreezer;
import dev.freezeframe.worker.sandbox.SandboxLifecycle.Phase;
import dev.freezeframe.worker.time.VirtualTime;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Starts, stops and thaws the command of one sandbox. Its methods run on the event loop, unless
 * they are marked as thread-safe.
 */
final class StopControl {
  /** A command that ends sooner, and is never stopped, needs no tracer thread. */
  private static final Duration STOP_PREPARATION_DELAY = Duration.ofSeconds(1);

  private final LinuxSandbox sandbox;
  private final Supervisor supervisor;
  private final long tag;
  private final TracingHold tracingHold;
  private final VirtualTimeHooks hooks;
  private final DelayRecord delays;
  private final DiscardControl discards;
  private final HeldCallStop heldCallStop;
  private final SignalWatchControl signals;
  private final SandboxLifecycle lifecycle;
  private final TaskFreezer freezer;
  private volatile Optional<StopRequest> stopRequest = Optional.empty();

  /** That of {@link #requestStop}, until the thaw or until the exit has no stop left to confirm. */
  private Optional<StopListener> stopListener = Optional.empty();

  /** Present from the preparation of a thaw until that thaw, or until the next stop request. */
  private Optional<CompletableFuture<Boolean>> examination = Optional.empty();

  /** The untagged orphans that existed before the command started, and so are not its own. */
  private List<Integer> foreignOrphanPids = List.of();

  private Optional<Runnable> thawListener = Optional.empty();
  private Duration clockOffset = Duration.ZERO;
  private Optional<CompletableFuture<Boolean>> clockPreparation = Optional.empty();
  private boolean startRequested;
  private int pendingThawCount;
  private volatile boolean needsThaw;

  /** {@code sandbox} must have its lifecycle and its freezer. */
  StopControl(
      LinuxSandbox sandbox,
      Supervisor supervisor,
      long tag,
      TracingHold tracingHold,
      VirtualTimeHooks hooks,
      DelayRecord delays,
      DiscardControl discards,
      HeldCallStop heldCallStop,
      SignalWatchControl signals) {
    this.sandbox = sandbox;
    this.supervisor = supervisor;
    this.tag = tag;
    this.tracingHold = tracingHold;
    this.hooks = hooks;
    this.delays = delays;
    this.discards = discards;
    this.heldCallStop = heldCallStop;
    this.signals = signals;
    lifecycle = sandbox.getLifecycle();
    freezer = sandbox.getFreezer();
  }

  void requestStop(StopListener listener) throws IOException {
    supervisor.detectStall();
    if (lifecycle.getPhase() == Phase.STARTED) {
      delays.beginStop();
    }
    beginStop(listener, /* acceptsBlockedCalls= */ true);
    stopListener = Optional.of(listener);
    confirmStopAfterExit();
  }

  void requestThaw() throws IOException {
    startRequested = true;
    stopListener = Optional.empty();
    cancelStop();
    executeIfPermitted();
  }

  void awaitThaw(Runnable listener) {
    thawListener = Optional.of(listener);
    reportThaw();
  }

  void setClockOffset(Duration offset) {
    clockOffset = offset;
  }

  /** Thread-safe. */
  List<String> describeBlockedCalls() {
    return stopRequest.map(StopRequest::describeBlockedCalls).orElse(List.of());
  }

  /** Starts or thaws the command, unless a stop, a debugger or the watchdog forbids it. */
  void executeIfPermitted() throws IOException {
    boolean waiting =
        (lifecycle.getPhase() == Phase.READY && startRequested)
            || (lifecycle.getPhase() == Phase.STARTED && needsThaw);
    if (!waiting
        || stopRequest.isPresent()
        || tracingHold.isHeld()
        || !(lifecycle.getPhase() == Phase.STARTED ? tryPrepareThaw() : tryPrepareClock())) {
      return;
    }
    if (lifecycle.getPhase() == Phase.READY) {
      foreignOrphanPids = supervisor.listUntaggedOrphans();
    } else {
      recordStoppedOrphans(supervisor.listUntaggedOrphans());
    }
    if (!supervisor.getWatchdog().tryArm(tag)) {
      if (needsThaw) {
        supervisor.retryAfterFeed(sandbox);
      } else {
        lifecycle.abortStart(new SandboxExit.KilledByWatchdog());
      }
      return;
    }
    // A stall that has just ended has not delayed this sandbox any further.
    supervisor.detectStall();
    needsThaw = false;
    supervisor.getUntaggedOrphans().releaseOrphans(sandbox);
    if (lifecycle.getPhase() == Phase.READY) {
      lifecycle.startCommand();
      supervisor.getLoop().scheduleAction(STOP_PREPARATION_DELAY.toNanos(), this::prepareStop);
    } else {
      thawOrDiscard();
    }
    reportThaw();
  }

  /** Returns whether the clock offset is in effect. Otherwise the start is tried again later. */
  private boolean tryPrepareClock() {
    boolean needsOffset = clockOffset.compareTo(VirtualTime.ACTIVATION_THRESHOLD) > 0;
    if (clockPreparation.isEmpty() && (needsOffset || signals.isEnabled())) {
      // A watch begins with a thaw, and learns of the task's own tracers from the filter.
      clockPreparation =
          Optional.of(
              hooks.prepareShell(
                  Optional.of(needsOffset ? clockOffset : Duration.ZERO)
                      .filter(_ -> needsOffset || !signals.hasFilter())));
      var _ =
          clockPreparation
              .get()
              .whenComplete((_, _) -> supervisor.getLoop().submitAction(this::executeIfPermitted));
    }
    return clockPreparation.map(CompletableFuture::isDone).orElse(true);
  }

  /** Returns whether the calls have been examined. Otherwise the thaw is tried again after that. */
  private boolean tryPrepareThaw() {
    if (examination.isEmpty()) {
      examination = Optional.of(freezer.prepareThaw());
      var _ =
          examination
              .get()
              .thenRun(() -> supervisor.getLoop().submitAction(this::executeIfPermitted));
    }
    return examination.get().isDone();
  }

  private void thawOrDiscard() throws IOException {
    boolean canThaw = examination.orElseThrow().join();
    examination = Optional.empty();
    recordInterruption();
    delays.endStop();
    if (discards.tryDiscardAtThaw() || !canThaw) {
      lifecycle.killProcesses(/* stopped= */ true);
      return;
    }
    pendingThawCount++;
    var _ =
        freezer
            .thaw()
            .whenComplete(
                (_, _) ->
                    supervisor
                        .getLoop()
                        .submitAction(
                            () -> {
                              pendingThawCount--;
                              signals.beginWatch();
                              reportThaw();
                            }));
  }

  /** A stop for a held call counts as a thaw, since the release of that call can wait for one. */
  private void reportThaw() {
    boolean isThawed = !needsThaw || stopRequest.filter(heldCallStop::ownsRequest).isPresent();
    if (isThawed && pendingThawCount == 0 && !lifecycle.isKillRequested()) {
      thawListener.ifPresent(Runnable::run);
      thawListener = Optional.empty();
    }
  }

  private void recordInterruption() {
    freezer
        .findInterruption()
        .ifPresent(cause -> sandbox.recordLeak(new Disturbance(cause, /* affectsSuccess= */ true)));
  }

  boolean isBeingStoppedAgain() {
    return stopRequest.filter(StopRequest::awaitsNewConfirmation).isPresent();
  }

  boolean hasHeldCall() {
    return heldCallStop.isCallHeld();
  }

  /** Yields to every other stop, like {@link #stopForInspection}. */
  void stopForHeldCall(StopListener listener) {
    if (isExecuting() && pendingThawCount == 0) {
      delays.beginStop();
      beginStop(listener, /* acceptsBlockedCalls= */ true);
    }
  }

  boolean isExecuting() {
    return lifecycle.getPhase() == Phase.STARTED && !needsThaw;
  }

  /** Virtual time does not cover an untagged orphan, and any sandbox that is older can own it. */
  void recordStoppedOrphans(List<Integer> untaggedOrphanPids) {
    if (lifecycle.getPhase() == Phase.STARTED
        && !foreignOrphanPids.containsAll(untaggedOrphanPids)) {
      sandbox.recordLeak(
          new Disturbance(
              "it may own a stopped process that has overwritten its RLIMIT_LOCKS",
              /* affectsSuccess= */ true));
    }
  }

  boolean isStartedAndStopped() {
    return lifecycle.getPhase() == Phase.STARTED
        && stopRequest.filter(StopRequest::isConfirmed).isPresent();
  }

  /** Returns whether a stop has been requested and not yet undone. Thread-safe. */
  boolean needsThaw() {
    return needsThaw;
  }

  /** Like {@link #requestStop}, but yields to every other stop, earlier or later. Thread-safe. */
  void stopForInspection(StopListener listener) {
    supervisor
        .getLoop()
        .submitAction(
            () -> {
              if (!needsThaw) {
                beginStop(listener, /* acceptsBlockedCalls= */ false);
              }
            });
  }

  /** Ends with {@code exit} or else thaws, unless another stop has taken over. Thread-safe. */
  void finishInspection(StopListener listener, Optional<SandboxExit> exit) {
    supervisor
        .getLoop()
        .submitAction(
            () -> {
              if (stopRequest.filter(request -> request.hasListener(listener)).isEmpty()) {
                return;
              }
              if (exit.isPresent()) {
                lifecycle.killRemainingProcesses(exit.get());
              } else {
                cancelStop();
                executeIfPermitted();
              }
            });
  }

  private void prepareStop() {
    if (lifecycle.getPhase() == Phase.STARTED && !needsThaw) {
      freezer.prepareStop();
    }
  }

  private void beginStop(StopListener listener, boolean acceptsBlockedCalls) {
    if (lifecycle.isKillRequested()
        || lifecycle.getPhase() == Phase.EXITING
        || lifecycle.getPhase() == Phase.EXITED) {
      return;
    }
    cancelStop();
    var request = new StopRequest(sandbox, freezer, supervisor, tag, listener, acceptsBlockedCalls);
    stopRequest = Optional.of(request);
    examination = Optional.empty();
    needsThaw = true;
    if (lifecycle.getPhase() == Phase.STARTED) {
      request.stopProcesses();
    } else {
      // The start pipe holds the command.
      request.onStopped(List.of());
    }
  }

  void cancelStop() {
    stopRequest.ifPresent(StopRequest::cancelRequest);
    stopRequest = Optional.empty();
  }

  /** The processes are about to be killed, so a confirmed stop needs no further report. */
  void cancelStopForExit() {
    discards.evaluateConditions();
    if (stopRequest.filter(StopRequest::isConfirmed).isPresent()) {
      stopListener = Optional.empty();
    }
    cancelStop();
  }

  /** Records what the last stops have left open, once all processes are gone. */
  void finishStops() {
    recordInterruption();
    signals.recordUnfilteredWatch();
    heldCallStop.setCallHeld(false);
  }

  /** The exit is reported only after the log has been written, for which no freeze may wait. */
  void confirmStopAfterExit() {
    if (lifecycle.hasExitedByItself()) {
      stopListener.ifPresent(StopListener::onStopped);
      stopListener = Optional.empty();
    }
  }
}
