package dev.freezeframe.worker.linux;

/** Adjusts the JVM's own just-in-time compiler threads. */
public final class CompilerThreads {

  /** A tenth of a normal thread's share of a busy core, and still far more than a task's. */
  private static final int NICE_VALUE = 10;

  private CompilerThreads() {}

  /**
   * Lets the compiler yield to the worker's other threads. A pause is what makes its own code hot,
   * so at equal priority the compiler would take its share of the core exactly during the freeze.
   * The JVM's option for this also changes every other thread's priority.
   */
  public static void lowerPriority() {
    int pid = Math.toIntExact(ProcessHandle.current().pid());
    ProcessTable processes = new ProcessTable();
    for (int threadId : ProcessTable.listThreadIds(pid)) {
      if (processes.readText(pid, "task/" + threadId + "/comm").contains(" CompilerThre")) {
        // This fails harmlessly if the whole worker already runs at a lower priority.
        SystemCall.SETPRIORITY.tryInvoke(SchedulingPolicy.PRIO_PROCESS, threadId, NICE_VALUE);
      }
    }
  }
}
