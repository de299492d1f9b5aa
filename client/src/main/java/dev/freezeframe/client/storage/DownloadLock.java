package dev.freezeframe.client.storage;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.freezeframe.files.FileStatus;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/** Admits one download at a time to an output directory. Its file exists only meanwhile. */
final class DownloadLock implements Closeable {
  /** A file lock belongs to the process, so it excludes no other thread. */
  private static final Set<Path> LOCKED_FILES = new HashSet<>();

  private final Path file;
  private final FileChannel channel;

  /** Waits for the current holder. */
  DownloadLock(Path outputDirectory) throws IOException {
    file = outputDirectory.toRealPath().resolve(".freezeframe-lock");
    excludeThreads(file);
    try {
      Optional<FileChannel> locked = lockCurrentFile(file);
      while (locked.isEmpty()) {
        locked = lockCurrentFile(file);
      }
      channel = locked.get();
    } catch (IOException | RuntimeException e) {
      admitThreads(file);
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    try (channel) {
      Files.deleteIfExists(file);
    } finally {
      admitThreads(file);
    }
  }

  /** Returns nothing if the previous holder has deleted the file that this call has opened. */
  private static Optional<FileChannel> lockCurrentFile(Path file) throws IOException {
    try {
      Files.createFile(file);
    } catch (FileAlreadyExistsException _) {
      // Another download holds it, or has been killed.
    }
    FileChannel channel = null;
    boolean isCurrent = false;
    try {
      FileStatus opened = FileStatus.readStatus(file);
      channel = FileChannel.open(file, StandardOpenOption.WRITE, NOFOLLOW_LINKS);
      channel.lock();
      isCurrent = FileStatus.readStatus(file).equals(opened);
      return isCurrent ? Optional.of(channel) : Optional.empty();
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } finally {
      if (channel != null && !isCurrent) {
        channel.close();
      }
    }
  }

  private static void excludeThreads(Path file) throws InterruptedIOException {
    synchronized (LOCKED_FILES) {
      try {
        while (!LOCKED_FILES.add(file)) {
          LOCKED_FILES.wait();
        }
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while waiting for " + file);
      }
    }
  }

  private static void admitThreads(Path file) {
    synchronized (LOCKED_FILES) {
      LOCKED_FILES.remove(file);
      LOCKED_FILES.notifyAll();
    }
  }
}
