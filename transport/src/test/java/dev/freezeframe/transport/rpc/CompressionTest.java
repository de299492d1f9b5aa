package dev.freezeframe.transport.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.github.luben.zstd.Zstd;
import dev.freezeframe.files.Digests;
import dev.freezeframe.transport.FrameBuffer;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CompressionTest {
  private static final int CHUNK_BYTES = Digests.CHUNK_BYTES;
  private static final double COMPRESSOR_BYTES_PER_NANOSECOND = 0.4;
  private static final int RATIO = 4;

  private long nowNanos;
  private final CompressionPolicy policy = new CompressionPolicy(() -> nowNanos);

  @Test
  void aChunkOfZerosShrinksAndARandomOneDoesNot() throws Exception {
    assumeTrue(ChunkCompression.isAvailable(), "zstd is bundled only for x86-64");
    byte[] content = new byte[CHUNK_BYTES];
    byte[] compressed = ChunkCompression.tryCompress(createChunk(content), 7).orElseThrow();
    RpcFrame frame =
        ChunkCompression.decompress(RpcFrame.decode(FrameBuffer.wrapArray(compressed)));

    assertThat(compressed).hasSizeLessThan(100);
    assertThat(frame.streamId()).isEqualTo(7);
    assertThat(frame.getPayload()).isEqualTo(ByteBuffer.wrap(content));
    new Random(1).nextBytes(content);
    assertThat(ChunkCompression.tryCompress(createChunk(content), 7)).isEmpty();
  }

  @Test
  void refusesAFrameWhoseContentExceedsAChunk() {
    assumeTrue(ChunkCompression.isAvailable(), "zstd is bundled only for x86-64");
    byte[] frame =
        RpcFrame.encode(RpcFrame.COMPRESSED_DATA, 7, Zstd.compress(new byte[CHUNK_BYTES + 1]));

    assertThatThrownBy(
            () -> ChunkCompression.decompress(RpcFrame.decode(FrameBuffer.wrapArray(frame))))
        .isInstanceOf(ProtocolException.class);
  }

  @ParameterizedTest
  @CsvSource({
    "0.03, true, 1, 1",
    "0.17, true, 0.95, 1",
    "0.5, true, 0.95, 1",
    "2, true, 0, 0.05",
    "0.17, false, 0, 0.02"
  })
  void triesToCompressOnlyWhereThatPays(
      double linkBytesPerNanosecond, boolean shrinks, double minShare, double maxShare) {
    int chunkCount = 8000;
    int attemptCount = 0;
    for (int index = 0; index < chunkCount; index++) {
      boolean compresses = policy.shouldCompress(CHUNK_BYTES);
      long compressionNanos =
          compresses && shrinks ? (long) (CHUNK_BYTES / COMPRESSOR_BYTES_PER_NANOSECOND) : 0;
      if (compresses) {
        attemptCount++;
        policy.recordAttempt(shrinks, compressionNanos);
      }
      double sentBytes = (double) CHUNK_BYTES / (compresses && shrinks ? RATIO : 1);
      nowNanos += Math.max(compressionNanos, (long) (sentBytes / linkBytesPerNanosecond));
    }

    assertThat((double) attemptCount / chunkCount).isBetween(minShare, maxShare);
  }

  private static FrameBuffer createChunk(byte[] content) {
    FrameBuffer frame = FrameBuffer.acquireBulkFrame();
    frame.getContent().put(content).flip();
    return frame;
  }
}
