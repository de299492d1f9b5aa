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
import java.util.function.Function;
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
      SeccompFilter filter, Descriptor socket, CompletableFuture<Boolean> listenerReceived)
      implements AutoCloseable {
    @Override
    public void close() {
      socket.close();
    }
  }

  Connection startHandler(SystemCallHandler handler) throws IOException {
    return startHandler(
        handler, handler.getFilter(), new AttachmentCounter(), SeccompListener.Interceptor.NONE);
  }

  /** {@code filter} has the rules of both {@code handler} and {@code interceptor}. */
  Connection startHandler(
      SystemCallHandler handler,
      SeccompFilter filter,
      AttachmentCounter attachments,
      SeccompListener.Interceptor interceptor)
      throws IOException {
    Descriptor.Pipe sockets = DescriptorSockets.createPair();
    var listenerReceived = new CompletableFuture<Boolean>();
    Function<Descriptor, SeccompListener> factory =
        descriptor -> new SeccompListener(descriptor, attachments, interceptor);
    try {
      THREADS.execute(() -> runHandler(handler, sockets.readEnd(), listenerReceived, factory));
    } catch (OutOfMemoryError e) {
      // The JVM reports a limit on processes in this way.
      sockets.close();
      throw new IOException("cannot create a thread: " + e.getMessage(), e);
    }
    return new Connection(filter, sockets.writeEnd(), listenerReceived);
  }

  private void runHandler(
      SystemCallHandler handler,
      Descriptor socket,
      CompletableFuture<Boolean> listenerReceived,
      Function<Descriptor, SeccompListener> factory) {
    // A handler preempts tasks, but no thread of a freeze. At the tasks' idle priority it could
    // starve inside Java code, and every safepoint of the JVM would wait for it.
    SchedulingPolicy.BATCH.tryApply(0);
    Optional<Descriptor> listener = Optional.empty();
    try (socket) {
      listener = DescriptorSockets.receiveDescriptor(socket);
      if (listener.isPresent()) {
        listeners.addDescriptor(listener.get());
      }
    } catch (ErrnoException e) {
      LOGGER.warn("Cannot take over the seccomp listener of a sandbox", e);
    } finally {
      listenerReceived.complete(listener.isPresent());
    }
    listener.ifPresent(descriptor -> handleCalls(handler, descriptor, factory.apply(descriptor)));
  }

  private void handleCalls(
      SystemCallHandler handler, Descriptor descriptor, SeccompListener listener) {
    try {
      handler.handleCalls(listener);
    } finally {
      listeners.removeDescriptor(descriptor);
      descriptor.close();
    }
  }
}
