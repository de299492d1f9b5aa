package dev.freezeframe.worker.cut;

import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.CutBackup;
import dev.freezeframe.protocol.CutPart;
import dev.freezeframe.protocol.LogRange;
import dev.freezeframe.protocol.PartBackup;
import dev.freezeframe.transport.rpc.RpcErrorCode;
import dev.freezeframe.transport.rpc.RpcException;
import dev.freezeframe.worker.channel.log.LogReader;
import dev.freezeframe.worker.channel.log.ScratchDirectory;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The latest backup of each attempt of other workers: its part in memory, and its messages in one
 * file. An owner that has died discards nothing, so the oldest backups are evicted. Thread-safe.
 */
final class BackupStore {
  private static final long MAX_MEMORY_BYTES = 8 << 20;
  private static final long MAX_FILE_BYTES = 4L << 30;

  /** An estimate of the heap that a backup occupies besides its serialized size. */
  private static final int BACKUP_OVERHEAD_BYTES = 2048;

  private record StoredRange(LogRange range, long fileOffset) {
    boolean contains(LogRange other) {
      return range.getFirstSequence() <= other.getFirstSequence()
          && other.getFirstSequence() + other.getMessageCount()
              <= range.getFirstSequence() + range.getMessageCount();
    }
  }

  private record Backup(
      CutPart part, Path file, long fileBytes, Map<Integer, StoredRange> rangesByReceiver) {
    long getMemoryBytes() {
      return (long) BACKUP_OVERHEAD_BYTES + part.getSerializedSize();
    }
  }

  private final Path directory;
  private final AtomicLong fileCount = new AtomicLong();
  private final SequencedMap<AttemptId, Backup> backups = new LinkedHashMap<>();
  private long totalMemoryBytes;
  private long totalFileBytes;

  BackupStore(Path directory) throws IOException {
    this.directory = ScratchDirectory.createEmpty(directory);
  }

  /** Stores every part before any message, so counters are readable while long queues arrive. */
  void storeBackup(CutBackup request, InputStream records) throws IOException {
    request.getDiscardedList().forEach(this::removeBackup);
    List<Path> files = new ArrayList<>();
    for (PartBackup part : request.getPartsList()) {
      files.add(directory.resolve(Long.toString(fileCount.incrementAndGet())));
      putBackup(new Backup(part.getPart(), files.getLast(), 0, Map.of()));
    }
    LogReader reader = new LogReader(records, 0);
    for (int index = 0; index < files.size(); index++) {
      if (request.getParts(index).getRangesCount() > 0) {
        putBackup(writeRanges(request.getParts(index), reader, files.get(index)));
      }
    }
  }

  Optional<CutPart> findPart(AttemptId attempt) {
    return findBackup(attempt).map(Backup::part);
  }

  /** Opens the backup of a log at the first message of {@code range}. */
  LogReader openRange(LogRange range) throws IOException {
    Optional<Backup> backup = findBackup(range.getSender());
    StoredRange stored =
        backup
            .map(found -> found.rangesByReceiver().get(range.getReceiver()))
            .filter(found -> found.contains(range))
            .orElseThrow(
                () ->
                    new RpcException(
                        RpcErrorCode.NOT_FOUND, "the worker has no copy of the messages"));
    FileChannel file = FileChannel.open(backup.orElseThrow().file());
    return new LogReader(
        Channels.newInputStream(file.position(stored.fileOffset())),
        range.getFirstSequence() - stored.range().getFirstSequence());
  }

  private static Backup writeRanges(PartBackup part, LogReader reader, Path file)
      throws IOException {
    Map<Integer, StoredRange> ranges = new HashMap<>();
    long fileBytes = 0;
    try (var output =
        new BufferedOutputStream(Files.newOutputStream(file), CutService.STREAM_BUFFER_BYTES)) {
      for (LogRange range : part.getRangesList()) {
        ranges.put(range.getReceiver(), new StoredRange(range, fileBytes));
        fileBytes += reader.copyRecords(range.getMessageCount(), output);
      }
    } catch (IOException | RuntimeException e) {
      ScratchDirectory.deleteFile(file);
      throw e;
    }
    return new Backup(part.getPart(), file, fileBytes, ranges);
  }

  private synchronized Optional<Backup> findBackup(AttemptId attempt) {
    return Optional.ofNullable(backups.get(attempt));
  }

  private synchronized void putBackup(Backup backup) {
    AttemptId attempt = backup.part().getAttempt();
    Backup previous = backups.get(attempt);
    if (previous != null && previous.part().getEpoch() > backup.part().getEpoch()) {
      // An upload that its sender had abandoned has arrived after a later one.
      ScratchDirectory.deleteFile(backup.file());
      return;
    }
    removeBackup(attempt);
    totalMemoryBytes += backup.getMemoryBytes();
    totalFileBytes += backup.fileBytes();
    while (!backups.isEmpty()
        && (totalMemoryBytes > MAX_MEMORY_BYTES || totalFileBytes > MAX_FILE_BYTES)) {
      removeBackup(backups.sequencedKeySet().getFirst());
    }
    backups.put(attempt, backup);
  }

  private synchronized void removeBackup(AttemptId attempt) {
    Backup backup = backups.remove(attempt);
    if (backup != null) {
      totalMemoryBytes -= backup.getMemoryBytes();
      totalFileBytes -= backup.fileBytes();
      if (backup.fileBytes() > 0) {
        ScratchDirectory.deleteFile(backup.file());
      }
    }
  }
}
