package dev.freezeframe.worker.observation;

import dev.freezeframe.worker.linux.ErrnoException;
import dev.freezeframe.worker.linux.ProcessMemory;
import dev.freezeframe.worker.linux.SeccompListener;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Adds {@code SA_RESTART} to the handlers of the signals that a task does not time.
 *
 * <p>The wait for a seccomp listener is interruptible, so a handler without that flag would make
 * {@code stat} and {@code open} fail with {@code EINTR}. dash has such a handler for SIGCHLD, which
 * every exit of a child and every stop sends. A restart is equivalent to the signal having arrived
 * just before the call, which a program has to expect anyway.
 */
final class SignalRestarts {
  /** SIGCHLD, SIGCONT, SIGVTALRM, SIGPROF and SIGWINCH. */
  static final List<Integer> SIGNAL_NUMBERS = List.of(17, 18, 26, 27, 28);

  private static final long SIG_IGN = 1;
  private static final long SA_RESTART = 0x10000000;
  private static final int FLAGS_OFFSET = 8;

  private SignalRestarts() {}

  /** Changes the argument of the {@code rt_sigaction} call that {@code listener} has received. */
  static void addRestartFlag(SeccompListener listener, ProcessMemory memory) throws ErrnoException {
    long address = listener.getArgument(1);
    if (address == 0) {
      return;
    }
    ByteBuffer action = memory.readBytes(listener.getThreadId(), address, 2 * Long.BYTES);
    long flags = action.getLong(FLAGS_OFFSET);
    if (action.getLong(0) > SIG_IGN && (flags & SA_RESTART) == 0 && listener.isCallPending()) {
      memory.writeLong(listener.getThreadId(), address + FLAGS_OFFSET, flags | SA_RESTART);
    }
  }
}
