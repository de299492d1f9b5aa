package dev.freezeframe.client.text;

import dev.freezeframe.api.Json;
import dev.freezeframe.api.task.AttemptDiff;
import dev.freezeframe.api.task.AttemptDiff.AttemptDifference;
import dev.freezeframe.api.task.AttemptDiff.Section;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Formats the differences between two attempts for a terminal. */
public final class DiffText {
  private static final Pattern SHA256 = Pattern.compile("\\b\\p{XDigit}{64}\\b");

  private DiffText() {}

  public static List<String> formatDiff(AttemptDiff diff) {
    List<String> lines = new ArrayList<>();
    lines.add("--- " + formatAttempt(diff.task(), diff.base()));
    lines.add("+++ " + formatAttempt(diff.task(), diff.other()));
    List<String> equalSubjects = new ArrayList<>();
    for (Section section : Section.values()) {
      List<AttemptDifference> differences =
          diff.differences().stream()
              .filter(difference -> difference.section() == section)
              .toList();
      lines.addAll(
          Lines.formatBlocks(Json.formatEnum(section), differences, DiffText::formatDifference));
      if (differences.isEmpty() && !diff.unknownSections().contains(section)) {
        equalSubjects.add(
            section == Section.INPUTS && diff.comparesDeclaredInputsOnly()
                ? "declared inputs"
                : Json.formatEnum(section));
      }
    }
    addSummary("No difference", equalSubjects, lines);
    addSummary(
        "Not recorded for both",
        diff.unknownSections().stream().map(Json::formatEnum).toList(),
        lines);
    if (diff.comparesDeclaredInputsOnly()) {
      lines.add("Only declared inputs were compared: what either attempt has read is not recorded");
    }
    return lines;
  }

  private static String formatAttempt(String task, AttemptDiff.ComparedAttempt attempt) {
    return "%s, attempt %d in %s%s"
        .formatted(
            task,
            attempt.attempt(),
            attempt.run(),
            attempt.elapsedMs() == null ? "" : ", " + Units.formatMs(attempt.elapsedMs()));
  }

  private static List<String> formatDifference(AttemptDifference difference) {
    return Stream.of(
            Stream.of(difference.name()),
            formatValue("- ", difference.section(), difference.base()),
            formatValue("+ ", difference.section(), difference.other()))
        .flatMap(Function.identity())
        .toList();
  }

  private static Stream<String> formatValue(String sign, Section section, @Nullable String value) {
    if (value == null) {
      return Stream.empty();
    }
    String text =
        section == Section.COMMAND || section == Section.ENVIRONMENT
            ? value
            : SHA256
                .matcher(value)
                .replaceAll(match -> InspectionText.abbreviateDigest(match.group()));
    return text.isEmpty() ? Stream.of(sign) : text.lines().map(line -> sign + line);
  }

  private static void addSummary(String heading, List<String> subjects, List<String> lines) {
    if (!subjects.isEmpty()) {
      lines.add(heading + ": " + String.join(", ", subjects));
    }
  }
}
