package dev.freezeframe.transport.rpc;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.protocol.RpcOpen;
import dev.freezeframe.transport.FrameBuffer;
import dev.freezeframe.transport.FrameConnection;
import dev.freezeframe.transport.FrameHandler;
import dev.freezeframe.transport.NodeAddress;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** The calling end of one connection. */
final class ClientSession implements FrameHandler {
  private final SessionOwner owner;
  private final NodeAddress address;
  private final Lock lock = new ReentrantLock();
  private final Condition connectFinished = lock.newCondition();

  // Written with the lock held.
  private volatile @Nullable StreamMultiplexer multiplexer;
  private @Nullable IOException closeCause;
  private long lastStreamId;
  private boolean usedSinceIdleCheck;
  private boolean expired;
  private @Nullable FrameConnection openConnection;
  private volatile long lastUseNanos = System.nanoTime();

  ClientSession(SessionOwner owner, NodeAddress address) {
    this.owner = owner;
    this.address = address;
  }

  /** Waits for the connection and opens a stream. Returns empty if the session has expired. */
  Optional<RpcStream> openStream(RpcOpen open, WaitTimeout timeout) throws RpcException {
    byte[] payload = open.toByteArray();
    if (payload.length > FrameConnection.MAX_FRAME_BYTES - RpcFrame.HEADER_BYTES) {
      throw new RpcException(
          RpcErrorCode.INVALID_ARGUMENT,
          "%s request of %d bytes exceeds the limit of %d bytes"
              .formatted(open.getMethod(), payload.length, FrameConnection.MAX_FRAME_BYTES));
    }
    lock.lock();
    try {
      timeout.waitUntil(lock, connectFinished, () -> multiplexer != null || closeCause != null);
      if (expired) {
        return Optional.empty();
      }
      if (closeCause != null) {
        throw new RpcException(
            RpcErrorCode.UNAVAILABLE,
            "cannot reach " + address + ": " + closeCause.getMessage(),
            closeCause);
      }
      usedSinceIdleCheck = true;
      lastUseNanos = System.nanoTime();
      StreamMultiplexer streams = requireNonNull(multiplexer);
      RpcStream stream = streams.addStream(++lastStreamId, timeout);
      streams.sendFrame(RpcFrame.encode(RpcFrame.OPEN, lastStreamId, payload));
      return Optional.of(stream);
    } finally {
      lock.unlock();
    }
  }

  @Override
  public void onOpen(FrameConnection connection) {
    lock.lock();
    try {
      // Otherwise a slow connection would be the first to be closed, before its first stream.
      lastUseNanos = System.nanoTime();
      openConnection = connection;
      multiplexer = new StreamMultiplexer(connection);
      connectFinished.signalAll();
    } finally {
      lock.unlock();
    }
    owner.scheduleIdleCheck(this::closeIfIdle);
  }

  @Override
  public void onFrame(FrameConnection connection, byte[] frame) throws IOException {
    onBulkFrame(connection, FrameBuffer.wrapArray(frame));
  }

  @Override
  public void onBulkFrame(FrameConnection connection, FrameBuffer frame) throws IOException {
    requireNonNull(multiplexer).dispatchFrame(RpcFrame.decode(frame));
  }

  @Override
  public void onWritable(FrameConnection connection) {
    requireNonNull(multiplexer).signalNextWriter();
  }

  @Override
  public void onClosed(FrameConnection connection, IOException cause) {
    owner.removeSession(this);
    lock.lock();
    try {
      closeCause = cause;
      connectFinished.signalAll();
    } finally {
      lock.unlock();
    }
    if (multiplexer != null) {
      multiplexer.failAllStreams(cause);
    }
  }

  NodeAddress getAddress() {
    return address;
  }

  long getLastUseNanos() {
    return lastUseNanos;
  }

  /** Closes the connection unless it has a stream, and returns whether it did. */
  boolean closeIfUnused() {
    lock.lock();
    try {
      if (openConnection == null || requireNonNull(multiplexer).getStreamCount() > 0) {
        return false;
      }
      expired = true;
      owner.removeSession(this);
      openConnection.close();
      return true;
    } finally {
      lock.unlock();
    }
  }

  private void closeIfIdle() {
    lock.lock();
    try {
      if (usedSinceIdleCheck || !closeIfUnused()) {
        usedSinceIdleCheck = false;
        owner.scheduleIdleCheck(this::closeIfIdle);
      }
    } finally {
      lock.unlock();
    }
  }
}
