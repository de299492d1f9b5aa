package dev.freezeframe.task;

/** The worker refused a call, which had no effect, or the connection to the worker failed. */
public final class TaskException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  TaskException(String message) {
    super(message);
  }

  TaskException(String message, Throwable cause) {
    super(message, cause);
  }
}
