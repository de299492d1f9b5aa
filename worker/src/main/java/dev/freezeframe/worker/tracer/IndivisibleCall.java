package dev.freezeframe.worker.tracer;

import java.util.Arrays;

/**
 * The x86-64 system calls whose positive result no signal can have reduced. That of {@code
 * getdents} can be, but promises nothing: its callers read until the result is 0.
 */
enum IndivisibleCall {
  ACCEPT(43),
  ACCEPT4(288),
  ALARM(37),
  BRK(12),
  CLONE(56),
  CLONE3(435),
  CREAT(85),
  DUP(32),
  DUP2(33),
  DUP3(292),
  EPOLL_CREATE(213),
  EPOLL_CREATE1(291),
  EPOLL_PWAIT(281),
  EPOLL_PWAIT2(441),
  EPOLL_WAIT(232),
  EVENTFD2(290),
  FCNTL(72),
  FGETXATTR(193),
  FLISTXATTR(196),
  FORK(57),
  FUTEX(202),
  GETCWD(79),
  GETDENTS(78),
  GETDENTS64(217),
  GETEGID(108),
  GETEUID(107),
  GETGID(104),
  GETGROUPS(115),
  GETPGID(121),
  GETPGRP(111),
  GETPID(39),
  GETPPID(110),
  GETPRIORITY(140),
  GETSID(124),
  GETTID(186),
  GETUID(102),
  GETXATTR(191),
  INOTIFY_ADD_WATCH(254),
  INOTIFY_INIT1(294),
  IOCTL(16),
  LGETXATTR(192),
  LISTXATTR(194),
  LLISTXATTR(195),
  LSEEK(8),
  MEMFD_CREATE(319),
  MMAP(9),
  MREMAP(25),
  MSGGET(68),
  MSGRCV(70),
  OPEN(2),
  OPENAT(257),
  OPENAT2(437),
  PERSONALITY(135),
  PIDFD_OPEN(434),
  POLL(7),
  PPOLL(271),
  PRCTL(157),
  PSELECT6(270),
  READLINK(89),
  READLINKAT(267),
  RESTART_SYSCALL(219),
  RT_SIGTIMEDWAIT(128),
  SCHED_GETAFFINITY(204),
  SCHED_GETSCHEDULER(145),
  SELECT(23),
  SEMGET(64),
  SETSID(112),
  SET_TID_ADDRESS(218),
  SHMAT(30),
  SHMGET(29),
  SIGNALFD4(289),
  SOCKET(41),
  TIME(201),
  TIMERFD_CREATE(283),
  TIMES(100),
  UMASK(95),
  VFORK(58),
  WAIT4(61);

  private final int number;

  IndivisibleCall(int number) {
    this.number = number;
  }

  static boolean hasNumber(int callNumber) {
    return Arrays.stream(values()).anyMatch(call -> call.number == callNumber);
  }
}
