package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;

/** The procfs reads on the path of every stop, with reused buffers. Not thread-safe. */
public final class ProcessTreeReader {
  private static final int STATX_NLINK = 4;
  private static final int STATX_BYTES = 256;
  private static final int LINK_COUNT_OFFSET = 16;

  /** The directory {@code task} has these links, and one more for each thread. */
  private static final int BASE_LINK_COUNT = 2;

  private static final int MAX_PATH_BYTES = 64;

  private static final String EXEC_PREFIX = SystemCall.EXECVE.getNumber() + " ";

  private final Arena arena = Arena.ofAuto();
  private final MemorySegment path = arena.allocate(MAX_PATH_BYTES);
  private final MemorySegment status = arena.allocate(STATX_BYTES, Long.BYTES);
  private final ReadBuffer buffer = new ReadBuffer();

  /** Includes the threads that have exited and are not reaped. Returns 0 if the process is gone. */
  public int countThreads(int pid) throws ErrnoException {
    path.setString(0, "/proc/" + pid + "/task");
    long result =
        SystemCall.STATX.tryInvokeFast(
            Descriptor.AT_FDCWD, path.address(), 0, STATX_NLINK, status.address());
    if (isProcessGone(result)) {
      return 0;
    }
    SystemCall.STATX.checkResult(result);
    return status.get(JAVA_INT, LINK_COUNT_OFFSET) - BASE_LINK_COUNT;
  }

  /** Returns an empty list if the thread is gone. */
  public List<Integer> listChildren(int pid, int threadId) throws ErrnoException {
    return readFile(
        "/proc/" + pid + "/task/" + threadId + "/children", buffer::readPids, List.of());
  }

  /** Returns whether the main thread of {@code pid} is known to sleep inside exec. */
  public boolean isSleepingInExec(int pid) {
    try {
      return readFile(
              "/proc/" + pid + "/syscall",
              file -> buffer.readText(file, 0).startsWith(EXEC_PREFIX),
              false)
          // In a seccomp wait, a stop or a frozen cgroup, the call has ended or not begun.
          && readFile(
              "/proc/" + pid + "/wchan", file -> isInsideCall(buffer.readText(file, 0)), false);
    } catch (ErrnoException _) {
      // The file needs the permission to trace the process.
      return false;
    }
  }

  private static boolean isInsideCall(String kernelFunction) {
    return !kernelFunction.contains("seccomp")
        && !kernelFunction.endsWith("_stop")
        && !kernelFunction.startsWith("do_freezer_trap")
        && !kernelFunction.startsWith("get_signal");
  }

  private <T> T readFile(String fileName, FileParser<T> parser, T goneResult)
      throws ErrnoException {
    return buffer.readFile(fileName, parser).orElse(goneResult);
  }

  private static boolean isProcessGone(long result) {
    return result == -ErrnoException.ENOENT || result == -ErrnoException.ESRCH;
  }
}
