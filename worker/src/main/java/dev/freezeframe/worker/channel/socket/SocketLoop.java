package dev.freezeframe.worker.channel.socket;

import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.worker.linux.ThreadPriority;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that serves every task socket and runs the channel timers. It does no disk I/O and no
 * TLS, so a cooperative task's way to its safepoint never waits behind a blob transfer.
 *
 * <p>The control thread needs the lock of the channels for every freeze, so threads of normal
 * priority leave their frequent calls on channels to this one. Preempted while holding that lock,
 * they would delay the freeze by up to a second.
 */
public final class SocketLoop implements ControlThread, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SocketLoop.class);
  private static final int BUFFER_BYTES = 128 << 10;

  /**
   * Waking a sleeping thread costs more than serving a request, so the loop polls for this long
   * while requests arrive this close together. See journal/task-protocol.md.
   */
  private static final long POLL_NANOS =
      Runtime.getRuntime().availableProcessors() > 2 ? 150_000 : 0;

  /** A shorter burst, such as a send followed by a variable, is not worth the CPU time. */
  private static final int MIN_BURST_LENGTH = 16;

  private record Timer(long dueNanos, Runnable action) {}

  private final Selector selector = Selector.open();
  private final Queue<Runnable> actions = new ConcurrentLinkedQueue<>();
  private final Set<Runnable> callCancellers = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean needsWakeup = new AtomicBoolean();
  private final Queue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::dueNanos));
  private final ByteBuffer transferBuffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
  private final Thread thread =
      ThreadPriority.TASK_PATH.createThreadFactory("task-io").newThread(this::runLoop);
  private volatile boolean closed;
  private long lastReadyNanos;
  private long burstLength;

  public SocketLoop() throws IOException {
    thread.start();
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public void execute(Runnable action) {
    actions.add(action);
    // A wakeup takes a lock, which a preempted caller of normal priority may hold.
    if (needsWakeup.getAndSet(false)) {
      selector.wakeup();
    }
  }

  /**
   * Runs {@code action} on the loop's thread, from any other thread, and waits for its end.
   *
   * @throws CancellationException if the loop is closed before {@code action} ends
   */
  public void runAndWait(Runnable action) {
    awaitCall(CompletableFuture.runAsync(action, this));
  }

  /** Like {@link #runAndWait}, and returns the result of {@code action}. */
  public <T> T callAndWait(Supplier<T> action) {
    return awaitCall(CompletableFuture.supplyAsync(action, this));
  }

  private <T> T awaitCall(CompletableFuture<T> call) {
    Runnable canceller = () -> call.cancel(false);
    callCancellers.add(canceller);
    try {
      if (closed) {
        canceller.run();
      }
      return call.join();
    } finally {
      callCancellers.remove(canceller);
    }
  }

  @Override
  public void schedule(Duration delay, Runnable action) {
    Timer timer = new Timer(System.nanoTime() + delay.toNanos(), action);
    execute(() -> timers.add(timer));
  }

  /** Ends the thread, which closes every registered socket. */
  @Override
  public void close() {
    closed = true;
    selector.wakeup();
    callCancellers.forEach(Runnable::run);
  }

  /** Registers a socket. The caller attaches a {@link Runnable} that handles its readiness. */
  SelectionKey registerSocket(SelectableChannel socket) throws IOException {
    return socket.configureBlocking(false).register(selector, 0);
  }

  /** Returns an empty buffer for one read or write on the loop's thread. */
  ByteBuffer getTransferBuffer() {
    return transferBuffer.clear();
  }

  static void closeSocket(SelectableChannel socket) {
    try {
      socket.close();
    } catch (IOException e) {
      LOGGER.warn("cannot close a task socket", e);
    }
  }

  private void runLoop() {
    try (selector) {
      while (!closed) {
        while (!timers.isEmpty() && timers.element().dueNanos() - System.nanoTime() <= 0) {
          runAction(timers.remove().action());
        }
        for (Runnable action = actions.poll(); action != null; action = actions.poll()) {
          runAction(action);
        }
        serveReadySockets();
      }
      selector.keys().forEach(key -> closeSocket(key.channel()));
    } catch (IOException e) {
      throw new UncheckedIOException("the selector of the task sockets failed", e);
    }
  }

  private void serveReadySockets() throws IOException {
    if (burstLength >= MIN_BURST_LENGTH && System.nanoTime() - lastReadyNanos < POLL_NANOS) {
      selector.selectNow(this::serveSocket);
    } else {
      needsWakeup.set(true);
      if (actions.isEmpty()) {
        selector.select(this::serveSocket, getTimeoutMs());
      }
      needsWakeup.set(false);
    }
  }

  private void serveSocket(SelectionKey key) {
    needsWakeup.set(false);
    burstLength = System.nanoTime() - lastReadyNanos < POLL_NANOS ? burstLength + 1 : 0;
    runAction((Runnable) key.attachment());
    lastReadyNanos = System.nanoTime();
  }

  /** Returns the time until the next timer, rounded up, or 0 to wait indefinitely. */
  private long getTimeoutMs() {
    return timers.isEmpty()
        ? 0
        : Math.max(1, Math.ceilDiv(timers.element().dueNanos() - System.nanoTime(), 1_000_000));
  }

  private static void runAction(Runnable action) {
    try {
      action.run();
    } catch (RuntimeException e) {
      LOGGER.error("an action on the task socket thread failed", e);
    }
  }
}
