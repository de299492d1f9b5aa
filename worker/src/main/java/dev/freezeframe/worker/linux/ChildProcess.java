package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.function.Consumer;

/** A child of this process. Its PID cannot be reused before {@link #reap}. */
public final class ChildProcess {

  private final int pid;
  private final Descriptor pidDescriptor;
  private final Consumer<ChildProcess> reapListener;

  ChildProcess(int pid, Consumer<ChildProcess> reapListener) throws ErrnoException {
    this.pid = pid;
    this.pidDescriptor = new Descriptor(SystemCall.PIDFD_OPEN.invoke(pid));
    this.reapListener = reapListener;
  }

  /**
   * Takes {@code processes} in the order of their start and ends them in reverse, because PID 1
   * cannot exit before the rest of its namespace is reaped.
   */
  static void killAndReap(List<ChildProcess> processes) throws ErrnoException {
    for (ChildProcess process : processes.reversed()) {
      process.kill();
      process.reap();
    }
  }

  public int getPid() {
    return pid;
  }

  /** Returns the pidfd, which becomes readable when the process exits. */
  public Descriptor getDescriptor() {
    return pidDescriptor;
  }

  /** Future descendants inherit the policy. A refusal is ignored, because it costs only latency. */
  public void trySetPolicy(SchedulingPolicy policy) {
    if (policy.tryApply(pid) && policy == SchedulingPolicy.BATCH) {
      ThreadPriority.favorCriticalTask(pid);
    }
  }

  /** Sends SIGKILL, unless the process has been reaped. */
  public synchronized void kill() {
    Signal.KILL.sendToProcess(pidDescriptor);
  }

  public synchronized void terminate() {
    Signal.TERMINATE.sendToProcess(pidDescriptor);
  }

  /** Sends SIGKILL to the process group that this unreaped process leads. */
  public void killProcessGroup() {
    Signal.KILL.sendToGroup(pid);
  }

  /** Blocks until the process exits, and releases it. Must be called once. */
  public WaitStatus reap() throws ErrnoException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment status = arena.allocate(JAVA_INT);
      SystemCall.WAIT4.invoke(pid, status.address());
      return new WaitStatus(status.get(JAVA_INT, 0));
    } finally {
      synchronized (this) {
        pidDescriptor.close();
      }
      reapListener.accept(this);
    }
  }
}
