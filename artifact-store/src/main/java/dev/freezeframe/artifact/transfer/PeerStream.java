package dev.freezeframe.artifact.transfer;

import com.google.protobuf.Parser;
import dev.freezeframe.files.BlobFrames;
import dev.freezeframe.files.ChunkHandler;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.transport.rpc.RpcErrorCode;
import dev.freezeframe.transport.rpc.RpcException;
import dev.freezeframe.transport.rpc.RpcStream;
import java.io.BufferedOutputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A stream to a worker with buffered output, which is cancelled when it stalls and the worker fails
 * a ping.
 */
final class PeerStream implements AutoCloseable {
  private static final Executor STALL_CHECK_EXECUTOR =
      CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS, Thread::startVirtualThread);

  private final RpcStream stream;
  private final WorkerAddress peer;
  private final PeerMonitor monitor;
  private final InputStream input;
  private final OutputStream output;
  private final AtomicBoolean progressed = new AtomicBoolean();
  private volatile boolean closed;

  private PeerStream(RpcStream stream, WorkerAddress peer, PeerMonitor monitor) {
    this.stream = stream;
    this.peer = peer;
    this.monitor = monitor;
    this.input =
        new FilterInputStream(stream.getInputStream()) {
          @Override
          public int read(byte[] buffer, int offset, int length) throws IOException {
            int count = in.read(buffer, offset, length);
            progressed.set(true);
            return count;
          }
        };
    this.output =
        new BufferedOutputStream(
            new ObservedOutputStream(stream.getOutputStream(), (_, _, _) -> progressed.set(true)));
  }

  static PeerStream start(RpcStream stream, WorkerAddress peer, PeerMonitor monitor) {
    PeerStream started = new PeerStream(stream, peer, monitor);
    STALL_CHECK_EXECUTOR.execute(started::checkProgress);
    return started;
  }

  /**
   * See {@link RpcStream#enableCompression}. Only workers call it, so no coordinator spends time on
   * zstd.
   */
  PeerStream enableCompression() {
    stream.enableCompression();
    return this;
  }

  InputStream getInput() {
    return input;
  }

  OutputStream getOutput() {
    return output;
  }

  <T> T readMessage(Parser<T> parser) throws IOException {
    try {
      return BlobFrames.readMessage(input, parser);
    } catch (RpcException e) {
      throw recordFailure(e);
    }
  }

  /** See {@link RpcStream#receiveChunks}. */
  void receiveChunks(long byteCount, ChunkHandler consumer) throws IOException {
    stream.receiveChunks(byteCount, consumer.andThen(_ -> progressed.set(true)));
  }

  /** See {@link RpcStream#sendChunks}. */
  void sendChunks(long byteCount, ChunkHandler producer) throws IOException {
    output.flush();
    stream.sendChunks(byteCount, producer.andThen(_ -> progressed.set(true)));
  }

  /** A peer that lets a stream time out although it answers pings probably has a stalled disk. */
  RpcException recordFailure(RpcException failure) {
    if (failure.getCode() == RpcErrorCode.TIMEOUT) {
      monitor.recordStall(peer);
    }
    return failure;
  }

  @Override
  public void close() {
    closed = true;
    stream.close();
  }

  private void checkProgress() {
    if (closed) {
      return;
    }
    try {
      if (!progressed.getAndSet(false)) {
        monitor.pingPeer(peer);
      }
    } catch (RpcException _) {
      if (!progressed.get()) {
        close();
      }
    }
    STALL_CHECK_EXECUTOR.execute(this::checkProgress);
  }
}
