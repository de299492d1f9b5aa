package dev.freezeframe.worker.execution;

import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.store.PinnedBundles;
import dev.freezeframe.artifact.store.TemporaryFile;
import dev.freezeframe.artifact.transfer.BundleWriter;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.TaskLogPage;
import dev.freezeframe.protocol.TaskLogRequest;
import dev.freezeframe.transport.BackgroundLoop;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The logs of a worker's attempts. When an attempt is destroyed, its log is archived in a local
 * bundle of its own, so it stays readable even if the attempt's result was never committed.
 * Thread-safe.
 */
final class TaskLogs implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TaskLogs.class);
  private static final Duration LIMIT_CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final int PAGE_BYTES = 512 << 10;

  private final Path directory;
  private final BlobStore store;
  private final PinnedBundles pins;

  private final Map<Path, TaskLog> growingLogs = new HashMap<>();
  private final BackgroundLoop limiter =
      new BackgroundLoop(Thread.ofVirtual().name("log-limiter"), this::enforceLimits);

  private TaskLogs(Path directory, BlobStore store, PinnedBundles pins) {
    this.directory = directory;
    this.store = store;
    this.pins = pins;
  }

  /** Archives the logs that the previous incarnation left in {@code directory}. */
  static TaskLogs start(Path directory, BlobStore store, PinnedBundles pins) throws IOException {
    TaskLogs logs = new TaskLogs(Files.createDirectories(directory), store, pins);
    LocalFiles.listChildren(directory).forEach(file -> logs.archiveLog(new TaskLog(file)));
    logs.limiter.start();
    return logs;
  }

  TaskLog createLog(AttemptId attempt) {
    return new TaskLog(getLiveFile(attempt));
  }

  synchronized void startLimiting(TaskLog log) {
    growingLogs.put(log.getFile(), log);
    notifyAll();
  }

  /**
   * Gives the log its final content. Only the first call after {@link #startLimiting} has an
   * effect.
   */
  void completeLog(TaskLog log) throws IOException {
    synchronized (this) {
      if (!growingLogs.remove(log.getFile(), log)) {
        return;
      }
    }
    log.appendTail();
  }

  void archiveLog(TaskLog log) {

    try (TemporaryFile file = new TemporaryFile(log.getFile());
        BundleWriter writer = new BundleWriter(store, pins)) {
      completeLog(log);
      if (log.getSizeBytes() > 0) {
        writer.pinBundle(
            Bundle.newBuilder()
                .setId(getArchiveId(file.path()))
                .addBlobs(writer.addFile(file.path(), log.getSizeBytes()))
                .build());
      }
    } catch (IOException e) {
      LOGGER
          .atWarn()
          .addKeyValue("file", log.getFile())
          .setCause(e)
          .log("cannot archive a task log");
    }
  }

  TaskLogPage readPage(TaskLogRequest request) throws IOException {
    if (request.hasSaved()) {
      return readBlobPage(request.getSaved(), request.getOffsetBytes());
    }
    Path liveFile = getLiveFile(request.getAttempt());
    findGrowingLog(liveFile).ifPresent(TaskLog::flush);
    try {
      long sizeBytes = Math.min(Files.size(liveFile), TaskLog.MAX_HEAD_BYTES);
      return readStreamPage(Files.newInputStream(liveFile), sizeBytes, request.getOffsetBytes());
    } catch (NoSuchFileException _) {
      List<Digest> archived = pins.listBlobs(getArchiveId(liveFile));
      return archived.isEmpty()
          ? TaskLogPage.getDefaultInstance()
          : readBlobPage(archived.getFirst(), request.getOffsetBytes());
    }
  }

  @Override
  public void close() {
    limiter.close();
  }

  private synchronized Optional<TaskLog> findGrowingLog(Path file) {
    return Optional.ofNullable(growingLogs.get(file));
  }

  private Path getLiveFile(AttemptId attempt) {
    return directory.resolve(Identifiers.toBundleId(attempt));
  }

  private static String getArchiveId(Path liveFile) {
    return liveFile.getFileName() + ".log";
  }

  private TaskLogPage readBlobPage(Digest digest, long offsetBytes) throws IOException {
    return readStreamPage(store.openBlob(digest), digest.getSizeBytes(), offsetBytes);
  }

  private static TaskLogPage readStreamPage(InputStream log, long sizeBytes, long offsetBytes)
      throws IOException {
    long startBytes =
        Math.clamp(offsetBytes < 0 ? sizeBytes + offsetBytes : offsetBytes, 0, sizeBytes);
    return TaskLogPage.newBuilder()
        .setOffsetBytes(startBytes)
        .setSizeBytes(sizeBytes)
        .setData(TaskLog.readRange(log, startBytes, Math.min(sizeBytes, startBytes + PAGE_BYTES)))
        .build();
  }

  private void enforceLimits() throws InterruptedException {
    Thread.sleep(LIMIT_CHECK_INTERVAL);
    for (TaskLog log : awaitGrowingLogs()) {
      try {
        log.enforceLimit();
      } catch (IOException e) {
        LOGGER
            .atWarn()
            .addKeyValue("file", log.getFile())
            .setCause(e)
            .log("cannot truncate a task log");
      }
    }
  }

  private synchronized List<TaskLog> awaitGrowingLogs() throws InterruptedException {
    while (growingLogs.isEmpty()) {
      wait();
    }
    return List.copyOf(growingLogs.values());
  }
}
