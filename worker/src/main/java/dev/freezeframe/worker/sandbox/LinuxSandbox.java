package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.disturbance.DelayPolicy;
import dev.freezeframe.worker.disturbance.Disturbance;
import dev.freezeframe.worker.disturbance.KnownProgramTraits;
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
import dev.freezeframe.worker.tracer.StopHooks;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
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

  private static final int SIGNAL_EXIT_CODE_BASE = 128;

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
  private final StopInspector inspector;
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
  private Optional<CompletableFuture<TaskFreezer.Examination>> examination = Optional.empty();

  private Optional<BackgroundMonitor> backgroundMonitor = Optional.empty();

  /** What the sandbox reports if the worker kills it. */
  private SandboxExit killedExit = new SandboxExit.Signaled(Signal.KILL.getNumber());

  private volatile Optional<Disturbance> disturbance = Optional.empty();

  /** The untagged orphans that existed before the command started, and so are not its own. */
  private List<Integer> foreignOrphanPids = List.of();

  private Optional<Runnable> thawListener = Optional.empty();
  private boolean startRequested;
  private boolean killRequested;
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
      Consumer<SandboxExit> exitListener) {
    this.supervisor = supervisor;
    this.attacher = attacher;
    this.outputFiles = outputFiles;
    this.tag = tag;
    this.setup = setup;
    this.policy = policy;
    this.exitListener = exitListener;
    String command = attacher.getSpecification().command();
    freezer =
        new TaskFreezer(
            this::listRootPids,
            cgroupFreezer,
            new KnownProgramTraits(command),
            attachments,
            StopHooks.NONE);
    inspector =
        new StopInspector(
            this, supervisor.getLoop(), command, cgroupFreezer.isPresent(), freezer::hasSignaled);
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
                inspector.beginStop();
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
    supervisor.getLoop().submitAction(() -> inspector.setKeepsDisturbed(keeps));
  }

  @Override
  public void setDelayPolicy(DelayPolicy delayPolicy) {
    supervisor.getLoop().submitAction(() -> inspector.setPolicy(delayPolicy));
  }

  @Override
  public void setDiscardBarrier(BooleanSupplier barrier) {
    supervisor.getLoop().submitAction(() -> inspector.setDiscardBarrier(barrier));
  }

  @Override
  public boolean awaitsStallVerdict() {
    // The supervisor ends its stall only after it has begun the inspections.
    return isExecuting() && (supervisor.isStalled() || inspector.isInspectingStall());
  }

  @Override
  public void recordAbandonedCall() {
    inspector.recordAbandonedCall();
  }

  @Override
  public void recordReceiveTimeout() {
    inspector.recordReceiveTimeout();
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
    return inspector.isDisturbed();
  }

  @Override
  public void discardCommand(String cause) {
    supervisor.getLoop().submitAction(() -> inspector.requestDiscard(cause));
  }

  @Override
  public void setCallHeld(boolean held) {
    supervisor.getLoop().submitAction(() -> inspector.setCallHeld(held));
  }

  @Override
  public boolean tryDiscardDisturbed() {
    boolean due = inspector.isDiscardDue();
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
  public void flushLog() {
    outputFiles.log().flush();
  }

  @Override
  public Optional<Disturbance> findDisturbance() {
    return disturbance
        .filter(Disturbance::affectsSuccess)
        .or(inspector::findAbandonedCall)
        .or(inspector::findEarlyReceiveTimeout)
        .or(() -> disturbance);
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
    return freezer.releaseProcesses(pidFilter);
  }

  void watchSetup() throws IOException {
    // The watchdog may have logged the previous holder of the tag after its exit.
    supervisor.getWatchdog().takeKillRecord(tag);
    setup.addCompletionListener(() -> supervisor.getLoop().submitAction(this::finishSetup));
  }

  /**
   * Starts or thaws the command, unless a stop, a debugger, an inspection or the watchdog forbids
   * it.
   */
  void executeIfPermitted() throws IOException {
    boolean waiting =
        (phase == Phase.READY && startRequested) || (phase == Phase.STARTED && needsThaw);
    if (!waiting
        || stopRequest.isPresent()
        || tracingHold.isHeld()
        || !inspector.tryCompleteInspection()
        || (phase == Phase.STARTED && !tryPrepareThaw())) {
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
    inspector.updateHold();
    reportThaw();
  }

  /** Returns whether the calls have been examined. Otherwise the thaw is tried again after that. */
  private boolean tryPrepareThaw() {
    if (examination.isEmpty()) {
      examination = Optional.of(freezer.prepareThaw(inspector.planThaw()));
      var _ =
          examination
              .get()
              .thenRun(() -> supervisor.getLoop().submitAction(this::executeIfPermitted));
    }
    return examination.get().isDone();
  }

  private void thawOrDiscard() throws IOException {
    TaskFreezer.Examination result = examination.orElseThrow().join();
    examination = Optional.empty();
    if (!inspector.endStop(freezer.findInterruption(), result.extendedThreadIds())
        || !result.canThaw()) {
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

  private void reportThaw() {
    if (!needsThaw && pendingThawCount == 0 && !killRequested) {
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
              if (phase == Phase.STARTED && inspector.tryBeginDiscard()) {
                killProcesses();
              }
            });
  }

  /** Records that the worker has not run for {@code length}, until now. */
  void recordStall(Duration length) {
    if (isExecuting()) {
      inspector.recordStall(
          length, outputFiles.log().wasFullSince(System.nanoTime() - length.toNanos()));
    }
  }

  boolean isExecuting() {
    return phase == Phase.STARTED && !needsThaw;
  }

  /** No inspection covers an untagged orphan, and any sandbox that is older can own it. */
  void recordStoppedOrphans(List<Integer> untaggedOrphanPids) {
    if (phase == Phase.STARTED && !foreignOrphanPids.containsAll(untaggedOrphanPids)) {
      inspector.recordInterruption(
          "it may own a stopped process that has overwritten its RLIMIT_LOCKS");
    }
  }

  StopInspector getInspector() {
    return inspector;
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
    if (phase == Phase.EXITED && !killRequested) {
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
      inspector.recordFatalSignal(status.getSignal());
      killRemainingProcesses(new SandboxExit.Signaled(status.getSignal()));
    } else {
      // A shell reports a fatal signal of its last command in its own exit code.
      if (status.getExitCode() > SIGNAL_EXIT_CODE_BASE) {
        inspector.recordFatalSignal(status.getExitCode() - SIGNAL_EXIT_CODE_BASE);
      }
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
    boolean killedByWatchdog = supervisor.getWatchdog().takeKillRecord(tag);
    supervisor.getTags().releaseTag(tag);
    supervisor.removeSandbox(this);
    freezer.findInterruption().ifPresent(inspector::recordInterruption);
    disturbance = inspector.findDisturbance();
    if (!killedByWatchdog) {
      confirmStopAfterExit();
    }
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
