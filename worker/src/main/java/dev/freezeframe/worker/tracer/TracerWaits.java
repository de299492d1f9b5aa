package dev.freezeframe.worker.tracer;

import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.Ptrace;
import dev.freezeframe.worker.linux.ThreadPriority;
import dev.freezeframe.worker.linux.WaitInterrupter;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The two calls in which a {@link TracerThread} waits for a task, neither of which has a timeout.
 * One monitor thread per worker ends the waits that are overdue.
 */
final class TracerWaits {
  private static final Duration MONITOR_INTERVAL = Duration.ofMillis(1);

  /** About the CPU time of one stop, which a thread at idle priority has to wait for. */
  private static final Duration EXTENSION_PER_TRACER = Duration.ofNanos(400_000);

  private static final Duration MAX_EXTENSION = Duration.ofMillis(40);

  /** A seize that takes this long is waiting for an exec. */
  private static final Duration EXEC_ASSISTANCE_INTERVAL = Duration.ofMillis(20);

  private static final Set<TracerWaits> MONITORED = ConcurrentHashMap.newKeySet();
  private static final AtomicBoolean MONITOR_IDLE = new AtomicBoolean();
  private static final Thread MONITOR =
      ThreadPriority.FREEZE_PATH
          .createThreadFactory("tracer-monitor")
          .newThread(TracerWaits::runMonitor);

  static {
    MONITOR.start();
  }

  private sealed interface Call {}

  private record Seize(TaskThread thread, long startNanos) implements Call {}

  private record Wait(long deadlineNanos, WaitInterrupter interrupter) implements Call {}

  private final Ptrace ptrace;
  private final BooleanSupplier hasRequest;
  private final Map<Integer, PriorityBoost> boostByThreadId = new HashMap<>();
  private final Object seizeLock = new Object();
  private volatile @Nullable Call currentCall;
  private volatile boolean monitored;
  private volatile boolean boosting;
  private @Nullable WaitInterrupter interrupter;

  /** Only the monitor uses this. */
  private long assistanceNanos = System.nanoTime();

  /** A wait also ends once {@code hasRequest} returns true. */
  TracerWaits(Ptrace ptrace, BooleanSupplier hasRequest) {
    this.ptrace = ptrace;
    this.hasRequest = hasRequest;
  }

  /** See {@link Ptrace#trySeize}. */
  boolean trySeize(TaskThread thread, boolean followsChildren) {
    beginCall(new Seize(thread, System.nanoTime()));
    boolean seized = ptrace.trySeize(thread.threadId(), followsChildren);
    synchronized (seizeLock) {
      currentCall = null;
    }
    return seized;
  }

  /** See {@link TraceeSet#runDuringBlockedSeize}. */
  boolean runDuringBlockedSeize(Predicate<TaskThread> action) {
    synchronized (seizeLock) {
      return findBlockedSeize().filter(action).isPresent();
    }
  }

  /** Returns nothing if the thread has had no event by {@code deadlineNanos}, or earlier. */
  Optional<Ptrace.Event> waitForEvent(int threadId, long deadlineNanos) {
    beginWait(deadlineNanos);
    Optional<Ptrace.Event> event = ptrace.waitForEvent(threadId);
    currentCall = null;
    return event;
  }

  /** Like {@link #waitForEvent}, for all tracees. */
  Optional<Ptrace.ThreadEvent> waitForAnyEvent(long deadlineNanos) {
    beginWait(deadlineNanos);
    Optional<Ptrace.ThreadEvent> event =
        hasRequest.getAsBoolean() ? Optional.empty() : ptrace.waitForAnyEvent();
    currentCall = null;
    return event;
  }

  /** Thread-safe. */
  void interruptWait() {
    if (currentCall instanceof Wait wait) {
      wait.interrupter().interruptWait();
    }
  }

  private void beginWait(long deadlineNanos) {
    if (interrupter == null) {
      interrupter = WaitInterrupter.createForCurrentThread();
    }
    beginCall(new Wait(deadlineNanos, interrupter));
  }

  /** Returns the thread whose seize is waiting for an exec. Thread-safe. */
  Optional<TaskThread> findBlockedSeize() {
    return currentCall instanceof Seize seize
            && System.nanoTime() - seize.startNanos() >= EXEC_ASSISTANCE_INTERVAL.toNanos()
        ? Optional.of(seize.thread())
        : Optional.empty();
  }

  /** Lasts until {@link #restorePriorities}. */
  synchronized void raisePriority(int threadId) {
    boosting = true;
    boostByThreadId.computeIfAbsent(threadId, PriorityBoost::raisePriority);
  }

  /** Returns whether a new thread can have inherited a raised priority. */
  boolean isBoosting() {
    return boosting;
  }

  /** Must be called before the ID of a thread that has ended can be reused. */
  synchronized void forgetPriority(int threadId) {
    boostByThreadId.remove(threadId);
  }

  synchronized void restorePriorities() {
    boostByThreadId.values().forEach(PriorityBoost::restorePriority);
    boostByThreadId.clear();
    boosting = false;
  }

  private void beginCall(Call call) {
    currentCall = call;
    if (!monitored) {
      monitored = true;
      MONITORED.add(this);
      if (MONITOR_IDLE.getAndSet(false)) {
        LockSupport.unpark(MONITOR);
      }
    }
  }

  private static void runMonitor() {
    while (true) {
      MONITOR_IDLE.set(true);
      if (MONITORED.isEmpty()) {
        LockSupport.park();
      }
      MONITOR_IDLE.set(false);
      LockSupport.parkNanos(MONITOR_INTERVAL.toNanos());
      // In a freeze of many tasks, a timeout would only add rounds to those that compete for a CPU.
      long extensionNanos =
          Math.min(
              (MONITORED.size() - 1) * EXTENSION_PER_TRACER.toNanos(), MAX_EXTENSION.toNanos());
      MONITORED.forEach(waits -> waits.checkCall(extensionNanos));
    }
  }

  private void checkCall(long extensionNanos) {
    long nowNanos = System.nanoTime();
    switch (currentCall) {
      case null -> {
        MONITORED.remove(this);
        monitored = false;
        // A call that has just begun may have seen the earlier value.
        if (currentCall != null) {
          MONITORED.add(this);
        }
      }
      case Wait wait -> {
        if (nowNanos - wait.deadlineNanos() >= extensionNanos || hasRequest.getAsBoolean()) {
          wait.interrupter().interruptWait();
        }
      }
      case Seize seize -> {
        long ageNanos = nowNanos - seize.startNanos();
        if (ageNanos >= MONITOR_INTERVAL.toNanos() + extensionNanos) {
          raisePriorityDuring(seize, seize.thread().threadId());
        }
        if (Math.min(ageNanos, nowNanos - assistanceNanos) >= EXEC_ASSISTANCE_INTERVAL.toNanos()) {
          assistanceNanos = nowNanos;
          assistExec(seize);
        }
      }
    }
  }

  /**
   * An exec holds the lock that a seize needs until the other threads of its process are reaped.
   * For those that are already seized, that is the job of the tracer, which would deadlock.
   */
  private void assistExec(Seize seize) {
    var reaper = new Ptrace();
    int pid = seize.thread().pid();
    for (int threadId : ProcessTable.listThreadIds(pid)) {
      raisePriorityDuring(seize, threadId);
      if (threadId != pid) {
        reaper.tryReapExited(threadId);
      }
    }
  }

  /** The check ensures that a later {@link #restorePriorities} of the tracer undoes this. */
  private synchronized void raisePriorityDuring(Seize seize, int threadId) {
    if (seize.equals(currentCall)) {
      raisePriority(threadId);
    }
  }
}
