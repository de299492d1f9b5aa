package dev.freezeframe.coordinator.state;

import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.Location;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskGlob;
import dev.freezeframe.protocol.TaskState;
import java.util.Locale;
import java.util.Optional;

/** Questions about the state of a run and its tasks. */
public final class RunStates {
  private RunStates() {}

  /** Returns whether the current epoch asks every task to be frozen. */
  public static boolean isPaused(RunHeader header) {
    return header.getState() == RunHeader.State.PARTIALLY_FROZEN
        || header.getState() == RunHeader.State.FROZEN;
  }

  public static boolean isRunning(RunHeader header) {
    return header.getState() == RunHeader.State.RUNNING;
  }

  public static boolean isFinished(RunHeader header) {
    return switch (header.getState()) {
      case SUCCEEDED, FAILED, CANCELLED -> true;
      case RUNNING, PARTIALLY_FROZEN, FROZEN, STEPPING, UNRECOGNIZED -> false;
    };
  }

  /** Returns whether the current epoch lets {@code task} start, finish or be retried. */
  public static boolean mayAdvance(RunHeader header, int task) {
    return isRunning(header) || (header.hasSteppingTask() && header.getSteppingTask() == task);
  }

  /** Returns why the debugger needs the task to execute instead of taking a cached result. */
  public static Optional<String> findDebuggerInterest(RunHeader header, String taskName) {
    return header.getState() == RunHeader.State.STEPPING || hasBreakpoint(header, taskName)
        ? Optional.of("a breakpoint or a step applies to it")
        : Optional.empty();
  }

  /** Returns whether a breakpoint other than one at failure applies to {@code taskName}. */
  public static boolean hasBreakpoint(RunHeader header, String taskName) {
    return header.getBreakpointsList().stream()
        .anyMatch(
            breakpoint ->
                breakpoint.getLocation().getKind() != Location.Kind.FAILURE
                    && TaskGlob.matches(breakpoint.getGlob(), taskName));
  }

  /** Returns how long the run has been running at the wall-clock time, paused time excluded. */
  public static long getRunningTimeMs(RunHeader header, long wallTimeMs) {
    long currentMs = isRunning(header) ? Math.max(0, wallTimeMs - header.getTransitionTimeMs()) : 0;
    return header.getRunningTimeMs() + currentMs;
  }

  /** Returns whether an attempt superseded in or before {@code epoch} may still have processes. */
  public static boolean isUnreapedThrough(TaskState task, Epoch epoch) {
    return TaskStates.listUnreapedAttempts(task).stream()
        .anyMatch(attempt -> !new Epoch(attempt.getEpoch()).isAfter(epoch));
  }

  public static String formatState(RunHeader header) {
    return header.getState().name().toLowerCase(Locale.ROOT);
  }

  /** Returns the wall-clock time from which the age of a finished run counts. */
  public static long getRetentionStartTimeMs(RunHeader header) {
    return Math.max(header.getTransitionTimeMs(), header.getRetentionStartTimeMs());
  }
}
