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
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * Connects the parts of one sandbox. Its processes belong to its {@link SandboxLifecycle}, and its
 * stops and thaws to its {@link StopControl}. Public methods hand their work to the event loop.
 */
final class LinuxSandbox implements Sandbox {
  private static final Duration BLOCKED_CALL_POLL_INTERVAL = Duration.ofMillis(10);

  private final Supervisor supervisor;
  private final CommandAttacher attacher;
  private final OutputFiles outputFiles;
  private final SandboxLifecycle lifecycle;
  private final TaskFreezer freezer;
  private final TracingHold tracingHold;
  private final DelayRecord delays = new DelayRecord();
  private final DiscardControl discards;
  private final HeldCallStop heldCallStop;
  private final StallMonitor stalls;
  private final SignalWatchControl signals;
  private final StopControl stops;
  private final DebuggerStops debuggerStops = new DebuggerStops();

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
    lifecycle =
        new SandboxLifecycle(this, supervisor, outputFiles, tag, setup, policy, exitListener);
    var hooks =
        new VirtualTimeHooks(time, supervisor.getLoop(), this::getFreezer, this::recordLeak);
    freezer = new TaskFreezer(lifecycle::listRootPids, cgroupFreezer, attachments, hooks);
    discards = new DiscardControl(this, supervisor.getLoop(), delays);
    heldCallStop = new HeldCallStop(this, supervisor.getLoop(), delays);
    stalls = new StallMonitor(delays, time, outputFiles.log());
    signals = new SignalWatchControl(this, freezer, attachments, time, hooks, outputFiles.log());
    tracingHold = new TracingHold(this, freezer, supervisor.getLoop());
    stops =
        new StopControl(
            this, supervisor, tag, tracingHold, hooks, delays, discards, heldCallStop, signals);
  }

  @Override
  public void addStartListener(Runnable listener) {
    lifecycle.addStartListener(listener);
  }

  @Override
  public void requestStop(StopListener listener) {
    supervisor.getLoop().submitAction(() -> stops.requestStop(listener));
  }

  @Override
  public void thaw() {
    supervisor.getLoop().submitAction(stops::requestThaw);
  }

  @Override
  public void awaitThaw(Runnable listener) {
    supervisor.getLoop().submitAction(() -> stops.awaitThaw(listener));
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
    supervisor.getLoop().submitAction(() -> stops.setClockOffset(offset));
  }

  @Override
  public void setDiscardBarrier(BooleanSupplier barrier) {
    supervisor.getLoop().submitAction(() -> discards.setBarrier(barrier));
  }

  @Override
  public boolean awaitsStallVerdict() {
    return stops.isExecuting() && supervisor.isStalled();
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
    return stops.describeBlockedCalls();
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
    if (stops.isExecuting()) {
      stalls.recordStall(length);
      discards.discardIfDue();
    } else {
      stalls.recordStallInStop();
    }
  }

  StopControl getStops() {
    return stops;
  }

  SandboxLifecycle getLifecycle() {
    return lifecycle;
  }

  void submitAction(Runnable action) {
    supervisor.getLoop().submitAction(action::run);
  }

  TaskFreezer getFreezer() {
    return freezer;
  }

  /** Thread-safe. */
  List<Integer> listRootPids() {
    return lifecycle.listRootPids();
  }

  List<Integer> listPids(ProcessTable table) {
    return table.listTrees(listRootPids());
  }
}
