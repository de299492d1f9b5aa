package dev.freezeframe.worker.linux;

/** Adjusts the scheduling priorities of the JVM's own threads. */
public final class JvmThreads {
  private JvmThreads() {}

  /**
   * Favors the threads of a collection pause, because the control thread waits for them. The
   * compiler must not get a lower priority: a safepoint waits for it
   * (journal/freeze-under-load.md).
   */
  public static void adjustPriorities() {
    int pid = Math.toIntExact(ProcessHandle.current().pid());
    ProcessTable processes = new ProcessTable();
    for (int threadId : ProcessTable.listThreadIds(pid)) {
      String name = processes.readText(pid, "task/" + threadId + "/comm");
      if (name.startsWith("VM Thread") || name.startsWith("GC Thread")) {
        ThreadPriority.FREEZE_PATH.applyToThread(threadId);
      }
    }
  }
}
