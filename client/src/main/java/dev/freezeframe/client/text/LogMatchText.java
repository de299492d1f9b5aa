package dev.freezeframe.client.text;

import dev.freezeframe.api.storage.LogMatches;
import java.util.ArrayList;
import java.util.List;

/** Formats the result of a search in logs for a terminal. */
public final class LogMatchText {
  private static final int MAX_UNSEARCHED_TASK_COUNT = 5;

  private LogMatchText() {}

  /** Returns lines of the form {@code TASK:NUMBER: TEXT}. */
  public static List<String> formatLines(LogMatches matches) {
    return matches.tasks().stream()
        .flatMap(
            task ->
                task.lines().stream()
                    .map(line -> task.task() + ":" + line.number() + ": " + line.text()))
        .toList();
  }

  public static List<String> formatSummary(LogMatches matches) {
    long matchCount = matches.tasks().stream().mapToLong(LogMatches.TaskMatches::matchCount).sum();
    long shownCount = matches.tasks().stream().mapToLong(task -> task.lines().size()).sum();
    List<String> lines = new ArrayList<>();
    lines.add(
        "%s in %d of %s%s."
            .formatted(
                Units.formatCount(matchCount, "matching line"),
                matches.tasks().size(),
                Units.formatCount(matches.searchedCount(), "task"),
                shownCount < matchCount ? "; the first " + shownCount + " are shown" : ""));
    if (!matches.unsearchedTasks().isEmpty()) {
      lines.add(
          Units.formatCount(matches.unsearchedTasks().size(), "log") + " could not be searched:");
      matches.unsearchedTasks().stream()
          .limit(MAX_UNSEARCHED_TASK_COUNT)
          .forEach(task -> lines.add("  " + task.task() + ": " + task.error()));
    }
    return lines;
  }
}
