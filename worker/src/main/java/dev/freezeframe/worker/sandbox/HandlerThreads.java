package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.linux.AttachmentCounter;
import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.DescriptorKeeper;
import dev.freezeframe.worker.linux.DescriptorSockets;
import dev.freezeframe.worker.linux.ErrnoException;
import dev.freezeframe.worker.linux.SchedulingPolicy;
import dev.freezeframe.worker.linux.SeccompFilter;
import dev.freezeframe.worker.linux.SeccompListener;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs each {@link SystemCallHandler} on a thread of its own, so that a file system which does not
 * respond delays only the task that uses it.
 *
 * @param listeners is held by the watchdog. If a listener closed with the worker, its task's calls
 *     would fail with {@code ENOSYS} until the task is killed.
 */
record HandlerThreads(DescriptorKeeper listeners) {
  private static final Logger LOGGER = LoggerFactory.getLogger(HandlerThreads.class);
  private static final Executor THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("sandbox-calls").daemon().factory());

  /**
   * The filter that a handler needs, and the socket over which it expects the listener.
   *
   * @param listenerReceived completes once that has arrived, or every copy of {@code socket} is
   *     closed
   */
  record Connection(
      SeccompFilter filter,
      Descriptor socket,
      CompletableFuture<Boolean> listenerReceived,
      AttachmentCounter attachments)
      implements AutoCloseable {
    @Override
    public void close() {
      socket.close();
    }
  }

  Connection startHandler(SystemCallHandler handler) throws IOException {
    Descriptor.Pipe sockets = DescriptorSockets.createPair();
    var listenerReceived = new CompletableFuture<Boolean>();
    var attachments = new AttachmentCounter();
    try {
      THREADS.execute(() -> runHandler(handler, sockets.readEnd(), listenerReceived, attachments));
    } catch (OutOfMemoryError e) {
      // The JVM reports a limit on processes in this way.
      sockets.close();
      throw new IOException("cannot create a thread: " + e.getMessage(), e);
    }
    return new Connection(handler.getFilter(), sockets.writeEnd(), listenerReceived, attachments);
  }

  private void runHandler(
      SystemCallHandler handler,
      Descriptor socket,
      CompletableFuture<Boolean> listenerReceived,
      AttachmentCounter attachments) {
    // A handler preempts tasks, but no thread of a freeze. At the tasks' idle priority it could
    // starve inside Java code, and every safepoint of the JVM would wait for it.
    SchedulingPolicy.BATCH.tryApply(0);
    Optional<Descriptor> listener = Optional.empty();
    try (socket) {
      listener = DescriptorSockets.receiveDescriptor(socket);
      if (listener.isPresent()) {
        attachments.recordFilter(handler.getFilter());
        listeners.addDescriptor(listener.get());
      }
    } catch (ErrnoException e) {
      LOGGER.warn("Cannot take over the seccomp listener of a sandbox", e);
    } finally {
      listenerReceived.complete(listener.isPresent());
    }
    listener.ifPresent(descriptor -> handleCalls(handler, descriptor, attachments));
  }

  private void handleCalls(
      SystemCallHandler handler, Descriptor listener, AttachmentCounter attachments) {
    try {
      handler.handleCalls(new SeccompListener(listener, attachments));
    } finally {
      listeners.removeDescriptor(listener);
      listener.close();
    }
  }
}
