package dev.freezeframe.worker.disturbance;

import dev.freezeframe.worker.linux.ProcessTable;

/** The runtimes whose event loop repeats an {@code epoll_wait} with the rest of its timeout. */
final class EventLoopRuntimes {
  private EventLoopRuntimes() {}

  /** Reads the executable of {@code pid}, so it can block. */
  static boolean repeatsEventWait(int pid) {
    var process =
        new StoppedProcess(pid, new ProcessTable(), System.nanoTime(), /* stopConfirmed= */ true);
    return switch (process.getKind()) {
      case PYTHON, JVM, EVENT_LOOP, CMAKE -> true;
      case BUILD_TOOL, OTHER -> process.isGoProgram();
      case UTILITY, SHELL, AWK, TIMEOUT -> false;
    };
  }
}
