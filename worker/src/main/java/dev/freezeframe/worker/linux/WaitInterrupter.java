package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;

/** Ends a blocking system call of one thread with {@code EINTR}, for calls that lack a timeout. */
public final class WaitInterrupter {
  private static final int WORKER_PID = Math.toIntExact(ProcessHandle.current().pid());
  private static final int SIGACTION_BYTES = 152;

  static {
    try (Arena arena = Arena.ofConfined()) {
      // The handler comes first. It may be any function without an effect, and lacks SA_RESTART.
      var action = arena.allocate(SIGACTION_BYTES, Long.BYTES);
      action.set(JAVA_LONG, 0, Libc.findFunction("getpid").address());
      Libc.callFunction(
          Libc.findFunction("sigaction"), Signal.URGENT.getNumber(), action.address(), 0);
    }
  }

  private final int threadId = (int) SystemCall.GETTID.tryInvoke();

  private WaitInterrupter() {}

  public static WaitInterrupter createForCurrentThread() {
    SignalMask.unblockInCurrentThread(Signal.URGENT);
    return new WaitInterrupter();
  }

  /** Has no effect on a call that has yet to begin. Thread-safe. */
  public void interruptWait() {
    Signal.URGENT.sendToThread(WORKER_PID, threadId);
  }
}
