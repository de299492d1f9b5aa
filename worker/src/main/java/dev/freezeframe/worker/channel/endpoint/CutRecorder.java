package dev.freezeframe.worker.channel.endpoint;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.protocol.Acknowledgement;
import dev.freezeframe.protocol.CutPart;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.PartCopy;
import dev.freezeframe.worker.attempt.CopyBudget;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One attempt's part of the current cut, and where its second copy is. Thread-safe.
 *
 * <p>The acknowledgement takes the counters to the leader, with the variables and the newest
 * messages if they are small. A peer gets all messages as they are sent, and the part after the
 * freeze. The acknowledgement says whether anything is in neither place, and is repeated when that
 * changes.
 */
public final class CutRecorder {
  /**
   * A part that the leader has needs a peer only in case both its worker and the leader fail, so
   * the brief freezes of a series of steps do without.
   */
  private static final Duration THIRD_COPY_DELAY = Duration.ofSeconds(1);

  /** The part of one epoch. Epochs between which the gate has stayed closed share a snapshot. */
  public record RecordedPart(Epoch epoch, PartSnapshot snapshot) {}

  private static final class Cut {
    final RecordedPart part;
    final List<Integer> consumedSenders;
    final long recordedNanos;
    boolean isPartOnLeader = true;
    boolean isPartOnPeer;
    boolean isReportedPending;

    Cut(RecordedPart part, List<Integer> consumedSenders, long recordedNanos) {
      this.part = part;
      this.consumedSenders = consumedSenders;
      this.recordedNanos = recordedNanos;
    }
  }

  private final WorkerContext context;
  private final Inbox inbox;
  private final Outbox outbox;
  private final LogCopies logCopies;
  private final Runnable onCopyChanged;
  private @Nullable Cut cut;

  /** The latest upload has failed, so the peer's copies may no longer exist. */
  private boolean isPeerSilent;

  CutRecorder(WorkerContext context, Inbox inbox, Outbox outbox, Runnable onCopyChanged) {
    this.context = context;
    this.inbox = inbox;
    this.outbox = outbox;
    this.logCopies = outbox.getCopies();
    this.onCopyChanged = onCopyChanged;
  }

  void recordCut(Epoch epoch, CutPart.Stage stage, Supplier<PartSnapshot> snapshots) {
    Cut previous = cut;
    if (previous != null && previous.part.epoch().equals(epoch)) {
      return;
    }
    PartSnapshot snapshot =
        previous != null && previous.part.snapshot().getPartWithoutVariables().getStage() == stage
            ? previous.part.snapshot()
            : snapshots.get();
    cut =
        new Cut(
            new RecordedPart(epoch, snapshot), inbox.getConsumedSenders(), context.getNanoTime());
  }

  void clearCut() {
    cut = null;
  }

  void describeCut(Acknowledgement.Builder acknowledgement, CopyBudget budget) {
    Cut current = requireNonNull(cut);
    PartSnapshot snapshot = current.part.snapshot();
    current.isPartOnLeader = budget.tryChargeVariables(snapshot.getVariableBytes());
    PartCopy.Builder copy =
        PartCopy.newBuilder()
            .setPart(
                current.isPartOnLeader ? snapshot.buildPart() : snapshot.getPartWithoutVariables())
            .setOmitsVariables(!current.isPartOnLeader);
    boolean hasAllMessages = logCopies.addTails(copy, budget);
    current.isReportedPending =
        !hasAllMessages
            || !(current.isPartOnLeader || current.isPartOnPeer)
            || dependsOnSilentPeer(current);
    acknowledgement
        .addAllConsumedSenders(current.consumedSenders)
        .setPartCopy(copy.build().toByteString())
        .setCopyPending(current.isReportedPending);
  }

  /** Returns the part that has been recorded since the gate was last open. */
  public Optional<RecordedPart> findRecordedPart() {
    synchronized (context) {
      return Optional.ofNullable(cut).map(current -> current.part);
    }
  }

  /** Returns the part if a peer should have it by now. One without state never needs a copy. */
  public Optional<RecordedPart> findPartToCopy() {
    synchronized (context) {
      return Optional.ofNullable(cut)
          .filter(
              current ->
                  inbox.hasChannels()
                      || outbox.hasChannels()
                      || current.part.snapshot().getVariableBytes() > 0)
          .filter(
              current ->
                  !current.isPartOnLeader
                      || current.isPartOnPeer
                      || context.getNanoTime() - current.recordedNanos
                          >= THIRD_COPY_DELAY.toNanos())
          .map(current -> current.part);
    }
  }

  public void markPartCopied(RecordedPart part) {
    synchronized (context) {
      if (cut != null && cut.part.equals(part)) {
        cut.isPartOnPeer = true;
        reportIfCopied();
      }
    }
  }

  public void forgetPartCopy() {
    synchronized (context) {
      if (cut != null && cut.isPartOnPeer) {
        cut.isPartOnPeer = false;
        onCopyChanged.run();
      }
    }
  }

  /** Returns the size of the messages that have yet to be copied. */
  public long computeBacklogBytes() {
    synchronized (context) {
      return logCopies.computeBacklogBytes();
    }
  }

  /** Returns the next messages to copy, up to the chunk that reaches {@code maxBytes}. */
  public List<LogChunk> listNextChunks(int maxBytes) {
    synchronized (context) {
      return logCopies.listNextChunks(maxBytes);
    }
  }

  public void markMessagesCopied(List<LogChunk.Range> ranges) {
    synchronized (context) {
      ranges.forEach(logCopies::markCopied);
      reportIfCopied();
    }
  }

  public void forgetMessageCopies() {
    synchronized (context) {
      logCopies.forgetCopies();
      if (cut != null) {
        onCopyChanged.run();
      }
    }
  }

  /** A silent peer's copies do not count, but are not sent again if it answers and has them. */
  public void setPeerSilent(boolean isSilent) {
    synchronized (context) {
      isPeerSilent = isSilent;
      if (cut != null && !cut.isReportedPending && dependsOnSilentPeer(cut)) {
        onCopyChanged.run();
      }
      reportIfCopied();
    }
  }

  /** Also follows a pull, which can show that the uncopied messages have been consumed. */
  void reportIfCopied() {
    if (cut != null
        && cut.isReportedPending
        && (cut.isPartOnLeader || cut.isPartOnPeer)
        && !dependsOnSilentPeer(cut)
        && logCopies.areMessagesInFlightCopied()) {
      cut.isReportedPending = false;
      onCopyChanged.run();
    }
  }

  private boolean dependsOnSilentPeer(Cut current) {
    return isPeerSilent && (!current.isPartOnLeader || logCopies.hasCopiesInFlight());
  }
}
