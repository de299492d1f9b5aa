package dev.freezeframe.coordinator.epoch;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.freezeframe.protocol.Acknowledgement;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.EpochReport;
import dev.freezeframe.protocol.PartCopy;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Each attempt's latest acknowledgement in one pause, with the copy of its part of the cut. The
 * control thread writes, and any thread may read.
 */
public final class Acknowledgements {
  /** An acknowledgement and the report that carried it. */
  record Entry(Acknowledgement acknowledgement, EpochReport report) {}

  private record Key(int task, int attemptNumber) {}

  private final Map<Key, Entry> entries;

  public Acknowledgements(int expectedTaskCount) {
    entries = new ConcurrentHashMap<>(expectedTaskCount);
  }

  public void addReport(EpochReport report) {
    for (Acknowledgement acknowledgement : report.getAcknowledgementsList()) {
      entries.put(
          new Key(acknowledgement.getTask(), acknowledgement.getAttempt()),
          new Entry(acknowledgement, report));
    }
  }

  @Nullable Entry findEntry(int task, int attemptNumber) {
    return entries.get(new Key(task, attemptNumber));
  }

  /** Returns the attempt's copy if it is of an epoch from {@code minEpoch} to {@code maxEpoch}. */
  public Optional<PartCopy> findPartCopy(AttemptId attempt, long minEpoch, long maxEpoch) {
    Entry entry = findEntry(attempt.getTask(), attempt.getNumber());
    if (entry == null
        || entry.report().getEpoch() < minEpoch
        || entry.report().getEpoch() > maxEpoch) {
      return Optional.empty();
    }
    try {
      return Optional.of(PartCopy.parseFrom(entry.acknowledgement().getPartCopy()))
          .filter(PartCopy::hasPart);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(
          entry.report().getWorker().getWorker() + " sent a malformed part", e);
    }
  }
}
