package dev.freezeframe.worker.time;

/** The results of failed system calls, including those that only a tracer sees. */
final class CallResults {
  static final long EPERM = -1;
  static final long EINTR = -4;
  static final long EAGAIN = -11;
  static final long EACCES = -13;
  static final long ENOSYS = -38;
  static final long ETIMEDOUT = -110;

  /** The kernel restarts the call, unless a handler without {@code SA_RESTART} runs. */
  static final long ERESTARTSYS = -512;

  /** The kernel restarts the call. */
  static final long ERESTARTNOINTR = -513;

  /** The kernel restarts the call, unless a signal handler runs. */
  static final long ERESTARTNOHAND = -514;

  /** Likewise, but as {@code restart_syscall}, which waits until the deadline of the first call. */
  static final long ERESTART_RESTARTBLOCK = -516;

  private CallResults() {}

  static boolean isRestartCode(long result) {
    return result >= ERESTART_RESTARTBLOCK && result <= ERESTARTSYS;
  }
}
