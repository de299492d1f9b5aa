package dev.freezeframe.worker.channel.endpoint;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.protocol.PartCopy;
import dev.freezeframe.worker.attempt.CopyBudget;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Tracks which records of one attempt's logs a peer has. The work is proportional to the channels
 * that have changed, so an idle one costs nothing.
 *
 * <p>The peer has one interval of each log. It grows from the first message, because a restart of
 * the receiver puts them all in flight again. Only a receiver that is far ahead of the copy moves
 * the interval's start, so that a fast stream is not sent twice.
 */
final class LogCopies {
  private static final int MAX_CONSUMED_BYTES_TO_COPY = 1 << 20;
  private static final int CHUNK_BYTES = 1 << 20;

  private final Map<Integer, OutboundChannel> channels;
  private final Map<Integer, LogChunk.Range> copiedRanges = new HashMap<>();

  /** Includes every channel that has records to copy, longest waiting first. */
  private final SequencedSet<Integer> changedReceivers = new LinkedHashSet<>();

  LogCopies(Map<Integer, OutboundChannel> channels) {
    this.channels = channels;
  }

  void markChanged(int receiver) {
    changedReceivers.add(receiver);
  }

  /** Returns the size of the records that have yet to be copied. */
  long computeBacklogBytes() {
    long backlogBytes = 0;
    for (Iterator<Integer> receivers = changedReceivers.iterator(); receivers.hasNext(); ) {
      int receiver = receivers.next();
      long byteCount = getLog(receiver).getSizeBytes() - findCopyStart(receiver).offset();
      if (byteCount == 0) {
        receivers.remove();
      }
      backlogBytes += byteCount;
    }
    return backlogBytes;
  }

  /** Returns the next records of each channel, up to the chunk that reaches {@code maxBytes}. */
  List<LogChunk> listNextChunks(int maxBytes) {
    List<LogChunk> chunks = new ArrayList<>();
    long totalBytes = 0;
    for (Iterator<Integer> receivers = changedReceivers.iterator();
        receivers.hasNext() && totalBytes < maxBytes; ) {
      int receiver = receivers.next();
      ChannelLog log = getLog(receiver);
      LogPosition start = findCopyStart(receiver);
      LogPosition end = log.findBoundary(start, start.offset() + CHUNK_BYTES);
      if (end.offset() > start.offset()) {
        chunks.add(
            new LogChunk(
                new LogChunk.Range(receiver, start, end), log.copyUnspilledBytes(start, end)));
        totalBytes += end.offset() - start.offset();
      }
    }
    return chunks;
  }

  void markCopied(LogChunk.Range range) {
    if (channels.containsKey(range.receiver())) {
      copiedRanges.merge(
          range.receiver(),
          range,
          (copied, next) ->
              copied.end().equals(next.start())
                  ? new LogChunk.Range(next.receiver(), copied.start(), next.end())
                  : next);
      changedReceivers.addLast(range.receiver());
    }
  }

  /** Records that the peer has nothing. */
  void forgetCopies() {
    copiedRanges.clear();
    changedReceivers.clear();
    changedReceivers.addAll(channels.keySet());
  }

  /**
   * Adds the messages that may be in flight and that the peer lacks, for each channel in which they
   * are in memory and fit {@code budget}. Returns whether that was all of them.
   */
  boolean addTails(PartCopy.Builder copy, CopyBudget budget) {
    boolean isComplete = true;
    for (int receiver : changedReceivers) {
      ChannelLog log = getLog(receiver);
      LogPosition start = findTailStart(receiver);
      long byteCount = log.getSizeBytes() - start.offset();
      if (byteCount == 0) {
        continue;
      }
      if (start.offset() >= log.getSpilledBytes() && budget.tryChargeMessages(byteCount)) {
        copy.addTails(
            PartCopy.LogTail.newBuilder()
                .setReceiver(receiver)
                .setFirstSequence(start.messageCount() + 1)
                .addAllPayloads(
                    LogFormat.splitPayloads(log.copyUnspilledBytes(start, log.getEnd()))));
      } else {
        isComplete = false;
      }
    }
    return isComplete;
  }

  /** Returns whether the peer has every message that may be in flight. */
  boolean areMessagesInFlightCopied() {
    return changedReceivers.stream()
        .allMatch(receiver -> findTailStart(receiver).offset() == getLog(receiver).getSizeBytes());
  }

  /** Returns whether the peer has a message that may be in flight. */
  boolean hasCopiesInFlight() {
    return copiedRanges.values().stream()
        .anyMatch(
            range ->
                range.end().offset() > getChannel(range.receiver()).getConsumedPosition().offset());
  }

  private LogPosition findCopyStart(int receiver) {
    LogPosition consumed = getChannel(receiver).getConsumedPosition();
    LogChunk.Range copied = copiedRanges.get(receiver);
    LogPosition copiedEnd = copied == null ? LogPosition.START : copied.end();
    boolean lacksPrefix = copied != null && consumed.offset() < copied.start().offset();
    return lacksPrefix || consumed.offset() - copiedEnd.offset() > MAX_CONSUMED_BYTES_TO_COPY
        ? consumed
        : copiedEnd;
  }

  private LogPosition findTailStart(int receiver) {
    LogPosition consumed = getChannel(receiver).getConsumedPosition();
    LogPosition copyStart = findCopyStart(receiver);
    return consumed.offset() > copyStart.offset() ? consumed : copyStart;
  }

  private ChannelLog getLog(int receiver) {
    return getChannel(receiver).getLog();
  }

  private OutboundChannel getChannel(int receiver) {
    return requireNonNull(channels.get(receiver));
  }
}
