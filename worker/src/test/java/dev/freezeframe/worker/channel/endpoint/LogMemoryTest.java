package dev.freezeframe.worker.channel.endpoint;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.Identifiers;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LogMemoryTest {
  private final PagePool pool = new PagePool();

  @Test
  void buffersThatSharePagesBehaveLikeSeparateQueues() {
    SplittableRandom random = new SplittableRandom(1);
    List<PagedBuffer> buffers = List.of(new PagedBuffer(pool), new PagedBuffer(pool));
    ByteString[] expected = {ByteString.EMPTY, ByteString.EMPTY};
    for (int step = 0; step < 5_000; step++) {
      int index = random.nextInt(buffers.size());
      PagedBuffer buffer = buffers.get(index);
      byte[] bytes = new byte[random.nextInt(3 * PagePool.PAGE_BYTES)];
      random.nextBytes(bytes);
      buffer.appendBytes(ByteBuffer.wrap(bytes));
      int removedBytes = Math.min(buffer.getSizeBytes(), random.nextInt(4 * PagePool.PAGE_BYTES));
      buffer.removePrefix(removedBytes);
      expected[index] = expected[index].concat(ByteString.copyFrom(bytes)).substring(removedBytes);

      int offset = random.nextInt(expected[index].size() + 1);
      assertThat(buffer.copyBytes(offset, buffer.getSizeBytes() - offset).toByteArray())
          .isEqualTo(expected[index].substring(offset).toByteArray());
    }
  }

  @Test
  void pagesOfASpilledTailAreReusedWithoutChangingEarlierCopies() {
    byte[] page = pool.acquirePage();
    pool.releasePage(page);
    ChannelLog log = new ChannelLog(pool);
    int recordBytes = log.appendMessage(new Epoch(1), ByteString.copyFromUtf8("first"));
    ByteString tail = log.copyTail();

    log.markSpilled(recordBytes);
    log.appendMessage(new Epoch(1), ByteString.copyFromUtf8("second"));
    log.releaseResources();

    assertThat(tail.toStringUtf8()).endsWith("first");
    assertThat(pool.acquirePage()).isSameAs(page);
  }

  @Test
  void tailsOfAHundredSendersOnOneWorkerStayBounded() {
    int senderCount = 100;
    int messageCount = 120;
    int recordBytes = 1_000;
    FakeCluster cluster = new FakeCluster();
    WorkerContext context = cluster.createContext();
    List<Outbox> outboxes = new ArrayList<>();
    for (int task = 1; task <= senderCount; task++) {
      AttemptId attempt = Identifiers.createAttemptId("r-1", task, 1);
      var recorder = new HistoryRecorder(context, attempt);
      outboxes.add(new Outbox(context, attempt, recorder, () -> {}, () -> {}));
      outboxes.getLast().addChannel(0, "receiver");
    }
    ByteString payload = ByteString.copyFrom(new byte[recordBytes - LogFormat.RECORD_HEADER_BYTES]);

    for (int index = 0; index < messageCount; index++) {
      outboxes.forEach(
          outbox ->
              outbox.sendMessages(new Request.Send("receiver", List.of(payload)), new Epoch(1)));
      cluster.runPendingEvents();
    }

    assertThat(
            outboxes.stream()
                .flatMap(outbox -> outbox.getUnspilledChunks().stream())
                .mapToInt(chunk -> chunk.records().size())
                .sum())
        .isLessThan(2 << 20);
  }
}
