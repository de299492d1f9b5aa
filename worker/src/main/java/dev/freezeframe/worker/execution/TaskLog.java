package dev.freezeframe.worker.execution;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * The file to which one attempt's output is appended. Past the size limit it keeps the head and the
 * tail. Only the head is readable while the task runs, so a reader's offsets stay valid.
 */
final class TaskLog {
  static final long MAX_HEAD_BYTES = 64 << 20;
  private static final int MAX_TAIL_BYTES = 64 << 10;
  private static final int EXCERPT_BYTES = 2048;

  private final Path file;
  private ByteString tail = ByteString.EMPTY;
  private long removedBytes;
  private boolean complete;
  private volatile boolean completeAndEmpty;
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
    return completeAndEmpty ? 0 : file.toFile().length();
  }

  /** Truncates the file to its head. The sandbox writes in append mode, so it continues there. */
  synchronized void enforceLimit() throws IOException {
    if (complete || getSizeBytes() <= MAX_HEAD_BYTES) {
      return;
    }
    try (RandomAccessFile log = new RandomAccessFile(file.toFile(), "rw")) {
      long sizeBytes = log.length();
      ByteString joined =
          tail.concat(
              readRange(
                  Files.newInputStream(file),
                  Math.max(MAX_HEAD_BYTES, sizeBytes - MAX_TAIL_BYTES),
                  sizeBytes));
      log.setLength(MAX_HEAD_BYTES);
      tail = joined.substring(Math.max(0, joined.size() - MAX_TAIL_BYTES));
      removedBytes += sizeBytes - MAX_HEAD_BYTES;
    }
  }

  /** Adds a line of the worker's own, before the command starts. */
  void appendNotice(String notice) throws IOException {
    Files.writeString(
        file,
        "[freezeframe: " + notice + "]\n",
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
  }

  /** Appends the tail, once every process is gone. */
  synchronized void appendTail() throws IOException {
    completeAndEmpty = getSizeBytes() == 0;
    enforceLimit();
    complete = true;
    if (removedBytes > tail.size()) {
      String notice =
          "\n[freezeframe: the log exceeds %d MiB; at least %d bytes are omitted here]\n"
              .formatted(MAX_HEAD_BYTES >> 20, removedBytes - tail.size());
      Files.writeString(file, notice, StandardOpenOption.APPEND);
    }
    if (!tail.isEmpty()) {
      Files.write(file, tail.toByteArray(), StandardOpenOption.APPEND);
    }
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
