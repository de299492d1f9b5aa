package dev.freezeframe.worker.linux;

import java.io.IOException;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A failed system call. */
public final class ErrnoException extends IOException {
  static final int ENOENT = 2;
  static final int ESRCH = 3;
  static final int EINTR = 4;
  static final int EIO = 5;
  static final int ENXIO = 6;
  static final int EAGAIN = 11;
  static final int ENOTDIR = 20;
  private static final int EPERM = 1;
  static final int EACCES = 13;
  private static final int ENODEV = 19;
  static final int EINVAL = 22;
  private static final int ENOSPC = 28;
  private static final int EROFS = 30;
  private static final int ENOSYS = 38;
  private static final int EOPNOTSUPP = 95;

  private static final long serialVersionUID = 1;

  private final int errno;

  ErrnoException(String operation, int errno) {
    super(operation + ": " + Libc.describeErrno(errno));
    this.errno = errno;
  }

  /** Returns whether {@code failure} or one of its causes is an error with {@code condition}. */
  public static boolean isCauseOf(Throwable failure, Predicate<ErrnoException> condition) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .anyMatch(cause -> cause instanceof ErrnoException error && condition.test(error));
  }

  /** Returns whether the error is one that procfs gives for a process that has been reaped. */
  public boolean isProcessGone() {
    return errno == ENOENT || errno == ESRCH;
  }

  /** Returns whether the kernel forbids or lacks the operation, as opposed to a resource for it. */
  public boolean isRefusal() {
    return switch (errno) {
      case EPERM, EACCES, ENODEV, EINVAL, EROFS, ENOSYS, EOPNOTSUPP -> true;
      default -> false;
    };
  }

  public boolean isIoError() {
    return errno == EIO;
  }

  /** Returns whether a disk is full or a limit on namespaces or mounts is reached. */
  public boolean isOutOfSpace() {
    return errno == ENOSPC;
  }
}
