package dev.freezeframe.worker.time;

import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.DescriptorKeeper;
import dev.freezeframe.worker.linux.ErrnoException;
import dev.freezeframe.worker.linux.SchedulingPolicy;
import dev.freezeframe.worker.linux.SharedEpoll;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The threads that serve the injected filters of all of a worker's tasks. Each process that exists
 * at a task's activation gets a filter of its own, so there can be thousands. One thread always
 * waits for the next call, so a slow call delays no other. Thread-safe.
 */
final class ListenerPool {
  private static final Logger LOGGER = LoggerFactory.getLogger(ListenerPool.class);
  private static final int MAX_WAITING_COUNT = 8;
  private static final Executor THREADS =
      Executors.newCachedThreadPool(
          action ->
              Thread.ofPlatform()
                  .name("virtual-time-calls")
                  .daemon()
                  .unstarted(
                      () -> {
                        // Preempts tasks, but no thread of a freeze.
                        SchedulingPolicy.BATCH.tryApply(0);
                        action.run();
                      }));

  /** Serves one listener. */
  interface Receiver {
    /** Receives the next call, and answers it or returns an action for that which may block. */
    Optional<Runnable> receiveCall();
  }

  private record Entry(Descriptor descriptor, Receiver receiver) {}

  private final SharedEpoll epoll = new SharedEpoll();
  private final DescriptorKeeper keeper;
  private final Map<Long, Entry> entries = new ConcurrentHashMap<>();
  private final AtomicLong lastKey = new AtomicLong();
  private final AtomicInteger waitingCount = new AtomicInteger();

  /**
   * @param keeper keeps the calls of a dead worker's tasks from failing with {@code ENOSYS}
   */
  ListenerPool(DescriptorKeeper keeper) throws ErrnoException {
    this.keeper = keeper;
  }

  /** Runs {@code action} on a thread that has no children, or on this one if there is none. */
  static void executeAction(Runnable action) {
    try {
      THREADS.execute(action);
    } catch (OutOfMemoryError _) {
      // The JVM reports a limit on processes in this way.
      action.run();
    }
  }

  /** Takes over {@code descriptor}, and closes it once no process has its filter. */
  void addListener(Descriptor descriptor, Receiver receiver) throws ErrnoException {
    long key = lastKey.incrementAndGet();
    entries.put(key, new Entry(descriptor, receiver));
    epoll.addDescriptor(descriptor, key);
    if (waitingCount.get() == 0) {
      startThread();
    }
    keeper.addDescriptor(descriptor);
  }

  private void startThread() {
    waitingCount.incrementAndGet();
    try {
      THREADS.execute(this::serveListeners);
    } catch (OutOfMemoryError e) {
      waitingCount.decrementAndGet();
      LOGGER.warn("Cannot create a thread for the system calls of tasks: {}", e.getMessage());
    }
  }

  private void serveListeners() {
    do {
      SharedEpoll.Event event = epoll.waitForEvent();
      if (waitingCount.decrementAndGet() == 0) {
        startThread();
      }
      handleEvent(event);
    } while (waitingCount.getAndUpdate(count -> Math.min(count + 1, MAX_WAITING_COUNT))
        < MAX_WAITING_COUNT);
  }

  private void handleEvent(SharedEpoll.Event event) {
    Entry entry = entries.get(event.key());
    if (entry == null) {
      return;
    }
    if (!event.isReadable()) {
      entries.remove(event.key());
      epoll.removeDescriptor(entry.descriptor());
      keeper.removeDescriptor(entry.descriptor());
      entry.descriptor().close();
      return;
    }
    Optional<Runnable> answer;
    synchronized (entry.receiver()) {
      answer = entry.receiver().receiveCall();
    }
    epoll.armDescriptor(entry.descriptor(), event.key());
    answer.ifPresent(Runnable::run);
  }
}
