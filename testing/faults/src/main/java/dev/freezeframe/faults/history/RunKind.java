package dev.freezeframe.faults.history;

/** How the tasks of a run are submitted. */
public enum RunKind {
  WORKFLOW,
  /** A workflow whose tasks have {@code speculate: true}. */
  SPECULATIVE,
  /** An open run, to which the driver appends one task at a time. */
  GROWING,
  NINJA,
  BAZEL;

  public boolean allowsDuplicates() {
    return switch (this) {
      case SPECULATIVE, NINJA, BAZEL -> true;
      case WORKFLOW, GROWING -> false;
    };
  }
}
