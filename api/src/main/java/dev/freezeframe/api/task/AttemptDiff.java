package dev.freezeframe.api.task;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How an attempt differs from an earlier one, or from one of the same task in another run.
 *
 * @param unknownSections those that were not compared, because they are not recorded for a side
 * @param comparesDeclaredInputsOnly whether the task can read undeclared files, such as headers,
 *     and the reads of neither side are recorded
 */
public record AttemptDiff(
    String task,
    ComparedAttempt base,
    ComparedAttempt other,
    List<AttemptDifference> differences,
    List<Section> unknownSections,
    boolean comparesDeclaredInputsOnly) {
  /** A subject of the comparison. */
  public enum Section {
    COMMAND,
    ENVIRONMENT,
    INPUTS,
    TOOLS,
    MACHINE,
    RESULT,
    OUTPUTS
  }

  /** One side. {@code elapsedMs} is null unless the attempt has a result. */
  public record ComparedAttempt(String run, int attempt, @Nullable Long elapsedMs) {}

  /**
   * One value that differs. It is null on a side that lacks it.
   *
   * @param name a variable, a path or a property
   */
  public record AttemptDifference(
      Section section, String name, @Nullable String base, @Nullable String other) {}
}
