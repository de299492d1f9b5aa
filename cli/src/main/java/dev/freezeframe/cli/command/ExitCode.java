package dev.freezeframe.cli.command;

import dev.freezeframe.api.run.RunState;

/** A process exit code. Only {@code exec} returns values other than these constants. */
public record ExitCode(int value) {
  public static final ExitCode SUCCESS = new ExitCode(0);

  /** The run failed or was cancelled, or a local operation failed. */
  public static final ExitCode FAILED = new ExitCode(1);

  public static final ExitCode INVALID_INPUT = new ExitCode(2);

  /** The requested state was not reached within the timeout. */
  public static final ExitCode TIMED_OUT = new ExitCode(3);

  public static final ExitCode STALE_EPOCH = new ExitCode(4);

  /** The cluster is unreachable, or the outcome of the command is unknown. */
  public static final ExitCode UNREACHABLE = new ExitCode(5);

  public static final ExitCode NOT_AUTHORIZED = new ExitCode(6);

  /** Returns the exit code of a command that waited for a run to reach {@code expected}. */
  public static ExitCode forState(RunState actual, RunState expected) {
    if (actual == expected) {
      return SUCCESS;
    }
    return actual == RunState.FAILED || actual == RunState.CANCELLED ? FAILED : TIMED_OUT;
  }
}
