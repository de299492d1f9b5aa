package dev.freezeframe.worker.freezer;

import dev.freezeframe.worker.linux.ChildWait;
import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.ErrnoException;
import dev.freezeframe.worker.linux.ProcessStatus;
import dev.freezeframe.worker.linux.ReadBuffer;
import dev.freezeframe.worker.linux.SchedulingPolicy;
import java.util.List;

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
  private boolean priorityRaised;

  TrackedThread(Descriptor processDirectory, int threadId, ReadBuffer buffer) {
    this.threadId = threadId;
    this.buffer = buffer;
    String directory = "task/" + threadId;
    statusFile = new CachedFile(processDirectory, directory + "/stat");
    childrenFile = new CachedFile(processDirectory, directory + "/children");
    systemCallFile = new CachedFile(processDirectory, directory + "/syscall");
    waitChannelFile = new CachedFile(processDirectory, directory + "/wchan");
  }

  ProcessStatus readStatus() throws ErrnoException {
    return statusFile.readContent(buffer::readStatus);
  }

  /**
   * A thread has to run to act on its stop, which at idle priority can take seconds on a saturated
   * core. Returns whether this call has changed the priority.
   */
  boolean raisePriority() {
    if (priorityRaised || !SchedulingPolicy.IDLE.isAppliedTo(threadId)) {
      return false;
    }
    priorityRaised = SchedulingPolicy.NORMAL.tryApply(threadId);
    return priorityRaised;
  }

  void restorePriority() {
    if (priorityRaised) {
      priorityRaised = false;
      try {
        // Proves that the ID still belongs to this thread.
        readStatus();
        SchedulingPolicy.IDLE.tryApply(threadId);
      } catch (ErrnoException _) {
        // The thread was killed while it was stopped.
      }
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
    childrenFile.close();
    systemCallFile.close();
    waitChannelFile.close();
  }
}
