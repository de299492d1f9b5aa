package dev.freezeframe.worker.attempt;

import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.CaughtSignal;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Termination;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** The files and processes of one attempt. See {@link AttemptPorts} for threading. */
public interface TaskExecution {
  /**
   * Fetches the specification and the inputs, retrying for as long as their holders are
   * unreachable. A permanent failure is reported through {@link Listener#onTerminated}.
   */
  void prepareLaunch(Runnable onPrepared);

  /**
   * Creates the sandbox and calls back once it accepts stops, which can be during its setup. The
   * command starts after the setup and the first {@link #thawProcesses}, and {@link
   * Listener#onCommandStarted} follows. A failure is reported through {@link
   * Listener#onTerminated}.
   */
  void launchCommand(Runnable onLaunched);

  /**
   * Stops every process and calls back once the kernel confirms it. On stopped processes it
   * confirms again. A thaw or the command's end may cancel the callback.
   */
  void stopProcesses(Runnable onStopped);

  /** Continues every process and cancels a pending stop. */
  void thawProcesses();

  /** Describes the calls in which stopped threads sleep uninterruptibly. */
  default List<String> describeBlockedCalls() {
    return List.of();
  }

  /**
   * Calls back once the last thaw has taken effect, unless the processes end instead. Returns
   * false, and does not call back, if thaws take effect at once.
   */
  default boolean tryAwaitThaw(Runnable onThawed) {
    return false;
  }

  /** Sets whether a disturbed command goes on for the debugger, instead of being killed. */
  default void setKeepsDisturbed(boolean keeps) {}

  /** Reports whether a pause holds a call of the task API. Any thread may call it. */
  default void setCallHeld(boolean held) {}

  /**
   * Precedes the start of the command. A task with channels sets its clocks back by the run's
   * {@code pausedTime}, as the pauses have done to those of its peers.
   */
  default void setRunPausedTime(Duration pausedTime) {}

  /** While it is {@code running}, a held call does not stop the processes. */
  default void setRunningToSafepoint(boolean running) {}

  /** Kills the command and returns true if it is disturbed and not kept. Any thread may call it. */
  default boolean tryDiscardDisturbed() {
    return false;
  }

  /** Kills the command as a disturbed one, even if it is kept. Any thread may call it. */
  default void discardCommand(String cause) {}

  /** Returns whether the command is disturbed, even if it is kept. Any thread may call it. */
  default boolean isDisturbed() {
    return false;
  }

  /** Returns whether a stall of the worker has yet to be judged. Any thread may call it. */
  default boolean awaitsStallVerdict() {
    return false;
  }

  /** Reports that a process has given up a call of the task API. Any thread may call it. */
  default void recordAbandonedCall() {}

  /**
   * Runs {@code onAccess} if the command may have accessed one of the absolute {@code paths}, and
   * then {@code onChecked}. A later access kills its process, and runs {@code onAccess} too.
   */
  default void guardSources(List<String> paths, Runnable onAccess, Runnable onChecked) {
    onChecked.run();
  }

  /**
   * While {@code catches} is true, {@link Listener#onFatalSignal} precedes each crash. It must
   * follow the callback of {@link #launchCommand}.
   */
  default void setCatchesSignals(boolean catches) {}

  /** Notes in the log that signal breakpoints do not apply to this attempt. */
  default void logSignalExemption() {}

  /** Kills every process, stopped or not, and keeps the files. */
  void killProcesses();

  /**
   * While {@code permitted} is false, the commands of {@code exec}, if there are any, are killed.
   */
  default void setExecPermitted(boolean permitted) {}

  /**
   * Stores the logs, and the outputs if {@code termination} is a success, on two machines. For a
   * success it retries until that is done; for a failure one copy is enough. It is called again if
   * the coordinator refuses the receipts. The result's termination is {@code termination}, unless
   * saving failed permanently.
   */
  void saveResult(Termination termination, Consumer<AttemptResult> onSaved);

  /** Returns whether a command of {@code exec} is running in the sandbox. */
  default boolean hasOpenExec() {
    return false;
  }

  /** Returns whether a command of {@code exec} has started or ended since {@link #saveResult}. */
  default boolean wasTouchedSinceSave() {
    return false;
  }

  /**
   * Abandons whatever is in progress, kills every process, destroys the endpoint and deletes the
   * sandbox. It calls back once no process exists and none can be started.
   */
  void destroySandbox(Runnable onReaped);

  /** Receives the events that no call asked for. */
  interface Listener {
    /**
     * Returns whether a pause, a breakpoint or a lapsed lease keeps the attempt from advancing. Any
     * thread may call it.
     */
    boolean isHeld();

    /** See {@link TaskEndpoint#beginDiscard}. */
    default boolean beginDiscard() {
      return true;
    }

    /**
     * Reports that the sandbox setup has ended and the command has started. The timeout counts from
     * this event.
     */
    void onCommandStarted();

    /** Reports whether a system call waits for a fetch, which the timeout excludes. */
    default void onFetchWaitChanged(boolean isWaiting) {}

    /**
     * Reports that every process is gone, the task's socket is drained, and a success has created
     * all of its declared outputs. Called at most once.
     */
    void onTerminated(Termination termination);

    /**
     * Reports, during the save of a success, that this worker can already serve the outputs. It is
     * optional.
     */
    void onOutputsStored(List<FileEntry> entries);

    /** Reports that a pending stop is waiting for a thread inside the kernel. */
    void onStopBlockedByIo();

    /** Reports a change of {@link TaskExecution#describeBlockedCalls}. */
    void onBlockedCallsChanged();

    /**
     * Reports a thread that waits for {@code release} before {@code signal} ends its process. After
     * a stop it is reported again, with an equal {@code key}, and the earlier release has no
     * effect.
     */
    void onFatalSignal(CaughtSignal signal, Object key, Runnable release);

    /** Registers {@code step}, or revokes it unless the attempt is frozen in mid-execution. */
    void onDebuggerRequested(DebuggerStep step);

    /** Reports that something other than the worker continued a stopped process. */
    void onContinuedExternally();
  }
}
