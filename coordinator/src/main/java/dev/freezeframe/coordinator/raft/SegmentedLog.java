package dev.freezeframe.coordinator.raft;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.codec.LogEntryCodecFactory;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.alipay.sofa.jraft.util.Utils;
import dev.freezeframe.files.LocalFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The Raft log as a directory of {@link LogSegment} files, each named after its first index. One
 * thread writes. Readers of entries do not wait for the sync of an append, and readers of the last
 * position and the configurations do not wait for the disk at all.
 */
final class SegmentedLog implements Closeable {
  private static final Pattern SEGMENT_NAME = Pattern.compile("(\\d{20})\\.log");
  private static final LogEntryCodecFactory CODEC = LogEntryV2CodecFactory.getInstance();

  private final Path directory;
  private final int segmentBytes;
  private final NavigableMap<Long, LogSegment> segments = new TreeMap<>();
  private final NavigableMap<Long, LogEntry> configurations = new TreeMap<>();
  private volatile long lastDurableIndex;
  private volatile LogPosition lastPosition = LogPosition.EMPTY;
  private volatile List<LogEntry> configurationEntries = List.of();

  SegmentedLog(Path directory, int segmentBytes) throws IOException {
    this.directory = Files.createDirectories(directory);
    this.segmentBytes = segmentBytes;
    List<Long> firstIndexes = listSegments();
    if (!firstIndexes.isEmpty()) {
      // The last process may have ended because it could not sync this segment.
      LocalFiles.replaceWithSyncedCopy(getSegmentFile(firstIndexes.getLast()));
    }
    for (long firstIndex : firstIndexes) {
      if (!segments.isEmpty() && firstIndex != lastDurableIndex + 1) {
        throw new IOException(
            "log entries %d to %d are missing from %s"
                .formatted(lastDurableIndex + 1, firstIndex - 1, directory));
      }
      openSegment(firstIndex);
    }
    if (segments.isEmpty()) {
      openSegment(1);
    }
    publishStatus();
  }

  synchronized long getFirstIndex() {
    return segments.firstKey();
  }

  /** Returns the last durable index, which precedes the first index if the log is empty. */
  long getLastIndex() {
    return lastDurableIndex;
  }

  LogPosition getLastPosition() {
    return lastPosition;
  }

  List<LogEntry> getConfigurationEntries() {
    return configurationEntries;
  }

  synchronized Optional<LogEntry> readEntry(long index) throws IOException {
    Map.Entry<Long, LogSegment> segment = segments.floorEntry(index);
    return segment == null || index > lastDurableIndex
        ? Optional.empty()
        : Optional.of(CODEC.decoder().decode(segment.getValue().readPayload(index)));
  }

  /** Appends entries that continue the log, and returns once they are durable. */
  void appendEntries(List<LogEntry> entries) throws IOException {
    long firstIndex = entries.getFirst().getId().getIndex();
    if (firstIndex != lastDurableIndex + 1) {
      throw new IOException(
          "log entry %d does not follow entry %d".formatted(firstIndex, lastDurableIndex));
    }
    writeEntries(entries).syncFile();
    lastDurableIndex = entries.getLast().getId().getIndex();
    lastPosition = new LogPosition(entries.getLast().getId().getTerm(), lastDurableIndex);
  }

  /** Deletes the segments that hold only entries before {@code firstIndexKept}. */
  synchronized void truncatePrefix(long firstIndexKept) throws IOException {
    if (firstIndexKept > lastDurableIndex + 1) {
      resetTo(firstIndexKept);
    }
    while (segments.size() > 1
        && segments.firstEntry().getValue().getNextIndex() <= firstIndexKept) {
      deleteSegment(segments.firstKey());
    }
    configurations.headMap(getFirstIndex()).clear();
    publishStatus();
  }

  synchronized void truncateSuffix(long lastIndexKept) throws IOException {
    while (segments.lastKey() > lastIndexKept + 1) {
      deleteSegment(segments.lastKey());
    }
    getLastSegment().truncateFrom(lastIndexKept + 1);
    configurations.tailMap(lastIndexKept + 1).clear();
    lastDurableIndex = lastIndexKept;
    publishStatus();
  }

  /** Deletes every entry, newest first so that a crash leaves a prefix. */
  synchronized void resetTo(long nextIndex) throws IOException {
    while (!segments.isEmpty()) {
      deleteSegment(segments.lastKey());
    }
    configurations.clear();
    openSegment(nextIndex);
    publishStatus();
  }

  @Override
  public synchronized void close() throws IOException {
    for (LogSegment segment : segments.values()) {
      segment.close();
    }
  }

  private synchronized LogSegment writeEntries(List<LogEntry> entries) throws IOException {
    if (getLastSegment().getSizeBytes() >= segmentBytes) {
      openSegment(lastDurableIndex + 1);
    }
    getLastSegment().appendBatch(entries.stream().map(CODEC.encoder()::encode).toList());
    entries.forEach(this::indexConfiguration);
    configurationEntries = List.copyOf(configurations.values());
    return getLastSegment();
  }

  private void publishStatus() throws IOException {
    configurationEntries = List.copyOf(configurations.values());
    lastPosition =
        readEntry(lastDurableIndex)
            .map(entry -> new LogPosition(entry.getId().getTerm(), entry.getId().getIndex()))
            .orElse(LogPosition.EMPTY);
  }

  private LogSegment getLastSegment() {
    return segments.lastEntry().getValue();
  }

  private List<Long> listSegments() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(file -> SEGMENT_NAME.matcher(file.getFileName().toString()))
          .filter(Matcher::matches)
          .map(name -> Long.parseLong(name.group(1)))
          .sorted()
          .toList();
    }
  }

  private void openSegment(long firstIndex) throws IOException {
    LogSegment segment =
        LogSegment.open(
            getSegmentFile(firstIndex),
            firstIndex,
            payload -> indexConfiguration(CODEC.decoder().decode(payload)));
    segments.put(firstIndex, segment);
    Utils.fsync(directory.toFile());
    lastDurableIndex = segment.getNextIndex() - 1;
  }

  private void deleteSegment(long firstIndex) throws IOException {
    requireNonNull(segments.remove(firstIndex)).close();
    Files.delete(getSegmentFile(firstIndex));
    // Deletions that became durable out of order would leave a gap.
    Utils.fsync(directory.toFile());
  }

  private Path getSegmentFile(long firstIndex) {
    return directory.resolve(String.format(Locale.ROOT, "%020d.log", firstIndex));
  }

  private void indexConfiguration(LogEntry entry) {
    if (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION) {
      configurations.put(entry.getId().getIndex(), entry);
    }
  }
}
