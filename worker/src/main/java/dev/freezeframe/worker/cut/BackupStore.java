package dev.freezeframe.worker.cut;

import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.CutBackup;
import dev.freezeframe.protocol.CutPart;
import dev.freezeframe.protocol.LogRange;
import dev.freezeframe.protocol.PartBackup;
import dev.freezeframe.protocol.RunEpochs;
import dev.freezeframe.transport.rpc.RpcErrorCode;
import dev.freezeframe.transport.rpc.RpcException;
import dev.freezeframe.worker.channel.log.CorruptFileException;
import dev.freezeframe.worker.channel.log.LogReader;
import dev.freezeframe.worker.channel.log.ScratchDirectory;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cut backups of other workers' attempts. Each is kept, also across a restart, until its run
 * has a later epoch or has ended, whatever has become of its owner. Thread-safe.
 */
final class BackupStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupStore.class);

  /** Backups take at most half of the available space above this. */
  private static final long MIN_FREE_BYTES = 16 << 20;

  /** For this long after the disk was nearly full, larger entries are left to other peers. */
  private static final Duration SHORTAGE_DURATION = Duration.ofMinutes(10);

  private static final long MAX_BYTES_IN_SHORTAGE = 64 << 10;

  private record Key(AttemptId attempt, boolean isPart) {
    Key(PartBackup entry) {
      this(entry.getAttempt(), entry.getRangesCount() == 0);
    }
  }

  private final Path directory;
  private final BackupHost host;
  private final long startNanos = System.nanoTime();

  /** Distinguishes the files of this incarnation. */
  private final String namePrefix = System.currentTimeMillis() + "-";

  private final AtomicLong fileCount = new AtomicLong();
  private final Map<Key, BackupFile> files = new ConcurrentHashMap<>();

  /** What the current pass of {@link #verifyFiles} has yet to read. */
  private final Queue<Key> unverifiedKeys = new ConcurrentLinkedQueue<>();

  private long storedBytes;
  private long reservedBytes;

  BackupStore(Path directory, BackupHost host) throws IOException {
    this.directory = Files.createDirectories(directory);
    this.host = host;
    try (Stream<Path> paths = Files.list(directory)) {
      paths.forEach(this::loadFile);
    }
  }

  /**
   * Returns the entries that are not stored. Their owner asks, so it still has them, and large ones
   * are given up if this worker's tasks need the space.
   */
  CutBackup findMissingEntries(CutBackup request) {
    CutBackup.Builder missing = CutBackup.newBuilder();
    for (PartBackup entry : request.getEntriesList()) {
      BackupFile file = files.get(new Key(entry));
      if (file != null && (isRefusedForShortage(file.getSizeBytes()) || !file.exists())) {
        removeFile(file);
        file = null;
      }
      if (file == null
          || file.isDamaged()
          || !file.matchesOwner(entry.getOwnerNonce())
          || file.getEntry().getEpoch() != entry.getEpoch()
          || !entry.getRangesList().stream().allMatch(file::containsRange)) {
        missing.addEntries(entry);
      }
    }
    return missing.build();
  }

  /** Stores the entries, or refuses them before reading {@code content} if they do not fit. */
  void storeEntries(CutBackup request, InputStream content) throws IOException {
    long requestBytes = 0;
    for (PartBackup entry : request.getEntriesList()) {
      requestBytes += entry.getMaxBytes();
      BackupFile previous = files.get(new Key(entry));
      if (previous != null
          && (previous.getEntry().getEpoch() < entry.getEpoch()
              || !previous.matchesOwner(entry.getOwnerNonce()))) {
        removeFile(previous);
      }
    }
    reserveSpace(requestBytes);
    try {
      LogReader reader = new LogReader(content, 0);
      for (PartBackup entry : request.getEntriesList()) {
        Path path = directory.resolve(namePrefix + fileCount.incrementAndGet());
        addFile(BackupFile.writeFile(path, entry, reader));
      }
    } finally {
      releaseSpace(requestBytes);
    }
  }

  Optional<CutPart> findPart(AttemptId attempt, long epoch, long ownerNonce) {
    BackupFile file = files.get(new Key(attempt, true));
    if (file == null || file.getEntry().getEpoch() != epoch || !file.matchesOwner(ownerNonce)) {
      return Optional.empty();
    }
    try {
      return Optional.of(file.readPart());
    } catch (IOException e) {
      LOGGER.warn("cannot read a cut backup: {}", e.toString());
      if (e instanceof CorruptFileException) {
        removeFile(file);
      }
      return Optional.empty();
    }
  }

  /** Opens the backup of a log at the first message of {@code range}. */
  LogReader openRange(LogRange range, long ownerNonce) throws IOException {
    BackupFile file = files.get(new Key(range.getSender(), false));
    if (file == null || !file.matchesOwner(ownerNonce) || !file.containsRange(range)) {
      throw new RpcException(RpcErrorCode.NOT_FOUND, "the worker has no copy of the messages");
    }
    return file.openRange(range);
  }

  /** Deletes the backups whose cut, according to the leader, is no longer current. */
  void deleteObsoleteFiles() throws InterruptedException {
    // Listed first, so that the leader's answer knows the run of each.
    List<BackupFile> candidates = new ArrayList<>(files.values());
    if (candidates.isEmpty()) {
      return;
    }
    try {
      RunEpochs current = host.fetchRunEpochs();
      for (BackupFile file : candidates) {
        PartBackup entry = file.getEntry();
        if (current.getEpochsOrDefault(entry.getAttempt().getRun(), Long.MAX_VALUE)
            > entry.getEpoch()) {
          removeFile(file);
        }
      }
    } catch (IOException e) {
      LOGGER.debug("cannot ask the leader for the current epochs: {}", e.toString());
    }
  }

  /**
   * Continues a pass over all files, up to the one that reaches {@code maxBytes}. The owner of a
   * damaged file is asked for it again.
   */
  void verifyFiles(long maxBytes) {
    if (unverifiedKeys.isEmpty()) {
      unverifiedKeys.addAll(files.keySet());
    }
    for (long readBytes = 0; readBytes < maxBytes && !unverifiedKeys.isEmpty(); ) {
      BackupFile file = files.get(unverifiedKeys.remove());
      if (file != null && !file.isDamaged()) {
        readBytes += file.getSizeBytes();
        try {
          file.verifyFile();
        } catch (IOException e) {
          if (file.exists()) {
            LOGGER.warn("a cut backup is damaged: {}", e.toString());
          }
        }
      }
    }
  }

  private void loadFile(Path path) {
    try {
      addFile(BackupFile.openFile(path));
    } catch (IOException e) {
      LOGGER.info("deleting the unreadable cut backup {}: {}", path, e.toString());
      ScratchDirectory.deleteFile(path);
    }
  }

  private boolean isRefusedForShortage(long sizeBytes) {
    long nowNanos = System.nanoTime();
    return sizeBytes > MAX_BYTES_IN_SHORTAGE
        && host.wasNearlyFullSince(
            nowNanos - Math.min(nowNanos - startNanos, SHORTAGE_DURATION.toNanos()));
  }

  private synchronized void reserveSpace(long sizeBytes) throws RpcException {
    long spareBytes = host.getAvailableBytes() - MIN_FREE_BYTES - reservedBytes - sizeBytes;
    if (spareBytes < storedBytes + reservedBytes + sizeBytes || isRefusedForShortage(sizeBytes)) {
      throw new RpcException(
          RpcErrorCode.RESOURCE_EXHAUSTED,
          "the worker has no disk space to spare for a cut backup of " + sizeBytes + " bytes");
    }
    reservedBytes += sizeBytes;
  }

  private synchronized void releaseSpace(long sizeBytes) {
    reservedBytes -= sizeBytes;
  }

  private synchronized void addFile(BackupFile file) {
    BackupFile previous = files.get(new Key(file.getEntry()));
    if (previous != null && previous.getEntry().getEpoch() > file.getEntry().getEpoch()) {
      // An upload that its sender had abandoned has arrived after a later one.
      file.deleteFile();
      return;
    }
    files.put(new Key(file.getEntry()), file);
    storedBytes += file.getSizeBytes();
    if (previous != null) {
      storedBytes -= previous.getSizeBytes();
      previous.deleteFile();
    }
  }

  private synchronized void removeFile(BackupFile file) {
    if (files.remove(new Key(file.getEntry()), file)) {
      storedBytes -= file.getSizeBytes();
      file.deleteFile();
    }
  }
}
