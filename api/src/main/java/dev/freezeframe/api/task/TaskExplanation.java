package dev.freezeframe.api.task;

import org.jspecify.annotations.Nullable;

/**
 * Why a task's current attempt executed or was reused.
 *
 * @param path the path of the first observation that differed, if that is the reason
 */
public record TaskExplanation(
    String task, int attempt, Decision decision, String reason, @Nullable String path) {
  /** What became of the attempt. */
  public enum Decision {
    /** Its command has executed, is executing or is going to. */
    EXECUTED,
    /** It was stale after a restart, and its inputs turned out identical. */
    RESTORED,
    /** The outputs of an earlier build in the same directory were still valid. */
    UP_TO_DATE,
    /** It took the result of another run. */
    CACHED,
    /** It may be reused, which is known once its dependencies have succeeded. */
    UNDECIDED
  }
}
