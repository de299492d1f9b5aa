package dev.freezeframe.worker.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.store.PinnedBundles;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.TaskLogPage;
import dev.freezeframe.protocol.TaskLogRequest;
import dev.freezeframe.worker.sandbox.LogTail;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TaskLogsTest {
  private static final AttemptId ATTEMPT = Identifiers.createAttemptId("r-1", 0, 1);

  private static final Incarnation WRITER = Incarnation.newBuilder().setNonce(1).build();

  @TempDir Path directory;
  private PinnedBundles pins;
  private TaskLogs logs;
  private Incarnation incarnation = WRITER;

  @BeforeEach
  void startLogs() throws IOException {
    BlobStore store = BlobStore.open(directory.resolve("blobs"), Long.MAX_VALUE);
    pins = new PinnedBundles(store, Incarnation.getDefaultInstance(), () -> {});
    logs = TaskLogs.start(directory.resolve("logs"), store, pins, incarnation);
  }

  @AfterEach
  void stopLogs() throws IOException {
    incarnation = incarnation.toBuilder().setNonce(incarnation.getNonce() + 1).build();

    pins.close();
  }

  @Test
  void readsTheSamePagesBeforeAndAfterArchiving() throws IOException {
    TaskLog log = logs.createLog(ATTEMPT);
    Files.writeString(log.getFile(), "first\nsecond\n");
    TaskLogPage live = readPage(6);

    logs.archiveLog(log, /* archivesEmptyLog= */ false);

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
  void doesNotServeTheLogOfAnEarlierAttemptWithTheSameId() throws IOException {
    Files.writeString(logs.createLog(ATTEMPT).getFile(), "from before the restore");
    stopLogs();
    startLogs();
    TaskLogRequest request =
        TaskLogRequest.newBuilder().setAttempt(ATTEMPT).setWriter(incarnation).build();
    assertThat(logs.readPage(request).getSizeBytes()).isZero();

    logs.createLog(ATTEMPT);
    stopLogs();
    startLogs();

    assertThat(logs.readPage(request).getSizeBytes()).isZero();
  }

  @Test
  void reportsALogThatALaterIncarnationLacksAsLost() throws IOException {
    assertThat(readPage(0).getSizeBytes()).isZero();

    stopLogs();
    startLogs();

    assertThatThrownBy(() -> readPage(0)).hasMessageContaining("is lost");
  }

  @Test
  void readsALiveLogBeyondItsHead() throws IOException {
    String finalLine = "error: undefined symbol\n";
    TaskLog log = logs.createLog(ATTEMPT);
    try (var file = new RandomAccessFile(log.getFile().toFile(), "rw")) {
      file.writeBytes("head");
      file.seek(LogTail.MAX_HEAD_BYTES);
      file.writeBytes("\n" + finalLine);
    }

    assertThat(readPage(-finalLine.length()).getData().toStringUtf8()).isEqualTo(finalLine);
    assertThat(log.readExcerpt()).isEqualTo(finalLine);

    logs.archiveLog(log, /* archivesEmptyLog= */ false);

    assertThat(log.getFile()).doesNotExist();
    assertThat(readPage(0).getData().toStringUtf8()).startsWith("head");
    assertThat(readPage(LogTail.MAX_HEAD_BYTES).getData().toStringUtf8())
        .isEqualTo("\n" + finalLine);
  }

  @Test
  void keepsAnEmptyLogAcrossARestart() throws IOException {
    logs.archiveLog(logs.createLog(ATTEMPT), /* archivesEmptyLog= */ true);

    stopLogs();
    startLogs();

    assertThat(readPage(0).getSizeBytes()).isZero();
  }

  @Test
  void reportsALogThatCouldNotBeArchivedAsLost() throws IOException {
    TaskLog log = logs.createLog(ATTEMPT);
    Files.writeString(log.getFile(), "output");
    LocalFiles.deleteRecursively(directory.resolve("blobs"));

    logs.archiveLog(log, /* archivesEmptyLog= */ true);

    assertThatThrownBy(() -> readPage(0)).hasMessageContaining("is lost");
  }

  private TaskLogPage readPage(long offsetBytes) throws IOException {
    return logs.readPage(
        TaskLogRequest.newBuilder()
            .setAttempt(ATTEMPT)
            .setWriter(WRITER)
            .setOffsetBytes(offsetBytes)
            .build());
  }
}
