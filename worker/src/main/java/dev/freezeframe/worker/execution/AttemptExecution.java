package dev.freezeframe.worker.execution;

import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.Termination;
import dev.freezeframe.worker.attempt.DebuggerStep;
import dev.freezeframe.worker.attempt.TaskExecution;
import dev.freezeframe.worker.debug.CrashReporter;
import dev.freezeframe.worker.sandbox.Sandbox;
import dev.freezeframe.worker.sandbox.SandboxExit;
import dev.freezeframe.worker.sandbox.StopListener;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Turns the control thread's non-blocking calls into {@link AttemptSteps} on one virtual thread.
 */
final class AttemptExecution implements TaskExecution {

  private interface Step {
    void runStep() throws InterruptedException;
  }

  private final AttemptSteps steps;
  private final TaskExecution.Listener listener;
  private final Runnable onDestroyed;
  private final BlockingQueue<Step> pendingSteps = new LinkedBlockingQueue<>();
  private final AtomicInteger openExecCount = new AtomicInteger();
  private final Thread thread = Thread.ofVirtual().unstarted(this::runSteps);

  /** Completes once no process exists and none can be started. */
  private final CompletableFuture<Boolean> processesGone = new CompletableFuture<>();

  private volatile Optional<Sandbox> sandbox = Optional.empty();
  private volatile boolean touchedSinceSave;
  private boolean launchStarted;
  private boolean launching;
  private boolean destroyed;

  /** {@code onDestroyed} runs on the control thread. */
  AttemptExecution(AttemptSteps steps, TaskExecution.Listener listener, Runnable onDestroyed) {
    this.steps = steps;
    this.listener = listener;
    this.onDestroyed = onDestroyed;
  }

  void requestDebugger(DebuggerStep step) {
    listener.onDebuggerRequested(step);
  }

  Optional<Sandbox> findSandbox() {
    return sandbox;
  }

  @Override
  public void prepareLaunch(Runnable onPrepared) {
    pendingSteps.add(
        () -> {
          try {
            steps.prepareAttempt();
            onPrepared.run();
          } catch (IOException | RuntimeException | StackOverflowError e) {
            reportSetupFailure(e);
          }
        });
    thread.start();
  }

  @Override
  public void launchCommand(Runnable onLaunched) {
    pendingSteps.add(
        () -> {
          if (!beginLaunch()) {
            return;
          }
          try {
            Sandbox launched = steps.launchCommand(this::onExit);
            launched.setDiscardBarrier(listener::beginDiscard);
            sandbox = Optional.of(launched);
            onLaunched.run();
            launched.addStartListener(listener::onCommandStarted);
          } catch (IOException | RuntimeException e) {
            processesGone.complete(true);
            reportSetupFailure(e);
          } finally {
            endLaunch();
          }
        });
  }

  @Override
  public void stopProcesses(Runnable onStopped) {
    Runnable recordStop = steps.getDiskUser().beginStop();
    sandbox
        .orElseThrow()
        .requestStop(
            new StopListener() {
              @Override
              public void onStopped() {
                recordStop.run();
                onStopped.run();
              }

              @Override
              public void onBlockedCallsChanged(List<String> descriptions) {
                listener.onBlockedCallsChanged();
              }

              @Override
              public void onStopDelayed(StopListener.DelayReason reason) {
                if (reason == StopListener.DelayReason.UNINTERRUPTIBLE_IO) {
                  listener.onStopBlockedByIo();
                }
              }

              @Override
              public void onContinued() {
                steps.getDiskUser().recordThaw();
                listener.onContinuedExternally();
              }
            });
  }

  @Override
  public List<String> describeBlockedCalls() {
    return sandbox.map(Sandbox::describeBlockedCalls).orElse(List.of());
  }

  @Override
  public void thawProcesses() {
    steps.getDiskUser().recordThaw();
    sandbox.ifPresent(Sandbox::thaw);
  }

  @Override
  public boolean tryAwaitThaw(Runnable onThawed) {
    sandbox.ifPresent(launched -> launched.awaitThaw(onThawed));
    return sandbox.isPresent();
  }

  @Override
  public void setKeepsDisturbed(boolean keeps) {
    sandbox.ifPresent(launched -> launched.setKeepsDisturbed(keeps));
  }

  @Override
  public void setRunPausedTime(Duration pausedTime) {
    if (pausedTime.isPositive() && steps.hasChannels()) {
      sandbox.ifPresent(launched -> launched.setClockOffset(pausedTime));
    }
  }

  @Override
  public void setRunningToSafepoint(boolean running) {
    sandbox.ifPresent(launched -> launched.setRunningToSafepoint(running));
  }

  @Override
  public void setCallHeld(boolean held) {
    steps.getHeldCalls().setHeldForPause(held);
  }

  @Override
  public boolean tryDiscardDisturbed() {
    return sandbox.map(Sandbox::tryDiscardDisturbed).orElse(false);
  }

  @Override
  public void discardCommand(String cause) {
    sandbox.ifPresent(launched -> launched.discardCommand(cause));
  }

  @Override
  public boolean isDisturbed() {
    return sandbox.filter(Sandbox::isDisturbed).isPresent();
  }

  @Override
  public boolean awaitsStallVerdict() {
    return sandbox.filter(Sandbox::awaitsStallVerdict).isPresent();
  }

  @Override
  public void recordAbandonedCall() {
    sandbox.ifPresent(Sandbox::recordAbandonedCall);
  }

  @Override
  public void guardSources(List<String> paths, Runnable onAccess, Runnable onChecked) {
    pendingSteps.add(
        () -> {
          steps.guardSources(paths, onAccess);
          onChecked.run();
        });
  }

  @Override
  public void setCatchesSignals(boolean catches) {
    Sandbox launched = sandbox.orElseThrow();
    if (!catches) {
      launched.getSignalCatcher().disable();
      return;
    }
    var reporter = new CrashReporter(launched);
    launched
        .getSignalCatcher()
        .enable(
            signal ->
                listener.onFatalSignal(
                    signal.describeSignal(),
                    signal.getSite(),
                    () -> reporter.releaseSignal(signal)));
  }

  @Override
  public void logSignalExemption() {
    Thread.startVirtualThread(sandbox.orElseThrow().getSignalCatcher()::logExemption);
  }

  @Override
  public void killProcesses() {
    sandbox.ifPresent(Sandbox::kill);
  }

  @Override
  public void setExecPermitted(boolean permitted) {
    sandbox.ifPresent(launched -> launched.setAttachmentPermitted(permitted));
  }

  @Override
  public void saveResult(Termination termination, Consumer<AttemptResult> onSaved) {
    touchedSinceSave = false;
    pendingSteps.add(() -> onSaved.accept(steps.saveResult(termination)));
  }

  /** Returns the action that records the command's end. Thread-safe. */
  Runnable recordExec() throws IOException {
    steps.recordExec();
    openExecCount.incrementAndGet();
    touchedSinceSave = true;
    return () -> {
      touchedSinceSave = true;
      openExecCount.decrementAndGet();
    };
  }

  @Override
  public boolean hasOpenExec() {
    return openExecCount.get() > 0;
  }

  @Override
  public boolean wasTouchedSinceSave() {
    return touchedSinceSave;
  }

  /**
   * Reaping waits for the processes only, and not for a transfer to end or for files to be deleted.
   */
  @Override
  public synchronized void destroySandbox(Runnable onReaped) {
    destroyed = true;
    if (!launching) {
      abandonAttempt();
    }
    onDestroyed.run();
    if (!launchStarted) {
      processesGone.complete(true);
    }
    var _ = processesGone.thenRun(onReaped);
  }

  private synchronized boolean beginLaunch() {
    launching = !destroyed;
    launchStarted = launching;
    return launching;
  }

  /** A launch is never interrupted, since that could leave processes that nothing refers to. */
  private synchronized void endLaunch() {
    launching = false;
    if (destroyed) {
      abandonAttempt();
    }
  }

  private void abandonAttempt() {
    killProcesses();
    thread.interrupt();
  }

  private synchronized boolean isDestroyed() {
    return destroyed;
  }

  private void onExit(SandboxExit exit) {
    processesGone.complete(true);
    pendingSteps.add(
        () -> {
          Termination termination =
              steps.concludeAttempt(Terminations.describeExit(exit, steps.hasResults()));
          listener.onTerminated(
              sandbox
                  .flatMap(Sandbox::findDisturbance)
                  .map(disturbance -> Terminations.applyDisturbance(termination, disturbance))
                  .map(steps.getHeldCalls()::explainDisturbance)
                  .orElse(termination));
        });
  }

  private void reportSetupFailure(Throwable failure) {
    listener.onTerminated(
        steps.concludeAttempt(
            Terminations.describeException(failure, Termination.Cause.SETUP_FAILED)));
  }

  private void runSteps() {
    try {
      while (!isDestroyed()) {
        pendingSteps.take().runStep();
      }
    } catch (InterruptedException _) {
      // Only destroy interrupts this thread.
    }
    // A new thread, because a pending interrupt would abort file operations on this one.
    var _ = processesGone.thenRunAsync(steps::releaseFiles, Thread::startVirtualThread);
  }
}
