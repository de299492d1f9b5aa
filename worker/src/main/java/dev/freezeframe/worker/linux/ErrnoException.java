package dev.freezeframe.worker.linux;

import java.io.IOException;

/** A failed system call. */
public final class ErrnoException extends IOException {
  static final int ENOENT = 2;
  static final int ESRCH = 3;
  static final int EINTR = 4;
  static final int EIO = 5;
  static final int EAGAIN = 11;

  private static final long serialVersionUID = 1;

  private final int errno;

  ErrnoException(String operation, int errno) {
    super(operation + ": " + Libc.describeErrno(errno));
    this.errno = errno;
  }

  /** Returns whether the error is one that procfs gives for a process that has been reaped. */
  public boolean isProcessGone() {
    return errno == ENOENT || errno == ESRCH;
  }
}
