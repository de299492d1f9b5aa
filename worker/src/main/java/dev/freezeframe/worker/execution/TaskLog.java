package dev.freezeframe.worker.execution;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** The file to which one attempt's output is appended. */
final class TaskLog {
  private static final int EXCERPT_BYTES = 2048;

  private final Path file;
  private volatile Runnable flusher = () -> {};

  TaskLog(Path file) {
    this.file = file;
  }

  Path getFile() {
    return file;
  }

  /** {@code flusher} moves output from the sandbox's pipe to the file. */
  void setFlusher(Runnable flusher) {
    this.flusher = flusher;
  }

  /** Makes the file current, so that no reader sees the log of a frozen task grow. */
  void flush() {
    flusher.run();
  }

  /** Returns 0 if the file does not exist. */
  long getSizeBytes() {
    return file.toFile().length();
  }

  /** Returns the last lines, for the report of a failure. */
  String readExcerpt() throws IOException {
    long sizeBytes = getSizeBytes();
    if (sizeBytes == 0) {
      return "";
    }
    String text =
        readRange(Files.newInputStream(file), Math.max(0, sizeBytes - EXCERPT_BYTES), sizeBytes)
            .toStringUtf8();
    int secondLineIndex = text.indexOf('\n') + 1;
    return sizeBytes > EXCERPT_BYTES && secondLineIndex < text.length()
        ? text.substring(secondLineIndex)
        : text;
  }

  /** Closes {@code input}. */
  static ByteString readRange(InputStream input, long startBytes, long endBytes)
      throws IOException {
    try (input) {
      input.skipNBytes(startBytes);
      return ByteString.copyFrom(input.readNBytes(Math.toIntExact(endBytes - startBytes)));
    }
  }
}
