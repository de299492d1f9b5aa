package dev.freezeframe.worker.linux;

/** What the system call in which a thread is blocked reports about its children. */
public enum ChildWait {
  /** {@code wait4} with no options. */
  EXITS_ONLY,
  /** Another form of wait, or a system call that the worker is not permitted to read. */
  POSSIBLY_STOPS,
  /** The thread is blocked, but not in a wait for children. */
  NONE,
  /** The thread is runnable, or was not examined. */
  UNKNOWN
}
