package dev.freezeframe.task;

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

  private long lastCallNanos = System.nanoTime();

  WorkerConnection(Path socketPath, Safepoints safepoints) {
    try {
      socket = SocketChannel.open(UnixDomainSocketAddress.of(socketPath));
    } catch (IOException e) {
      throw new TaskException("cannot connect to the worker at " + socketPath + ": " + e, e);
    }
    try {
      call(Frames.encodeConnect(safepoints));
    } catch (TaskException e) {
      close();
      throw e;
    }
  }

  /** Sends a request and returns the reply, positioned at its type. */
  ByteBuffer call(ByteBuffer request) {
    ByteBuffer reply;
    try {
      while (request.hasRemaining()) {
        socket.write(request);
      }
      pollDuringBurst(replyStart.clear());
      readAtLeast(replyStart, Integer.BYTES);
      reply = ByteBuffer.allocate(replyStart.flip().getInt()).put(replyStart);
      readAtLeast(reply, reply.capacity());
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
    try {
      socket.close();
    } catch (IOException e) {
      throw new TaskException("cannot close the connection to the worker: " + e, e);
    }
  }

  private void pollDuringBurst(ByteBuffer target) throws IOException {
    long previousCallNanos = lastCallNanos;
    lastCallNanos = System.nanoTime();
    if (lastCallNanos - previousCallNanos < POLL_NANOS) {
      socket.configureBlocking(false);
      while (socket.read(target) == 0 && System.nanoTime() - lastCallNanos < POLL_NANOS) {
        Thread.onSpinWait();
      }
      socket.configureBlocking(true);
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
