package dev.freezeframe.worker.sandbox;

import dev.freezeframe.protocol.OnPause;
import dev.freezeframe.worker.disturbance.DelayRecord;
import dev.freezeframe.worker.disturbance.Disturbance;
import dev.freezeframe.worker.freezer.CgroupFreezer;
import dev.freezeframe.worker.freezer.TaskFreezer;
import dev.freezeframe.worker.linux.AttachmentCounter;
import dev.freezeframe.worker.linux.ChildProcess;
import dev.freezeframe.worker.linux.ParentThread;
import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.ReadBuffer;
import dev.freezeframe.worker.linux.SchedulingPolicy;
import dev.freezeframe.worker.linux.Signal;
import dev.freezeframe.worker.linux.WaitStatus;
import dev.freezeframe.worker.time.VirtualTime;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The life cycle of one sandbox. Public methods hand their work to the event loop. */
final class LinuxSandbox implements Sandbox {
  private static final Logger LOGGER = LoggerFactory.getLogger(LinuxSandbox.class);

  /** A command that ends sooner, and is never stopped, needs no tracer thread. */
  private static final Duration STOP_PREPARATION_DELAY = Duration.ofSeconds(1);

  /** How long an attached command waits for the end of a sandbox that is exiting. */
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration BLOCKED_CALL_POLL_INTERVAL = Duration.ofMillis(10);

  /** Phases follow each other in this order, and {@code STARTED} can be skipped. */
  private enum Phase {
    /** The processes are being started. */
    SETTING_UP,
    /** The main process waits on the start pipe. */
    READY,
    /** The command has started, and its shell or a background process has yet to end. */
    STARTED,
    /** The processes have been killed. */
    EXITING,
    /** All processes are gone. */
    EXITED
  }

  /** The processes of a sandbox, among which {@code main} is present until it is reaped. */
  private record Processes(
      Optional<ChildProcess> main,
      Optional<ChildProcess> init,
      ParentThread parent,
      ProcessScope scope) {}

  private final Supervisor supervisor;
  private final CommandAttacher attacher;
  private final OutputFiles outputFiles;
  private final long tag;
  private final SandboxSetup setup;
  private final SchedulingPolicy policy;
  private final TaskFreezer freezer;
  private final TracingHold tracingHold;
  private final VirtualTime time;
  private final VirtualTimeHooks hooks;
  private final DelayRecord delays = new DelayRecord();
  private final DiscardControl discards;
  private final HeldCallStop heldCallStop;
  private final Consumer<SandboxExit> exitListener;
  private final CompletableFuture<Boolean> commandStarted = new CompletableFuture<>();
  private final CompletableFuture<Boolean> exited = new CompletableFuture<>();
  private final DebuggerStops debuggerStops = new DebuggerStops();
  private volatile Phase phase = Phase.SETTING_UP;

  /** Present from the end of the setup until the remaining processes are killed. */
  private volatile Optional<Processes> processes = Optional.empty();

  private volatile Optional<StopRequest> stopRequest = Optional.empty();

  /** That of {@link #requestStop}, until the thaw or until the exit has no stop left to confirm. */
  private Optional<StopListener> stopListener = Optional.empty();

  /** Present from the preparation of a thaw until that thaw, or until the next stop request. */
  private Optional<CompletableFuture<Boolean>> examination = Optional.empty();

  private Optional<BackgroundMonitor> backgroundMonitor = Optional.empty();

  /** What the sandbox reports if the worker kills it. */
  private SandboxExit killedExit = new SandboxExit.Signaled(Signal.KILL.getNumber());

  /** The untagged orphans that existed before the command started, and so are not its own. */
  private List<Integer> foreignOrphanPids = List.of();

  private Optional<Runnable> thawListener = Optional.empty();
  private volatile OptionalLong abandonedCallNanos = OptionalLong.empty();
  private Duration clockOffset = Duration.ZERO;
  private Optional<CompletableFuture<Boolean>> clockPreparation = Optional.empty();
  private boolean startRequested;
  private boolean killRequested;
  private boolean killedByWatchdog;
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
    this.setup = setup;
    this.policy = policy;
    this.exitListener = exitListener;
    this.time = time;
    hooks = new VirtualTimeHooks(time, supervisor.getLoop(), this::getFreezer, this::recordLeak);
    freezer = new TaskFreezer(this::listRootPids, cgroupFreezer, attachments, hooks);
    discards = new DiscardControl(this, supervisor.getLoop(), delays);
    heldCallStop = new HeldCallStop(this, supervisor.getLoop(), delays);
    tracingHold = new TracingHold(this, freezer, supervisor.getLoop());
  }

  @Override
  public void addStartListener(Runnable listener) {
    var _ = commandStarted.thenRun(listener);
  }

  @Override
  public void requestStop(StopListener listener) {
    supervisor
        .getLoop()
        .submitAction(
            () -> {
              supervisor.detectStall();
              if (phase == Phase.STARTED) {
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
    abandonedCallNanos = OptionalLong.of(System.nanoTime());
    supervisor.getLoop().submitAction(this::judgeStalls);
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
    supervisor
        .getLoop()
        .submitAction(
            () -> {
              if (phase != Phase.EXITED) {
                delays.recordDiscard(cause);
                discards.discardIfDue();
              }
            });
  }

  @Override
  public void setCallHeld(boolean held) {
    supervisor
        .getLoop()
        .submitAction(
            () -> {
              heldCallStop.setCallHeld(held && phase != Phase.EXITED);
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
    supervisor.getLoop().submitAction(this::killProcesses);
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
  public void flushLog() {
    outputFiles.log().flush();
  }

  @Override
  public Optional<Disturbance> findDisturbance() {
    recordBlockages();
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
    // A command without the task's namespaces mounts its overlays, which only one sandbox may have.
    if (phase == Phase.SETTING_UP) {
      throw new IOException("the task's command has not started: its sandbox is being set up");
    }
    Optional<Processes> current = processes;
    if (current.isEmpty()
        && !exited
            .copy()
            .completeOnTimeout(false, EXIT_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
            .join()) {
      throw new IOException(
          "the task's processes have been killed, but still exist after %d s"
              .formatted(EXIT_TIMEOUT.toSeconds()));
    }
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
    Closeable permission = freezer.releaseProcesses(pidFilter);
    discards.changeDebuggerCount(1);
    return () -> {
      try (permission) {
        discards.changeDebuggerCount(-1);
      }
    };
  }

  void watchSetup() throws IOException {
    // The watchdog may have logged the previous holder of the tag after its exit.
    supervisor.getWatchdog().takeKillRecord(tag);
    setup.addCompletionListener(() -> supervisor.getLoop().submitAction(this::finishSetup));
  }

  /** Starts or thaws the command, unless a stop, a debugger or the watchdog forbids it. */
  void executeIfPermitted() throws IOException {
    boolean waiting =
        (phase == Phase.READY && startRequested) || (phase == Phase.STARTED && needsThaw);
    if (!waiting
        || stopRequest.isPresent()
        || tracingHold.isHeld()
        || !(phase == Phase.STARTED ? tryPrepareThaw() : tryPrepareClock())) {
      return;
    }
    if (phase == Phase.READY) {
      foreignOrphanPids = supervisor.listUntaggedOrphans();
    } else {
      recordStoppedOrphans(supervisor.listUntaggedOrphans());
    }
    if (!supervisor.getWatchdog().tryArm(tag)) {
      if (needsThaw) {
        supervisor.retryAfterFeed(this);
      } else {
        abortStart(new SandboxExit.KilledByWatchdog());
      }
      return;
    }
    // A stall that has just ended has not delayed this sandbox any further.
    supervisor.detectStall();
    needsThaw = false;
    supervisor.getUntaggedOrphans().releaseOrphans(this);
    if (phase == Phase.READY) {
      changePhase(Phase.STARTED);
      setup.startCommand();
      commandStarted.complete(true);
      supervisor.getLoop().scheduleAction(STOP_PREPARATION_DELAY.toNanos(), this::prepareStop);
    } else {
      thawOrDiscard();
    }
    reportThaw();
  }

  /** Returns whether the clock offset is in effect. Otherwise the start is tried again later. */
  private boolean tryPrepareClock() {
    if (clockPreparation.isEmpty() && clockOffset.compareTo(VirtualTime.ACTIVATION_THRESHOLD) > 0) {
      clockPreparation = Optional.of(hooks.inheritClockOffset(clockOffset));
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
      killProcesses(/* stopped= */ true);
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
                              reportThaw();
                            }));
  }

  /** A stop for a held call counts as a thaw, since the release of that call can wait for one. */
  private void reportThaw() {
    boolean isThawed = !needsThaw || stopRequest.filter(heldCallStop::ownsRequest).isPresent();
    if (isThawed && pendingThawCount == 0 && !killRequested) {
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
              if (phase == Phase.STARTED && discards.tryBeginDiscard()) {
                killProcesses();
              }
            });
  }

  /** Records that the worker has not run for {@code length}, until now. */
  void recordStall(Duration length) {
    if (isExecuting()) {
      delays.recordStall(length);
      time.recordStall(length);
      if (outputFiles.log().wasFullSince(System.nanoTime() - length.toNanos())) {
        delays.recordBlockage("it may have waited to write its log", System.nanoTime());
      }
      judgeStalls();
    }
  }

  private void judgeStalls() {
    recordBlockages();
    discards.discardIfDue();
  }

  /** The command can give up a call at any time after the stall has begun. Thread-safe. */
  private void recordBlockages() {
    abandonedCallNanos.ifPresent(
        nanos -> delays.recordBlockage("it gave up waiting for a call of the task API", nanos));
    time.findLastCancellationNanos()
        .ifPresent(
            nanos ->
                delays.recordBlockage("a signal ended a system call that waited for it", nanos));
    time.findStalledCallNanos()
        .ifPresent(nanos -> delays.recordBlockage("one of its system calls waited for it", nanos));
  }

  /** Thread-safe. */
  private void recordLeak(Disturbance leak) {
    delays.recordLeak(leak);
    supervisor.getLoop().submitAction(discards::discardIfDue);
  }

  private void recordInterruption() {
    freezer
        .findInterruption()
        .ifPresent(cause -> recordLeak(new Disturbance(cause, /* affectsSuccess= */ true)));
  }

  private TaskFreezer getFreezer() {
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
    return phase == Phase.STARTED && !needsThaw;
  }

  /** Virtual time does not cover an untagged orphan, and any sandbox that is older can own it. */
  void recordStoppedOrphans(List<Integer> untaggedOrphanPids) {
    if (phase == Phase.STARTED && !foreignOrphanPids.containsAll(untaggedOrphanPids)) {
      recordLeak(
          new Disturbance(
              "it may own a stopped process that has overwritten its RLIMIT_LOCKS",
              /* affectsSuccess= */ true));
    }
  }

  boolean isStartedAndStopped() {
    return phase == Phase.STARTED && stopRequest.filter(StopRequest::isConfirmed).isPresent();
  }

  /** Lets the parent thread adapt to what the shell has become, once that cannot change. */
  void protectStopFromWorkerDeath() {
    supervisor
        .getLoop()
        .submitAction(
            () ->
                processes
                    .filter(current -> current.main().isPresent())
                    .ifPresent(current -> current.parent().spareSessionLeader()));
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
                killRemainingProcesses(exit.get());
              } else {
                cancelStop();
                executeIfPermitted();
              }
            });
  }

  List<Integer> listPids(ProcessTable table) {
    return table.listTrees(listRootPids());
  }

  /** Lists the processes whose parent is not part of the task. Thread-safe. */
  List<Integer> listRootPids() {
    try {
      return listRootPids(new ReadBuffer());
    } catch (IOException e) {
      if (processes.isEmpty()) {
        return List.of();
      }
      throw new UncheckedIOException(e);
    }
  }

  private List<Integer> listRootPids(ReadBuffer buffer) throws IOException {
    Optional<Processes> current = processes;
    List<Integer> pids = new ArrayList<>();
    if (current.isPresent()) {
      current.get().main().map(ChildProcess::getPid).ifPresent(pids::add);
      pids.addAll(current.get().scope().listOrphans(buffer));
    }
    return pids;
  }

  private void finishSetup() throws IOException {
    SandboxSetup.Result result;
    ProcessScope scope;
    try {
      result = setup.waitForResult();
      scope = createScope(result);
    } catch (IOException e) {
      beginExit();
      finishExit(
          createSubreaperScope(),
          killRequested
              ? killedExit
              : new SandboxExit.SetupFailed("Sandbox setup failed: " + e.getMessage()));
      return;
    }
    ChildProcess main = result.main();
    processes =
        Optional.of(new Processes(Optional.of(main), result.init(), result.parent(), scope));
    changePhase(Phase.READY);
    supervisor.getLoop().watchExit(main, () -> handleMainExit(main));
    if (killRequested) {
      killProcesses();
    } else {
      main.trySetPolicy(policy);
      executeIfPermitted();
    }
  }

  /** Kills and reaps the processes of {@code result} if it fails. */
  private ProcessScope createScope(SandboxSetup.Result result) throws IOException {
    try {
      return result.init().isPresent()
          ? new NamespaceScope(supervisor, result.init().get(), tag)
          : createSubreaperScope();
    } catch (IOException e) {
      result.killAndReap();
      throw e;
    }
  }

  private ProcessScope createSubreaperScope() {
    return new SubreaperScope(supervisor, orphanTag -> orphanTag == tag);
  }

  private void prepareStop() {
    if (phase == Phase.STARTED && !needsThaw) {
      freezer.prepareStop();
    }
  }

  private void beginStop(StopListener listener, boolean acceptsBlockedCalls) {
    if (killRequested || phase == Phase.EXITING || phase == Phase.EXITED) {
      return;
    }
    cancelStop();
    var request = new StopRequest(this, freezer, supervisor, tag, listener, acceptsBlockedCalls);
    stopRequest = Optional.of(request);
    examination = Optional.empty();
    needsThaw = true;
    if (phase == Phase.STARTED) {
      request.stopProcesses();
    } else {
      // The start pipe holds the command.
      request.onStopped(List.of());
    }
  }

  private void cancelStop() {
    stopRequest.ifPresent(StopRequest::cancelRequest);
    stopRequest = Optional.empty();
  }

  private void abortStart(SandboxExit exit) throws IOException {
    killedExit = exit;
    killProcesses();
  }

  private void killProcesses() throws IOException {
    killProcesses(isStartedAndStopped());
  }

  private void killProcesses(boolean stopped) throws IOException {
    killRequested = true;
    cancelStop();
    if (phase == Phase.SETTING_UP) {
      setup.abortSetup();
    }
    if (processes.isEmpty()) {
      return;
    }
    Optional<ChildProcess> main = processes.get().main();
    if (main.isPresent()) {
      beginExit();
      processes.get().scope().killProcesses(main.get(), stopped);
      freezer.stopTracing();
    } else {
      killRemainingProcesses(killedExit);
    }
  }

  private void beginExit() {
    changePhase(Phase.EXITING);
    if (stopRequest.filter(StopRequest::isConfirmed).isPresent()) {
      stopListener = Optional.empty();
    }
    cancelStop();
  }

  /** The exit is reported only after the log has been written, for which no freeze may wait. */
  private void confirmStopAfterExit() {
    if (phase == Phase.EXITED && !killRequested && !killedByWatchdog) {
      stopListener.ifPresent(StopListener::onStopped);
      stopListener = Optional.empty();
    }
  }

  private void handleMainExit(ChildProcess main) throws IOException {
    supervisor.detectStall();
    Processes current = processes.orElseThrow();
    processes =
        Optional.of(
            new Processes(Optional.empty(), current.init(), current.parent(), current.scope()));
    WaitStatus status = main.reap();
    if (killRequested) {
      // Even if the shell has succeeded, the kill may have interrupted a background process.
      killRemainingProcesses(killedExit);
    } else if (status.isSignaled()) {
      killRemainingProcesses(new SandboxExit.Signaled(status.getSignal()));
    } else {
      awaitBackgroundProcesses(new SandboxExit.Exited(status.getExitCode()));
    }
  }

  private void awaitBackgroundProcesses(SandboxExit.Exited exit) throws IOException {
    if (listRootPids(supervisor.getBuffer()).isEmpty()) {
      killRemainingProcesses(exit);
    } else {
      backgroundMonitor = Optional.of(new BackgroundMonitor(this, outputFiles, exit));
      backgroundMonitor.get().start();
    }
  }

  private void killRemainingProcesses(SandboxExit exit) throws IOException {
    Processes current = processes.orElseThrow();
    beginExit();
    backgroundMonitor.ifPresent(BackgroundMonitor::close);
    processes = Optional.empty();
    current
        .scope()
        .killRemainingProcesses(
            () -> {
              current.parent().close();
              finishExit(current.scope(), exit);
            });
    freezer.stopTracing();
  }

  private void finishExit(ProcessScope scope, SandboxExit exit) throws IOException {
    changePhase(Phase.EXITED);
    exited.complete(true);
    try (setup;
        scope;
        freezer) {
      supervisor.getWatchdog().disarmSandbox(tag);
    } catch (IOException e) {
      LOGGER.warn("Cannot release the resources of a sandbox", e);
    }
    // The wait status proves nothing: a shell can outlive a killed child and exit with any code.
    killedByWatchdog = supervisor.getWatchdog().takeKillRecord(tag);
    supervisor.getTags().releaseTag(tag);
    supervisor.removeSandbox(this);
    recordInterruption();
    heldCallStop.setCallHeld(false);
    confirmStopAfterExit();
    outputFiles
        .log()
        .completeLog(
            exit,
            completed ->
                exitListener.accept(
                    killedByWatchdog ? new SandboxExit.KilledByWatchdog() : completed));
  }

  private void changePhase(Phase nextPhase) {
    if (LOGGER.isDebugEnabled() && nextPhase != phase) {
      LOGGER.debug("sandbox phase changes from {} to {}", phase, nextPhase);
    }
    phase = nextPhase;
  }
}
