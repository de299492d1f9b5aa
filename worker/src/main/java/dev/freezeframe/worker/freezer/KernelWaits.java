package dev.freezeframe.worker.freezer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.ErrnoException;
import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.ReadBuffer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Finds the waits inside the kernel that SIGKILL may cancel, but a stop does not. */
public final class KernelWaits {
  /** A line of a mount table with a source like host:path or //host/share, or with such a type. */
  private static final Pattern REMOTE_MOUNT =
      Pattern.compile("^(\\S*:|//|\\S+ \\S+ (fuse|9p|afs|beegfs|gpfs|virtiofs|wekafs)[ .])");

  private KernelWaits() {}

  /**
   * Returns whether a thread of {@code pid} may be waiting for a file server. Its request could
   * then take effect when a partition heals, however much later that is.
   *
   * <p>Starved tasks also sleep uninterruptibly on each other's kernel locks. The wait channel
   * would tell the two apart, but reading it blocks while the thread is inside exec.
   */
  public static boolean mayWaitForFileServer(int pid, ReadBuffer buffer) throws IOException {
    return hasUninterruptibleThread(pid, buffer)
        && Files.readAllLines(Path.of("/proc/" + pid + "/mounts"), ISO_8859_1).stream()
            .anyMatch(REMOTE_MOUNT.asPredicate());
  }

  private static boolean hasUninterruptibleThread(int pid, ReadBuffer buffer)
      throws ErrnoException {
    try (var directory = Descriptor.openFile(Path.of("/proc/" + pid), Descriptor.Access.READ)) {
      for (int threadId : ProcessTable.listThreadIds(pid)) {
        try (var thread = new TrackedThread(directory, threadId, buffer)) {
          if (thread.readStatus().isUninterruptible() && !thread.isWaitingForVforkChild()) {
            return true;
          }
        }
      }
      return false;
    }
  }
}
