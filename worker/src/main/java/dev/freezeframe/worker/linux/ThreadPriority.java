package dev.freezeframe.worker.linux;

import java.util.concurrent.ThreadFactory;

/**
 * The nice values of the threads that a freeze or a thaw waits for. They apply as far as
 * CAP_SYS_NICE or RLIMIT_NICE permits.
 */
public enum ThreadPriority {
  /** A task's thread, which has to run to act on its stop. A poll before that is wasted. */
  STOPPING(-18),

  /** The worker's threads through which every freeze passes, and those that they wait for. */
  FREEZE_PATH(-18),

  /** Their work grows with the number of tasks, and a pause has to overtake that of a thaw. */
  TASK_PATH(-15),

  /** The inspection that precedes a thaw. */
  THAW_PATH(-5);

  static final int PRIO_PROCESS = 0;

  /** A thread with this much lower a nice value has three times the weight. */
  private static final int CRITICAL_TASK_NICE_DECREMENT = 5;

  /** The system call {@code getpriority} returns this minus the nice value. */
  private static final int PRIORITY_OFFSET = 20;

  private final int niceValue;

  ThreadPriority(int niceValue) {
    this.niceValue = niceValue;
  }

  /** Returns a value above every nice value if the thread is gone. */
  public static int readNiceValue(int threadId) {
    return PRIORITY_OFFSET
        - (int) SystemCall.GETPRIORITY.tryInvokeFast(PRIO_PROCESS, threadId, 0, 0, 0);
  }

  /** The first thread keeps its nice value, whereas a favored thread resets that of new ones. */
  public static int readInitialNiceValue() {
    return readNiceValue(Math.toIntExact(ProcessHandle.current().pid()));
  }

  /** Lets a critical task keep its core beside the worker's transfers, if that is permitted. */
  static void favorCriticalTask(int pid) {
    int niceValue = readInitialNiceValue() - CRITICAL_TASK_NICE_DECREMENT;
    if (niceValue > FREEZE_PATH.niceValue) {
      trySetNiceValue(pid, niceValue);
    }
  }

  /** Returns false if the thread is gone or the change is not permitted. */
  public static boolean trySetNiceValue(int threadId, int niceValue) {
    return SystemCall.SETPRIORITY.tryInvokeFast(PRIO_PROCESS, threadId, niceValue, 0, 0) == 0;
  }

  public int getNiceValue() {
    return niceValue;
  }

  /** Threads and processes that the calling thread starts do not inherit the priority. */
  public void applyToCurrentThread() {
    SchedulingPolicy.resetCurrentThreadOnFork();
    applyToThread(0);
  }

  /** Returns a factory of daemon threads that have this priority. */
  public ThreadFactory createThreadFactory(String name) {
    return action ->
        Thread.ofPlatform()
            .name(name)
            .daemon()
            .unstarted(
                () -> {
                  applyToCurrentThread();
                  action.run();
                });
  }

  /** Sets the closest negative nice value that is permitted, if any. */
  void applyToThread(int threadId) {
    int value = niceValue;
    while (value < 0 && !trySetNiceValue(threadId, value)) {
      value++;
    }
  }
}
