package dev.freezeframe.coordinator.reuse;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * For each key, the tasks that have had a result. It is only a hint: a lookup reads the result from
 * the run's present state. The least recently used keys are evicted. Thread-safe.
 */
final class CacheIndex {
  /** {@code variant} is equal for results with equal observations. */
  record Entry(String run, long runNumber, int task, int variant) {}

  static final int MAX_ENTRIES_PER_KEY = 8;

  /** A second one outlives the run or the copies of the first. More would displace variants. */
  private static final int MAX_ENTRIES_PER_VARIANT = 2;

  private final long maxEntryCount;
  private final SequencedMap<ByteString, List<Entry>> entriesByKey =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private long entryCount;

  CacheIndex(long maxEntryCount) {
    this.maxEntryCount = maxEntryCount;
  }

  /** Returns those of the newest runs first. */
  synchronized List<Entry> listEntries(ByteString key) {
    return entriesByKey.getOrDefault(key, List.of());
  }

  synchronized void addEntry(ByteString key, Entry added) {
    List<Entry> previous = listEntries(key);
    List<Entry> newestFirst = new ArrayList<>(previous);
    newestFirst.removeIf(entry -> entry.runNumber() == added.runNumber());
    newestFirst.add(added);
    newestFirst.sort(Comparator.comparingLong(Entry::runNumber).reversed());
    List<Entry> kept = new ArrayList<>();
    for (Entry entry : newestFirst) {
      long variantCount = kept.stream().filter(other -> other.variant() == entry.variant()).count();
      if (kept.size() < MAX_ENTRIES_PER_KEY && variantCount < MAX_ENTRIES_PER_VARIANT) {
        kept.add(entry);
      }
    }
    entriesByKey.put(key, List.copyOf(kept));
    entryCount += kept.size() - previous.size();
    while (entryCount > maxEntryCount) {
      entryCount -= entriesByKey.pollFirstEntry().getValue().size();
    }
  }
}
