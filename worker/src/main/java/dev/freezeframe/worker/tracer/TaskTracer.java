package dev.freezeframe.worker.tracer;

import dev.freezeframe.worker.linux.AttachmentCounter;
import dev.freezeframe.worker.linux.ThreadPriority;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The thread that traces one sandbox, from its first stop. The kernel accepts ptrace requests only
 * from the thread that has attached, and attaching can block. Requests take effect in call order.
 * Thread-safe.
 */
public final class TaskTracer implements AutoCloseable {
  private static final Duration MIN_POLL_DELAY = Duration.ofNanos(50_000);
  private static final Duration MAX_POLL_DELAY = Duration.ofMillis(10);

  /** Held threads have no event but their death. */
  private static final Duration HELD_POLL_DELAY = Duration.ofMillis(100);

  /** A request can wait for a file server that is one of the stopped processes. */
  private static final Duration EXAMINATION_TIMEOUT = Duration.ofSeconds(30);

  private static final long STOPPING = -1;

  /**
   * A debugger that may attach to the processes that match {@code pidFilter}.
   *
   * @param mayContinue false for the worker's own, which only reads
   */
  public record Debugger(IntPredicate pidFilter, boolean mayContinue) {}

  /** What the debuggers of a process may do to it. */
  private enum Release {
    READ_ONLY,
    CONTINUABLE
  }

  private final Supplier<TraceeSet> traceeSetFactory;
  private final OpenCompletions completions;
  private final ReleasedThreads releasedThreads = new ReleasedThreads();
  private final BlockingQueue<Runnable> requests = new LinkedBlockingQueue<>();
  private final AtomicInteger pendingRequestCount = new AtomicInteger();
  private final CompletableFuture<String> interruption = new CompletableFuture<>();
  private final AtomicLong thawCount = new AtomicLong();

  /** {@link #STOPPING}, or else the number of the thaw that is in effect. */
  private volatile long currentThaw;

  private volatile Set<Integer> extendedThreadIds = Set.of();
  private volatile boolean closed;
  private Optional<TraceeSet> tracees = Optional.empty();

  /** Only the tracer thread uses these. */
  private final List<Debugger> debuggers = new ArrayList<>();

  /** The processes that have been left to a debugger in the current stop. */
  private final Map<Integer, Release> releasesByPid = new HashMap<>();

  private boolean debuggerUsed;
  private boolean holding;

  /**
   * @param pidSource lists the sandbox's processes, on any thread
   * @param usesSignals whether the freezer stops the process with a given PID with SIGSTOP
   */
  public TaskTracer(
      Supplier<List<Integer>> pidSource,
      IntPredicate usesSignals,
      ProgramTraits traits,
      AttachmentCounter attachments) {
    completions = new OpenCompletions(pidSource, traits, attachments, this::recordInterruption);
    traceeSetFactory =
        () ->
            new TraceeSet(
                pidSource,
                usesSignals,
                traits,
                completions,
                releasedThreads,
                this::recordInterruption);
  }

  /** Suspends the completion of calls. Must precede the freezer's first signal. */
  public void beginStop() {
    currentThaw = STOPPING;
    wakeThread();
  }

  /**
   * Holds the threads of a stop that the freezer has confirmed, except for those that are left to a
   * debugger. The result is whether all are held.
   */
  public CompletableFuture<Boolean> holdThreads() {
    return submitRequest(
        false,
        () -> {
          holding = true;
          releasedThreads.clear();
          return applyHold();
        });
  }

  /** Says why a debugger cannot attach to the stopped process {@code pid} without continuing it. */
  public CompletableFuture<Optional<String>> findAttachmentObstacle(int pid) {
    return submitRequest(Optional.empty(), () -> getTracees().findAttachmentObstacle(pid));
  }

  /** Leaves the processes of {@code debugger} untraced during stops. */
  public CompletableFuture<Boolean> addDebugger(Debugger debugger) {
    return submitRequest(
        false,
        () -> {
          debuggerUsed = true;
          debuggers.add(debugger);
          return holding && applyHold();
        });
  }

  /** Undoes {@link #addDebugger}. Both have the result of {@link #holdThreads}. */
  public CompletableFuture<Boolean> removeDebugger(Debugger debugger) {
    return submitRequest(false, () -> debuggers.remove(debugger) && holding && applyHold());
  }

  /**
   * Must complete before each thaw. A failure counts as an interruption. The result is false if the
   * tracer thread is blocked, so that the threads which it holds cannot continue.
   */
  public CompletableFuture<Boolean> examineCalls(boolean stopConfirmed, ThawPolicy policy) {
    extendedThreadIds = Set.of();
    return submitRequest(
            false,
            () -> {
              holding = false;
              releasesByPid.clear();
              releasedThreads.clear();
              if (debuggerUsed) {
                getTracees().discardAttachmentSignals();
              }
              extendedThreadIds = getTracees().examineCalls(stopConfirmed, policy);
              return true;
            })
        .copy()
        .orTimeout(EXAMINATION_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
        .exceptionally(
            failure -> {
              recordFailure(failure);
              return !(failure instanceof TimeoutException);
            });
  }

  /** Returns the threads whose sleeps the last {@link #examineCalls} has extended. */
  public Set<Integer> getExtendedThreadIds() {
    return extendedThreadIds;
  }

  /** Completes the shortened calls. Must follow the freezer's thaw. */
  public void endStop() {
    currentThaw = thawCount.incrementAndGet();
    wakeThread();
  }

  /** Returns whether a request is in progress, during which stopped threads can look runnable. */
  public boolean isBusy() {
    return pendingRequestCount.get() > 0;
  }

  /** Returns whether a thread that was left to a debugger can have executed since the hold. */
  public boolean mayHaveExecuted() {
    return releasedThreads.wasAnyScheduled();
  }

  /** Describes the first call that a stop can have changed. It is set before that call returns. */
  public Optional<String> findInterruption() {
    return interruption.isDone() ? Optional.of(interruption.join()) : Optional.empty();
  }

  /** Ends the thread, and thereby kills its tracees and passes them to their parents. */
  @Override
  public synchronized void close() {
    closed = true;
    completions.reportRemainingCompletions();
    wakeThread();
  }

  private boolean applyHold() {
    // A debugger that attaches while its process is seized again would be refused.
    releasesByPid
        .entrySet()
        .removeIf(entry -> !findRelease(entry.getKey()).equals(Optional.of(entry.getValue())));
    boolean complete =
        getTracees().holdThreads(pid -> !releasesByPid.containsKey(pid), () -> closed);
    if (debuggers.isEmpty()) {
      return complete;
    }
    getTracees()
        .releaseProcesses(
            pid -> findRelease(pid).isPresent(),
            pid -> findRelease(pid).equals(Optional.of(Release.CONTINUABLE)))
        .forEach(pid -> releasesByPid.put(pid, findRelease(pid).orElseThrow()));
    return false;
  }

  private Optional<Release> findRelease(int pid) {
    return findDebuggers(pid)
        .findAny()
        .map(
            _ ->
                findDebuggers(pid).allMatch(Debugger::mayContinue)
                    ? Release.CONTINUABLE
                    : Release.READ_ONLY);
  }

  private Stream<Debugger> findDebuggers(int pid) {
    return debuggers.stream().filter(debugger -> debugger.pidFilter().test(pid));
  }

  private synchronized TraceeSet getTracees() {
    return tracees.orElseThrow();
  }

  private synchronized void wakeThread() {
    if (tracees.isPresent()) {
      requests.add(() -> {});
    }
  }

  /** Once the tracer is closed, the result is {@code closedResult}. */
  private synchronized <T> CompletableFuture<T> submitRequest(T closedResult, Supplier<T> action) {
    if (closed) {
      return CompletableFuture.completedFuture(closedResult);
    }
    if (tracees.isEmpty()) {
      TraceeSet newTracees = traceeSetFactory.get();
      try {
        ThreadPriority.FREEZE_PATH
            .createThreadFactory("sandbox-tracer")
            .newThread(() -> runThread(newTracees))
            .start();
      } catch (OutOfMemoryError e) {
        // The JVM reports a limit on processes in this way.
        return CompletableFuture.failedFuture(e);
      }
      tracees = Optional.of(newTracees);
    }
    pendingRequestCount.incrementAndGet();
    return CompletableFuture.supplyAsync(() -> closed ? closedResult : action.get(), requests::add)
        .whenComplete((_, _) -> pendingRequestCount.decrementAndGet());
  }

  private void runThread(TraceeSet ownTracees) {
    long delayNanos = Long.MAX_VALUE;
    try {
      while (!closed) {
        Runnable request = requests.poll(delayNanos, TimeUnit.NANOSECONDS);
        if (request != null) {
          request.run();
        }
        boolean active = advanceTracees(ownTracees) || request != null;
        if (ownTracees.isEmpty()) {
          delayNanos = Long.MAX_VALUE;
        } else if (currentThaw == STOPPING && ownTracees.areAllHeld()) {
          delayNanos = HELD_POLL_DELAY.toNanos();
        } else {
          delayNanos =
              active
                  ? MIN_POLL_DELAY.toNanos()
                  : Math.min(delayNanos, MAX_POLL_DELAY.toNanos() / 2) * 2;
        }
      }
    } catch (InterruptedException e) {
      recordFailure(e);
    } finally {
      close();
      requests.forEach(Runnable::run);
    }
  }

  /** Returns whether a tracee has had an event. */
  private boolean advanceTracees(TraceeSet ownTracees) {
    try {
      boolean active = ownTracees.pollEvents();
      long thaw = currentThaw;
      if (thaw == STOPPING) {
        ownTracees.suspendCompletions();
      } else {
        ownTracees.resumeThreads(thaw);
      }
      return active;
    } catch (RuntimeException e) {
      // The next poll tries again, for example once descriptors are available.
      recordFailure(e);
      return false;
    }
  }

  private void recordFailure(Throwable failure) {
    recordInterruption("the worker could not examine its system calls: " + failure);
  }

  private void recordInterruption(String description) {
    interruption.complete(description);
  }
}
