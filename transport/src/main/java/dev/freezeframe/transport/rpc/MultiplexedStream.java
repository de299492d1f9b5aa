package dev.freezeframe.transport.rpc;

import dev.freezeframe.files.ChunkHandler;
import dev.freezeframe.protocol.RpcClose;
import dev.freezeframe.transport.FrameBuffer;
import java.io.EOFException;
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
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/** One end of a stream. A credit window bounds the bytes that wait for a slow reader. */
final class MultiplexedStream implements RpcStream {
  static final int WINDOW_BYTES = 2 << 20;
  static final int CREDIT_BYTES = WINDOW_BYTES / 2;

  private static final int MAX_CHUNK_BYTES = FrameBuffer.BULK_FRAME_BYTES - RpcFrame.HEADER_BYTES;

  /** {@link #sendChunks} queues this many chunks together, so that the event loop wakes once. */
  private static final int MAX_BATCH_CHUNK_COUNT = 4;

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

  /** A frame that is ready to be sent, and the bytes of the window that it takes. */
  private record OutgoingChunk(FrameBuffer frame, int length) {}

  private final StreamMultiplexer multiplexer;
  private final long id;
  private final WaitTimeout timeout;
  private final Lock lock;
  private final Condition stateChanged;
  private final InputStream input = new Input();
  private final OutputStream output = new Output();

  /** Used by the writing thread. */
  private volatile Optional<CompressionPolicy> compression = Optional.empty();

  // Guarded by lock.
  private final ReceiveQueue receiveQueue = new ReceiveQueue();
  private long totalConsumedBytes;
  private int awaitedBytes;
  private boolean readerHoldsChunk;
  private boolean inputDiscarded;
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
  public void receiveChunks(long byteCount, ChunkHandler consumer) throws IOException {
    for (long remainingBytes = byteCount; remainingBytes > 0; ) {
      FrameBuffer chunk = takeChunk(remainingBytes);
      ByteBuffer content = chunk.getContent();
      int length = (int) Math.min(remainingBytes, content.remaining());
      try {
        consumer.handleChunk(content.slice(content.position(), length));
      } finally {
        content.position(content.position() + length);
        returnChunk(chunk, length);
      }
      remainingBytes -= length;
    }
  }

  @Override
  public void sendChunks(long byteCount, ChunkHandler producer) throws IOException {
    Deque<OutgoingChunk> batch = new ArrayDeque<>();
    try {
      for (long remainingBytes = byteCount; remainingBytes > 0; ) {
        int chunkCount = awaitSendWindow((int) Math.min(remainingBytes, MAX_CHUNK_BYTES));
        while (batch.size() < chunkCount && remainingBytes > 0) {
          int length = (int) Math.min(remainingBytes, MAX_CHUNK_BYTES);
          batch.add(new OutgoingChunk(produceFrame(length, producer), length));
          remainingBytes -= length;
        }
        sendBatch(batch);
      }
    } finally {
      batch.forEach(chunk -> chunk.frame().releaseMemory());
    }
  }

  @Override
  public void enableCompression() {
    if (ChunkCompression.isAvailable()) {
      multiplexer.acceptCompression();
      compression = Optional.of(new CompressionPolicy(System::nanoTime));
    }
  }

  private FrameBuffer produceFrame(int length, ChunkHandler producer) throws IOException {
    FrameBuffer frame = FrameBuffer.acquireBulkFrame();
    try {
      ByteBuffer content = frame.getContent();
      content.put(RpcFrame.DATA).putLong(id).limit(RpcFrame.HEADER_BYTES + length);
      producer.handleChunk(content.slice());
      if (!isCompressing() || !compression.orElseThrow().shouldCompress(length)) {
        return frame;
      }
      long startNanos = System.nanoTime();
      Optional<byte[]> compressed = ChunkCompression.tryCompress(frame, id);
      compression
          .orElseThrow()
          .recordAttempt(compressed.isPresent(), System.nanoTime() - startNanos);
      compressed.ifPresent(_ -> frame.releaseMemory());
      return compressed.map(FrameBuffer::wrapArray).orElse(frame);
    } catch (IOException | RuntimeException e) {
      frame.releaseMemory();
      throw e;
    }
  }

  private boolean isCompressing() {
    return compression.isPresent() && multiplexer.doesPeerAcceptCompression();
  }

  @Override
  public void close() {
    lock.lock();
    try {
      // Input that is discarded must not look like input that has ended.
      inputEnded &= receiveQueue.getByteCount() == 0 && !readerHoldsChunk;
      inputDiscarded = true;
      receiveQueue.discardChunks();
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

  /** Takes ownership of {@code frame} unless it throws. */
  void receiveFrame(RpcFrame frame) throws IOException {
    lock.lock();
    try {
      if (isClosed()) {
        frame.buffer().releaseMemory();
      } else if (frame.type() == RpcFrame.DATA) {
        receiveData(frame.buffer());
      } else {
        switch (frame.type()) {
          case RpcFrame.END -> inputEnded = true;
          case RpcFrame.CREDIT -> sendWindowBytes += CREDIT_BYTES;
          case RpcFrame.CLOSE -> markClosed(RpcClose.parseFrom(frame.getPayload()));
          default -> throw new ProtocolException("unexpected RPC frame type " + frame.type());
        }
        frame.buffer().releaseMemory();
        stateChanged.signalAll();
      }
    } finally {
      lock.unlock();
    }
  }

  private void receiveData(FrameBuffer chunk) throws ProtocolException {
    int length = chunk.getContent().remaining();
    if (length == 0 || length > receiveWindowBytes) {
      throw new ProtocolException(
          "chunk has %d bytes, expected 1 to %d".formatted(length, receiveWindowBytes));
    }
    receiveWindowBytes -= length;
    receiveQueue.addChunk(chunk);
    if (receiveQueue.getByteCount() >= awaitedBytes) {
      stateChanged.signalAll();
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

  /**
   * Returns false at the end of the input. If no byte is queued, it waits for {@code minBytes} or
   * that end.
   */
  private boolean awaitInput(int minBytes) throws RpcException {
    if (receiveQueue.getByteCount() == 0) {
      awaitedBytes = minBytes;
      timeout.waitUntil(
          lock,
          stateChanged,
          () -> receiveQueue.getByteCount() >= minBytes || inputEnded || isClosed());
    }
    if (receiveQueue.getByteCount() == 0 && !inputEnded) {
      checkNotClosed();
    }
    return receiveQueue.getByteCount() > 0;
  }

  private int readChunk(byte[] destination, int offset, int length) throws RpcException {
    lock.lock();
    try {
      if (!awaitInput(1)) {
        return -1;
      }
      FrameBuffer chunk = receiveQueue.takeChunk();
      int byteCount = Math.min(length, chunk.getContent().remaining());
      chunk.getContent().get(destination, offset, byteCount);
      returnChunk(chunk, byteCount);
      return byteCount;
    } finally {
      lock.unlock();
    }
  }

  /** Lends the next chunk to the reader, which handles it without the lock. */
  private FrameBuffer takeChunk(long expectedBytes) throws IOException {
    lock.lock();
    try {
      // The reader wakes once per credit, but sooner at the start, which it may have to forward.
      long batchBytes = Math.min(expectedBytes, totalConsumedBytes);
      if (!awaitInput(Math.clamp(batchBytes, 1, CREDIT_BYTES - uncreditedBytes % CREDIT_BYTES))) {
        throw new EOFException("the stream ended before its last " + expectedBytes + " bytes");
      }
      readerHoldsChunk = true;
      return receiveQueue.takeChunk();
    } finally {
      lock.unlock();
    }
  }

  private void returnChunk(FrameBuffer chunk, int consumedBytes) {
    lock.lock();
    try {
      readerHoldsChunk = false;
      if (inputDiscarded) {
        chunk.releaseMemory();
      } else {
        receiveQueue.returnChunk(chunk);
        grantCredit(consumedBytes);
      }
    } finally {
      lock.unlock();
    }
  }

  private void grantCredit(int consumedBytes) {
    totalConsumedBytes += consumedBytes;
    uncreditedBytes += consumedBytes;
    while (uncreditedBytes >= CREDIT_BYTES && !isClosed()) {
      uncreditedBytes -= CREDIT_BYTES;
      sendCredit();
      // A reader that has run out of bytes may be limited by the window and the round trip.
      if (receiveQueue.getByteCount() < MAX_CHUNK_BYTES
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

  /** Waits, with the lock held, until {@code length} bytes may be sent. */
  private void awaitWritable(int length) throws RpcException {
    try {
      timeout.waitUntil(lock, stateChanged, () -> sendWindowBytes >= length || isClosed());
      multiplexer.waitUntilWritable(stateChanged, timeout, this::isClosed);
      checkNotClosed();
      if (outputEnded) {
        throw new RpcException(RpcErrorCode.FAILED_PRECONDITION, "write after end of stream");
      }
    } catch (RpcException e) {
      // Otherwise closing the output would present truncated data to the peer as complete.
      abort(e.getCode(), e.getMessage());
      throw e;
    }
  }

  private void writeChunk(byte[] source, int offset, int length) throws RpcException {
    lock.lock();
    try {
      awaitWritable(length);
      sendWindowBytes -= length;
      multiplexer.sendFrame(
          RpcFrame.encode(RpcFrame.DATA, id), ByteBuffer.wrap(source, offset, length));
    } finally {
      lock.unlock();
    }
  }

  /** Returns the chunk count of the next batch. A blocked stream thus holds no buffer. */
  private int awaitSendWindow(int firstChunkBytes) throws RpcException {
    lock.lock();
    try {
      awaitWritable(firstChunkBytes);
      return Math.clamp(sendWindowBytes / MAX_CHUNK_BYTES, 1, MAX_BATCH_CHUNK_COUNT);
    } finally {
      lock.unlock();
    }
  }

  private void sendBatch(Deque<OutgoingChunk> batch) throws RpcException {
    lock.lock();
    try {
      // Other streams may have filled the connection's queue since awaitSendWindow.
      awaitWritable(0);
      while (!batch.isEmpty()) {
        sendWindowBytes -= batch.getFirst().length();
        FrameBuffer frame = batch.removeFirst().frame();
        // A queue of small frames would hold far more memory than the connection's limit.
        if (frame.getContent().limit() < FrameBuffer.BULK_FRAME_BYTES / 4
            || !frame.getContent().isDirect()) {
          multiplexer.sendFrame(frame.moveToArray());
        } else {
          multiplexer.sendFrame(frame);
        }
      }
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
    public void write(byte[] source, int offset, int length) throws IOException {
      Objects.checkFromIndexSize(offset, length, source.length);
      if (length >= CompressionPolicy.MIN_CHUNK_BYTES && isCompressing()) {
        ByteBuffer bytes = ByteBuffer.wrap(source, offset, length);
        sendChunks(
            length,
            chunk -> {
              chunk.put(0, bytes, bytes.position(), chunk.remaining());
              bytes.position(bytes.position() + chunk.remaining());
            });
        return;
      }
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
