package dev.freezeframe.worker.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.store.PinnedBundles;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.TaskLogPage;
import dev.freezeframe.protocol.TaskLogRequest;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TaskLogsTest {
  private static final AttemptId ATTEMPT = Identifiers.createAttemptId("r-1", 0, 1);

  @TempDir Path directory;
  private PinnedBundles pins;
  private TaskLogs logs;

  @BeforeEach
  void startLogs() throws IOException {
    BlobStore store = BlobStore.open(directory.resolve("blobs"), Long.MAX_VALUE);
    pins = new PinnedBundles(store, Incarnation.getDefaultInstance(), () -> {});
    logs = TaskLogs.start(directory.resolve("logs"), store, pins);
  }

  @AfterEach
  void stopLogs() throws IOException {
    logs.close();
    pins.close();
  }

  @Test
  void readsTheSamePagesBeforeAndAfterArchiving() throws IOException {
    TaskLog log = logs.createLog(ATTEMPT);
    Files.writeString(log.getFile(), "first\nsecond\n");
    TaskLogPage live = readPage(6);

    logs.archiveLog(log);

    assertThat(log.getFile()).doesNotExist();
    assertThat(live.getData().toStringUtf8()).isEqualTo("second\n");
    assertThat(readPage(-7)).isEqualTo(live);
  }

  @Test
  void keepsTheLogOfAnAttemptThatDiedWithItsWorker() throws IOException {
    Files.writeString(logs.createLog(ATTEMPT).getFile(), "partial");

    stopLogs();
    startLogs();

    assertThat(directory.resolve("logs")).isEmptyDirectory();
    assertThat(readPage(0).getData().toStringUtf8()).isEqualTo("partial");
  }

  @Test
  void keepsTheHeadAndTheTailOfAnOversizedLog() throws IOException {
    TaskLog log = logs.createLog(ATTEMPT);
    try (RandomAccessFile file = new RandomAccessFile(log.getFile().toFile(), "rw")) {
      file.writeBytes("head");
      file.seek(2 * TaskLog.MAX_HEAD_BYTES);
      file.writeBytes("\nerror: ");
    }
    logs.startLimiting(log);

    log.enforceLimit();
    assertThat(log.getSizeBytes()).isEqualTo(TaskLog.MAX_HEAD_BYTES);
    Files.writeString(log.getFile(), "undefined symbol\n", StandardOpenOption.APPEND);
    logs.completeLog(log);
    // The limiter may still hold the log in its copy of the growing logs.
    log.enforceLimit();
    assertThat(log.readExcerpt()).isEqualTo("error: undefined symbol\n");
    logs.archiveLog(log);

    assertThat(readPage(0).getData().toStringUtf8()).startsWith("head");
    assertThat(readPage(TaskLog.MAX_HEAD_BYTES).getData().toStringUtf8())
        .contains("bytes are omitted")
        .endsWith("undefined symbol\n");
  }

  private TaskLogPage readPage(long offsetBytes) throws IOException {
    return logs.readPage(
        TaskLogRequest.newBuilder().setAttempt(ATTEMPT).setOffsetBytes(offsetBytes).build());
  }
}
