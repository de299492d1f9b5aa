package dev.freezeframe.worker.observation;

import dev.freezeframe.worker.linux.AttachmentCounter;
import dev.freezeframe.worker.linux.InterruptedCalls;
import dev.freezeframe.worker.linux.SeccompFilter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The system calls that take a path or give access to files in another way, with their numbers on
 * x86-64 and AArch64. A negative number means that the architecture lacks the call.
 */
enum ObservedCall {
  // The most frequent calls come first, because the filter compares the numbers in this order.
  OPENAT(257, 56),
  NEWFSTATAT(262, 79),
  READLINK(89, -1),
  READLINKAT(267, 78),
  ACCESS(21, -1),
  STAT(4, -1),
  LSTAT(6, -1),
  STATX(332, 291),
  CHDIR(80, 49),
  CHMOD(90, -1),
  CHOWN(92, -1),
  CHROOT(161, 51),
  CONNECT(42, 203),
  CREAT(85, -1),
  EXECVE(59, 221),
  EXECVEAT(322, 281),
  FACCESSAT(269, 48),
  FACCESSAT2(439, 439),
  FCHDIR(81, 50),
  FCHMODAT(268, 53),
  FCHMODAT2(452, 452),
  FCHOWNAT(260, 54),
  FILE_GETATTR(468, 468),
  FILE_SETATTR(469, 469),
  FSMOUNT(432, 432),
  FUTIMESAT(261, -1),
  GETDENTS(78, -1),
  GETDENTS64(217, 61),
  GETXATTR(191, 8),
  GETXATTRAT(464, 464),
  INOTIFY_ADD_WATCH(254, 27),
  IO_URING_SETUP(425, 425),
  LCHOWN(94, -1),
  LGETXATTR(192, 9),
  LINK(86, -1),
  LINKAT(265, 37),
  LISTXATTR(194, 11),
  LISTXATTRAT(465, 465),
  LLISTXATTR(195, 12),
  LREMOVEXATTR(198, 15),
  LSETXATTR(189, 6),
  MKDIR(83, -1),
  MKDIRAT(258, 34),
  MKNOD(133, -1),
  MKNODAT(259, 33),
  MOUNT(165, 40),
  MOVE_MOUNT(429, 429),
  OPEN(2, -1),
  OPENAT2(437, 437),
  OPEN_BY_HANDLE_AT(304, 265),
  OPEN_TREE(428, 428),
  OPEN_TREE_ATTR(467, 467),
  PIVOT_ROOT(155, 41),
  REMOVEXATTR(197, 14),
  REMOVEXATTRAT(466, 466),
  RENAME(82, -1),
  RENAMEAT(264, 38),
  RENAMEAT2(316, 276),
  RMDIR(84, -1),
  SETNS(308, 268),
  SETXATTR(188, 5),
  SETXATTRAT(463, 463),
  STATFS(137, 43),
  SYMLINK(88, -1),
  SYMLINKAT(266, 36),
  TRUNCATE(76, 45),
  UMOUNT2(166, 39),
  UNLINK(87, -1),
  UNLINKAT(263, 35),
  USELIB(134, -1),
  UTIME(132, -1),
  UTIMENSAT(280, 88),
  UTIMES(235, -1),
  // For the AllocationObserver.
  FALLOCATE(285, 47),
  // For the AttachmentCounter.
  PTRACE(101, 117),
  // For the WorkingDirectoryCache.
  EXIT_GROUP(231, 94),

  // To detect that the filter has refused another listener.
  SECCOMP(317, 277);

  private static final List<ObservedCall> EXISTING_CALLS =
      Arrays.stream(values()).filter(call -> call.number >= 0).toList();
  private static final List<Optional<ObservedCall>> CALLS_BY_NUMBER = indexCalls();

  static final SeccompFilter FILTER =
      new SeccompFilter(
          Stream.concat(
                  EXISTING_CALLS.stream().map(ObservedCall::createRule),
                  InterruptedCalls.RULES.stream())
              .toList());

  private final int number;

  ObservedCall(int x86Number, int aarch64Number) {
    number = SeccompFilter.selectNumber(x86Number, aarch64Number);
  }

  static Optional<ObservedCall> findCall(int number) {
    return number >= 0 && number < CALLS_BY_NUMBER.size()
        ? CALLS_BY_NUMBER.get(number)
        : Optional.empty();
  }

  private static List<Optional<ObservedCall>> indexCalls() {
    List<Optional<ObservedCall>> calls =
        new ArrayList<>(Collections.nCopies(SeccompFilter.MAX_KNOWN_NUMBER + 1, Optional.empty()));
    EXISTING_CALLS.forEach(call -> calls.set(call.number, Optional.of(call)));
    return calls;
  }

  int getNumber() {
    return number;
  }

  private SeccompFilter.Rule createRule() {
    return switch (this) {
      case FALLOCATE -> new SeccompFilter.Rule(number, 1, AllocationObserver.ALLOCATING_MODES);
      case PTRACE -> AttachmentCounter.TASK_RULE;
      default -> new SeccompFilter.Rule(number, 0, List.of());
    };
  }
}
