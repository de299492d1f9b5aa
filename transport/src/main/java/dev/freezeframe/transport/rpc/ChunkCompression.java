package dev.freezeframe.transport.rpc;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import dev.freezeframe.files.Digests;
import dev.freezeframe.transport.FrameBuffer;
import java.net.ProtocolException;
import java.nio.BufferOverflowException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Converts between {@link RpcFrame#DATA} and {@link RpcFrame#COMPRESSED_DATA}, with zstd.
 * Thread-safe.
 */
final class ChunkCompression {
  private static final Logger LOGGER = LoggerFactory.getLogger(ChunkCompression.class);

  private static final int LEVEL = 1;

  /** A larger chunk is compressed only if this much of its middle shrinks. */
  private static final int SAMPLE_BYTES = 8 << 10;

  /** The share of a chunk that may remain. Less of a gain is not worth the receiver's time. */
  private static final double MAX_RATIO = 0.85;

  // Each has native memory. A context is held without blocking, so there is one for each carrier
  // thread.
  private static final Queue<ZstdCompressCtx> COMPRESSORS = new ConcurrentLinkedQueue<>();
  private static final Queue<ZstdDecompressCtx> DECOMPRESSORS = new ConcurrentLinkedQueue<>();

  /** Loads the library at the first use. */
  private static final class Library {
    static final boolean IS_LOADED = tryLoadLibrary();
  }

  private ChunkCompression() {}

  /** The library is extracted to the temporary directory, which may forbid its execution. */
  static boolean isAvailable() {
    return Library.IS_LOADED;
  }

  /** Returns the compressed form of the bulk {@code frame}, unless that saves too little. */
  static Optional<byte[]> tryCompress(FrameBuffer frame, long streamId) {
    ByteBuffer chunk = frame.getContent().slice();
    ZstdCompressCtx pooled = COMPRESSORS.poll();
    ZstdCompressCtx context = pooled != null ? pooled : new ZstdCompressCtx().setLevel(LEVEL);
    FrameBuffer target = FrameBuffer.acquireBulkFrame();
    try {
      if (chunk.limit() > 2 * SAMPLE_BYTES
          && !tryShrink(context, chunk.slice(chunk.limit() / 2, SAMPLE_BYTES), target)) {
        return Optional.empty();
      }
      target.getContent().clear().put(RpcFrame.COMPRESSED_DATA).putLong(streamId);
      if (!tryShrink(context, chunk, target)) {
        return Optional.empty();
      }
      target.getContent().flip();
      return Optional.of(target.moveToArray());
    } finally {
      target.releaseMemory();
      COMPRESSORS.add(context);
    }
  }

  /** Returns the {@link RpcFrame#DATA} frame that {@code frame} stands for, and releases that. */
  static RpcFrame decompress(RpcFrame frame) throws ProtocolException {
    if (!isAvailable()) {
      throw new ProtocolException(
          "a compressed frame arrived although this node has not accepted any");
    }
    ZstdDecompressCtx pooled = DECOMPRESSORS.poll();
    ZstdDecompressCtx context = pooled != null ? pooled : new ZstdDecompressCtx();
    FrameBuffer source = FrameBuffer.acquireBulkFrame();
    FrameBuffer target = FrameBuffer.acquireBulkFrame();
    try {
      context.decompress(
          target.getContent().limit(Digests.CHUNK_BYTES),
          source.getContent().put(frame.getPayload()).flip());
      // A queue of small chunks would hold far more memory than its window.
      boolean isSmall = target.getContent().flip().limit() < Digests.CHUNK_BYTES;
      return new RpcFrame(
          RpcFrame.DATA,
          frame.streamId(),
          isSmall ? FrameBuffer.wrapArray(target.moveToArray()) : target);
    } catch (ZstdException | BufferOverflowException e) {
      target.releaseMemory();
      throw new ProtocolException("a compressed frame is invalid: " + e.getMessage());
    } finally {
      source.releaseMemory();
      frame.buffer().releaseMemory();
      DECOMPRESSORS.add(context);
    }
  }

  /** Appends the compressed {@code source} to {@code target} if it is small enough. */
  private static boolean tryShrink(ZstdCompressCtx context, ByteBuffer source, FrameBuffer target) {
    int maxBytes = (int) (source.remaining() * MAX_RATIO);
    try {
      return context.compress(target.getContent(), source) <= maxBytes;
    } catch (ZstdException _) {
      // The result is larger than a frame.
      return false;
    }
  }

  private static boolean tryLoadLibrary() {
    try {
      Native.load();
      return true;
    } catch (LinkageError e) {
      LOGGER.warn(
          "Transfers are not compressed, because zstd cannot be loaded: {}", e.getMessage());
      return false;
    }
  }
}
