package dev.freezeframe.cli.node;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.freezeframe.transport.config.NodeDirectory;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;

/**
 * The file {@code node.pid}, which a node locks while it runs. The kernel releases the lock when
 * the process dies, so a stale or reused PID is never mistaken for a running node.
 */
final class NodeLock {
  /** The byte that is locked to exclude other nodes. */
  private static final long OWNER_OFFSET = 0;

  /** The byte that is locked once the PID is written. Observers test only this one. */
  private static final long PUBLISHED_OFFSET = 1;

  /** A process that was just killed holds its lock until the kernel has torn it down. */
  private static final int LOCK_ATTEMPT_COUNT = 40;

  private static final Duration LOCK_RETRY_INTERVAL = Duration.ofMillis(50);

  private NodeLock() {}

  /** Claims {@code directory} for this process until the result is closed. */
  static FileChannel acquireLock(NodeDirectory directory) throws IOException, InterruptedException {
    FileChannel channel = FileChannel.open(getFile(directory), CREATE, WRITE);
    for (int attempt = 1; channel.tryLock(OWNER_OFFSET, 1, false) == null; attempt++) {
      if (attempt == LOCK_ATTEMPT_COUNT) {
        channel.close();
        throw new IOException("another node is running in " + directory.root());
      }
      Thread.sleep(LOCK_RETRY_INTERVAL);
    }
    // Truncating first would free a block that a full disk does not give back.
    channel.truncate(channel.write(US_ASCII.encode(ProcessHandle.current().pid() + "\n")));
    channel.lock(PUBLISHED_OFFSET, 1, false);
    return channel;
  }

  /**
   * Returns the node's process. Synchronized, because Java refuses overlapping locks in one JVM.
   */
  static synchronized Optional<ProcessHandle> findOwner(NodeDirectory directory)
      throws IOException {
    try (FileChannel channel = FileChannel.open(getFile(directory))) {
      return channel.tryLock(PUBLISHED_OFFSET, 1, true) == null
          ? ProcessHandle.of(Long.parseLong(Files.readString(getFile(directory)).strip()))
          : Optional.empty();
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  /** Returns whether a node has ever run in {@code directory}. */
  static boolean hasLockFile(NodeDirectory directory) {
    return Files.exists(getFile(directory));
  }

  private static Path getFile(NodeDirectory directory) {
    return directory.root().resolve("node.pid");
  }
}
