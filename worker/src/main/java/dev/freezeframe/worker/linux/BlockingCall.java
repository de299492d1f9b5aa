package dev.freezeframe.worker.linux;

import static java.util.stream.Collectors.toUnmodifiableMap;

import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/**
 * The system calls in which a task's thread can wait, with their numbers on x86-64 and AArch64. A
 * negative number means that the architecture lacks the call.
 */
public enum BlockingCall {
  ACCEPT(43, 202),
  ACCEPT4(288, 242),
  CLOCK_NANOSLEEP(230, 115),
  CONNECT(42, 203),
  EPOLL_PWAIT(281, 22),
  EPOLL_PWAIT2(441, 441),
  EPOLL_WAIT(232, -1),
  FUTEX(202, 98),
  FUTEX_WAIT(455, 455),
  FUTEX_WAITV(449, 449),
  IO_GETEVENTS(208, 4),
  IO_PGETEVENTS(333, 292),
  IO_URING_ENTER(426, 426),
  MQ_TIMEDRECEIVE(243, 183),
  MQ_TIMEDSEND(242, 182),
  NANOSLEEP(35, 101),
  PAUSE(34, -1),
  POLL(7, -1),
  PPOLL(271, 73),
  PSELECT6(270, 72),
  READ(0, 63),
  READV(19, 65),
  RECVFROM(45, 207),
  RECVMMSG(299, 243),
  RECVMSG(47, 212),
  RESTART_SYSCALL(219, 128),
  RT_SIGSUSPEND(130, 133),
  RT_SIGTIMEDWAIT(128, 137),
  SELECT(23, -1),
  SEMOP(65, 193),
  SEMTIMEDOP(220, 192),
  SENDMSG(46, 211),
  SENDTO(44, 206),
  VFORK(58, -1),
  WAIT4(61, 260),
  WAITID(247, 95),
  WRITE(1, 64),
  WRITEV(20, 66);

  private static final Map<Long, BlockingCall> CALLS_BY_NUMBER =
      Arrays.stream(values())
          .filter(call -> call.number >= 0)
          .collect(toUnmodifiableMap(call -> call.number, call -> call));

  private final long number;

  BlockingCall(int x86Number, int aarch64Number) {
    number = SystemCall.isX86() ? x86Number : aarch64Number;
  }

  public static Optional<BlockingCall> findCall(long number) {
    return Optional.ofNullable(CALLS_BY_NUMBER.get(number));
  }

  long getNumber() {
    return number;
  }

  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
