package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.linux.ChildProcess;
import dev.freezeframe.worker.linux.ParentThread;
import dev.freezeframe.worker.linux.ReadBuffer;
import dev.freezeframe.worker.linux.SchedulingPolicy;
import dev.freezeframe.worker.linux.Signal;
import dev.freezeframe.worker.linux.WaitStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The processes of one sandbox, from its setup to its exit. Runs on the event loop, except where
 * stated.
 */
final class SandboxLifecycle {
  private static final Logger LOGGER = LoggerFactory.getLogger(SandboxLifecycle.class);

  /** How long an attached command waits for the end of a sandbox that is exiting. */
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(30);

  private static final ThreadLocal<ReadBuffer> BUFFER = ThreadLocal.withInitial(ReadBuffer::new);

  /** Phases follow each other in this order, and {@code STARTED} can be skipped. */
  enum Phase {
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
  record Processes(
      Optional<ChildProcess> main,
      Optional<ChildProcess> init,
      ParentThread parent,
      ProcessScope scope) {}

  private final LinuxSandbox sandbox;
  private final Supervisor supervisor;
  private final OutputFiles outputFiles;
  private final long tag;
  private final SandboxSetup setup;
  private final SchedulingPolicy policy;
  private final Consumer<SandboxExit> exitListener;
  private final CompletableFuture<Boolean> exited = new CompletableFuture<>();
  private final CompletableFuture<Boolean> commandStarted = new CompletableFuture<>();
  private volatile Phase phase = Phase.SETTING_UP;

  /** Present from the end of the setup until the remaining processes are killed. */
  private volatile Optional<Processes> processes = Optional.empty();

  private Optional<BackgroundMonitor> backgroundMonitor = Optional.empty();

  /** What the sandbox reports if the worker kills it. */
  private SandboxExit killedExit = new SandboxExit.Signaled(Signal.KILL.getNumber());

  /** 0 unless the main process has yet to be reaped, which follows its removal from the others. */
  private volatile int mainPid;

  private boolean killRequested;
  private boolean killedByWatchdog;

  SandboxLifecycle(
      LinuxSandbox sandbox,
      Supervisor supervisor,
      OutputFiles outputFiles,
      long tag,
      SandboxSetup setup,
      SchedulingPolicy policy,
      Consumer<SandboxExit> exitListener) {
    this.sandbox = sandbox;
    this.supervisor = supervisor;
    this.outputFiles = outputFiles;
    this.tag = tag;
    this.setup = setup;
    this.policy = policy;
    this.exitListener = exitListener;
  }

  /** Thread-safe. */
  Phase getPhase() {
    return phase;
  }

  /** Returns whether {@code pid} is the main process, until that is reaped. Thread-safe. */
  boolean isMainProcess(int pid) {
    return mainPid == pid;
  }

  boolean isKillRequested() {
    return killRequested;
  }

  /**
   * Returns whether all processes are gone, and neither the worker nor its watchdog has killed
   * them.
   */
  boolean hasExitedByItself() {
    return phase == Phase.EXITED && !killRequested && !killedByWatchdog;
  }

  /** Thread-safe. */
  void addStartListener(Runnable listener) {
    var _ = commandStarted.thenRun(listener);
  }

  void startCommand() throws IOException {
    changePhase(Phase.STARTED);
    setup.startCommand();
    commandStarted.complete(true);
  }

  void killProcesses() throws IOException {
    killProcesses(sandbox.getStops().isStartedAndStopped());
  }

  /** Returns the live processes, or nothing once all are gone. Blocks in between. Thread-safe. */
  Optional<Processes> waitUntilAttachable() throws IOException {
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
    return current;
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

  void watchSetup() throws IOException {
    // The watchdog may have logged the previous holder of the tag after its exit.
    supervisor.getWatchdog().takeKillRecord(tag);
    setup.addCompletionListener(() -> supervisor.getLoop().submitAction(this::finishSetup));
  }

  /** Lists the processes whose parent is not part of the task. Thread-safe. */
  List<Integer> listRootPids() {
    try {
      return listRootPids(BUFFER.get());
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
    mainPid = main.getPid();
    processes =
        Optional.of(new Processes(Optional.of(main), result.init(), result.parent(), scope));
    changePhase(Phase.READY);
    supervisor.getLoop().watchExit(main, () -> handleMainExit(main));
    if (killRequested) {
      killProcesses();
    } else {
      main.trySetPolicy(policy);
      sandbox.getStops().executeIfPermitted();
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

  void abortStart(SandboxExit exit) throws IOException {
    killedExit = exit;
    killProcesses();
  }

  void killProcesses(boolean stopped) throws IOException {
    killRequested = true;
    sandbox.getStops().cancelStop();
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
      sandbox.getFreezer().stopTracing();
    } else {
      killRemainingProcesses(killedExit);
    }
  }

  private void beginExit() {
    changePhase(Phase.EXITING);
    sandbox.getStops().cancelStopForExit();
  }

  private void handleMainExit(ChildProcess main) throws IOException {
    supervisor.detectStall();
    Processes current = processes.orElseThrow();
    processes =
        Optional.of(
            new Processes(Optional.empty(), current.init(), current.parent(), current.scope()));
    WaitStatus status = main.reap();
    mainPid = 0;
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
      backgroundMonitor = Optional.of(new BackgroundMonitor(sandbox, outputFiles, exit));
      backgroundMonitor.get().start();
    }
  }

  void killRemainingProcesses(SandboxExit exit) throws IOException {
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
    sandbox.getFreezer().stopTracing();
  }

  private void finishExit(ProcessScope scope, SandboxExit exit) throws IOException {
    changePhase(Phase.EXITED);
    exited.complete(true);
    try (setup;
        scope;
        var _ = sandbox.getFreezer()) {
      supervisor.getWatchdog().disarmSandbox(tag);
    } catch (IOException e) {
      LOGGER.warn("Cannot release the resources of a sandbox", e);
    }
    // The wait status proves nothing: a shell can outlive a killed child and exit with any code.
    killedByWatchdog = supervisor.getWatchdog().takeKillRecord(tag);
    supervisor.getTags().releaseTag(tag);
    supervisor.removeSandbox(sandbox);
    sandbox.getStops().finishStops();
    sandbox.getStops().confirmStopAfterExit();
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
