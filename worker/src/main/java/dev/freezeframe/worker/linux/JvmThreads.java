package dev.freezeframe.worker.linux;

/** Adjusts the scheduling priorities of the JVM's own threads. */
public final class JvmThreads {
  /** A tenth of a normal thread's share of a busy core, and still far more than a task's. */
  private static final int COMPILER_NICE_VALUE = 10;

  private JvmThreads() {}

  /**
   * Lets the compiler yield to the worker's other threads. A pause is what makes its own code hot,
   * so at equal priority the compiler would take its share of the core exactly during the freeze.
   * The JVM's option for this also changes every other thread's priority.
   *
   * <p>Also favors the thread of the serial collector, because the control thread waits for it.
   */
  public static void adjustPriorities() {
    int pid = Math.toIntExact(ProcessHandle.current().pid());
    ProcessTable processes = new ProcessTable();
    for (int threadId : ProcessTable.listThreadIds(pid)) {
      String name = processes.readText(pid, "task/" + threadId + "/comm");
      if (name.contains(" CompilerThre")) {
        trySetNiceValue(threadId, COMPILER_NICE_VALUE);
      } else if (name.startsWith("VM Thread")) {
        trySetNiceValue(threadId, SchedulingPolicy.FREEZE_PATH_NICE_VALUE);
      }
    }
  }

  /** Has no effect if it would raise the priority and the worker is not permitted to. */
  private static void trySetNiceValue(int threadId, int niceValue) {
    SystemCall.SETPRIORITY.tryInvoke(SchedulingPolicy.PRIO_PROCESS, threadId, niceValue);
  }
}
