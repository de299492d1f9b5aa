package dev.freezeframe.coordinator.state;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.CoalescedAction;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.RecordBatch;
import dev.freezeframe.protocol.RecordPart;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Gathers one term's records into log entries, and tells each proposer the outcome. */
public final class Proposals {
  /** Bounds how long a pause can wait behind one entry. */
  public static final int TARGET_BATCH_BYTES = 256 * 1024;

  public static final int MAX_UNSPLIT_RECORD_BYTES = 2 * TARGET_BATCH_BYTES;

  /** How long a deferred record waits for another record's commit. */
  public static final Duration MAX_DEFERRAL = Duration.ofMillis(150);

  private record Batch(long proposedNanos, List<CompletableFuture<Long>> results) {}

  private final long term;
  private final ControlThread thread;
  private final Consumer<RecordBatch.Builder> log;
  private final CoalescedAction flush;
  private final CoalescedAction urgentFlush;
  private final CoalescedAction deferredFlush;
  private final Deque<Batch> inFlight = new ArrayDeque<>();
  private final List<LogRecord> records = new ArrayList<>();
  private final List<CompletableFuture<Long>> results = new ArrayList<>();
  private int batchBytes;
  private long proposedSequence;
  private Duration commitLatency = Duration.ZERO;

  public Proposals(long term, ControlThread thread, Consumer<RecordBatch.Builder> log) {
    this.term = term;
    this.thread = thread;
    this.log = log;
    this.flush = new CoalescedAction(thread, this::proposeBatch);
    this.urgentFlush = new CoalescedAction(thread::executeUrgently, this::proposeBatch);
    this.deferredFlush = new CoalescedAction(thread, MAX_DEFERRAL, this::proposeBatch);
  }

  /** Proposes a record whose refusal needs no handling. */
  public void propose(LogRecord.Builder record) {
    addRecord(record.build(), new CompletableFuture<>(), flush);
  }

  /** Proposes a record and runs {@code onApplied} once it has been applied or refused. */
  public void propose(LogRecord.Builder record, Runnable onApplied) {
    addRecord(record.build(), createResult(onApplied), flush);
  }

  /**
   * Like {@link #propose(LogRecord.Builder, Runnable)}, but the record waits for the next record
   * that is not deferred, for {@link #flushDeferred} or for {@link #MAX_DEFERRAL}. It keeps its
   * position in the log.
   */
  public void deferRecord(LogRecord.Builder record, Runnable onApplied) {
    addRecord(record.build(), createResult(onApplied), deferredFlush);
  }

  public void flushDeferred() {
    if (!records.isEmpty()) {
      flush.request();
    }
  }

  private CompletableFuture<Long> createResult(Runnable onApplied) {
    CompletableFuture<Long> result = new CompletableFuture<>();
    // Going through the thread keeps an exception in onApplied from vanishing into the future.
    var _ = result.whenComplete((_, _) -> thread.execute(onApplied));
    return result;
  }

  /** Proposes a record and returns the result of applying it. */
  public CompletableFuture<Long> commitRecord(LogRecord record) {
    CompletableFuture<Long> result = new CompletableFuture<>();
    addRecord(record, result, flush);
    return result;
  }

  /** Splits a large record, since the log's connections bound their entries only by count. */
  private void addRecord(
      LogRecord record, CompletableFuture<Long> result, CoalescedAction batchFlush) {
    if (record.getSerializedSize() <= MAX_UNSPLIT_RECORD_BYTES) {
      addToBatch(record, result, batchFlush);
      return;
    }
    ByteString data = record.toByteString();
    for (int start = 0; start < data.size(); start += TARGET_BATCH_BYTES) {
      int end = Math.min(start + TARGET_BATCH_BYTES, data.size());
      RecordPart.Builder part =
          RecordPart.newBuilder().setData(data.substring(start, end)).setIsLast(end == data.size());
      addToBatch(
          LogRecord.newBuilder().setRecordPart(part).build(),
          part.getIsLast() ? result : new CompletableFuture<>(),
          batchFlush);
    }
  }

  private void addToBatch(
      LogRecord record, CompletableFuture<Long> result, CoalescedAction batchFlush) {
    records.add(record);
    results.add(result);
    batchBytes += record.getSerializedSize();
    if (batchBytes >= TARGET_BATCH_BYTES) {
      proposeBatch();
    } else {
      (isAwaitedByDebugger(record) ? urgentFlush : batchFlush).request();
    }
  }

  private static boolean isAwaitedByDebugger(LogRecord record) {
    return switch (record.getKindCase()) {
      case EPOCH_COMMAND, BREAKPOINT_HIT, FREEZE_COMPLETED_EPOCH, STEP_ENDED_EPOCH -> true;
      default -> false;
    };
  }

  private void proposeBatch() {
    if (records.isEmpty()) {
      return;
    }
    inFlight.add(new Batch(thread.getNanoTime(), List.copyOf(results)));
    RecordBatch.Builder batch =
        RecordBatch.newBuilder()
            .setFormatVersion(StateSnapshot.FORMAT_VERSION)
            .setTerm(term)
            .setSequence(++proposedSequence)
            .addAllRecords(records);
    records.clear();
    results.clear();
    batchBytes = 0;
    log.accept(batch);
  }

  /** Returns the futures of a committed batch of this term, one for each record. */
  public List<CompletableFuture<Long>> takeResults(RecordBatch committed) {
    long expectedSequence = proposedSequence - inFlight.size() + 1;
    if (committed.getTerm() != term || committed.getSequence() != expectedSequence) {
      throw new IllegalStateException(
          "batch %d of term %d was committed instead of batch %d of term %d"
              .formatted(committed.getSequence(), committed.getTerm(), expectedSequence, term));
    }
    Batch batch = inFlight.remove();
    commitLatency = Duration.ofNanos(thread.getNanoTime() - batch.proposedNanos());
    return batch.results();
  }

  /** Returns whether every batch that was proposed before {@code nanos} is committed. */
  public boolean isCommittedThrough(long nanos) {
    return inFlight.isEmpty() || inFlight.element().proposedNanos() - nanos >= 0;
  }

  /** Returns how long the batch that is being applied took to commit. */
  public Duration getCommitLatency() {
    return commitLatency;
  }

  /** Fails every proposal whose outcome this term will not see. */
  public void abandonAll() {
    inFlight.forEach(batch -> results.addAll(batch.results()));
    List.copyOf(results)
        .forEach(result -> result.completeExceptionally(RefusalException.createNotLeader()));
  }
}
