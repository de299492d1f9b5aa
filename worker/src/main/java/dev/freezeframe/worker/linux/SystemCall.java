package dev.freezeframe.worker.linux;

import java.lang.foreign.MemorySegment;

/** The system calls in use, with their numbers on x86-64 and AArch64. */
enum SystemCall {
  CAPSET(126, 91),
  CHDIR(80, 49),
  CLOCK_GETTIME(228, 113),
  CLOSE(3, 57),
  CLOSE_RANGE(436, 436),
  DUP3(292, 24),
  EPOLL_CREATE1(291, 20),
  EPOLL_CTL(233, 21),
  EPOLL_PWAIT2(441, 441),
  EVENTFD2(290, 19),
  EXECVE(59, 221),
  FADVISE64(221, 223),
  FALLOCATE(285, 47),
  FANOTIFY_INIT(300, 262),
  FANOTIFY_MARK(301, 263),
  FCHMODAT(268, 53),
  FCNTL(72, 25),
  FLOCK(73, 32),
  GETPEERNAME(52, 205),
  GETPGID(121, 155),
  GETPRIORITY(140, 141),
  GETSID(124, 156),
  GETSOCKNAME(51, 204),
  GETSOCKOPT(55, 209),
  GETTID(186, 178),
  KCMP(312, 272),
  INOTIFY_ADD_WATCH(254, 27),
  INOTIFY_INIT1(294, 26),
  IOCTL(16, 29),
  KILL(62, 129),
  LGETXATTR(192, 9),
  LLISTXATTR(195, 12),
  LSEEK(8, 62),
  MADVISE(28, 233),
  MEMFD_CREATE(319, 279),
  MKDIRAT(258, 34),
  MKNODAT(259, 33),
  MLOCK2(325, 284),
  MOUNT(165, 40),
  NAME_TO_HANDLE_AT(303, 264),
  NEWFSTATAT(262, 79),
  OPENAT(257, 56),
  OPENAT2(437, 437),
  PIDFD_GETFD(438, 438),
  PIDFD_OPEN(434, 434),
  PIDFD_SEND_SIGNAL(424, 424),
  PIPE2(293, 59),
  PIVOT_ROOT(155, 41),
  PPOLL(271, 73),
  PRCTL(157, 167),
  PREAD64(17, 67),
  PRLIMIT64(302, 261),
  PROCESS_VM_READV(310, 270),
  PROCESS_VM_WRITEV(311, 271),
  PTRACE(101, 117),
  PWRITE64(18, 68),
  READ(0, 63),
  READLINKAT(267, 78),
  RECVMSG(47, 212),
  RT_SIGACTION(13, 134),
  RT_SIGPROCMASK(14, 135),
  SCHED_GETAFFINITY(204, 123),
  SCHED_SETAFFINITY(203, 122),
  SCHED_SETSCHEDULER(144, 119),
  SCHED_GETSCHEDULER(145, 120),
  SECCOMP(317, 277),
  SENDMSG(46, 211),
  SETNS(308, 268),
  SETPGID(109, 154),
  SETPRIORITY(141, 140),
  SETSID(112, 157),
  SOCKETPAIR(53, 199),
  STATFS(137, 43),
  SYMLINKAT(266, 36),
  STATX(332, 291),
  SYNCFS(306, 267),
  SYNC_FILE_RANGE(277, 84),
  TGKILL(234, 131),
  TIMERFD_CREATE(283, 85),
  TIMERFD_GETTIME(287, 87),
  TIMERFD_SETTIME(286, 86),
  UNSHARE(272, 97),
  WAIT4(61, 260),
  WAITID(247, 95),
  WRITE(1, 64);

  /** The C library's {@code syscall}, which takes the result of {@link #prependNumber}. */
  static final MemorySegment FUNCTION = Libc.findFunction("syscall");

  private final int number;

  SystemCall(int x86Number, int aarch64Number) {
    number = isX86() ? x86Number : aarch64Number;
  }

  static boolean isX86() {
    String architecture = System.getProperty("os.arch");
    return switch (architecture) {
      case "amd64" -> true;
      case "aarch64" -> false;
      default ->
          throw new UnsupportedOperationException(
              "a worker needs x86-64 or AArch64, but os.arch is " + architecture);
    };
  }

  int getNumber() {
    return number;
  }

  long[] prependNumber(long... arguments) {
    long[] numberAndArguments = new long[arguments.length + 1];
    numberAndArguments[0] = number;
    System.arraycopy(arguments, 0, numberAndArguments, 1, arguments.length);
    return numberAndArguments;
  }

  /** Returns the result or the negated {@code errno}. Repeats a call that a signal interrupted. */
  long tryInvoke(long... arguments) {
    long[] numberAndArguments = prependNumber(arguments);
    while (true) {
      long result = Libc.callFunction(FUNCTION, numberAndArguments);
      if (result != -1) {
        return result;
      }
      int errno = Libc.getErrno();
      if (errno != ErrnoException.EINTR || this == CLOSE) {
        return -errno;
      }
    }
  }

  /**
   * Like {@link #tryInvoke}, but faster if the call succeeds. A call that fails is made twice, so
   * its failure must have no effect.
   */
  long tryInvokeFast(long first, long second, long third, long fourth, long fifth) {
    long result = Libc.invokeSystemCall(number, first, second, third, fourth, fifth);
    return result != -1 ? result : tryInvoke(first, second, third, fourth, fifth);
  }

  /** The fastest form. Returns -1 after any failure, including {@code EINTR}. */
  long tryInvokeOnce(long first, long second, long third, long fourth, long fifth) {
    return Libc.invokeSystemCall(number, first, second, third, fourth, fifth);
  }

  long invoke(long... arguments) throws ErrnoException {
    return checkResult(tryInvoke(arguments));
  }

  long checkResult(long result) throws ErrnoException {
    if (result < 0) {
      throw new ErrnoException(name(), (int) -result);
    }
    return result;
  }
}
