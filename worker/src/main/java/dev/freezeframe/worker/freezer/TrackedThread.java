package dev.freezeframe.worker.freezer;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.worker.linux.ChildWait;
import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.ErrnoException;
import dev.freezeframe.worker.linux.ProcessStatus;
import dev.freezeframe.worker.linux.ReadBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The procfs files of one thread. */
final class TrackedThread implements AutoCloseable {
  /** The kernel function in which a vfork parent waits, depending on inlining. */
  private static final List<String> VFORK_WAIT_FUNCTIONS =
      List.of("kernel_clone", "wait_for_vfork_done");

  private final int threadId;
  private final ReadBuffer buffer;
  private final CachedFile statusFile;
  private final CachedFile childrenFile;
  private final CachedFile systemCallFile;
  private final CachedFile waitChannelFile;
  private final CachedFile longStatusFile;
  private @Nullable PriorityBoost boost;
  private @Nullable ProcessStatus lastStatus;

  TrackedThread(Descriptor processDirectory, int threadId, ReadBuffer buffer) {
    this.threadId = threadId;
    this.buffer = buffer;
    String directory = "task/" + threadId;
    statusFile = new CachedFile(processDirectory, directory + "/stat");
    longStatusFile = new CachedFile(processDirectory, directory + "/status");
    childrenFile = new CachedFile(processDirectory, directory + "/children");
    systemCallFile = new CachedFile(processDirectory, directory + "/syscall");
    waitChannelFile = new CachedFile(processDirectory, directory + "/wchan");
  }

  int getThreadId() {
    return threadId;
  }

  ProcessStatus readStatus() throws ErrnoException {
    lastStatus = statusFile.readContent(buffer::readStatus);
    return lastStatus;
  }

  /**
   * Slower than {@link #readStatus}, which however waits for an exec in progress. At idle priority
   * that can take seconds.
   */
  ProcessStatus readStatusWithoutBlocking() throws ErrnoException {
    lastStatus = longStatusFile.readContent(buffer::readLongStatus);
    return lastStatus;
  }

  ProcessStatus getLastStatus() {
    return requireNonNull(lastStatus);
  }

  /** Must follow the stop signal, after which the thread starts no fork that would inherit it. */
  void raisePriority() {
    if (boost == null) {
      boost = PriorityBoost.raisePriority(threadId);
    }
  }

  void restorePriority() {
    if (boost != null) {
      try {
        // Proves that the ID still belongs to this thread.
        readStatus();
        boost.restorePriority();
      } catch (ErrnoException _) {
        // The thread was killed while it was stopped.
      }
      boost = null;
    }
  }

  void openFiles(boolean isParent) throws ErrnoException {
    statusFile.openFile();
    longStatusFile.openFile();
    if (isParent) {
      systemCallFile.openFile();
    }
  }

  List<Integer> readChildren() throws ErrnoException {
    return childrenFile.readContent(buffer::readPids);
  }

  /** Returns whether the thread cannot run until its vfork child calls exec or exits. */
  boolean isWaitingForVforkChild() throws ErrnoException {
    // Reading wchan blocks while the thread is inside exec, and every other stop would wait for it.
    return !readChildren().isEmpty()
        && VFORK_WAIT_FUNCTIONS.contains(
            waitChannelFile.readContent(file -> buffer.readText(file, 0)));
  }

  ChildWait readChildWait() {
    try {
      return systemCallFile.readContent(buffer::readChildWait);
    } catch (ErrnoException e) {
      // The file needs ptrace access, which a setuid program or a security module can deny.
      return ChildWait.POSSIBLY_STOPS;
    }
  }

  @Override
  public void close() {
    restorePriority();
    statusFile.close();
    longStatusFile.close();
    childrenFile.close();
    systemCallFile.close();
    waitChannelFile.close();
  }
}
