package dev.freezeframe.workflow;

/** One task of a plan is invalid. A reader uses the index and key to find the line in its file. */
public final class InvalidTaskException extends InvalidWorkflowException {
  private final int taskIndex;
  private final String key;

  InvalidTaskException(int taskIndex, String taskName, String key, String cause) {
    super("task " + Diagnostics.quoteValue(taskName) + ": " + cause);
    this.taskIndex = taskIndex;
    this.key = key;
  }

  public int getTaskIndex() {
    return taskIndex;
  }

  /** Returns the workflow file's name for the invalid part, such as {@code outputs}. */
  String getKey() {
    return key;
  }
}
