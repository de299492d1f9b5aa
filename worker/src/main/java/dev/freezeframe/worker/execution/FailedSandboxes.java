package dev.freezeframe.worker.execution;

import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.worker.sandbox.Sandbox;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Keeps the files of failed attempts for {@code exec}, within a quota, after the attempts have been
 * destroyed. The least recently used are deleted first, but no limit deletes one that is in use.
 * Thread-safe.
 */
final class FailedSandboxes {
  static final int MAX_SANDBOX_COUNT = 16;
  private static final long MAX_TOTAL_BYTES = 10L << 30;
  private static final double MAX_FREE_SPACE_FRACTION = 0.1;
  private static final Duration MAX_AGE = Duration.ofHours(24);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  /** The leader is asked after 1, 2, 4 and so on checks, and then after this many each time. */
  private static final int MAX_CHECKS_PER_QUERY = 32;

  /** The files of one attempt. Methods may block. */
  interface AttemptFiles {
    /** Keeps other attempts from waiting for the space of these files. */
    void releaseReservations();

    long measureBytes();

    /** Prepares the files for a command of {@code exec}. */
    void recordExec() throws IOException;

    /** Returns whether the attempt is known to be superseded, or its run to be deleted. */
    boolean isObsolete() throws InterruptedException;

    void deleteFiles();
  }

  private static final class Entry {
    final Sandbox sandbox;
    final AttemptFiles files;
    final CountDownLatch evicted = new CountDownLatch(1);
    final CountDownLatch deleted = new CountDownLatch(1);

    /** Empty until the attempt has been destroyed. */
    OptionalLong sizeBytes = OptionalLong.empty();

    volatile boolean wasUsed;

    Entry(Sandbox sandbox, AttemptFiles files) {
      this.files = files;
      this.sandbox = sandbox;
    }
  }

  private final LongSupplier spareBytes;
  private final SequencedMap<AttemptId, Entry> entries = new LinkedHashMap<>();

  /** Has one element for each open {@code exec} session. */
  private final List<AttemptId> attemptsInUse = new ArrayList<>();

  /** {@code spareBytes} measures how much can be written before the worker is low on space. */
  FailedSandboxes(LongSupplier spareBytes) {
    this.spareBytes = spareBytes;
  }

  /** Must precede the report of the failure, so that {@code exec} finds the sandbox throughout. */
  synchronized void addSandbox(AttemptId attempt, Sandbox sandbox, AttemptFiles files) {
    entries.putIfAbsent(attempt, new Entry(sandbox, files));
  }

  synchronized Optional<Sandbox> findSandbox(AttemptId attempt) {
    Entry entry = entries.get(attempt);
    if (entry == null) {
      return Optional.empty();
    }
    entry.wasUsed = true;
    entries.putLast(attempt, entry);
    return Optional.of(entry.sandbox);
  }

  Optional<AttemptFiles> findFiles(AttemptId attempt) {
    return findEntry(attempt).map(entry -> entry.files);
  }

  /** Exempts the sandbox of {@code attempt} from the limits until the result has been run. */
  synchronized Runnable holdSandbox(AttemptId attempt) {
    attemptsInUse.add(attempt);
    return () -> {
      synchronized (this) {
        attemptsInUse.remove(attempt);
      }
    };
  }

  /** Deletes the files of a destroyed attempt. If it has failed, this blocks until its eviction. */
  void releaseFiles(AttemptId attempt, AttemptFiles files) {
    Optional<Entry> entry = findEntry(attempt);
    try {
      if (entry.isPresent()) {
        files.releaseReservations();
        awaitEviction(attempt, entry.get(), files);
      }
    } catch (InterruptedException _) {
      // The worker is stopping.
    } finally {
      removeEntry(attempt);
      try {
        files.deleteFiles();
      } finally {
        entry.ifPresent(removed -> removed.deleted.countDown());
      }
    }
  }

  /** Deletes every kept sandbox that is not in use, and returns whether there was one. */
  boolean reclaimSpace() throws InterruptedException {
    List<Entry> evicted = evictExcess(0, 0);
    for (Entry entry : evicted) {
      entry.deleted.await();
    }
    return !evicted.isEmpty();
  }

  private void awaitEviction(AttemptId attempt, Entry entry, AttemptFiles files)
      throws InterruptedException {
    for (long checkCount = 0;
        checkCount < MAX_AGE.dividedBy(CHECK_INTERVAL) || isInUse(attempt);
        checkCount++) {
      if (Long.bitCount(checkCount) == 1 || checkCount % MAX_CHECKS_PER_QUERY == 0) {
        if (checkCount == 0 || entry.wasUsed) {
          setSize(entry, files.measureBytes());
        }
        if (files.isObsolete()) {
          return;
        }
      }
      evictExcess(
          MAX_SANDBOX_COUNT,
          Math.min(MAX_TOTAL_BYTES, (long) (spareBytes.getAsLong() * MAX_FREE_SPACE_FRACTION)));
      if (entry.evicted.await(CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
        return;
      }
    }
  }

  /** A sandbox that does not fit evicts no older one. */
  private synchronized List<Entry> evictExcess(int maxCount, long quotaBytes) {
    List<Entry> evicted = new ArrayList<>();
    int keptCount = 0;
    long keptBytes = 0;
    for (Map.Entry<AttemptId, Entry> mapping : entries.sequencedEntrySet().reversed()) {
      Entry entry = mapping.getValue();
      if (entry.sizeBytes.isEmpty()) {
        continue;
      }
      if (isInUse(mapping.getKey())
          || (keptCount < maxCount && keptBytes + entry.sizeBytes.getAsLong() <= quotaBytes)) {
        keptCount++;
        keptBytes += entry.sizeBytes.getAsLong();
      } else {
        entry.evicted.countDown();
        evicted.add(entry);
      }
    }
    entries.values().removeAll(evicted);
    return evicted;
  }

  private synchronized boolean isInUse(AttemptId attempt) {
    return attemptsInUse.contains(attempt);
  }

  private synchronized void setSize(Entry entry, long sizeBytes) {
    entry.sizeBytes = OptionalLong.of(sizeBytes);
  }

  private synchronized Optional<Entry> findEntry(AttemptId attempt) {
    return Optional.ofNullable(entries.get(attempt));
  }

  private synchronized void removeEntry(AttemptId attempt) {
    entries.remove(attempt);
  }
}
