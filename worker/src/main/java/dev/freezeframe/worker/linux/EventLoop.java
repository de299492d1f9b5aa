package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One thread that runs submitted actions, timers and handlers of process exits and readable
 * descriptors. Only {@link #submitAction}, {@link #watchReadable} and {@link #close} may be called
 * from other threads.
 */
public final class EventLoop implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(EventLoop.class);
  private static final int EPOLL_CTL_ADD = 1;
  private static final int EPOLL_CTL_DEL = 2;
  private static final int EPOLLIN = 1;
  private static final int EPOLLET = 1 << 31;
  private static final int MAX_EVENT_COUNT = 64;

  /** {@code struct epoll_event} is packed on x86-64 only. */
  private static final long EVENT_BYTES = SystemCall.isX86() ? 12 : 16;

  private static final long EVENT_DATA_OFFSET = EVENT_BYTES - Long.BYTES;

  /** Work for the loop's thread. A failure is logged and does not end the loop. */
  public interface Action {
    void run() throws IOException;
  }

  private record ScheduledAction(long dueNanos, Action action) {}

  private final Queue<Action> submittedActions = new ConcurrentLinkedQueue<>();
  private final Queue<ScheduledAction> scheduledActions =
      new PriorityQueue<>(Comparator.comparingLong(ScheduledAction::dueNanos));
  private final Map<Integer, Action> exitHandlers = new HashMap<>();
  private final Map<Integer, Action> readHandlers = new ConcurrentHashMap<>();
  private final AtomicBoolean needsWakeup = new AtomicBoolean();
  private final MemorySegment events =
      Arena.ofAuto().allocate(EVENT_BYTES * MAX_EVENT_COUNT, Long.BYTES);
  private final MemorySegment timeout = Arena.ofAuto().allocate(JAVA_LONG, 2);
  private final MemorySegment wakeupIncrement = Arena.ofAuto().allocateFrom(JAVA_LONG, 1L);
  private final Descriptor epoll;
  private final Descriptor wakeup;
  private final CompletableFuture<Boolean> termination = new CompletableFuture<>();
  private boolean running = true;

  /** The thread gets a raised priority if it is {@code favored}. */
  public EventLoop(String threadName, boolean favored) throws ErrnoException {
    epoll = new Descriptor(SystemCall.EPOLL_CREATE1.invoke(Descriptor.O_CLOEXEC));
    wakeup = new Descriptor(SystemCall.EVENTFD2.invoke(0, Descriptor.O_CLOEXEC));
    // Fails here, not on the loop's thread, if the kernel is older than 5.11.
    SystemCall.EPOLL_PWAIT2.invoke(epoll.getNumber(), events.address(), 1, timeout.address());
    registerDescriptor(wakeup);
    Thread.ofPlatform().name(threadName).daemon().start(() -> runLoop(favored));
  }

  /** Runs {@code action} after all actions that were submitted before it. */
  public void submitAction(Action action) {
    submittedActions.add(action);
    if (needsWakeup.getAndSet(false)) {
      SystemCall.WRITE.tryInvoke(wakeup.getNumber(), wakeupIncrement.address(), Long.BYTES);
    }
  }

  public void scheduleAction(long delayNanos, Action action) {
    scheduledActions.add(new ScheduledAction(System.nanoTime() + delayNanos, action));
  }

  /** Runs {@code handler} once, when {@code process} can be reaped without blocking. */
  public void watchExit(ChildProcess process, Action handler) throws ErrnoException {
    registerDescriptor(process.getDescriptor());
    exitHandlers.put(process.getDescriptor().getNumber(), handler);
  }

  /** Runs {@code handler} whenever {@code descriptor} gets data or loses its last writer. */
  public void watchReadable(Descriptor descriptor, Action handler) throws ErrnoException {
    readHandlers.put(descriptor.getNumber(), handler);
    try {
      registerDescriptor(descriptor);
    } catch (ErrnoException e) {
      readHandlers.remove(descriptor.getNumber());
      throw e;
    }
  }

  /** Undoes {@link #watchReadable}, before {@code descriptor} is closed. */
  public void cancelWatch(Descriptor descriptor) throws ErrnoException {
    readHandlers.remove(descriptor.getNumber());
    SystemCall.EPOLL_CTL.invoke(epoll.getNumber(), EPOLL_CTL_DEL, descriptor.getNumber());
  }

  private void registerDescriptor(Descriptor descriptor) throws ErrnoException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment event = arena.allocate(EVENT_BYTES, Long.BYTES);
      // Edge triggering saves the read that would reset the eventfd.
      event.set(JAVA_INT, 0, EPOLLIN | EPOLLET);
      event.set(JAVA_INT, EVENT_DATA_OFFSET, descriptor.getNumber());
      SystemCall.EPOLL_CTL.invoke(
          epoll.getNumber(), EPOLL_CTL_ADD, descriptor.getNumber(), event.address());
    }
  }

  private void runLoop(boolean favored) {
    if (favored) {
      ThreadPriority.FREEZE_PATH.applyToCurrentThread();
    }
    try (epoll;
        wakeup) {
      while (running) {
        runAction(this::dispatchEvents);
        while (!submittedActions.isEmpty()) {
          runAction(submittedActions.remove());
        }
        long nowNanos = System.nanoTime();
        while (!scheduledActions.isEmpty() && scheduledActions.element().dueNanos() <= nowNanos) {
          runAction(scheduledActions.remove().action());
        }
      }
    } finally {
      termination.complete(true);
    }
  }

  private void dispatchEvents() throws ErrnoException {
    needsWakeup.set(true);
    long eventCount =
        SystemCall.EPOLL_PWAIT2.invoke(
            epoll.getNumber(), events.address(), MAX_EVENT_COUNT, prepareTimeout().address());
    needsWakeup.set(false);
    for (long index = 0; index < eventCount; index++) {
      int number = events.get(JAVA_INT, index * EVENT_BYTES + EVENT_DATA_OFFSET);
      Action handler = exitHandlers.remove(number);
      if (handler != null) {
        SystemCall.EPOLL_CTL.invoke(epoll.getNumber(), EPOLL_CTL_DEL, number);
        runAction(handler);
      } else {
        runAction(readHandlers.getOrDefault(number, () -> {}));
      }
    }
  }

  private MemorySegment prepareTimeout() {
    long timeoutNanos = 0;
    if (submittedActions.isEmpty()) {
      if (scheduledActions.isEmpty()) {
        return MemorySegment.NULL;
      }
      timeoutNanos = Math.max(0, scheduledActions.element().dueNanos() - System.nanoTime());
    }
    timeout.setAtIndex(JAVA_LONG, 0, timeoutNanos / 1_000_000_000);
    timeout.setAtIndex(JAVA_LONG, 1, timeoutNanos % 1_000_000_000);
    return timeout;
  }

  private static void runAction(Action action) {
    try {
      action.run();
    } catch (IOException | RuntimeException e) {
      LOGGER.error("An event loop action failed", e);
    }
  }

  /** Runs the actions that are already submitted, then ends the thread. */
  @Override
  public void close() {
    submitAction(() -> running = false);
    termination.join();
  }
}
