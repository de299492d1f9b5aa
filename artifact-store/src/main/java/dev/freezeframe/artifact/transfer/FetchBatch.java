package dev.freezeframe.artifact.transfer;

import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.Digest;
import java.util.Collection;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** The blobs that one request asks of one worker: one large blob, or many small ones. */
record FetchBatch(FetchSource source, List<Digest> digests) {
  /** From this size on, a transfer takes longer than the handshake that a redirect costs. */
  private static final long MIN_LARGE_BLOB_BYTES = 512 * 1024;

  private static final int MAX_BLOB_COUNT = 256;
  private static final long BYTES_PER_PERMIT = Digests.CHUNK_BYTES;
  private static final int MAX_PERMIT_COUNT = 8;

  static List<FetchBatch> createBatches(FetchSource source, List<Digest> digests) {
    Stream<List<Digest>> large = digests.stream().filter(FetchBatch::isLarge).map(List::of);
    Stream<List<Digest>> small =
        digests.stream()
            .filter(digest -> !isLarge(digest))
            .gather(Gatherers.windowFixed(MAX_BLOB_COUNT));
    return Stream.concat(large, small).map(batch -> new FetchBatch(source, batch)).toList();
  }

  /**
   * A batch of small blobs that keeps its stream's window full counts as several, to bound memory.
   */
  int getPermitCount() {
    return hasLargeBlob()
        ? 1
        : Math.clamp(sumSizes(digests) / BYTES_PER_PERMIT, 1, MAX_PERMIT_COUNT);
  }

  static long sumSizes(Collection<Digest> digests) {
    return digests.stream().mapToLong(Digest::getSizeBytes).sum();
  }

  boolean hasLargeBlob() {
    return isLarge(digests.getFirst());
  }

  static boolean isLarge(Digest digest) {
    return digest.getSizeBytes() >= MIN_LARGE_BLOB_BYTES;
  }
}
