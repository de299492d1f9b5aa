package dev.freezeframe.worker.sandbox;

import dev.freezeframe.protocol.OnPause;
import dev.freezeframe.worker.disturbance.Disturbance;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * The processes of one attempt. Requests do not block, take effect in call order, and do nothing
 * once the sandbox has exited.
 */
public interface Sandbox {
  /** A shorter hold of a call stays visible. Most end, or become the stop of a pause, before. */
  Duration HELD_CALL_STOP_DELAY = Duration.ofMillis(100);

  /**
   * Calls {@code listener} once the setup has ended and the command has started, or immediately if
   * it already has. It is never called if the sandbox exits before that, and it must not block.
   */
  void addStartListener(Runnable listener);

  /**
   * Stops every process. {@code listener} replaces that of any earlier request, and a sandbox that
   * is already stopped is confirmed again. So is one whose processes have all ended, unless they
   * were killed: then only its exit listener is called.
   */
  void requestStop(StopListener listener);

  /**
   * Starts the command or continues every process, and cancels a pending stop. After the watchdog
   * deadline, a stopped sandbox stays stopped until the watchdog is fed again. A disturbed command
   * is killed instead, subject to {@link #setKeepsDisturbed}.
   */
  void thaw();

  /**
   * Calls {@code listener} once the earlier thaws have taken effect, unless the command is killed
   * instead. It replaces an earlier listener, and must not block.
   */
  void awaitThaw(Runnable listener);

  /**
   * While {@code keeps} is true, which it initially is, a disturbed command is killed only if it
   * may hang. Otherwise it is killed as soon as it is neither stopped nor held.
   */
  void setKeepsDisturbed(boolean keeps);

  /** Must precede the first {@link #thaw}. */
  void setPausePolicy(OnPause policy);

  /** The command's clocks start this far behind the machine's. Must precede the first thaw. */
  void setClockOffset(Duration offset);

  /**
   * A disturbed command is killed once {@code barrier} returns true, or after a timeout. It is
   * first called when the discard is final, and must not block.
   */
  void setDiscardBarrier(BooleanSupplier barrier);

  /**
   * Returns whether the worker has stalled, and has yet to judge what that has done to the command.
   * A message that it sends could not be withheld yet.
   */
  boolean awaitsStallVerdict();

  /** Records that a process has closed its connection during a call. Also valid after the exit. */
  void recordAbandonedCall();

  /**
   * {@code listener} learns whether any stop of {@link #recordDebuggerStop} lasts. It may block.
   */
  void setDebuggerStopListener(Consumer<Boolean> listener);

  /** Records the beginning or the end of a period in which a debugger keeps a thread stopped. */
  void recordDebuggerStop(boolean begins);

  /** Returns whether the command is known to be disturbed, even if it is kept. */
  boolean isDisturbed();

  /** Kills the command as a disturbed one for {@code cause}, even if it is kept. */
  void discardCommand(String cause);

  /**
   * Like {@link #discardCommand}, if {@code condition} holds when the result is closed or, if that
   * is earlier, just before the end of the command kills the attached commands.
   */
  Closeable addDiscardCondition(String cause, BooleanSupplier condition);

  /**
   * Begins or ends a period in which the worker holds a call, for a pause or a fetch. The processes
   * are stopped for it, subject to {@link #setRunningToSafepoint}.
   */
  void setCallHeld(boolean held);

  /** Begins or ends a period in which a pause waits for the task to reach its safepoints. */
  void setRunningToSafepoint(boolean running);

  /** Kills the command and returns true if it is disturbed and not kept. */
  boolean tryDiscardDisturbed();

  /** Kills every process, whether stopped or not. */
  void kill();

  /**
   * Blocks while threads of the stopped task are in calls that can still change its files.
   *
   * @throws IOException with the names of the calls that remain after {@code timeout}
   */
  void waitForBlockedCalls(Duration timeout) throws IOException, InterruptedException;

  /** Describes the calls for which {@link #waitForBlockedCalls} would now wait. */
  List<String> describeBlockedCalls();

  SandboxSpecification getSpecification();

  SignalCatcher getSignalCatcher();

  /** Blocks until the log file holds everything that the processes have written so far. */
  void flushLog();

  /** Returns how stops can have changed what the command did. Valid once the sandbox has exited. */
  Optional<Disturbance> findDisturbance();

  /** Returns the task's processes, parents first. Reads procfs on the calling thread. */
  List<SandboxProcess> listProcesses();

  /**
   * Starts a shell command with the task's mounts, working directory and environment. Stops do not
   * affect it. After the sandbox has exited, its mounts are set up again. This blocks.
   *
   * @param handler sees system calls of the command, unless the sandbox has exited
   */
  AttachedCommand attachCommand(
      String command, StandardStreams streams, Optional<SystemCallHandler> handler)
      throws IOException;

  default AttachedCommand attachCommand(String command, StandardStreams streams)
      throws IOException {
    return attachCommand(command, streams, Optional.empty());
  }

  /** While {@code permitted} is false, attached commands are killed, new ones before they start. */
  void setAttachmentPermitted(boolean permitted);

  /**
   * Lets a debugger attach to the process {@code pid} without it advancing. A thaw takes effect
   * only after the result is closed. This blocks.
   *
   * @throws IOException if the sandbox is not confirmed stopped, or is being traced already
   */
  Closeable permitTracing(int pid) throws IOException;

  /**
   * Until the result is closed, the worker does not trace the stopped processes that match {@code
   * pidFilter}, so that an attached command can. No stop is confirmed while such a tracer can undo
   * it. This blocks.
   */
  Closeable permitDebuggers(IntPredicate pidFilter) throws IOException;

  /**
   * Like {@link #permitDebuggers}, for a debugger that continues its processes only after a thaw.
   * They count as stopped while {@code isStopped} holds, so the caller may report no such stop as a
   * freeze.
   */
  Closeable permitSteppingDebugger(IntPredicate pidFilter, BooleanSupplier isStopped)
      throws IOException;
}
