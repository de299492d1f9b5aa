package dev.freezeframe.worker.tracer;

import java.util.Arrays;

/**
 * Common x86-64 system calls on local files, memory and processes. After a stop each restarts, or
 * returns what it would have returned without it.
 */
enum LocalCall {
  ACCESS(21),
  ARCH_PRCTL(158),
  BRK(12),
  CHDIR(80),
  CLONE(56),
  CLONE3(435),
  CLOSE(3),
  DUP(32),
  DUP2(33),
  EXECVE(59),
  EXIT(60),
  EXIT_GROUP(231),
  FACCESSAT2(439),
  FCHDIR(81),
  FCNTL(72),
  FLOCK(73),
  FORK(57),
  FSTAT(5),
  FSTATFS(138),
  FSYNC(74),
  GETCWD(79),
  GETDENTS64(217),
  GETPID(39),
  GETTID(186),
  KILL(62),
  LSEEK(8),
  LSTAT(6),
  MADVISE(28),
  MKDIR(83),
  MMAP(9),
  MPROTECT(10),
  MREMAP(25),
  MUNMAP(11),
  NEWFSTATAT(262),
  OPEN(2),
  OPENAT(257),
  PIPE(22),
  PIPE2(293),
  PRLIMIT64(302),
  PTRACE(101),
  READLINK(89),
  READLINKAT(267),
  RENAME(82),
  RMDIR(84),
  RSEQ(334),
  RT_SIGACTION(13),
  RT_SIGPROCMASK(14),
  SCHED_YIELD(24),
  SET_ROBUST_LIST(273),
  SET_TID_ADDRESS(218),
  STAT(4),
  STATX(332),
  UNLINK(87),
  UNLINKAT(263);

  private final int number;

  LocalCall(int number) {
    this.number = number;
  }

  static boolean hasNumber(int callNumber) {
    return Arrays.stream(values()).anyMatch(call -> call.number == callNumber);
  }
}
