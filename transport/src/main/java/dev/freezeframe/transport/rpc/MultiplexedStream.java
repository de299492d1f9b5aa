package dev.freezeframe.transport.rpc;

import dev.freezeframe.protocol.RpcClose;
import dev.freezeframe.transport.BulkFrames;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/** One end of a stream. A credit window bounds the bytes that wait for a slow reader. */
final class MultiplexedStream implements RpcStream {
  static final int WINDOW_BYTES = 2 << 20;
  static final int CREDIT_BYTES = WINDOW_BYTES / 2;

  private static final int MAX_CHUNK_BYTES = BulkFrames.FRAME_BYTES - RpcFrame.HEADER_BYTES;

  /** {@link #finish} sends up to this many bytes even if the connection is not writable. */
  private static final int MAX_UNPACED_BYTES = 8 << 10;

  private static final RpcClose NORMAL_CLOSE =
      RpcClose.newBuilder()
          .setErrorCode(RpcErrorCode.CANCELLED.name())
          .setMessage("stream closed")
          .build();

  private static final int MAX_EXTRA_CREDITS = 2;

  /** What all streams of the process together may add to their receive windows. */
  private static final Semaphore EXTRA_CREDITS = new Semaphore(6);

  private final StreamMultiplexer multiplexer;
  private final long id;
  private final WaitTimeout timeout;
  private final Lock lock;
  private final Condition stateChanged;
  private final InputStream input = new Input();
  private final OutputStream output = new Output();

  // Guarded by lock.
  private final Deque<ByteBuffer> receivedChunks = new ArrayDeque<>();
  private int unreadBytes;
  private long sendWindowBytes = WINDOW_BYTES;
  private int receiveWindowBytes = WINDOW_BYTES;
  private int uncreditedBytes;
  private int extraCreditCount;
  private boolean inputEnded;
  private boolean outputEnded;
  private @Nullable RpcClose closeReason;

  MultiplexedStream(StreamMultiplexer multiplexer, long id, WaitTimeout timeout) {
    this.multiplexer = multiplexer;
    this.id = id;
    this.timeout = timeout;
    lock = multiplexer.getLock();
    stateChanged = lock.newCondition();
  }

  @Override
  public InputStream getInputStream() {
    return input;
  }

  @Override
  public OutputStream getOutputStream() {
    return output;
  }

  @Override
  public void close() {
    lock.lock();
    try {
      // Input that is discarded must not look like input that has ended.
      inputEnded &= receivedChunks.isEmpty();
      receivedChunks.clear();
      EXTRA_CREDITS.release(extraCreditCount);
      extraCreditCount = 0;
      abort(RpcErrorCode.CANCELLED, NORMAL_CLOSE.getMessage());
    } finally {
      lock.unlock();
    }
  }

  /**
   * Writes {@code lastBytes}, ends the output and closes the stream at the peer. The frames share a
   * TLS record, so each end wakes once.
   */
  void finish(byte[] lastBytes) throws IOException {
    lock.lock();
    try {
      List<byte[]> frames = new ArrayList<>();
      if (lastBytes.length > Math.min(MAX_UNPACED_BYTES, sendWindowBytes) || outputEnded) {
        output.write(lastBytes);
      } else if (lastBytes.length > 0) {
        frames.add(RpcFrame.encode(RpcFrame.DATA, id, lastBytes));
      }
      if (!isClosed()) {
        if (!outputEnded) {
          frames.add(RpcFrame.encode(RpcFrame.END, id));
        }
        frames.add(RpcFrame.encode(RpcFrame.CLOSE, id, NORMAL_CLOSE.toByteArray()));
        outputEnded = true;
        markClosed(NORMAL_CLOSE);
        multiplexer.sendFrames(frames);
      }
    } finally {
      lock.unlock();
    }
  }

  /** Fails, at both ends, each direction that has not ended. Received bytes stay readable. */
  void abort(RpcErrorCode code, String message) {
    lock.lock();
    try {
      if (closeReason == null) {
        RpcClose reason =
            RpcClose.newBuilder().setErrorCode(code.name()).setMessage(message).build();
        markClosed(reason);
        multiplexer.sendFrame(RpcFrame.encode(RpcFrame.CLOSE, id, reason.toByteArray()));
      }
    } finally {
      lock.unlock();
    }
  }

  void receiveFrame(RpcFrame frame) throws IOException {
    lock.lock();
    try {
      if (isClosed()) {
        return;
      }
      switch (frame.type()) {
        case RpcFrame.DATA -> receiveChunk(frame.payload());
        case RpcFrame.END -> inputEnded = true;
        case RpcFrame.CREDIT -> sendWindowBytes += CREDIT_BYTES;
        case RpcFrame.CLOSE -> markClosed(RpcClose.parseFrom(frame.payload()));
        default -> throw new ProtocolException("unexpected RPC frame type " + frame.type());
      }
      stateChanged.signalAll();
    } finally {
      lock.unlock();
    }
  }

  private void receiveChunk(ByteBuffer chunk) throws ProtocolException {
    if (!chunk.hasRemaining() || chunk.remaining() > receiveWindowBytes) {
      throw new ProtocolException(
          "chunk has %d bytes, expected 1 to %d".formatted(chunk.remaining(), receiveWindowBytes));
    }
    receiveWindowBytes -= chunk.remaining();
    unreadBytes += chunk.remaining();
    if (chunk.capacity() == BulkFrames.FRAME_BYTES || unreadBytes < MAX_CHUNK_BYTES) {
      receivedChunks.add(chunk);
    } else {
      appendToRecycledFrames(chunk);
    }
  }

  /** A backlog of arrays that cannot be recycled would be promoted to the old generation. */
  private void appendToRecycledFrames(ByteBuffer chunk) {
    while (chunk.hasRemaining()) {
      ByteBuffer last = receivedChunks.peekLast();
      if (last == null || last.limit() == last.capacity()) {
        last = ByteBuffer.wrap(BulkFrames.allocateFrame(BulkFrames.FRAME_BYTES), 0, 0);
        receivedChunks.add(last);
      }
      int byteCount = Math.min(chunk.remaining(), last.capacity() - last.limit());
      chunk.get(last.array(), last.limit(), byteCount);
      last.limit(last.limit() + byteCount);
    }
  }

  private void markClosed(RpcClose reason) {
    closeReason = reason;
    multiplexer.removeStream(id);
    stateChanged.signalAll();
  }

  private boolean isClosed() {
    return closeReason != null;
  }

  private void checkNotClosed() throws RpcException {
    if (closeReason != null) {
      throw new RpcException(
          RpcErrorCode.parseName(closeReason.getErrorCode()), closeReason.getMessage());
    }
  }

  private int readChunk(byte[] destination, int offset, int length) throws RpcException {
    lock.lock();
    try {
      timeout.waitUntil(
          lock, stateChanged, () -> !receivedChunks.isEmpty() || inputEnded || isClosed());
      ByteBuffer chunk = receivedChunks.peek();
      if (chunk == null) {
        if (!inputEnded) {
          checkNotClosed();
        }
        return -1;
      }
      int byteCount = Math.min(length, chunk.remaining());
      chunk.get(destination, offset, byteCount);
      if (!chunk.hasRemaining()) {
        BulkFrames.recycleFrame(receivedChunks.remove().array());
      }
      unreadBytes -= byteCount;
      grantCredit(byteCount);
      return byteCount;
    } finally {
      lock.unlock();
    }
  }

  private void grantCredit(int consumedBytes) {
    uncreditedBytes += consumedBytes;
    while (uncreditedBytes >= CREDIT_BYTES && !isClosed()) {
      uncreditedBytes -= CREDIT_BYTES;
      sendCredit();
      // A reader that has run out of bytes may be limited by the window and the round trip.
      if (receivedChunks.isEmpty()
          && extraCreditCount < MAX_EXTRA_CREDITS
          && EXTRA_CREDITS.tryAcquire()) {
        extraCreditCount++;
        sendCredit();
      }
    }
  }

  private void sendCredit() {
    receiveWindowBytes += CREDIT_BYTES;
    multiplexer.sendFrame(RpcFrame.encode(RpcFrame.CREDIT, id));
  }

  private void writeChunk(byte[] source, int offset, int length) throws RpcException {

    lock.lock();
    try {
      timeout.waitUntil(lock, stateChanged, () -> sendWindowBytes >= length || isClosed());
      multiplexer.waitUntilWritable(stateChanged, timeout, this::isClosed);
      checkNotClosed();
      if (outputEnded) {
        throw new RpcException(RpcErrorCode.FAILED_PRECONDITION, "write after end of stream");
      }
      sendWindowBytes -= length;
      multiplexer.sendFrame(
          RpcFrame.encode(RpcFrame.DATA, id), ByteBuffer.wrap(source, offset, length));
    } catch (RpcException e) {
      // Otherwise closing the output would present truncated data to the peer as complete.
      abort(e.getCode(), e.getMessage());
      throw e;
    } finally {
      lock.unlock();
    }
  }

  private void endOutput() {
    lock.lock();
    try {
      if (!outputEnded && !isClosed()) {
        outputEnded = true;
        multiplexer.sendFrame(RpcFrame.encode(RpcFrame.END, id));
      }
    } finally {
      lock.unlock();
    }
  }

  private final class Input extends InputStream {
    @Override
    public int read() throws RpcException {
      byte[] buffer = new byte[1];
      return readChunk(buffer, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(buffer[0]);
    }

    @Override
    public int read(byte[] destination, int offset, int length) throws RpcException {
      Objects.checkFromIndexSize(offset, length, destination.length);
      return length == 0 ? 0 : readChunk(destination, offset, length);
    }
  }

  private final class Output extends OutputStream {
    @Override
    public void write(int value) throws RpcException {
      writeChunk(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] source, int offset, int length) throws RpcException {
      Objects.checkFromIndexSize(offset, length, source.length);
      for (int remaining = length; remaining > 0; remaining -= MAX_CHUNK_BYTES) {
        writeChunk(source, offset + length - remaining, Math.min(remaining, MAX_CHUNK_BYTES));
      }
    }

    @Override
    public void close() {
      endOutput();
    }
  }
}
