package dev.freezeframe.worker.linux;

import java.util.List;

/**
 * The signals that the worker sends. Sending reports no error: the target may exit at any moment,
 * so callers confirm the effect instead.
 */
public enum Signal {
  INTERRUPT(2),
  KILL(9),
  PIPE(13),
  TERMINATE(15),
  CHILD(17),
  CONTINUE(18),
  STOP(19),
  URGENT(23);

  private static final int SIGWINCH = 28;

  private final int number;

  Signal(int number) {
    this.number = number;
  }

  public int getNumber() {
    return number;
  }

  /** Selects the calls of {@code kill} that send this signal. */
  public SeccompFilter.Rule createKillRule() {
    return new SeccompFilter.Rule(SystemCall.KILL.getNumber(), 1, List.of(number));
  }

  /** Signals the process behind a pidfd or a procfs directory, which is safe from PID reuse. */
  public void sendToProcess(Descriptor process) {
    SystemCall.PIDFD_SEND_SIGNAL.tryInvokeFast(process.getNumber(), number, 0, 0, 0);
  }

  public void sendToPid(int pid) {
    if (pid <= 0) {
      throw new IllegalArgumentException("pid must be positive, but is " + pid);
    }
    SystemCall.KILL.tryInvoke(pid, number);
  }

  /** Signals a process group, unless it is the worker's own or {@code groupId} is not valid. */
  public void sendToGroup(int groupId) {
    if (groupId > 1 && groupId != ProcessTable.readGroupId(0)) {
      SystemCall.KILL.tryInvoke(-groupId, number);
    }
  }

  /** Returns false if the thread is gone or the signal is not permitted. */
  public boolean sendToThread(int pid, int threadId) {
    return sendToThread(pid, threadId, number);
  }

  /** Returns whether the signal {@code number} is SIGCHLD, SIGURG or SIGWINCH. */
  public static boolean isIgnoredByDefault(int number) {
    return number == CHILD.number || number == URGENT.number || number == SIGWINCH;
  }

  public static boolean sendToThread(int pid, int threadId, int number) {
    return SystemCall.TGKILL.tryInvokeFast(pid, threadId, number, 0, 0) == 0;
  }
}
