package dev.freezeframe.worker.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.ErrnoException;
import dev.freezeframe.worker.linux.EventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Copies a sandbox's standard output and standard error from a pipe to its log file, which is
 * created for the first byte. With the file itself as those streams, {@code >/dev/stderr} would
 * truncate it. Beyond the limit of {@link LogTail}, output reaches the file only at the end.
 * Thread-safe.
 */
final class LogPipe {
  /** A pipe of 16 pages can block its writer when half of each page is used. */
  private static final int MIN_FULL_PIPE_BYTES = 32 << 10;

  private final EventLoop loop;
  private final Descriptor readEnd;
  private final Path logFile;
  private final LogTail tail = new LogTail();
  private Optional<Descriptor> file = Optional.empty();
  private Optional<ErrnoException> failure = Optional.empty();
  private boolean closed;
  private volatile boolean completionStarted;

  /** Set before the first read, so that no byte is in transit while this is false. */
  private volatile boolean hasOutput;

  /** Set before the read that empties a full pipe. */
  private volatile OptionalLong lastFullNanos = OptionalLong.empty();

  /** Takes ownership of {@code readEnd}. Writes to {@code logFile} block {@code loop}. */
  LogPipe(EventLoop loop, Descriptor readEnd, Path logFile) throws ErrnoException {
    this.loop = loop;
    this.readEnd = readEnd;
    this.logFile = logFile;
    try {
      loop.watchReadable(readEnd, this::handleReadable);
    } catch (ErrnoException e) {
      readEnd.close();
      throw e;
    }
  }

  /** Blocks until the file holds everything that was written to the pipe before this call. */
  synchronized void flush() {
    int byteCount = readEnd.getReadableByteCount();
    if (byteCount >= MIN_FULL_PIPE_BYTES) {
      lastFullNanos = OptionalLong.of(System.nanoTime());
    }
    if (byteCount > 0) {
      hasOutput = true;
      try {
        appendBytes(readEnd.readBytes(byteCount));
      } catch (ErrnoException e) {
        failure = Optional.of(e);
      }
    }
  }

  /** Returns whether a writer can have been blocked since {@code startNanos}. Does not block. */
  boolean wasFullSince(long startNanos) {
    return readEnd.getReadableByteCount() >= MIN_FULL_PIPE_BYTES
        || lastFullNanos.stream().anyMatch(fullNanos -> fullNanos - startNanos > 0);
  }

  /** Adds a line of the worker's own, also after all writers have closed the pipe. */
  synchronized void appendNotice(String text) {
    // In this order, a concurrent completeLog either waits for the notice or prevents it.
    hasOutput = true;
    if (completionStarted || failure.isPresent()) {
      return;
    }
    flush();
    try {
      appendBytes(("\n[freezeframe: " + text + "]\n").getBytes(UTF_8));
    } catch (ErrnoException e) {
      failure = Optional.of(e);
    }
    if (closed) {
      closeFile();
    }
  }

  /** Unlike a search of procfs, this cannot miss a process that forks or forbids inspection. */
  synchronized boolean hasWriter() throws ErrnoException {
    return !closed && !readEnd.isHungUp();
  }

  /** Returns the name that procfs gives both ends, unless all writers have closed the pipe. */
  synchronized Optional<Path> findName() throws IOException {
    return closed ? Optional.empty() : Optional.of(Files.readSymbolicLink(readEnd.getProcPath()));
  }

  /**
   * Calls {@code listener} once the file is complete, with {@code exit} unless output was lost. The
   * sandbox's processes must be gone. Does not block.
   */
  void completeLog(SandboxExit exit, Consumer<SandboxExit> listener) {
    completionStarted = true;
    if (readEnd.getReadableByteCount() == 0 && !hasOutput) {
      requestClose();
      listener.accept(exit);
    } else {
      Thread.startVirtualThread(() -> listener.accept(flushAndClose(exit)));
    }
  }

  private synchronized SandboxExit flushAndClose(SandboxExit exit) {
    flush();
    appendTail();
    requestClose();
    return failure
        .<SandboxExit>map(
            cause -> new SandboxExit.LogFailed("cannot write the log: " + cause.getMessage()))
        .orElse(exit);
  }

  /** A process outside the sandbox may have received the write end, and never close it. */
  private void requestClose() {
    if (readEnd.isOpen()) {
      loop.submitAction(this::close);
    }
  }

  /** After a failure, the writers get SIGPIPE, which usually ends a command that cannot succeed. */
  private synchronized void handleReadable() throws ErrnoException {
    boolean ended = !hasWriter();
    flush();
    if (ended || failure.isPresent()) {
      close();
    }
  }

  private void appendBytes(byte[] bytes) throws ErrnoException {
    if (file.isEmpty()) {
      file = Optional.of(Descriptor.openFile(logFile, Descriptor.Access.APPEND));
    }
    file.get().writeFully(tail.splitHead(bytes));
  }

  private void appendTail() {
    byte[] bytes = tail.formatTail();
    if (bytes.length > 0 && failure.isEmpty()) {
      // The end of the pipe has usually closed the first descriptor.
      try (Descriptor log = Descriptor.openFile(logFile, Descriptor.Access.APPEND)) {
        log.writeFully(bytes);
      } catch (ErrnoException e) {
        failure = Optional.of(e);
      }
    }
  }

  private void closeFile() {
    file.ifPresent(Descriptor::close);
    file = Optional.empty();
  }

  private synchronized void close() throws ErrnoException {
    if (!closed) {
      closed = true;
      closeFile();
      try (readEnd) {
        loop.cancelWatch(readEnd);
      }
    }
  }
}
