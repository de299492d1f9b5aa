package dev.freezeframe.workflow;

import static java.util.Objects.requireNonNull;

import java.nio.file.Path;

/** A workflow was refused. The message names the cause and, for a file, the file and line. */
public sealed class InvalidWorkflowException extends RuntimeException permits InvalidTaskException {
  public InvalidWorkflowException(String message) {
    super(message);
  }

  public InvalidWorkflowException(Path file, int line, String cause) {
    this(file + ":" + line + ": " + cause);
  }

  @Override
  public final String getMessage() {
    return requireNonNull(super.getMessage());
  }
}
