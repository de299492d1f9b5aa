package dev.freezeframe.worker.freezer;

import dev.freezeframe.worker.linux.AttachmentCounter;
import dev.freezeframe.worker.linux.EventLoop;
import dev.freezeframe.worker.linux.ProcessSummary;
import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.ThreadStatus;
import dev.freezeframe.worker.tracer.ProgramTraits;
import dev.freezeframe.worker.tracer.TaskTracer;
import dev.freezeframe.worker.tracer.ThawPolicy;
import java.io.Closeable;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/**
 * Adds a {@link TaskTracer} to a freezer. A stop is confirmed once the tracer holds it too, and a
 * thaw first examines the system call of every thread.
 *
 * <p>A thread that enters or leaves a tracer's control looks runnable, although it executes no user
 * code. So the freezer is not polled while the tracer is busy, which this object's lock ensures.
 */
public final class TracingFreezer implements Freezer {
  private final Freezer freezer;
  private final Supplier<List<Integer>> pidSource;
  private final TaskTracer tracer;

  /**
   * Present once the freezer has confirmed the stop. The result is whether all threads are held.
   */
  private Optional<CompletableFuture<Boolean>> hold = Optional.empty();

  private Optional<CompletableFuture<Boolean>> examination = Optional.empty();

  /** While it is set, no hold is attempted, which would compete with that tracer's attachments. */
  private boolean foreignTracerFound;

  /** A {@link GroupStopCheck} has failed in this stop, and no verification has reported that. */
  private volatile boolean continuedWhileTraced;

  /** The parameters after {@code freezer} are those of {@link TaskTracer}. */
  public TracingFreezer(
      Freezer freezer,
      Supplier<List<Integer>> pidSource,
      ProgramTraits traits,
      AttachmentCounter attachments) {
    this.freezer = freezer;
    this.pidSource = pidSource;
    tracer = new TaskTracer(pidSource, freezer::usesSignals, traits, attachments);
  }

  @Override
  public void prepareStop() throws IOException {
    freezer.prepareStop();
  }

  @Override
  public synchronized void beginStop() throws IOException {
    continuedWhileTraced = false;
    examination = Optional.empty();
    boolean busy = tracer.isBusy();
    tracer.beginStop();
    if (!busy) {
      freezer.beginStop();
    }
  }

  @Override
  public synchronized boolean pollStop() throws IOException {
    if (tracer.isBusy()) {
      return false;
    }
    if (!freezer.pollStop() || (foreignTracerFound && hasForeignTracer())) {
      hold = Optional.empty();
      return false;
    }
    if (hold.isEmpty() || hold.get().isCompletedExceptionally()) {
      hold = Optional.of(tracer.holdThreads());
      return false;
    }
    foreignTracerFound = hasForeignTracer();
    return !foreignTracerFound;
  }

  @Override
  public synchronized boolean isWaitingForCpu() {
    return hold.isEmpty() && freezer.isWaitingForCpu();
  }

  @Override
  public synchronized boolean preventExecution() throws IOException {
    return (hold.isPresent() || freezer.preventExecution()) && !hasForeignTracer();
  }

  @Override
  public synchronized boolean verifyStop() throws IOException {
    if (tracer.isBusy()
        || (!continuedWhileTraced
            && freezer.verifyStop()
            && !hasForeignTracer()
            && !tracer.mayHaveExecuted())) {
      return true;
    }
    continuedWhileTraced = false;
    hold = Optional.empty();
    return false;
  }

  @Override
  public synchronized Optional<List<ProcessSummary>> summarizeStop() {
    return areAllThreadsHeld() ? freezer.summarizeStop() : Optional.empty();
  }

  /**
   * Returns whether {@link #thaw} may be called. Otherwise {@code listener} is submitted to {@code
   * loop} once the calls have been examined.
   */
  public synchronized boolean tryPrepareThaw(
      ThawPolicy policy, EventLoop loop, EventLoop.Action listener) {
    if (examination.isEmpty()) {
      examination = Optional.of(tracer.examineCalls(isStopIntact(), policy));
      hold = Optional.empty();
      var _ = examination.get().thenRun(() -> loop.submitAction(listener));
    }
    return examination.get().isDone();
  }

  /**
   * Returns false if the prepared thaw would leave threads held, so that only a kill can end them.
   */
  public synchronized boolean canThaw() {
    return examination.orElseThrow().join();
  }

  @Override
  public synchronized void thaw() throws IOException {
    examination = Optional.empty();
    try {
      freezer.thaw();
    } finally {
      tracer.endStop();
    }
  }

  @Override
  public boolean usesSignals(int pid) {
    return freezer.usesSignals(pid);
  }

  /** See {@link TaskTracer#getExtendedThreadIds}. */
  public Set<Integer> getExtendedThreadIds() {
    return tracer.getExtendedThreadIds();
  }

  /** See {@link TaskTracer#findInterruption}. */
  public Optional<String> findInterruption() {
    return tracer.findInterruption();
  }

  @Override
  public Closeable permitTracing(int pid) throws IOException {
    Optional<String> obstacle = waitForRequest(() -> tracer.findAttachmentObstacle(pid));
    if (obstacle.isPresent()) {
      throw new UntraceableProcessException(obstacle.get());
    }
    Optional<GroupStopCheck> check =
        freezer.usesSignals(pid) ? Optional.of(new GroupStopCheck(pid)) : Optional.empty();
    Closeable release =
        addDebugger(
            new TaskTracer.Debugger(candidate -> candidate == pid, /* mayContinue= */ false));
    try {
      Closeable permission = freezer.permitTracing(pid);
      return () -> {
        try (release;
            permission) {
          if (check.filter(GroupStopCheck::wasContinued).isPresent()) {
            continuedWhileTraced = true;
          }
        }
      };
    } catch (IOException | RuntimeException e) {
      release.close();
      throw e;
    }
  }

  /**
   * Until the result is closed, only the freezer stops the processes that match {@code pidFilter},
   * so that a debugger can attach. Thread-safe, and blocks.
   */
  public Closeable releaseProcesses(IntPredicate pidFilter) throws IOException {
    return addDebugger(new TaskTracer.Debugger(pidFilter, /* mayContinue= */ true));
  }

  private Closeable addDebugger(TaskTracer.Debugger debugger) throws IOException {
    Closeable release = () -> changeHold(() -> tracer.removeDebugger(debugger));
    try {
      changeHold(() -> tracer.addDebugger(debugger));
    } catch (IOException e) {
      release.close();
      throw e;
    }
    return release;
  }

  /**
   * Must follow the kill of the processes, whose parents cannot reap them while they are traced.
   */
  public void stopTracing() {
    tracer.close();
  }

  @Override
  public void close() throws IOException {
    tracer.close();
    freezer.close();
  }

  private void changeHold(Supplier<CompletableFuture<Boolean>> request) throws IOException {
    waitForRequest(
        () -> {
          CompletableFuture<Boolean> result = request.get();
          hold = hold.map(_ -> result);
          return result;
        });
  }

  private <T> T waitForRequest(Supplier<CompletableFuture<T>> request) throws IOException {
    CompletableFuture<T> result;
    synchronized (this) {
      result = request.get();
    }
    try {
      return result.join();
    } catch (CompletionException e) {
      throw new IOException("cannot change the tracing of the task: " + e.getMessage(), e);
    }
  }

  private boolean isStopIntact() {
    try {
      return hold.isPresent() && !tracer.isBusy() && freezer.verifyStop();
    } catch (IOException _) {
      return false;
    }
  }

  private boolean areAllThreadsHeld() {
    return hold.filter(result -> result.state() == CompletableFuture.State.SUCCESS)
        .map(CompletableFuture::join)
        .orElse(false);
  }

  /** A tracer outside the task keeps running, and can continue a thread in a signal stop. */
  private boolean hasForeignTracer() {
    if (areAllThreadsHeld()) {
      return false;
    }
    var table = new ProcessTable();
    Set<Integer> tracerIds = new HashSet<>();
    Set<Integer> taskThreadIds = new HashSet<>();
    for (int pid : pidSource.get()) {
      boolean signaled = usesSignals(pid);
      for (int threadId : ProcessTable.listThreadIds(pid)) {
        taskThreadIds.add(threadId);
        if (signaled) {
          tracerIds.add(ThreadStatus.readStatus(table, pid, threadId).getNumber("TracerPid"));
        }
      }
    }
    tracerIds.remove(0);
    tracerIds.removeAll(taskThreadIds);
    ProcessTable.listThreadIds((int) ProcessHandle.current().pid()).forEach(tracerIds::remove);
    return !tracerIds.isEmpty();
  }
}
