package dev.freezeframe.worker.sandbox;

import dev.freezeframe.protocol.OnPause;
import dev.freezeframe.worker.disturbance.DelayRecord;
import dev.freezeframe.worker.disturbance.Disturbance;
import dev.freezeframe.worker.freezer.CgroupFreezer;
import dev.freezeframe.worker.freezer.TaskFreezer;
import dev.freezeframe.worker.linux.AttachmentCounter;
import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.SchedulingPolicy;
import dev.freezeframe.worker.sandbox.SandboxLifecycle.Phase;
import dev.freezeframe.worker.sandbox.SandboxLifecycle.Processes;
import dev.freezeframe.worker.time.VirtualTime;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * Starts, stops and thaws the command of one sandbox, whose processes belong to its {@link
 * SandboxLifecycle}. Public methods hand their work to the event loop.
 */
final class LinuxSandbox implements Sandbox {
  /** A command that ends sooner, and is never stopped, needs no tracer thread. */
  private static final Duration STOP_PREPARATION_DELAY = Duration.ofSeconds(1);

  private static final Duration BLOCKED_CALL_POLL_INTERVAL = Duration.ofMillis(10);

  private final Supervisor supervisor;
  private final CommandAttacher attacher;
  private final OutputFiles outputFiles;
  private final long tag;
  private final SandboxLifecycle lifecycle;
  private final TaskFreezer freezer;
  private final TracingHold tracingHold;
  private final VirtualTimeHooks hooks;
  private final DelayRecord delays = new DelayRecord();
  private final DiscardControl discards;
  private final HeldCallStop heldCallStop;
  private final StallMonitor stalls;
  private final SignalWatchControl signals;
  private final DebuggerStops debuggerStops = new DebuggerStops();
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

  LinuxSandbox(
      Supervisor supervisor,
      CommandAttacher attacher,
      OutputFiles outputFiles,
      long tag,
      SandboxSetup setup,
      SchedulingPolicy policy,
      Optional<CgroupFreezer> cgroupFreezer,
      AttachmentCounter attachments,
      VirtualTime time,
      Consumer<SandboxExit> exitListener) {
    this.supervisor = supervisor;
    this.attacher = attacher;
    this.outputFiles = outputFiles;
    this.tag = tag;
    lifecycle =
        new SandboxLifecycle(this, supervisor, outputFiles, tag, setup, policy, exitListener);
    hooks = new VirtualTimeHooks(time, supervisor.getLoop(), this::getFreezer, this::recordLeak);
    freezer = new TaskFreezer(lifecycle::listRootPids, cgroupFreezer, attachments, hooks);
    discards = new DiscardControl(this, supervisor.getLoop(), delays);
    heldCallStop = new HeldCallStop(this, supervisor.getLoop(), delays);
    stalls = new StallMonitor(delays, time, outputFiles.log());
    signals = new SignalWatchControl(this, freezer, attachments, time, hooks, outputFiles.log());
    tracingHold = new TracingHold(this, freezer, supervisor.getLoop());
  }

  @Override
  public void addStartListener(Runnable listener) {
    lifecycle.addStartListener(listener);
  }

  @Override
  public void requestStop(StopListener listener) {
    supervisor
        .getLoop()
        .submitAction(
            () -> {
              supervisor.detectStall();
              if (lifecycle.getPhase() == Phase.STARTED) {
                delays.beginStop();
              }
              beginStop(listener, /* acceptsBlockedCalls= */ true);
              stopListener = Optional.of(listener);
              confirmStopAfterExit();
            });
  }

  @Override
  public void thaw() {
    supervisor
        .getLoop()
        .submitAction(
            () -> {
              startRequested = true;
              stopListener = Optional.empty();
              cancelStop();
              executeIfPermitted();
            });
  }

  @Override
  public void awaitThaw(Runnable listener) {
    supervisor
        .getLoop()
        .submitAction(
            () -> {
              thawListener = Optional.of(listener);
              reportThaw();
            });
  }

  @Override
  public void setKeepsDisturbed(boolean keeps) {
    supervisor.getLoop().submitAction(() -> discards.setKeepsDisturbed(keeps));
  }

  @Override
  public void setPausePolicy(OnPause pausePolicy) {
    delays.setPolicy(pausePolicy);
  }

  @Override
  public void setClockOffset(Duration offset) {
    supervisor.getLoop().submitAction(() -> clockOffset = offset);
  }

  @Override
  public void setDiscardBarrier(BooleanSupplier barrier) {
    supervisor.getLoop().submitAction(() -> discards.setBarrier(barrier));
  }

  @Override
  public boolean awaitsStallVerdict() {
    return isExecuting() && supervisor.isStalled();
  }

  @Override
  public void recordAbandonedCall() {
    stalls.recordAbandonedCall();
    supervisor.getLoop().submitAction(discards::discardIfDue);
  }

  @Override
  public void setDebuggerStopListener(Consumer<Boolean> listener) {
    debuggerStops.setListener(listener);
  }

  @Override
  public void recordDebuggerStop(boolean begins) {
    debuggerStops.recordChange(begins);
  }

  @Override
  public boolean isDisturbed() {
    return discards.isDisturbed();
  }

  @Override
  public void discardCommand(String cause) {
    // A starved event loop can handle a later exit before its queued actions.
    if (lifecycle.getPhase() != Phase.EXITED) {
      delays.recordDiscard(cause);
      supervisor.getLoop().submitAction(discards::discardIfDue);
    }
  }

  @Override
  public Closeable addDiscardCondition(String cause, BooleanSupplier condition) {
    return discards.addCondition(cause, condition);
  }

  @Override
  public void setCallHeld(boolean held) {
    supervisor
        .getLoop()
        .submitAction(
            () -> {
              heldCallStop.setCallHeld(held && lifecycle.getPhase() != Phase.EXITED);
              discards.discardIfDue();
            });
  }

  @Override
  public void setRunningToSafepoint(boolean running) {
    supervisor.getLoop().submitAction(() -> heldCallStop.setRunningToSafepoint(running));
  }

  @Override
  public boolean tryDiscardDisturbed() {
    boolean due = discards.isDiscardDue();
    if (due) {
      discardCommand();
    }
    return due;
  }

  @Override
  public void kill() {
    supervisor.getLoop().submitAction(lifecycle::killProcesses);
  }

  @Override
  public List<String> describeBlockedCalls() {
    return stopRequest.map(StopRequest::describeBlockedCalls).orElse(List.of());
  }

  @Override
  public void waitForBlockedCalls(Duration timeout) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      List<String> calls = describeBlockedCalls();
      if (calls.isEmpty()) {
        return;
      }
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new IOException(
            "the task's files can still change, because calls have not returned within %d s: %s"
                .formatted(timeout.toSeconds(), String.join(", ", calls)));
      }
      Thread.sleep(BLOCKED_CALL_POLL_INTERVAL);
    }
  }

  @Override
  public SandboxSpecification getSpecification() {
    return attacher.getSpecification();
  }

  @Override
  public SignalCatcher getSignalCatcher() {
    return signals;
  }

  @Override
  public void flushLog() {
    outputFiles.log().flush();
  }

  @Override
  public Optional<Disturbance> findDisturbance() {
    stalls.recordBlockages();
    return delays.findVerdict();
  }

  @Override
  public List<SandboxProcess> listProcesses() {
    var table = new ProcessTable();
    return listPids(table).stream()
        .flatMap(
            pid ->
                table
                    .readStatus(pid)
                    .map(
                        status ->
                            new SandboxProcess(
                                pid,
                                status.parentPid(),
                                status.state(),
                                SetupSpawner.removeWaitPrefix(table.readCommandLine(pid))))
                    .stream())
        .toList();
  }

  @Override
  public AttachedCommand attachCommand(
      String command, StandardStreams streams, Optional<SystemCallHandler> handler)
      throws IOException {
    Optional<Processes> current = lifecycle.waitUntilAttachable();
    return attacher.startCommand(
        current.flatMap(Processes::init),
        command,
        streams,
        handler.filter(_ -> current.isPresent()));
  }

  @Override
  public void setAttachmentPermitted(boolean permitted) {
    attacher.setPermitted(permitted);
  }

  @Override
  public Closeable permitTracing(int pid) throws IOException {
    return tracingHold.acquireHold(pid);
  }

  @Override
  public Closeable permitDebuggers(IntPredicate pidFilter) throws IOException {
    return permitSteppingDebugger(pidFilter, /* isStopped= */ () -> false);
  }

  @Override
  public Closeable permitSteppingDebugger(IntPredicate pidFilter, BooleanSupplier isStopped)
      throws IOException {
    Closeable permission = freezer.releaseProcesses(pidFilter, isStopped);
    discards.changeDebuggerCount(1);
    return () -> {
      try (permission) {
        discards.changeDebuggerCount(-1);
      }
    };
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
        supervisor.retryAfterFeed(this);
      } else {
        lifecycle.abortStart(new SandboxExit.KilledByWatchdog());
      }
      return;
    }
    // A stall that has just ended has not delayed this sandbox any further.
    supervisor.detectStall();
    needsThaw = false;
    supervisor.getUntaggedOrphans().releaseOrphans(this);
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

  /** Kills the command as a disturbed one, unless it is already ending. Thread-safe. */
  void discardCommand() {
    supervisor
        .getLoop()
        .submitAction(
            () -> {
              if (lifecycle.getPhase() == Phase.STARTED && discards.tryBeginDiscard()) {
                lifecycle.killProcesses();
              }
            });
  }

  /** Thread-safe. */
  void recordLeak(Disturbance leak) {
    delays.recordLeak(leak);
    supervisor.getLoop().submitAction(discards::discardIfDue);
  }

  /** Records that the worker has not run for {@code length}, until now. */
  void recordStall(Duration length) {
    if (isExecuting()) {
      stalls.recordStall(length);
      discards.discardIfDue();
    } else {
      stalls.recordStallInStop();
    }
  }

  SandboxLifecycle getLifecycle() {
    return lifecycle;
  }

  void submitAction(Runnable action) {
    supervisor.getLoop().submitAction(action::run);
  }

  private void recordInterruption() {
    freezer
        .findInterruption()
        .ifPresent(cause -> recordLeak(new Disturbance(cause, /* affectsSuccess= */ true)));
  }

  TaskFreezer getFreezer() {
    return freezer;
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
      recordLeak(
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

  /** Thread-safe. */
  List<Integer> listRootPids() {
    return lifecycle.listRootPids();
  }

  List<Integer> listPids(ProcessTable table) {
    return table.listTrees(listRootPids());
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
    var request = new StopRequest(this, freezer, supervisor, tag, listener, acceptsBlockedCalls);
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
