package dev.freezeframe.worker.execution;

import com.google.protobuf.ByteString;
import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.store.PinnedBundles;
import dev.freezeframe.artifact.store.TemporaryFile;
import dev.freezeframe.artifact.transfer.BundleWriter;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.PinStatus;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.TaskLogPage;
import dev.freezeframe.protocol.TaskLogRequest;
import dev.freezeframe.worker.sandbox.LogTail;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The logs of a worker's attempts. When an attempt is destroyed, its log is archived in a local
 * bundle of its own, so it stays readable even if the attempt's result was never committed.
 * Thread-safe.
 */
final class TaskLogs {
  private static final Logger LOGGER = LoggerFactory.getLogger(TaskLogs.class);
  private static final int PAGE_BYTES = 512 << 10;
  private static final String ARCHIVE_SUFFIX = ".log";

  private final Path directory;
  private final BlobStore store;
  private final PinnedBundles pins;

  private final Incarnation incarnation;
  private final Map<Path, TaskLog> liveLogs = new ConcurrentHashMap<>();

  /** The archive IDs of the logs that this incarnation has failed to store. */
  private final Set<String> lostArchives = ConcurrentHashMap.newKeySet();

  /**
   * The pins that this incarnation found at its start. A single replica that was restored from a
   * backup reuses attempt IDs, so none of them belongs to an attempt of this incarnation.
   */
  private final Set<String> inheritedArchives = ConcurrentHashMap.newKeySet();

  private TaskLogs(Path directory, BlobStore store, PinnedBundles pins, Incarnation incarnation) {
    this.directory = directory;
    this.store = store;
    this.pins = pins;
    this.incarnation = incarnation;
  }

  /** Archives the logs that the previous incarnation left in {@code directory}. */
  static TaskLogs start(
      Path directory, BlobStore store, PinnedBundles pins, Incarnation incarnation)
      throws IOException {
    TaskLogs logs = new TaskLogs(Files.createDirectories(directory), store, pins, incarnation);
    for (Path file : LocalFiles.listChildren(directory)) {
      markLostTail(file);
      logs.archiveLog(new TaskLog(file), /* archivesEmptyLog= */ true);
    }
    pins.getInventory().getPinsList().stream()
        .map(PinStatus::getBundleId)
        .filter(bundleId -> bundleId.endsWith(ARCHIVE_SUFFIX))
        .forEach(logs.inheritedArchives::add);
    return logs;
  }

  /** The previous incarnation had the output beyond the head only in its memory. */
  private static void markLostTail(Path file) {
    try {
      if (Files.size(file) == LogTail.MAX_HEAD_BYTES) {
        Files.writeString(
            file,
            "\n[freezeframe: the worker stopped, and any output from here on is lost]\n",
            StandardOpenOption.APPEND);
      }
    } catch (IOException e) {
      LOGGER.atWarn().addKeyValue("file", file).setCause(e).log("cannot complete a task log");
    }
  }

  /** {@link #archiveLog} must follow. */
  TaskLog createLog(AttemptId attempt) {
    TaskLog log = new TaskLog(getLiveFile(attempt));
    if (inheritedArchives.contains(getArchiveId(log.getFile()))) {
      archiveLog(new TaskLog(log.getFile()), /* archivesEmptyLog= */ true);
    }
    liveLogs.put(log.getFile(), log);
    return log;
  }

  /** With {@code archivesEmptyLog}, a later incarnation can tell an empty log from a lost one. */
  void archiveLog(TaskLog log, boolean archivesEmptyLog) {
    String archiveId = getArchiveId(log.getFile());
    long sizeBytes = log.getSizeBytes();
    try (TemporaryFile file = new TemporaryFile(log.getFile());
        BundleWriter writer = new BundleWriter(store, pins)) {
      if (sizeBytes > 0) {
        lostArchives.add(archiveId);
      }
      if (sizeBytes > 0 || archivesEmptyLog) {
        Digest digest =
            sizeBytes > 0
                ? writer.addFile(file.path(), sizeBytes)
                : writer.addContent(ByteString.EMPTY);
        writer.pinBundle(Bundle.newBuilder().setId(archiveId).addBlobs(digest).build());
        lostArchives.remove(archiveId);
        inheritedArchives.remove(archiveId);
      }
    } catch (IOException e) {
      LOGGER
          .atWarn()
          .addKeyValue("file", log.getFile())
          .setCause(e)
          .log("cannot archive a task log");
    } finally {
      liveLogs.remove(log.getFile(), log);
    }
  }

  TaskLogPage readPage(TaskLogRequest request) throws IOException {
    if (request.hasSaved()) {
      return readBlobPage(request.getSaved(), request.getOffsetBytes());
    }
    Path liveFile = getLiveFile(request.getAttempt());
    Optional.ofNullable(liveLogs.get(liveFile)).ifPresent(TaskLog::flush);
    try {
      long sizeBytes = Files.size(liveFile);
      return readStreamPage(Files.newInputStream(liveFile), sizeBytes, request.getOffsetBytes());
    } catch (NoSuchFileException _) {
      return readArchivePage(getArchiveId(liveFile), request);
    }
  }

  /** Returns the archive of the log, or an empty bundle if there is no intact one. */
  SavedBundle describeArchive(AttemptId attempt) throws IOException {
    Path liveFile = getLiveFile(attempt);
    if (liveLogs.containsKey(liveFile)) {
      throw new IOException("the log of " + liveFile.getFileName() + " is not archived yet");
    }
    String archiveId = getArchiveId(liveFile);
    if (pins.checkPins(List.of(archiveId)).getPinsList().stream().allMatch(PinStatus::getDamaged)) {
      return SavedBundle.getDefaultInstance();
    }
    return SavedBundle.newBuilder()
        .setBundle(Bundle.newBuilder().setId(archiveId).addAllBlobs(pins.listBlobs(archiveId)))
        .addHolders(incarnation)
        .build();
  }

  /** Only the incarnation that ran an attempt knows that no archive means no output. */
  private TaskLogPage readArchivePage(String archiveId, TaskLogRequest request) throws IOException {
    List<Digest> archived = pins.listBlobs(archiveId);
    boolean isOfOtherAttempt =
        request.getWriter().equals(incarnation) && inheritedArchives.contains(archiveId);
    if (!archived.isEmpty() && !isOfOtherAttempt) {
      return readBlobPage(archived.getFirst(), request.getOffsetBytes());
    }
    if (lostArchives.contains(archiveId)) {
      throw new IOException("the log is lost, because the worker could not store it");
    }
    if (!request.getWriter().equals(incarnation)) {
      throw new IOException(
          "the worker has restarted and has no record of the log, so any output is lost");
    }
    return TaskLogPage.getDefaultInstance();
  }

  private Path getLiveFile(AttemptId attempt) {
    return directory.resolve(Identifiers.toBundleId(attempt));
  }

  private static String getArchiveId(Path liveFile) {
    return liveFile.getFileName() + ARCHIVE_SUFFIX;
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
}
