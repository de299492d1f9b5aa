package dev.freezeframe.coordinator.control;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.coordinator.state.Proposals;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.protocol.LogRecord;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Proposes the records of all submissions in order of arrival, with a bound on the uncommitted
 * bytes. A pause waits behind those, however many plans are being submitted.
 */
final class ChunkWindow {
  /** Overlaps transfer, fsync and parsing. */
  static final int MAX_UNCOMMITTED_CHUNKS = 4;

  private static final int MAX_UNCOMMITTED_BYTES =
      MAX_UNCOMMITTED_CHUNKS * Proposals.TARGET_BATCH_BYTES;

  private record Chunk(LogRecord record, CompletableFuture<Long> result) {}

  private final Proposals proposals;
  private final Queue<Chunk> waitingChunks = new ArrayDeque<>();
  private long uncommittedBytes;

  ChunkWindow(Proposals proposals) {
    this.proposals = proposals;
  }

  /** Like {@link Proposals#commitRecord}. */
  CompletableFuture<Long> commitRecord(LogRecord record) {
    Chunk chunk = new Chunk(record, new CompletableFuture<>());
    waitingChunks.add(chunk);
    proposeChunks();
    return chunk.result();
  }

  /** Fails the records that have not been proposed. */
  void abandonAll() {
    while (!waitingChunks.isEmpty()) {
      waitingChunks.remove().result().completeExceptionally(RefusalException.createNotLeader());
    }
  }

  private void proposeChunks() {
    while (!waitingChunks.isEmpty() && uncommittedBytes < MAX_UNCOMMITTED_BYTES) {
      Chunk chunk = waitingChunks.remove();
      uncommittedBytes += chunk.record().getSerializedSize();
      var _ =
          proposals
              .commitRecord(chunk.record())
              .whenComplete((result, failure) -> finishChunk(chunk, result, failure));
    }
  }

  private void finishChunk(Chunk chunk, @Nullable Long result, @Nullable Throwable failure) {
    uncommittedBytes -= chunk.record().getSerializedSize();
    if (failure == null) {
      chunk.result().complete(requireNonNull(result));
    } else {
      chunk.result().completeExceptionally(failure);
    }
    proposeChunks();
  }
}
