package dev.freezeframe.coordinator.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.coordinator.state.Proposals;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.ManualControlThread;
import dev.freezeframe.protocol.RecordBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ChunkWindowTest {
  private static final LogRecord CHUNK =
      LogRecord.newBuilder().setRun("x".repeat(Proposals.TARGET_BATCH_BYTES)).build();

  private final List<RecordBatch> log = new ArrayList<>();
  private final Proposals proposals =
      new Proposals(1, new ManualControlThread(), batch -> log.add(batch.build()));
  private final ChunkWindow window = new ChunkWindow(proposals);
  private final List<CompletableFuture<Long>> results =
      Stream.generate(() -> window.commitRecord(CHUNK)).limit(10).toList();

  @Test
  void eachCommitAdmitsOneMoreChunk() {
    assertThat(log).hasSize(ChunkWindow.MAX_UNCOMMITTED_CHUNKS);

    proposals.takeResults(log.getFirst()).getFirst().complete(7L);

    assertThat(results.getFirst()).isCompletedWithValue(7L);
    assertThat(log).hasSize(ChunkWindow.MAX_UNCOMMITTED_CHUNKS + 1);
  }

  @Test
  void endOfTheTermFailsEveryChunk() {
    window.abandonAll();
    proposals.abandonAll();

    assertThat(results).allMatch(CompletableFuture::isCompletedExceptionally);
  }
}
