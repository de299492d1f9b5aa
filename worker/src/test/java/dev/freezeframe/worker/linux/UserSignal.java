package dev.freezeframe.worker.linux;

/** Sends SIGUSR1 without starting a process, which can take seconds on a saturated machine. */
public final class UserSignal {
  private static final int SIGUSR1 = 10;

  private UserSignal() {}

  public static void sendToPid(int pid) throws ErrnoException {
    SystemCall.KILL.invoke(pid, SIGUSR1);
  }
}
