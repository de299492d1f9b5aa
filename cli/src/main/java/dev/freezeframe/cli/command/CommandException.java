package dev.freezeframe.cli.command;

/** Ends a command with an error message and an exit code. */
public final class CommandException extends RuntimeException {
  private final ExitCode exitCode;
  private final String errorCode;

  /** Creates a failure whose JSON document has {@code errorCode} in its {@code error} field. */
  public CommandException(ExitCode exitCode, String errorCode, String message) {
    super(message);
    this.exitCode = exitCode;
    this.errorCode = errorCode;
  }

  public static CommandException forInvalidInput(String message) {
    return new CommandException(ExitCode.INVALID_INPUT, "invalid_input", message);
  }

  public ExitCode getExitCode() {
    return exitCode;
  }

  public String getErrorCode() {
    return errorCode;
  }
}
