package dev.freezeframe.worker.observation;

import dev.freezeframe.worker.linux.ProcessMemory;
import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.SeccompListener;
import dev.freezeframe.worker.linux.ThreadStatus;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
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
   * SIGCHLD, SIGCONT and SIGWINCH, whose handlers get {@code SA_RESTART} in {@link
   * #RESTARTABLE_PROGRAM}. Another program may need them to end a {@code read} or an {@code
   * accept}.
   */
  private static final List<Integer> RESTARTED_SIGNALS = List.of(17, 18, 28);

  /** Programs that wait for these signals only in calls that are never restarted. */
  private static final Pattern RESTARTABLE_PROGRAM =
      Pattern.compile(".*/(sh|dash|bash|busybox|zsh|ninja)");

  /**
   * Programs whose handlers for {@link #KERNEL_SIGNALS} get {@code SA_RESTART}, because they only
   * delete temporary files and end the process, or request a progress report.
   */
  private static final Pattern RESTARTABLE_UTILITY =
      Pattern.compile("(/usr)?/bin/(csplit|sort|xz)");

  /**
   * The {@link #RESTARTED_SIGNALS}, SIGALRM, SIGURG, SIGVTALRM, SIGPROF, SIGIO and the real-time
   * signals of POSIX timers, which come from the kernel.
   */
  private static final List<Integer> KERNEL_SIGNALS =
      Stream.of(
              RESTARTED_SIGNALS,
              List.of(14, 23, 26, 27, 29),
              IntStream.rangeClosed(34, 64).boxed().toList())
          .flatMap(List::stream)
          .toList();

  /**
   * All other signals but SIGKILL and SIGSTOP. They count only once the task sends them or asks the
   * kernel to: compilers and Python have handlers.
   */
  static final List<Integer> USER_SIGNALS =
      IntStream.rangeClosed(1, 64)
          .boxed()
          .filter(signal -> signal != 9 && signal != 19 && !KERNEL_SIGNALS.contains(signal))
          .toList();

  /** SIGHUP, SIGINT, SIGQUIT, SIGTSTP, SIGTTIN and SIGTTOU. */
  private static final List<Integer> TERMINAL_SIGNALS = List.of(1, 2, 3, 20, 21, 22);

  private static final int SIGXCPU = 24;

  /** The offset of {@code sigev_signo} in {@code struct sigevent}. */
  private static final int EVENT_SIGNAL_OFFSET = 8;

  /** {@code CSIGNAL}, the flags of {@code clone} that are the signal for the child's exit. */
  static final int EXIT_SIGNAL_MASK = 0xff;

  /** The offset of {@code exit_signal} in {@code struct clone_args}. */
  private static final int EXIT_SIGNAL_OFFSET = 32;

  static final List<Integer> HANDLED_SIGNALS =
      Stream.concat(KERNEL_SIGNALS.stream(), USER_SIGNALS.stream()).toList();

  /** SIGILL, SIGTRAP, SIGABRT and SIGSEGV. */
  private static final Set<Integer> CRASH_SIGNALS = Set.of(4, 5, 6, 11);

  private static final long SIG_IGN = 1;
  private static final long SA_RESTART = 0x10000000;
  private static final int FLAGS_OFFSET = 8;

  private final ProcessTable table = new ProcessTable();
  private final Set<Integer> interruptingSignals = new HashSet<>();
  private final Set<Integer> possibleSignals = new HashSet<>(KERNEL_SIGNALS);
  private OptionalLong expectedCallId = OptionalLong.empty();
  private boolean mayHaveFailedCall;

  /** Inspects, and may change, the {@code arguments} of an {@code rt_sigaction} call. */
  void handleSignalAction(CallArguments arguments) throws IOException {
    SeccompListener listener = arguments.listener();
    ProcessMemory memory = arguments.memory();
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
    if (!KERNEL_SIGNALS.contains(signal)
        || arguments.readProcessLink("exe").filter(path -> isRestartable(path, signal)).isEmpty()) {
      interruptingSignals.add(signal);
    } else if (listener.isCallPending()) {
      memory.writeLong(listener.getThreadId(), address + FLAGS_OFFSET, flags | SA_RESTART);
    }
  }

  private static boolean isRestartable(String executablePath, int signal) {
    return RESTARTABLE_UTILITY.matcher(executablePath).matches()
        || (RESTARTED_SIGNALS.contains(signal)
            && RESTARTABLE_PROGRAM.matcher(executablePath).matches());
  }

  /** Notes the signals that {@code call} sends, or has the kernel send later. */
  void recordSignalSource(ObservedCall call, CallArguments arguments) throws IOException {
    switch (call) {
      case KILL, PIDFD_SEND_SIGNAL, PRCTL, RT_SIGQUEUEINFO, TKILL ->
          possibleSignals.add(arguments.getInteger(1));
      case CLONE -> possibleSignals.add(arguments.getInteger(0) & EXIT_SIGNAL_MASK);
      case CLONE3 -> {
        // Libraries test for the call with a null argument.
        if (arguments.listener().getArgument(0) != 0) {
          possibleSignals.add(
              arguments
                  .readBytes(0, EXIT_SIGNAL_OFFSET + Integer.BYTES)
                  .getInt(EXIT_SIGNAL_OFFSET));
        }
      }
      case FCNTL -> possibleSignals.add(arguments.getInteger(2));
      case RT_TGSIGQUEUEINFO, TGKILL -> {
        if (!isCallingThread(arguments.getInteger(1), arguments.listener())) {
          possibleSignals.add(arguments.getInteger(2));
        }
      }
      case MQ_NOTIFY, TIMER_CREATE -> {
        if (arguments.listener().getArgument(1) != 0) {
          possibleSignals.add(
              arguments
                  .readBytes(1, EVENT_SIGNAL_OFFSET + Integer.BYTES)
                  .getInt(EVENT_SIGNAL_OFFSET));
        }
      }
      case IOCTL -> possibleSignals.addAll(TERMINAL_SIGNALS);
      case SETRLIMIT -> possibleSignals.add(SIGXCPU);
      case PRLIMIT64 -> {
        if (arguments.listener().getArgument(2) != 0) {
          possibleSignals.add(SIGXCPU);
        }
      }
      default -> {}
    }
  }

  /** A thread handles its own signal, as that of {@code abort}, before its next call. */
  private boolean isCallingThread(int namespaceThreadId, SeccompListener listener) {
    int threadId = listener.getThreadId();
    String threadIds = ThreadStatus.readStatus(table, threadId, threadId).getField("NSpid");
    return ("\t" + threadIds).endsWith("\t" + namespaceThreadId);
  }

  /** A gap in the IDs is a call that was interrupted, and then either restarted or failed. */
  void recordContinuedCall(long callId) {
    if (expectedCallId.orElse(callId) != callId) {
      mayHaveFailedCall |= canFailCall();
    }
    expectedCallId = OptionalLong.of(callId + 1);
  }

  /** A process that crashes makes no {@code exit_group} call, whose ID would show a last gap. */
  boolean mayHaveFailedCall(int exitSignal) {
    return mayHaveFailedCall || (CRASH_SIGNALS.contains(exitSignal) && canFailCall());
  }

  private boolean canFailCall() {
    return !Collections.disjoint(interruptingSignals, possibleSignals);
  }
}
