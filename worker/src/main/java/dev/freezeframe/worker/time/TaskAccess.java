package dev.freezeframe.worker.time;

import dev.freezeframe.worker.linux.ProcessMemory;
import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.ThreadStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the memory and the procfs files of a task's threads, with the calling thread's buffers. */
final class TaskAccess {
  private static final ThreadLocal<ProcessTable> TABLE = ThreadLocal.withInitial(ProcessTable::new);
  private static final Path TIME_NAMESPACE = Path.of("/proc/self/ns/time");

  private TaskAccess() {}

  static ProcessMemory getMemory() {
    return ProcessMemory.getThreadInstance();
  }

  static ProcessTable getTable() {
    return TABLE.get();
  }

  /** Returns the file {@code /proc/threadId/name}, which is empty if the thread is gone. */
  static String readText(int threadId, String name) throws IOException {
    try {
      return TABLE.get().readText(threadId, name);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  static ThreadStatus readStatus(int threadId) throws IOException {
    return new ThreadStatus(readText(threadId, "status"));
  }

  /** Returns the word after {@code label} and its colon in a procfs file. */
  static String findField(String text, String label) throws IOException {
    int labelIndex = text.indexOf(label);
    if (labelIndex < 0) {
      throw new IOException("procfs does not show " + label);
    }
    int start = text.indexOf(':', labelIndex) + 1;
    return text.substring(start, text.indexOf('\n', start)).strip();
  }

  static boolean hasOwnTimeNamespace(int threadId) throws IOException {
    return Files.exists(TIME_NAMESPACE)
        && !Files.isSameFile(TIME_NAMESPACE, Path.of("/proc/" + threadId + "/ns/time"));
  }

  static boolean isWorkerThread(int threadId) {
    return Files.exists(Path.of("/proc/self/task/" + threadId));
  }

  static boolean hasExited(int threadId) {
    try {
      ThreadStatus status = readStatus(threadId);
      int killSignal = 9;
      return status.hasExited() || status.hasSignal("SigPnd", killSignal);
    } catch (IOException _) {
      return false;
    }
  }

  /** Returns the program's name and PID, as the process lists of the debugger show them. */
  static String describeProcess(int threadId) {
    try {
      int pid = readStatus(threadId).getNumber("Tgid");
      return "%s (PID %d)".formatted(readStatus(pid).getField("Name"), pid);
    } catch (IOException _) {
      return "thread " + threadId;
    }
  }
}
