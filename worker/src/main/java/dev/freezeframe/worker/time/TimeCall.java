package dev.freezeframe.worker.time;

import static java.util.stream.Collectors.toUnmodifiableMap;

import dev.freezeframe.worker.linux.AttachmentCounter;
import dev.freezeframe.worker.linux.InterruptedCalls;
import dev.freezeframe.worker.linux.SeccompCall;
import dev.freezeframe.worker.linux.SeccompFilter.Rule;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** The system calls of x86-64 that take or return an absolute time, or replace the vDSO. */
enum TimeCall {
  NEWFSTATAT(262),
  FSTAT(5),
  STATX(332),
  STAT(4),
  LSTAT(6),
  FUTEX(202),
  EXECVE(59),
  EXECVEAT(322),
  CLOCK_NANOSLEEP(230),
  TIMER_SETTIME(223),
  TIMERFD_SETTIME(286),
  UTIMENSAT(280),
  UTIME(132),
  UTIMES(235),
  FUTIMESAT(261),
  CLOCK_GETTIME(228),
  GETTIMEOFDAY(96),
  TIME(201),
  TIMES(100),
  SYSINFO(99),
  // These cannot be translated.
  FUTEX_WAITV(449),
  FUTEX_WAIT(455),
  MQ_TIMEDSEND(242),
  MQ_TIMEDRECEIVE(243),
  IO_URING_SETUP(425),
  CONNECT(42),
  // These end the validity of the InspectionCache.
  SOCKET(41),
  ALARM(37),
  SETITIMER(38),
  TIMER_CREATE(222),
  TIMERFD_CREATE(283),
  // A second listener is refused.
  SECCOMP(317),
  // For the AttachmentCounter.
  PTRACE(101),
  // A task would write its virtual time into the host's clock.
  CLOCK_SETTIME(227),
  SETTIMEOFDAY(164),
  ADJTIMEX(159),
  CLOCK_ADJTIME(305);

  static final int FUTEX_COMMAND_MASK = 0x7f;
  static final int FUTEX_WAIT_BITSET = 9;

  /** FUTEX_WAIT_BITSET, FUTEX_LOCK_PI, FUTEX_WAIT_REQUEUE_PI and FUTEX_LOCK_PI2. */
  private static final List<Integer> ABSOLUTE_FUTEX_COMMANDS =
      List.of(FUTEX_WAIT_BITSET, 6, 11, 13);

  static final int TIMER_ABSTIME = 1;
  static final int ITIMER_REAL = 0;
  private static final int SECCOMP_FILTER_FLAG_NEW_LISTENER = 8;

  static final List<Rule> RULES = Arrays.stream(values()).map(TimeCall::createRule).toList();

  private static final Map<Integer, TimeCall> CALLS_BY_NUMBER =
      Arrays.stream(values()).collect(toUnmodifiableMap(call -> call.number, call -> call));

  private final int number;

  TimeCall(int number) {
    this.number = number;
  }

  static Optional<TimeCall> findCall(int number) {
    return Optional.ofNullable(CALLS_BY_NUMBER.get(number));
  }

  /** The observation filter reports every {@link #SECCOMP} call. */
  static boolean requestsListener(SeccompCall call) {
    return (call.getArgument(1) & SECCOMP_FILTER_FLAG_NEW_LISTENER) != 0
        && call.getArgument(2) != 0;
  }

  int getNumber() {
    return number;
  }

  /** A wait that a signal ends just before it begins fails as it would have a moment later. */
  InterruptedCalls.Cause getInterruptionCause() {
    return switch (this) {
      case FUTEX, FUTEX_WAIT, FUTEX_WAITV, CLOCK_NANOSLEEP, MQ_TIMEDSEND, MQ_TIMEDRECEIVE ->
          InterruptedCalls.Cause.CALL;
      case CONNECT -> InterruptedCalls.Cause.EITHER;
      default -> InterruptedCalls.Cause.FILTER;
    };
  }

  /** Returns whether the call only has to be counted. */
  boolean createsTimerOrSocket() {
    return switch (this) {
      case SOCKET, ALARM, SETITIMER, TIMER_CREATE, TIMERFD_CREATE -> true;
      default -> false;
    };
  }

  boolean needsNewInspection() {
    return createsTimerOrSocket() || this == EXECVE || this == EXECVEAT || this == CONNECT;
  }

  boolean returnsFileTimes() {
    return switch (this) {
      case NEWFSTATAT, FSTAT, STATX, STAT, LSTAT -> true;
      default -> false;
    };
  }

  /** Returns whether the call can wait for a disk or a file server. */
  boolean accessesFiles() {
    return switch (this) {
      case NEWFSTATAT,
          FSTAT,
          STATX,
          STAT,
          LSTAT,
          EXECVE,
          EXECVEAT,
          UTIMENSAT,
          UTIME,
          UTIMES,
          FUTIMESAT ->
          true;
      default -> false;
    };
  }

  String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  private Rule createRule() {
    var everyCall = new Rule(number, 0, List.of());
    return switch (this) {
      case FUTEX -> new Rule(number, 1, ABSOLUTE_FUTEX_COMMANDS, FUTEX_COMMAND_MASK).withPointer(3);
      case CLOCK_NANOSLEEP, TIMER_SETTIME, TIMERFD_SETTIME -> requireFlag(TIMER_ABSTIME);
      case CLOCK_GETTIME ->
          new Rule(
              number,
              0,
              IntStream.range(0, Integer.SIZE).filter(VirtualClock::isVirtual).boxed().toList());
      case NEWFSTATAT, FSTAT, STATX, STAT, LSTAT -> everyCall.withSiteMarker();
      case SETITIMER -> new Rule(number, 0, List.of(ITIMER_REAL));
      case PTRACE -> AttachmentCounter.TASK_RULE;
      case UTIME, UTIMES -> everyCall.withPointer(1);
      case UTIMENSAT, FUTIMESAT -> everyCall.withPointer(2);
      case FUTEX_WAITV -> everyCall.withPointer(3);
      case FUTEX_WAIT, MQ_TIMEDSEND, MQ_TIMEDRECEIVE -> everyCall.withPointer(4);
      // libseccomp tests for the flag with a null program.
      case SECCOMP -> requireFlag(SECCOMP_FILTER_FLAG_NEW_LISTENER).withPointer(2);
      case CLOCK_SETTIME, SETTIMEOFDAY -> everyCall.withRefusal((int) -CallResults.EPERM);
      default -> everyCall;
    };
  }

  /** The flags are the second argument. */
  private Rule requireFlag(int flag) {
    return new Rule(number, 1, List.of(flag), flag);
  }
}
