package dev.freezeframe.worker.freezer;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/** The debuggers that may attach to the processes of one task. */
final class Debuggers {
  /** What debuggers may do to a process. */
  enum Access {
    NONE,
    /** The debugger is the user's. */
    CONTINUE,
    /** The debugger is the user's, has stopped the process, and continues it only after a thaw. */
    STEP,
    /** The debugger is the worker's own, which only reads. */
    READ
  }

  /** A debugger that has {@code access} to the processes that match {@code pidFilter}. */
  record Debugger(IntPredicate pidFilter, Supplier<Access> access) {}

  private final List<Debugger> debuggers = new ArrayList<>();

  void addDebugger(Debugger debugger) {
    debuggers.add(debugger);
  }

  void removeDebugger(Debugger debugger) {
    debuggers.remove(debugger);
  }

  /** {@link Access#READ} takes precedence, because a process has only one tracer. */
  Access findAccess(int pid) {
    Access access = Access.NONE;
    for (Debugger debugger : debuggers) {
      Access granted = debugger.access().get();
      if (granted.compareTo(access) > 0 && debugger.pidFilter().test(pid)) {
        access = granted;
      }
    }
    return access;
  }
}
