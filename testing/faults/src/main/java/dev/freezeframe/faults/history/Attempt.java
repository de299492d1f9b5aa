package dev.freezeframe.faults.history;

/** An attempt of a task within one run. */
public record Attempt(String task, int number) {
  public static Attempt fromTaskId(String taskId, int number) {
    return new Attempt(parseTaskName(taskId), number);
  }

  /** Drops the label and mnemonic that precede the name in the ID of a Bazel action. */
  public static String parseTaskName(String taskId) {
    return taskId.substring(taskId.lastIndexOf('/') + 1);
  }

  @Override
  public String toString() {
    return task + "#" + number;
  }
}
