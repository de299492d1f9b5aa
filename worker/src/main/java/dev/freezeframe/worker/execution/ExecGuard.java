package dev.freezeframe.worker.execution;

import java.io.IOException;

/**
 * Orders the preparations for {@code exec} before the release of an attempt's files. A preparation
 * writes to the attempt's directories, which another attempt can get after the release.
 * Thread-safe.
 */
final class ExecGuard {
  /** Prepares the attempt's files for a command of {@code exec}. May block. */
  interface Preparation {
    void prepareFiles() throws IOException;
  }

  private volatile boolean hasAdmittedExec;
  private boolean isClosed;

  /** Runs {@code preparation}, or throws if {@link #closeAdmission} has been called. */
  synchronized void admitExec(Preparation preparation) throws IOException {
    if (isClosed) {
      throw new IOException("the task's sandbox has just been deleted");
    }
    preparation.prepareFiles();
    hasAdmittedExec = true;
  }

  /** Runs {@code action} unless a command of {@code exec} may be using the files. */
  synchronized void runUnlessAdmitted(Runnable action) {
    if (!hasAdmittedExec) {
      action.run();
    }
  }

  /** Waits for a preparation in progress. Afterwards {@link #hasAdmittedExec} is constant. */
  synchronized void closeAdmission() {
    isClosed = true;
  }

  /** Does not block. */
  boolean hasAdmittedExec() {
    return hasAdmittedExec;
  }
}
