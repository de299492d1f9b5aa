package dev.freezeframe.faults.history;

/** An attempt of a task within one run. */
public record Attempt(String task, int number) {
  @Override
  public String toString() {
    return task + "#" + number;
  }
}
