package dev.freezeframe.transport.rpc;

import dev.freezeframe.transport.FrameBuffer;
import dev.freezeframe.transport.FrameConnection;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The open streams of one connection. They share its lock, and its bandwidth in FIFO order. */
final class StreamMultiplexer {
  static final int MAX_STREAM_COUNT = 4_096;
  private static final long NO_STREAM_ID = -1;

  private final FrameConnection connection;
  private final Lock lock = new ReentrantLock();
  private final Map<Long, MultiplexedStream> streams = new ConcurrentHashMap<>();
  private final SequencedSet<Condition> waitingWriters = new LinkedHashSet<>();
  private volatile @Nullable RpcException failure;
  private final AtomicBoolean acceptsCompression = new AtomicBoolean();
  private volatile boolean peerAcceptsCompression;

  StreamMultiplexer(FrameConnection connection) {
    this.connection = connection;
  }

  Lock getLock() {
    return lock;
  }

  int getStreamCount() {
    return streams.size();
  }

  MultiplexedStream addStream(long streamId, WaitTimeout timeout) {
    MultiplexedStream stream = new MultiplexedStream(this, streamId, timeout);
    streams.put(streamId, stream);
    // Read after the insertion, so that a concurrent failAllStreams cannot miss the stream.
    RpcException currentFailure = failure;
    if (currentFailure != null) {
      stream.abort(currentFailure.getCode(), currentFailure.getMessage());
    }
    return stream;
  }

  void removeStream(long streamId) {
    streams.remove(streamId);
  }

  /** Frames of a stream that this end has closed are dropped. */
  void dispatchFrame(RpcFrame frame) throws IOException {
    MultiplexedStream stream = streams.get(frame.streamId());
    if (frame.type() == RpcFrame.ACCEPT_COMPRESSION) {
      peerAcceptsCompression = true;
    }
    if (stream == null) {
      frame.buffer().releaseMemory();
    } else {
      stream.receiveFrame(
          frame.type() == RpcFrame.COMPRESSED_DATA ? ChunkCompression.decompress(frame) : frame);
    }
  }

  void acceptCompression() {
    if (!acceptsCompression.getAndSet(true)) {
      sendFrame(RpcFrame.encode(RpcFrame.ACCEPT_COMPRESSION, NO_STREAM_ID));
    }
  }

  boolean doesPeerAcceptCompression() {
    return peerAcceptsCompression;
  }

  /** A dropped frame needs no handling: the connection is closing, which fails every stream. */
  void sendFrame(byte[] frame) {
    connection.send(frame);
  }

  void sendFrames(List<byte[]> frames) {
    connection.sendAll(frames);
  }

  void sendFrame(byte[] header, ByteBuffer payload) {
    connection.send(header, payload);
  }

  void sendFrame(FrameBuffer frame) {
    connection.send(frame);
  }

  /** Waits, with the lock held, until the connection is writable and earlier writers are done. */
  void waitUntilWritable(Condition writer, WaitTimeout timeout, BooleanSupplier isCancelled)
      throws RpcException {
    waitingWriters.add(writer);
    try {
      timeout.waitUntil(
          lock,
          writer,
          () ->
              isCancelled.getAsBoolean()
                  || (waitingWriters.getFirst().equals(writer) && connection.isWritable()));
    } finally {
      waitingWriters.remove(writer);
      signalNextWriter();
    }
  }

  void signalNextWriter() {
    lock.lock();
    try {
      if (!waitingWriters.isEmpty()) {
        waitingWriters.getFirst().signalAll();
      }
    } finally {
      lock.unlock();
    }
  }

  void failAllStreams(IOException cause) {
    String message =
        "connection to " + connection.getPeer().nodeId() + " lost: " + cause.getMessage();
    failure = new RpcException(RpcErrorCode.UNAVAILABLE, message);
    streams.values().forEach(stream -> stream.abort(RpcErrorCode.UNAVAILABLE, message));
  }
}
