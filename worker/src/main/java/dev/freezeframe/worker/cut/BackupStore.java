package dev.freezeframe.worker.cut;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.protocol.BackupEntry;
import dev.freezeframe.protocol.BackupId;
import dev.freezeframe.protocol.BackupReceipt;
import dev.freezeframe.protocol.CutPart;
import dev.freezeframe.protocol.LogRange;
import dev.freezeframe.protocol.StoredBackups;
import dev.freezeframe.transport.rpc.RpcErrorCode;
import dev.freezeframe.transport.rpc.RpcException;
import dev.freezeframe.worker.channel.log.LogReader;
import dev.freezeframe.worker.channel.log.ScratchDirectory;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The backups of other workers' attempts. Each is kept, also across a restart, until the leader
 * says that no cut needs it, whatever has become of its owner. Thread-safe.
 */
final class BackupStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupStore.class);

  /** Backups take at most half of the available space above this. */
  private static final long MIN_FREE_BYTES = 16 << 20;

  /** For this long after the disk was nearly full, larger backups are left to other peers. */
  private static final Duration SHORTAGE_DURATION = Duration.ofMinutes(10);

  private static final long MAX_BYTES_IN_SHORTAGE = 64 << 10;
  private static final int MAX_READ_BYTES = 4 << 20;

  private final Path directory;
  private final BackupHost host;
  private final long startNanos = System.nanoTime();

  /** Distinguishes the files of this incarnation. */
  private final String namePrefix = System.currentTimeMillis() + "-";

  private final AtomicLong fileCount = new AtomicLong();
  private final Map<BackupId, BackupFile> files = new ConcurrentHashMap<>();

  /** What the current pass of {@link #verifyFiles} has yet to read. */
  private final Queue<BackupId> unverifiedIds = new ConcurrentLinkedQueue<>();

  /** The content of the entries that are being written. */
  private final AtomicLong incomingBytes = new AtomicLong();

  BackupStore(Path directory, BackupHost host) throws IOException {
    this.directory = Files.createDirectories(directory);
    this.host = host;
    try (Stream<Path> paths = Files.list(directory)) {
      paths.sorted().toList().forEach(this::loadFile);
    }
  }

  /**
   * Stores the entries of one upload. A backup that is damaged or does not fit is deleted and
   * rejected: its owner is alive, and starts it anew.
   */
  BackupReceipt storeEntries(InputStream input) throws IOException {
    long storedBytes = files.values().stream().mapToLong(BackupFile::getSizeBytes).sum();
    long spareBytes = (host.getAvailableBytes() - MIN_FREE_BYTES - storedBytes) / 2;
    long maxFileBytes = hasRecentShortage() ? MAX_BYTES_IN_SHORTAGE : Long.MAX_VALUE;
    Set<Long> rejectedFileIds = new LinkedHashSet<>();
    for (Optional<BackupEntry> next = EntryFormat.readEntry(input);
        next.isPresent();
        next = EntryFormat.readEntry(input)) {
      BackupEntry entry = next.get();
      BackupFile file = files.get(entry.getBackup());
      boolean hasFile = file != null && file.getFileId() == entry.getFileId();
      boolean isAccepted =
          !rejectedFileIds.contains(entry.getFileId())
              && (hasFile ? requireNonNull(file).isIntact() : entry.getIsFirst())
              && (entry.getContentBytes() == 0
                  || entry.getBacklogBytes() <= spareBytes - incomingBytes.get())
              && (hasFile ? requireNonNull(file).getSizeBytes() : 0) + entry.getBacklogBytes()
                  <= maxFileBytes;
      if (!isAccepted) {
        rejectedFileIds.add(entry.getFileId());
        input.skipNBytes(entry.getContentBytes());
        Optional.ofNullable(file).ifPresent(this::removeFile);
      } else if (!hasFile) {
        createFile(entry, input);
      } else if (entry.getContentBytes() > 0
          || entry.getEpoch() > requireNonNull(file).getEpoch()) {
        appendEntry(requireNonNull(file), entry, input);
      }
      spareBytes -= isAccepted ? entry.getContentBytes() : 0;
    }
    return BackupReceipt.newBuilder().addAllRejectedFileIds(rejectedFileIds).build();
  }

  /** Returns the part if it is that of an epoch from {@code minEpoch} to {@code maxEpoch}. */
  Optional<CutPart> findPart(BackupId id, long minEpoch, long maxEpoch) {
    return Optional.ofNullable(files.get(id))
        .filter(file -> minEpoch <= file.getEpoch() && file.getEpoch() <= maxEpoch)
        .flatMap(BackupFile::readPart);
  }

  /** Writes the payloads of a prefix of {@code range}, each preceded by its length. */
  void copyPayloads(BackupId id, LogRange range, DataOutputStream output) throws IOException {
    BackupFile file = files.get(id);
    List<BackupFile.StoredChunk> chunks =
        file == null ? List.of() : file.readChunks(range, MAX_READ_BYTES);
    if (chunks.isEmpty()) {
      throw new RpcException(RpcErrorCode.NOT_FOUND, "the worker has no copy of the messages");
    }
    for (BackupFile.StoredChunk chunk : chunks) {
      try (LogReader reader = new LogReader(chunk.records().newInput(), chunk.skippedCount())) {
        reader.copyPayloads(chunk.messageCount(), output);
      }
    }
  }

  /** Deletes the backups that, according to the leader, no cut can need any more. */
  void deleteObsoleteFiles() throws InterruptedException {
    Map<StoredBackups.Backup, BackupFile> candidates = new HashMap<>();
    files.values().forEach(file -> candidates.put(describeFile(file), file));
    if (candidates.isEmpty()) {
      return;
    }
    try {
      StoredBackups stored = StoredBackups.newBuilder().addAllBackups(candidates.keySet()).build();
      for (StoredBackups.Backup obsolete : host.findObsoleteBackups(stored).getBackupsList()) {
        Optional.ofNullable(candidates.get(obsolete))
            .filter(file -> file.getEpoch() == obsolete.getEpoch())
            .ifPresent(this::removeFile);
      }
    } catch (IOException e) {
      LOGGER.debug("cannot ask the leader for obsolete backups: {}", e.toString());
    }
  }

  /**
   * Continues a pass over all files, up to the one that reaches {@code maxBytes}. The owner of a
   * damaged file is asked for it again.
   */
  void verifyFiles(long maxBytes) {
    if (unverifiedIds.isEmpty()) {
      unverifiedIds.addAll(files.keySet());
    }
    for (long readBytes = 0; readBytes < maxBytes && !unverifiedIds.isEmpty(); ) {
      BackupFile file = files.get(unverifiedIds.remove());
      if (file != null && file.isIntact()) {
        readBytes += file.getSizeBytes();
        file.verifyFile();
      }
    }
  }

  private void createFile(BackupEntry entry, InputStream content) throws IOException {
    BackupFile file = BackupFile.createFile(createPath(), entry.getBackup(), entry.getFileId());
    try {
      appendEntry(file, entry, content);
    } catch (IOException e) {
      file.deleteFile();
      throw e;
    }
    addFile(file);
  }

  private void appendEntry(BackupFile file, BackupEntry entry, InputStream content)
      throws IOException {
    incomingBytes.addAndGet(entry.getContentBytes());
    try {
      file.appendEntry(entry, content);
    } finally {
      incomingBytes.addAndGet(-entry.getContentBytes());
    }
  }

  private void loadFile(Path path) {
    try {
      Path current =
          Version1Backups.isVersion1(path) ? Version1Backups.convertFile(path, createPath()) : path;
      addFile(BackupFile.openFile(current));
    } catch (IOException e) {
      LOGGER.info("deleting the unreadable cut backup {}: {}", path, e.toString());
      ScratchDirectory.deleteFile(path);
    }
  }

  private Path createPath() {
    return directory.resolve(namePrefix + fileCount.incrementAndGet());
  }

  private boolean hasRecentShortage() {
    long nowNanos = System.nanoTime();
    return host.wasNearlyFullSince(
        nowNanos - Math.min(nowNanos - startNanos, SHORTAGE_DURATION.toNanos()));
  }

  /** An abandoned upload can displace a later one, which its owner's next check repairs. */
  private void addFile(BackupFile file) {
    Optional.ofNullable(files.put(file.getId(), file)).ifPresent(BackupFile::deleteFile);
  }

  private void removeFile(BackupFile file) {
    if (files.remove(file.getId(), file)) {
      file.deleteFile();
    }
  }

  private static StoredBackups.Backup describeFile(BackupFile file) {
    return StoredBackups.Backup.newBuilder().setId(file.getId()).setEpoch(file.getEpoch()).build();
  }
}
