package dev.freezeframe.worker.freezer;

import dev.freezeframe.worker.freezer.Debuggers.Access;
import dev.freezeframe.worker.freezer.Debuggers.Debugger;
import dev.freezeframe.worker.linux.AttachmentCounter;
import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.tracer.StopHooks;
import dev.freezeframe.worker.tracer.StoppedTask;
import dev.freezeframe.worker.tracer.TaskThread;
import dev.freezeframe.worker.tracer.TraceeSet;
import dev.freezeframe.worker.tracer.TracerThread;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops and thaws the processes of one sandbox with ptrace, which they cannot observe or undo.
 * Thread-safe: all work is done on the sandbox's {@link TracerThread}, in the order of the calls.
 */
public final class TaskFreezer implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TaskFreezer.class);

  private static final Duration MIN_POLL_DELAY = Duration.ofNanos(50_000);
  private static final Duration MAX_POLL_DELAY = Duration.ofMillis(10);
  private static final Duration VERIFICATION_INTERVAL = Duration.ofSeconds(1);
  private static final Duration BLOCKED_CALL_POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  /** A request can wait for a file server that is one of the stopped processes. */
  private static final Duration EXAMINATION_TIMEOUT = Duration.ofSeconds(30);

  /** Lists the processes to stop, along with their descendants. Thread-safe. */
  public interface RootSource {
    List<Integer> listRootPids() throws IOException;
  }

  /** Observes one {@link #requestStop}, on the tracer thread. */
  public interface Listener {
    /** No thread can execute. Called again whenever {@code blockedCalls} change. */
    void onStopped(List<BlockedCall> blockedCalls);

    /**
     * Something else has continued a thread. It is stopped again, and {@link #onStopped} follows.
     */
    void onContinued();
  }

  private interface Step<T> {
    T runStep() throws IOException;
  }

  private final RootSource rootSource;
  private final Optional<CgroupFreezer> cgroup;
  private final StopHooks hooks;
  private final TracerThread thread = new TracerThread(this::pollTracees, this::notifyClose);
  private final TraceeSet tracees;
  private volatile Optional<Stop> currentStop = Optional.empty();

  private volatile CompletableFuture<Boolean> lastStopRequest =
      CompletableFuture.completedFuture(true);

  /** Only the tracer thread uses these. */
  private final ProcessTable table = new ProcessTable();

  private final Debuggers debuggers = new Debuggers();

  /** Present from a request for a stop until the preparation of its thaw. */
  private Optional<Listener> listener = Optional.empty();

  /** Present while the listener knows the task to be stopped. */
  private Optional<List<BlockedCall>> reportedCalls = Optional.empty();

  private boolean continuedWhileRead;
  private long thawCount;
  private long pollDelayNanos;

  /** {@code cgroup} is closed with this object. */
  public TaskFreezer(
      RootSource rootSource,
      Optional<CgroupFreezer> cgroup,
      AttachmentCounter attachments,
      StopHooks hooks) {
    this.rootSource = rootSource;
    this.cgroup = cgroup;
    this.hooks = hooks;
    tracees = new TraceeSet(attachments, hooks, thread::hasRequest);
  }

  /** Starts the tracer thread, so that a stop need not. */
  public void prepareStop() {
    var _ = submitStep(false, () -> true);
  }

  /**
   * Stops every thread, or confirms the current stop again. {@code newListener} replaces an earlier
   * one. The result fails if the tracer thread cannot be started.
   */
  public CompletableFuture<Boolean> requestStop(Listener newListener) {
    CompletableFuture<Boolean> result =
        submitStep(
            false,
            () -> {
              listener = Optional.of(newListener);
              reportedCalls = Optional.empty();
              continuedWhileRead = false;
              pollDelayNanos = 0;
              if (currentStop.isEmpty()) {
                currentStop = Optional.of(createStop());
                tracees.getWatch().deferCaughtSignals();
                hooks.beforeStop();
              }
              return true;
            });
    lastStopRequest = result;
    return result;
  }

  /** A stop request that waits for the tracer thread cancels the steps of a thaw before it. */
  private boolean isThawCancelled() {
    return !lastStopRequest.isDone();
  }

  private void notifyClose() {
    hooks.afterClose();
  }

  private Stop createStop() {
    var tree =
        new ProcessTree(
            rootSource, tracees, hooks, pid -> debuggers.findAccess(pid) != Access.NONE);
    var fallback = new FallbackStop(tree, table, cgroup);
    return new Stop(tracees, tree, table, fallback, debuggers, hooks);
  }

  /** Returns whether a stop has begun and not ended, as far as the tracer thread has come. */
  public boolean isStopped() {
    return currentStop.isPresent();
  }

  /** Returns the ID of a thread whose uninterruptible sleep delays the stop. */
  public Optional<Integer> findUninterruptibleThreadId() {
    return tracees
        .findBlockedSeize()
        .filter(seized -> !seized.readStatus(new ProcessTable()).hasState('R'))
        .or(() -> currentStop.flatMap(Stop::findUninterruptibleThread))
        .map(TaskThread::threadId);
  }

  /** See {@link Stop#preventExecution}. It confirms no stop. */
  public CompletableFuture<Boolean> preventExecution() {
    return submitStep(
        false, () -> listener.isPresent() && currentStop.orElseThrow().preventExecution());
  }

  /**
   * Like {@link #preventExecution}, but on the calling thread. Returns false unless the tracer
   * thread is waiting in a seize, and so cannot answer.
   */
  public boolean preventExecutionDuringSeize() {
    return tracees.runDuringBlockedSeize(
        seized -> {
          try {
            return listener.isPresent()
                && reportedCalls.isEmpty()
                && currentStop.orElseThrow().preventExecutionDuringSeize(seized.pid());
          } catch (IOException | UncheckedIOException _) {
            // Usually a process has exited.
            return false;
          }
        });
  }

  /**
   * Judges the call of every thread before a thaw. A failure counts as an interruption. The result
   * is false if the tracer thread is blocked, so that only a kill can end the stop.
   */
  public CompletableFuture<Boolean> prepareThaw() {
    return submitStep(true, () -> currentStop.isEmpty() || isThawCancelled() || examineCalls())
        .orTimeout(EXAMINATION_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
        .exceptionally(
            failure -> {
              recordFailure(failure);
              return !(failure instanceof TimeoutException);
            });
  }

  private boolean examineCalls() throws IOException {
    Stop stop = currentStop.orElseThrow();
    listener = Optional.empty();
    stop.prepareThaw();
    StoppedTask task = stop.describeTask(reportedCalls.isPresent());
    hooks.beforeThaw(task);
    tracees.examineCalls(task.untracedThreads());
    return true;
  }

  /**
   * Lets the threads continue. The result completes once the held ones have been released, or a
   * later {@link #requestStop} has kept them stopped.
   */
  public CompletableFuture<Boolean> thaw() {
    return submitStep(
        false,
        () -> {
          if (isThawCancelled()) {
            return true;
          }
          Optional<Stop> endedStop = currentStop;
          boolean confirmed = reportedCalls.isPresent();
          currentStop = Optional.empty();
          listener = Optional.empty();
          reportedCalls = Optional.empty();
          pollDelayNanos = 0;
          try {
            if (endedStop.isPresent()) {
              releaseTask(endedStop.get(), confirmed);
            }
            tracees.resumeThreads(++thawCount);
          } catch (IOException | RuntimeException e) {
            recordFailure(e);
          }
          return true;
        });
  }

  private void releaseTask(Stop stop, boolean confirmed) throws IOException {
    StoppedTask task = stop.describeTask(confirmed);
    try {
      hooks.beforeRelease(task);
    } finally {
      stop.endStop();
    }
    if (task.signaled()) {
      hooks.afterContinue(task, stop.listSignaledPids());
    }
  }

  /**
   * Runs {@code action} on the tracer thread, whether the task is stopped or not. In a running
   * task, a thread that it leaves seized is detached once it is held.
   */
  public <T> CompletableFuture<T> submitAction(T closedResult, Function<TraceeSet, T> action) {
    return submitStep(
        closedResult,
        () -> {
          pollDelayNanos = 0;
          return action.apply(tracees);
        });
  }

  /** Returns whether the tracer thread may trace threads that execute. */
  public boolean mayWatchThreads() {
    return tracees.getWatch().mayHaveThreads();
  }

  /** Makes the tracer thread of such a task turn to its requests at once. */
  public void wakeTracer() {
    tracees.getWatch().wakeUp();
  }

  /**
   * Releases the threads that an action has stopped in a running task. Only an action may call it.
   */
  public void resumeHeldThreads() {
    tracees.resumeThreads(thawCount);
  }

  /** See {@link TraceeSet#findInterruption}. */
  public Optional<String> findInterruption() {
    return tracees.findInterruption();
  }

  /**
   * Lets the worker's own debugger attach to the stopped process {@code pid} until the result is
   * closed, which must precede the thaw. Blocks.
   */
  public Closeable permitTracing(int pid) throws IOException {
    var debugger = new Debugger(candidate -> candidate == pid, () -> Access.READ);
    Optional<String> obstacle =
        waitForStep(Optional.of("the process has exited"), () -> tryAddReader(pid, debugger));
    if (obstacle.isPresent()) {
      throw new UntraceableProcessException(obstacle.get());
    }
    var check = new GroupStopCheck(pid);
    return () -> {
      boolean continued = check.wasContinued();
      waitForStep(
          false,
          () -> {
            continuedWhileRead |= continued;
            return removeDebugger(debugger);
          });
    };
  }

  private Optional<String> tryAddReader(int pid, Debugger debugger) throws IOException {
    Optional<String> obstacle =
        currentStop.isPresent()
            ? currentStop.get().getHandover().findAttachmentObstacle(pid)
            : Optional.of("the process is not stopped");
    if (obstacle.isEmpty()) {
      debuggers.addDebugger(debugger);
    }
    applyDebuggers();
    return obstacle;
  }

  /**
   * Until the result is closed, only SIGSTOP stops the processes that match {@code pidFilter}, so
   * that a user's debugger can attach. They count as stopped while {@code isStopped} holds. Blocks.
   */
  public Closeable releaseProcesses(IntPredicate pidFilter, BooleanSupplier isStopped)
      throws IOException {
    var debugger =
        new Debugger(pidFilter, () -> isStopped.getAsBoolean() ? Access.STEP : Access.CONTINUE);
    Closeable permission = () -> waitForStep(false, () -> removeDebugger(debugger));
    try {
      waitForStep(
          false,
          () -> {
            debuggers.addDebugger(debugger);
            return applyDebuggers();
          });
    } catch (IOException e) {
      permission.close();
      throw e;
    }
    return permission;
  }

  private boolean removeDebugger(Debugger debugger) throws IOException {
    debuggers.removeDebugger(debugger);
    return applyDebuggers();
  }

  /** Returns whether the task is stopped. */
  private boolean applyDebuggers() throws IOException {
    if (currentStop.isPresent()) {
      currentStop.get().getHandover().applyDebuggers();
    }
    return currentStop.isPresent();
  }

  /**
   * Must follow the kill of the processes, whose parents cannot reap them while they are traced.
   */
  public void stopTracing() {
    tracees.reportRemainingCompletions();
    thread.close();
  }

  @Override
  public void close() throws IOException {
    stopTracing();
    if (cgroup.isPresent()) {
      cgroup.get().close();
    }
  }

  /** Implements {@link TracerThread.Poller}. */
  private long pollTracees() {
    try {
      if (currentStop.isEmpty()) {
        return advanceRunningTask();
      }
      if (isThawCancelled()) {
        // The queued request continues the stop.
        return VERIFICATION_INTERVAL.toNanos();
      }
      if (listener.isPresent()) {
        return advanceStop(currentStop.get(), listener.get());
      }
      tracees.pollEvents();
      return VERIFICATION_INTERVAL.toNanos();
    } catch (IOException | RuntimeException e) {
      // The next poll tries again, for example once descriptors are available.
      if (currentStop.isEmpty()) {
        recordFailure(e);
      } else if (!thread.hasRequest()) {
        LOGGER.warn("Cannot confirm the stop of a sandbox", e);
      }
      return RETRY_DELAY.toNanos();
    }
  }

  /** A thread stays seized after a thaw until it has trapped, and has completed its call. */
  private long advanceRunningTask() {
    tracees.restorePriorities();
    if (tracees.isEmpty()) {
      return mayWatchThreads() && tracees.getWatch().handleNextEvent(VERIFICATION_INTERVAL)
          ? 0
          : Long.MAX_VALUE;
    }
    if (tracees.pollEvents()) {
      pollDelayNanos = 0;
    }
    tracees.resumeThreads(thawCount);
    long delayNanos = increasePollDelay();
    return mayWatchThreads() && tracees.getWatch().handleNextEvent(Duration.ofNanos(delayNanos))
        ? 0
        : delayNanos;
  }

  private long advanceStop(Stop stop, Listener currentListener) throws IOException {
    if (reportedCalls.isPresent()) {
      boolean changed = tracees.pollEvents();
      if (continuedWhileRead || stop.getHandover().mayHaveExecuted()) {
        reportContinuation(stop, currentListener);
      } else if (!changed && reportedCalls.get().isEmpty() && stop.areAllThreadsTraced()) {
        tracees.restorePriorities();
        return VERIFICATION_INTERVAL.toNanos();
      }
    }
    Stop.Progress progress = stop.advanceStop();
    if (reportedCalls.isPresent() && stop.hasContinuedThread()) {
      reportContinuation(stop, currentListener);
    }
    return switch (progress) {
      case ADVANCING -> 0;
      case POLLING -> increasePollDelay();
      case STOPPED -> confirmStop(stop, currentListener);
    };
  }

  private void reportContinuation(Stop stop, Listener currentListener) {
    continuedWhileRead = false;
    reportedCalls = Optional.empty();
    pollDelayNanos = 0;
    stop.getHandover().forgetHandovers();
    currentListener.onContinued();
  }

  private long confirmStop(Stop stop, Listener currentListener) throws IOException {
    if (reportedCalls.isEmpty()) {
      stop.getHandover().forgetHandovers();
    }
    stop.getHandover().applyDebuggers();
    List<BlockedCall> calls = stop.listBlockedCalls();
    if (!reportedCalls.equals(Optional.of(calls))) {
      reportedCalls = Optional.of(calls);
      currentListener.onStopped(calls);
      hooks.afterStop(stop.describeTask(/* confirmed= */ true));
    }
    tracees.restorePriorities();
    return (calls.isEmpty() ? VERIFICATION_INTERVAL : BLOCKED_CALL_POLL_INTERVAL).toNanos();
  }

  private long increasePollDelay() {
    pollDelayNanos =
        Math.clamp(pollDelayNanos * 2, MIN_POLL_DELAY.toNanos(), MAX_POLL_DELAY.toNanos());
    return pollDelayNanos;
  }

  private <T> CompletableFuture<T> submitStep(T closedResult, Step<T> step) {
    return thread.submitAction(
        closedResult,
        () -> {
          try {
            return step.runStep();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  private <T> T waitForStep(T closedResult, Step<T> step) throws IOException {
    try {
      return submitStep(closedResult, step).join();
    } catch (CompletionException e) {
      throw new IOException("cannot change the tracing of the task: " + e.getMessage(), e);
    }
  }

  private void recordFailure(Throwable failure) {
    tracees.reportInterruption("the worker could not examine its system calls: " + failure);
  }
}
