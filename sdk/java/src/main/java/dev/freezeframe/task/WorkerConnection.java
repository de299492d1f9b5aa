package dev.freezeframe.task;

import java.nio.channels.ClosedByInterruptException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.io.EOFException;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;

/** One connection to the worker, for one call at a time. */
final class WorkerConnection {
  private static final int INITIAL_READ_BYTES = 4096;

  /**
   * Waking a sleeping thread costs more than a whole call, so during a burst of calls the reply is
   * polled for this long. A call that starts within this time of the last one continues a burst.
   */
  private static final long POLL_NANOS =
      Runtime.getRuntime().availableProcessors() > 2 ? 100_000 : 0;

  private final SocketChannel socket;

  /** Receives the length of a reply and, with the same system call, all of a small one. */
  private final ByteBuffer replyStart = ByteBuffer.allocateDirect(INITIAL_READ_BYTES);

  /** Starts its thread at the first call that has to wait. */
  private final ExecutorService replyReader =
      Executors.newSingleThreadExecutor(WorkerConnection::createReaderThread);

  private long lastCallNanos = System.nanoTime();

  // Guarded by this.
  private boolean hasCall;
  private boolean isCloseRequested;

  WorkerConnection(Path socketPath, ByteBuffer connectRequest) {
    try {
      socket = SocketChannel.open(UnixDomainSocketAddress.of(socketPath));
    } catch (IOException e) {
      throw new TaskException("cannot connect to the worker at " + socketPath + ": " + e, e);
    }
    try {
      call(connectRequest);
    } catch (TaskException e) {
      close();
      throw e;
    }
  }

  /** Sends a request and returns the reply, positioned at its type. */
  ByteBuffer call(ByteBuffer request) {
    setHasCall(true);
    try {
      return executeCall(request);
    } finally {
      setHasCall(false);
    }
  }

  /** Cancels a call in progress, which still gets its reply if the worker has executed it. */
  synchronized void closeAfterCall() {
    isCloseRequested = true;
    if (!hasCall) {
      close();
      return;
    }
    try {
      // The worker completes a reply that is due, and then closes the connection.
      socket.shutdownOutput();
    } catch (IOException e) {
      close();
    }
  }

  private synchronized void setHasCall(boolean newHasCall) {
    hasCall = newHasCall;
    if (isCloseRequested) {
      close();
    }
  }

  private ByteBuffer executeCall(ByteBuffer request) {
    ByteBuffer reply;
    try {
      if (Thread.currentThread().isInterrupted()) {
        throw new ClosedByInterruptException();
      }
      // An interrupt closes a blocking socket, which would discard the reply of an executed call.
      socket.configureBlocking(false);
      socket.write(request);
      replyStart.clear();
      if (!request.hasRemaining()) {
        pollDuringBurst(replyStart);
      }
      socket.configureBlocking(true);
      reply = hasWholeReply() ? readReply() : awaitReply(request);
    } catch (IOException e) {
      close();
      throw new TaskException("the connection to the worker failed: " + e, e);
    }
    if (reply.flip().get(0) == Frames.ERROR) {
      throw new TaskException(Frames.decodeError(reply));
    }
    return reply;
  }

  boolean isOpen() {
    return socket.isOpen();
  }

  void close() {
    replyReader.shutdown();
    try {
      socket.close();
    } catch (IOException e) {
      throw new TaskException("cannot close the connection to the worker: " + e, e);
    }
  }

  private static Thread createReaderThread(Runnable action) {
    Thread thread = new Thread(action, "freezeframe-call");
    thread.setDaemon(true);
    return thread;
  }

  private boolean hasWholeReply() {
    return replyStart.position() >= Integer.BYTES
        && replyStart.position() == Integer.BYTES + replyStart.getInt(0);
  }

  private ByteBuffer completeCall(ByteBuffer request) throws IOException {
    while (request.hasRemaining()) {
      socket.write(request);
    }
    return readReply();
  }

  private ByteBuffer readReply() throws IOException {
    readAtLeast(replyStart, Integer.BYTES);
    ByteBuffer reply = ByteBuffer.allocate(replyStart.flip().getInt()).put(replyStart);
    readAtLeast(reply, reply.capacity());
    return reply;
  }

  /**
   * Writes the rest of {@code request} and reads the reply on another thread. An interrupt cancels
   * the call and stays set. If the worker has already executed the call, its reply is still
   * returned.
   */
  private ByteBuffer awaitReply(ByteBuffer request) throws IOException {
    boolean interrupted = false;
    try {
      Future<ByteBuffer> reply = replyReader.submit(() -> completeCall(request));
      while (true) {
        try {
          return reply.get();
        } catch (InterruptedException e) {
          interrupted = true;
          // The worker completes a reply that is due, and then closes the connection.
          socket.shutdownOutput();
        }
      }
    } catch (ExecutionException | RejectedExecutionException e) {
      if (interrupted) {
        throw new ClosedByInterruptException();
      }
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
    } finally {
      if (interrupted) {
        close();
        Thread.currentThread().interrupt();
      }
    }
  }

  private void pollDuringBurst(ByteBuffer target) throws IOException {
    long previousCallNanos = lastCallNanos;
    lastCallNanos = System.nanoTime();
    if (lastCallNanos - previousCallNanos < POLL_NANOS) {
      while (socket.read(target) == 0 && System.nanoTime() - lastCallNanos < POLL_NANOS) {
        Thread.onSpinWait();
      }
    }
  }

  private void readAtLeast(ByteBuffer target, int byteCount) throws IOException {
    while (target.position() < byteCount) {
      if (socket.read(target) < 0) {
        throw new EOFException("the worker closed it");
      }
    }
  }
}
