package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.disturbance.DelayPolicy;
import dev.freezeframe.worker.disturbance.Disturbance;
import dev.freezeframe.worker.disturbance.KnownProgramTraits;
import dev.freezeframe.worker.freezer.CgroupFreezer;
import dev.freezeframe.worker.freezer.CombinedFreezer;
import dev.freezeframe.worker.freezer.KernelWaits;
import dev.freezeframe.worker.freezer.SignalFreezer;
import dev.freezeframe.worker.freezer.TracingFreezer;
import dev.freezeframe.worker.linux.AttachmentCounter;
import dev.freezeframe.worker.linux.ChildProcess;
import dev.freezeframe.worker.linux.ParentThread;
import dev.freezeframe.worker.linux.ProcessSummary;
import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.ReadBuffer;
import dev.freezeframe.worker.linux.SchedulingPolicy;
import dev.freezeframe.worker.linux.Signal;
import dev.freezeframe.worker.linux.WaitStatus;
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

  /** Long enough for a command to have started its processes, or to have finished. */
  private static final Duration STOP_PREPARATION_DELAY = Duration.ofSeconds(1);

  /** How long an attached command waits for the end of a sandbox that is exiting. */
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(30);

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
  private final TracingFreezer freezer;
  private final TracingHold tracingHold;
  private final StopInspector inspector;
  private final Consumer<SandboxExit> exitListener;
  private final CompletableFuture<Boolean> commandStarted = new CompletableFuture<>();
  private final CompletableFuture<Boolean> exited = new CompletableFuture<>();
  private final DebuggerStops debuggerStops = new DebuggerStops();
  private volatile Phase phase = Phase.SETTING_UP;

  /** Present from the end of the setup until the remaining processes are killed. */
  private volatile Optional<Processes> processes = Optional.empty();

  private Optional<StopRequest> stopRequest = Optional.empty();
  private Optional<BackgroundMonitor> backgroundMonitor = Optional.empty();

  /** What the sandbox reports if the worker kills it. */
  private SandboxExit killedExit = new SandboxExit.Signaled(Signal.KILL.getNumber());

  private volatile Optional<Disturbance> disturbance = Optional.empty();

  /** The untagged orphans that existed before the command started, and so are not its own. */
  private List<Integer> foreignOrphanPids = List.of();

  private Optional<Runnable> thawListener = Optional.empty();
  private boolean startRequested;
  private boolean killRequested;
  private boolean stopConfirmedByFreezer;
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
    ReadBuffer buffer = supervisor.getBuffer();
    inspector =
        new StopInspector(
            this,
            supervisor.getLoop(),
            attacher.getSpecification().command(),
            cgroupFreezer.isEmpty());
    SignalFreezer.RootSource rootSource = () -> listRootPids(buffer);
    freezer =
        new TracingFreezer(
            cgroupFreezer.isPresent()
                ? new CombinedFreezer(
                    cgroupFreezer.get(), rootSource, buffer, inspector::recordSignal)
                : supervisor.coverUntaggedOrphans(new SignalFreezer(rootSource, buffer)),
            () -> listPids(new ProcessTable()),
            new KnownProgramTraits(attacher.getSpecification().command()),
            attachments);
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
              beginStop(listener);
            });
  }

  @Override
  public void thaw() {
    supervisor
        .getLoop()
        .submitAction(
            () -> {
              startRequested = true;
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
        || (phase == Phase.STARTED
            && !freezer.tryPrepareThaw(
                inspector.planThaw(), supervisor.getLoop(), this::executeIfPermitted))) {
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
    stopConfirmedByFreezer = false;
    if (phase == Phase.READY) {
      changePhase(Phase.STARTED);
      setup.startCommand();
      commandStarted.complete(true);
      supervisor.getLoop().scheduleAction(STOP_PREPARATION_DELAY.toNanos(), this::prepareStop);
    } else {
      if (inspector.endStop(freezer.findInterruption(), freezer.getExtendedThreadIds())
          && freezer.canThaw()) {
        freezer.thaw();
      } else {
        killProcesses(/* stopped= */ true);
      }
    }
    inspector.updateHold();
    reportThaw();
  }

  private void reportThaw() {
    if (!needsThaw && !killRequested) {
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

  /** From now on the freezer's last walk may not describe the processes. */
  void beginTracing() {
    stopConfirmedByFreezer = false;
    inspector.beginTracing();
  }

  StopInspector getInspector() {
    return inspector;
  }

  boolean isStartedAndStopped() {
    return phase == Phase.STARTED && stopRequest.filter(StopRequest::isConfirmed).isPresent();
  }

  Optional<List<ProcessSummary>> summarizeStop() {
    return stopConfirmedByFreezer ? freezer.summarizeStop() : Optional.empty();
  }

  boolean pollStop() throws IOException {
    if (isControlledByFreezer() && !freezer.pollStop()) {
      return false;
    }
    stopConfirmedByFreezer = isControlledByFreezer();
    supervisor.getWatchdog().disarmSandbox(tag);
    return true;
  }

  /**
   * If the watchdog would kill this sandbox within {@code delayNanos}, tries to exempt it although
   * its stop is not confirmed.
   */
  void tryExemptFromWatchdog(long delayNanos) throws IOException {
    if (!supervisor.getWatchdog().isKillDueWithin(tag, delayNanos)) {
      return;
    }
    if (isControlledByFreezer()) {
      if (!freezer.preventExecution()) {
        return;
      }
      for (int pid : listPids(new ProcessTable())) {
        if (KernelWaits.mayWaitForFileServer(pid, supervisor.getBuffer())) {
          return;
        }
      }
    }
    supervisor.getWatchdog().disarmSandbox(tag);
  }

  boolean isWaitingForCpu() {
    return freezer.isWaitingForCpu();
  }

  boolean verifyStop() throws IOException {
    if (!isControlledByFreezer() || freezer.verifyStop()) {
      return true;
    }
    stopConfirmedByFreezer = false;
    supervisor.getWatchdog().tryArm(tag);
    return false;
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
                beginStop(listener);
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

  /** The start pipe or a debugger holds the command by itself, whatever procfs shows. */
  private boolean isControlledByFreezer() {
    return phase == Phase.STARTED && !tracingHold.isHeld();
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

  private void prepareStop() throws IOException {
    if (phase == Phase.STARTED && !needsThaw) {
      freezer.prepareStop();
    }
  }

  private void beginStop(StopListener listener) throws IOException {
    if (killRequested || phase == Phase.EXITING || phase == Phase.EXITED) {
      return;
    }
    cancelStop();
    stopConfirmedByFreezer = false;
    var request = new StopRequest(this, listener);
    stopRequest = Optional.of(request);
    needsThaw = true;
    supervisor.getStopPoller().addRequest(request);
    if (isControlledByFreezer()) {
      freezer.beginStop();
    }
  }

  private void cancelStop() {
    stopRequest.ifPresent(supervisor.getStopPoller()::removeRequest);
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
    cancelStop();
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
