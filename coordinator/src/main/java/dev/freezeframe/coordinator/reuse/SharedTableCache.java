package dev.freezeframe.coordinator.reuse;

import dev.freezeframe.files.BlobSource;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.ObservationTable;
import dev.freezeframe.protocol.SavedBundle;
import java.io.IOException;
import java.lang.ref.SoftReference;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * The decoded observation tables of earlier builds. Every restart and every incremental build in a
 * directory needs the same large one. Thread-safe.
 */
public final class SharedTableCache {
  /** A decoded table is many times larger, so the collector may drop it too. */
  private static final long MAX_STORED_BYTES = 4 << 20;

  /** Least recently used first. */
  private final SequencedMap<Digest, SoftReference<ObservationTable>> tables =
      new LinkedHashMap<>();

  public BundleReader decorateReader(BundleReader reader) {
    return new BundleReader() {
      @Override
      public BlobSource openBundle(SavedBundle saved) {
        return reader.openBundle(saved);
      }

      @Override
      public ObservationTable readSharedTable(SavedBundle saved, Digest blob) throws IOException {
        Optional<ObservationTable> cached = findTable(blob);
        ObservationTable table =
            cached.isPresent() ? cached.get() : reader.readSharedTable(saved, blob);
        putTable(blob, table);
        return table;
      }
    };
  }

  private synchronized Optional<ObservationTable> findTable(Digest blob) {
    return Optional.ofNullable(tables.get(blob)).map(SoftReference::get);
  }

  private synchronized void putTable(Digest blob, ObservationTable table) {
    tables.putLast(blob, new SoftReference<>(table));
    while (tables.keySet().stream().mapToLong(Digest::getSizeBytes).sum() > MAX_STORED_BYTES) {
      tables.pollFirstEntry();
    }
  }
}
