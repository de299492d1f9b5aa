package dev.freezeframe.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.ManualControlThread;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ProposalsTest {
  private final ManualControlThread thread = new ManualControlThread();
  private final List<List<String>> runsByBatch = new ArrayList<>();
  private final Proposals proposals =
      new Proposals(
          1,
          thread,
          batch ->
              runsByBatch.add(batch.getRecordsList().stream().map(LogRecord::getRun).toList()));

  @BeforeEach
  void deferRecord() {
    proposals.deferRecord(LogRecord.newBuilder().setRun("deferred"), () -> {});
    thread.advanceTime(Proposals.MAX_DEFERRAL.minusMillis(1));
    assertThat(runsByBatch).isEmpty();
  }

  @Test
  void nextRecordIsProposedAtOnceAfterTheDeferredOne() {
    proposals.propose(LogRecord.newBuilder().setRun("urgent"));
    thread.runDueActions();

    assertThat(runsByBatch).containsExactly(List.of("deferred", "urgent"));
  }

  @Test
  void flushProposesTheDeferredRecordAtOnce() {
    proposals.flushDeferred();
    thread.runDueActions();

    assertThat(runsByBatch).containsExactly(List.of("deferred"));
  }

  @Test
  void laterDeferredRecordDoesNotExtendTheDeferral() {
    proposals.deferRecord(LogRecord.newBuilder().setRun("later"), () -> {});
    thread.advanceTime(Proposals.MAX_DEFERRAL.dividedBy(2));

    assertThat(runsByBatch).containsExactly(List.of("deferred", "later"));
  }
}
