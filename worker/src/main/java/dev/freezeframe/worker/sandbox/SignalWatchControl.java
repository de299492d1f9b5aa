package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.disturbance.Disturbance;
import dev.freezeframe.worker.freezer.TaskFreezer;
import dev.freezeframe.worker.linux.AttachmentCounter;
import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.time.VirtualTime;
import dev.freezeframe.worker.tracer.FatalSignal;
import dev.freezeframe.worker.tracer.TaskThread;
import dev.freezeframe.worker.tracer.Tracee;
import dev.freezeframe.worker.tracer.TraceeSet;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Connects a sandbox to the {@link dev.freezeframe.worker.tracer.SignalWatch} of its tracer. */
final class SignalWatchControl implements SignalCatcher {
  private static final String CONFLICT =
      "a debugger of the task tried to attach while the worker traced the task";

  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

  private final LinuxSandbox sandbox;
  private final TaskFreezer freezer;
  private final VirtualTime time;
  private final VirtualTimeHooks hooks;
  private final LogPipe log;
  private volatile Optional<Consumer<FatalSignal>> listener = Optional.empty();
  private volatile boolean hasOwnTracer;

  private static final class StopWait implements StopListener {
    final CompletableFuture<Boolean> stopped = new CompletableFuture<>();

    @Override
    public void onStopped() {
      stopped.complete(true);
    }

    @Override
    public void onStopDelayed(DelayReason reason) {}

    @Override
    public void onContinued() {}
  }

  SignalWatchControl(
      LinuxSandbox sandbox,
      TaskFreezer freezer,
      AttachmentCounter attachments,
      VirtualTime time,
      VirtualTimeHooks hooks,
      LogPipe log) {
    this.time = time;
    this.hooks = hooks;
    this.sandbox = sandbox;
    this.freezer = freezer;
    this.log = log;
    attachments.setRequestListener(this::yieldToOwnTracer);
  }

  boolean isEnabled() {
    return listener.isPresent();
  }

  /** Returns whether the task's own requests to attach are reported. */
  boolean hasFilter() {
    return time.hasFilter();
  }

  @Override
  public void enable(Consumer<FatalSignal> newListener) {
    listener = Optional.of(newListener);
    submitAction(
        tracees -> {
          if (!hasOwnTracer) {
            tracees.getWatch().enable(newListener, sandbox.getLifecycle()::isMainProcess);
          }
        });
    sandbox.submitAction(hasFilter() ? this::beginWatch : this::requestFilter);
  }

  /** Only the filter reports the task's own tracers, and only a stop can install it. */
  private void requestFilter() {
    if (sandbox.getStops().isExecuting()) {
      Thread.startVirtualThread(() -> tryRunWhileStopped(() -> {}));
    }
  }

  /** Seizes the threads of an executing task. It also follows each thaw. */
  void beginWatch() {
    if (isEnabled() && sandbox.getStops().isExecuting()) {
      submitAction(
          tracees -> {
            if (!freezer.isStopped()
                && tracees.getWatch().isEnabled()
                && (hasFilter() || hooks.wasWatchedWithoutFilter())) {
              tracees.getWatch().seizeThreads(this::listThreads);
            }
          });
    }
  }

  /** Must follow the exit. An earlier verdict would kill the task before it could crash. */
  void recordUnfilteredWatch() {
    if (hooks.wasWatchedWithoutFilter()) {
      sandbox.recordLeak(
          new Disturbance(
              "a signal breakpoint may have kept its own debuggers from attaching",
              /* affectsSuccess= */ true));
    }
  }

  @Override
  public void disable() {
    listener = Optional.empty();
    submitAction(tracees -> tracees.getWatch().disable());
  }

  @Override
  public boolean isCaught(FatalSignal signal) {
    return freezer.submitAction(false, tracees -> tracees.getWatch().isCaught(signal)).join();
  }

  @Override
  public void deliverSignal(FatalSignal signal) {
    submitAction(tracees -> tracees.getWatch().deliverSignal(signal));
  }

  @Override
  public void logExemption() {
    log.appendNotice("signal breakpoints skip this attempt, because the last one was disturbed");
  }

  @Override
  public boolean tryLogWhileStopped(Supplier<String> reader) {
    return tryRunWhileStopped(() -> log.appendNotice(reader.get()));
  }

  private boolean tryRunWhileStopped(Runnable action) {
    var wait = new StopWait();
    sandbox.getStops().stopForInspection(wait);
    try {
      boolean isStopped =
          wait.stopped.completeOnTimeout(false, STOP_TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
      if (isStopped) {
        action.run();
      }
      return isStopped;
    } finally {
      sandbox.getStops().finishInspection(wait, Optional.empty());
    }
  }

  /**
   * Ends the watch before a request of the task to attach executes, since a thread has only one
   * tracer. LeakSanitizer makes one at every exit. The caller itself traps only after its request,
   * so the request cannot succeed if it {@code targetsCaller}.
   */
  private void yieldToOwnTracer(int callerThreadId, boolean targetsCaller) {
    if (!freezer.mayWatchThreads() || hasOwnTracer) {
      return;
    }
    if (targetsCaller) {
      sandbox.discardCommand("a signal breakpoint has kept its own debugger from tracing a child");
      return;
    }
    hasOwnTracer = true;
    freezer.submitAction(false, tracees -> releaseThreads(tracees, callerThreadId)).join();
  }

  private boolean releaseThreads(TraceeSet tracees, int callerThreadId) {
    tracees.getWatch().disable();
    if (freezer.isStopped()) {
      tracees.reportInterruption(CONFLICT);
      return false;
    }
    var table = new ProcessTable();
    List<Tracee> watched =
        listThreads().stream().flatMap(thread -> tracees.adoptThread(thread).stream()).toList();
    // The caller, and a parent that waits in vfork, trap only later.
    List<Tracee> expected =
        watched.stream()
            .filter(tracee -> tracee.getThread().threadId() != callerThreadId)
            .filter(tracee -> !tracee.getThread().readStatus(table).hasState('D'))
            .toList();
    tracees.waitForTraps(expected, RELEASE_TIMEOUT);
    if (expected.stream()
        .anyMatch(
            tracee -> !tracee.isHeld() && !tracee.getThread().readStatus(table).hasExited())) {
      tracees.reportInterruption(CONFLICT);
    }
    freezer.resumeHeldThreads();
    return true;
  }

  private List<TaskThread> listThreads() {
    return sandbox.listPids(new ProcessTable()).stream()
        .flatMap(pid -> ProcessTable.listThreadIds(pid).stream().map(id -> new TaskThread(pid, id)))
        .toList();
  }

  private void submitAction(Consumer<TraceeSet> action) {
    var _ =
        freezer.submitAction(
            false,
            tracees -> {
              action.accept(tracees);
              return true;
            });
  }
}
