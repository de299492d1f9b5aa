package dev.freezeframe.worker.freezer;

import dev.freezeframe.worker.tracer.TaskThread;
import dev.freezeframe.worker.tracer.Tracee;
import java.util.Optional;

/** What one stop knows about a thread. */
final class TrackedThread {
  final TaskThread id;

  /** Present from a successful seize, and possibly released since. */
  Optional<Tracee> tracee = Optional.empty();

  /** Whether it had no children while it was held, and cannot inherit orphans. */
  boolean childless;

  /** Whether it was not held, and had lost its address space, in the last round. */
  boolean exited;

  /** Whether it was not held, but certain to stop before it executes, in the last round. */
  boolean waitingInKernel;

  /** The ID of its tracer or 0, if it was not held in the last round. */
  int tracerId;

  /** The number of successive refusals of its seizure that no tracer explains. */
  int refusalCount;

  /** False only between a sample that has found it outside exec and the next seize. */
  boolean mayBeInExec = true;

  /** Whether the last attempt to seize it has found it asleep inside exec. */
  boolean inExec;

  TrackedThread(TaskThread id) {
    this.id = id;
  }

  boolean isHeld() {
    return tracee.isPresent() && tracee.get().isHeld();
  }

  boolean isTraced() {
    return tracee.isPresent() && !tracee.get().isReleased();
  }

  /** Returns whether it is alive and not traced, so that only a signal or a cgroup can stop it. */
  boolean isUntraced() {
    return !isTraced() && !exited;
  }
}
