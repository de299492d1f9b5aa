package dev.freezeframe.artifact.transfer;

import dev.freezeframe.artifact.store.FileAdvisor;
import java.io.IOException;
import java.nio.file.Path;

/** Overlaps the disk writes of a file with its transfer. */
final class WritebackObserver implements ProgressObserver {
  private static final long INTERVAL_BYTES = 16 << 20;

  private final FileAdvisor fileAdvisor;
  private final Path file;
  private final FileAdvisor.Advice advice;
  private long transferredBytes;
  private long advisedBytes;

  WritebackObserver(FileAdvisor fileAdvisor, Path file, FileAdvisor.Advice advice) {
    this.fileAdvisor = fileAdvisor;
    this.file = file;
    this.advice = advice;
  }

  @Override
  public void onWritten(long byteCount) throws IOException {
    transferredBytes += byteCount;
    if (transferredBytes - advisedBytes >= INTERVAL_BYTES) {
      advisedBytes = transferredBytes;
      fileAdvisor.applyAdvice(file, advisedBytes, advice);
    }
  }
}
