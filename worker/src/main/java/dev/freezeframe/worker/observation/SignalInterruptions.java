package dev.freezeframe.worker.observation;

import dev.freezeframe.worker.linux.ErrnoException;
import dev.freezeframe.worker.linux.ProcessMemory;
import dev.freezeframe.worker.linux.SeccompListener;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Keeps the observation of a task from failing its calls with {@code EINTR}, or detects that it may
 * have.
 *
 * <p>The wait for a seccomp listener is interruptible, so a signal whose handler lacks {@code
 * SA_RESTART} fails a {@code stat} or an {@code open} that would otherwise not notice it. dash has
 * such a handler for SIGCHLD, which each exit and each stop of a child sends.
 */
final class SignalInterruptions {
  /**
   * SIGCHLD, SIGCONT, SIGVTALRM, SIGPROF and SIGWINCH, whose handlers get {@code SA_RESTART}. A
   * restart is equivalent to the signal having arrived just before the call, which a program has to
   * expect of these.
   */
  private static final List<Integer> RESTARTED_SIGNALS = List.of(17, 18, 26, 27, 28);

  /** SIGALRM and SIGIO, which come from the kernel. A program may need them to end a wait. */
  private static final List<Integer> KERNEL_SIGNALS = List.of(14, 29);

  /** SIGUSR1 and SIGUSR2, which count only once they are sent: every LLVM tool has handlers. */
  static final List<Integer> USER_SIGNALS = List.of(10, 12);

  static final List<Integer> HANDLED_SIGNALS =
      Stream.of(RESTARTED_SIGNALS, KERNEL_SIGNALS, USER_SIGNALS).flatMap(List::stream).toList();

  private static final long SIG_IGN = 1;
  private static final long SA_RESTART = 0x10000000;
  private static final int FLAGS_OFFSET = 8;

  private final Set<Integer> interruptingSignals = new HashSet<>();
  private final Set<Integer> possibleSignals = new HashSet<>(KERNEL_SIGNALS);
  private OptionalLong expectedCallId = OptionalLong.empty();
  private boolean mayHaveFailedCall;

  /** Inspects, and may change, the {@code rt_sigaction} call that {@code listener} has received. */
  void handleSignalAction(SeccompListener listener, ProcessMemory memory) throws ErrnoException {
    long address = listener.getArgument(1);
    if (address == 0) {
      return;
    }
    ByteBuffer action = memory.readBytes(listener.getThreadId(), address, 2 * Long.BYTES);
    long flags = action.getLong(FLAGS_OFFSET);
    if (action.getLong(0) <= SIG_IGN || (flags & SA_RESTART) != 0) {
      return;
    }
    int signal = (int) listener.getArgument(0);
    if (!RESTARTED_SIGNALS.contains(signal)) {
      interruptingSignals.add(signal);
    } else if (listener.isCallPending()) {
      memory.writeLong(listener.getThreadId(), address + FLAGS_OFFSET, flags | SA_RESTART);
    }
  }

  void recordSentSignal(int signal) {
    possibleSignals.add(signal);
  }

  /** A gap in the IDs is a call that was interrupted, and then either restarted or failed. */
  void recordContinuedCall(long callId) {
    if (expectedCallId.orElse(callId) != callId) {
      mayHaveFailedCall |= !Collections.disjoint(interruptingSignals, possibleSignals);
    }
    expectedCallId = OptionalLong.of(callId + 1);
  }

  boolean mayHaveFailedCall() {
    return mayHaveFailedCall;
  }
}
