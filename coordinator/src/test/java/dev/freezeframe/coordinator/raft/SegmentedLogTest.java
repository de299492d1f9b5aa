package dev.freezeframe.coordinator.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SegmentedLogTest {
  private static final int SMALL_SEGMENT_BYTES = 100;
  private static final int LARGE_SEGMENT_BYTES = 1 << 20;

  @TempDir Path directory;

  @Test
  void keepsTruncationsAcrossReopen() throws IOException {
    try (var log = new SegmentedLog(directory, SMALL_SEGMENT_BYTES)) {
      for (int i = 0; i < 5; i++) {
        appendBatch(log, 1, 4);
      }
      log.truncatePrefix(6);
      log.truncateSuffix(10);
      appendBatch(log, 2, 1);
    }
    try (var log = new SegmentedLog(directory, SMALL_SEGMENT_BYTES)) {
      assertThat(log.getFirstIndex()).isEqualTo(5);
      assertThat(log.getLastPosition()).isEqualTo(new LogPosition(2, 11));
      assertThat(UTF_8.decode(log.readEntry(7).orElseThrow().getData()).toString())
          .isEqualTo("entry-7");
      assertThat(log.readEntry(4)).isEmpty();
      assertThat(log.readEntry(12)).isEmpty();
    }
  }

  @Test
  void continuesAfterSnapshotBeyondLastEntry() throws IOException {
    try (var log = new SegmentedLog(directory, SMALL_SEGMENT_BYTES)) {
      appendBatch(log, 1, 4);
      log.truncatePrefix(101);
    }
    try (var log = new SegmentedLog(directory, SMALL_SEGMENT_BYTES)) {
      appendBatch(log, 3, 1);
      assertThat(log.getLastPosition()).isEqualTo(new LogPosition(3, 101));
    }
  }

  @Test
  void dropsLastRecordCutAtAnyByte() throws IOException {
    byte[] content = writeTwoBatches();
    for (int length = findPayload(content, 5) + "entry-5".length();
        length <= findPayload(content, 6);
        length++) {
      Files.write(getFirstSegment(), Arrays.copyOf(content, length));
      try (var log = new SegmentedLog(directory, LARGE_SEGMENT_BYTES)) {
        assertThat(log.getLastIndex()).as("length %d", length).isEqualTo(5);
      }
    }
  }

  @Test
  void dropsRestOfLastBatchAfterUnwrittenSector() throws IOException {
    corruptEntry(4);
    byte[] content = Files.readAllBytes(getFirstSegment());
    // The sync did not return, so nothing follows the batch.
    Files.write(
        getFirstSegment(), Arrays.copyOf(content, findPayload(content, 6) + "entry-6".length()));
    try (var log = new SegmentedLog(directory, LARGE_SEGMENT_BYTES)) {
      appendBatch(log, 2, 1);
    }
    try (var log = new SegmentedLog(directory, LARGE_SEGMENT_BYTES)) {
      assertThat(log.getLastPosition()).isEqualTo(new LogPosition(2, 4));
    }
  }

  @Test
  void refusesCorruptionBeforeLastBatch() throws IOException {
    corruptEntry(3);
    assertThatThrownBy(() -> new SegmentedLog(directory, LARGE_SEGMENT_BYTES))
        .hasMessageContainingAll("log entry 3", "is corrupt");
  }

  @Test
  void refusesCorruptionInLastSyncedBatch() throws IOException {
    corruptEntry(6);
    assertThatThrownBy(() -> new SegmentedLog(directory, LARGE_SEGMENT_BYTES))
        .hasMessageContainingAll("log entry 6", "is corrupt");
  }

  @Test
  void opensCopyThatWasMadeDuringAnAppend() throws IOException {
    byte[] earlierContent = writeTwoBatches();
    byte[] content = writeTwoBatches();
    System.arraycopy(earlierContent, 0, content, 0, earlierContent.length);
    Files.write(getFirstSegment(), content);

    try (var log = new SegmentedLog(directory, LARGE_SEGMENT_BYTES)) {
      assertThat(log.getLastIndex()).isEqualTo(6);
    }
  }

  private void corruptEntry(int index) throws IOException {
    byte[] content = writeTwoBatches();
    content[findPayload(content, index)] = 0;
    Files.write(getFirstSegment(), content);
  }

  private byte[] writeTwoBatches() throws IOException {
    try (var log = new SegmentedLog(directory, LARGE_SEGMENT_BYTES)) {
      appendBatch(log, 1, 3);
      appendBatch(log, 1, 3);
    }
    return Files.readAllBytes(getFirstSegment());
  }

  private Path getFirstSegment() {
    return directory.resolve("00000000000000000001.log");
  }

  private static int findPayload(byte[] content, int index) {
    return new String(content, StandardCharsets.ISO_8859_1).indexOf("entry-" + index);
  }

  private static void appendBatch(SegmentedLog log, long term, int entryCount) throws IOException {
    List<LogEntry> entries = new ArrayList<>();
    for (long index = log.getLastIndex() + 1; entries.size() < entryCount; index++) {
      var entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
      entry.setId(new LogId(index, term));
      entry.setData(UTF_8.encode("entry-" + index));
      entries.add(entry);
    }
    log.appendEntries(entries);
  }
}
