package dev.freezeframe.ninja.suite;

import dev.freezeframe.client.text.TerminalText;
import dev.freezeframe.ninja.suite.TestResult.Execution;
import dev.freezeframe.ninja.suite.TestResult.Verdict;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads the results of tests from what {@code ctest} or {@code meson test} has printed. Their own
 * reports lack repetitions, and as outputs they would order the tests whose reads are unknown.
 */
final class TestLogParser {
  private static final Pattern CTEST_RESULT =
      Pattern.compile(
          " *+(?:\\d+/\\d+ )? *+Test +#\\d+: (?<name>.*?) \\.++(?:\\*\\*\\*| +)(?<status>[A-Z].*?) ++(?<seconds>\\d+\\.\\d+) sec");

  private static final Pattern MESON_RESULT =
      Pattern.compile(
          " *+\\d+/\\d+ (?<name>.*?\\S) ++(?<status>OK|SKIP|FAIL|EXPECTEDFAIL|UNEXPECTEDPASS|TIMEOUT|INTERRUPT|ERROR|IGNORED) +(?<seconds>\\d+\\.\\d+)s(?: .*)?");

  /** Bounds the time of a match. Only a test's own output has longer lines. */
  private static final int MAX_RESULT_LINE_LENGTH = 4096;

  private record Result(String name, String status, double seconds, StringBuilder output) {}

  private TestLogParser() {}

  static List<TestResult> parseLog(String log, boolean isMeson) {
    List<Result> results = new ArrayList<>();
    // A test can run the same runner, and its output appears when it fails.
    int depth = isMeson ? 1 : 0;
    for (String text : log.lines().toList()) {
      String line = TerminalText.escapeAroundStyles(text, /* keepsStyles= */ false);
      Matcher result = (isMeson ? MESON_RESULT : CTEST_RESULT).matcher(line);
      if (depth <= 1 && line.length() <= MAX_RESULT_LINE_LENGTH && result.matches()) {
        results.add(
            new Result(
                result.group("name"),
                result.group("status"),
                Double.parseDouble(result.group("seconds")),
                new StringBuilder()));
        continue;
      }
      if (!isMeson) {
        depth += line.startsWith("Test project /") ? 1 : 0;
        depth -= line.startsWith("Total Test time (real)") ? 1 : 0;
      } else if (line.startsWith("―")) {
        depth += line.contains("✀") ? 1 : -1;
      } else if (depth <= 1 && line.equals("Summary of Failures:")) {
        break;
      }
      if (!results.isEmpty()) {
        results.getLast().output().append(line).append('\n');
      }
    }
    return groupResults(results, isMeson);
  }

  /** In Meson one name can stand for several tests, and in CTest for repetitions. */
  private static List<TestResult> groupResults(List<Result> results, boolean isMeson) {
    List<TestResult> tests = new ArrayList<>();
    Map<String, List<Execution>> executionsByName = new LinkedHashMap<>();
    for (Result result : results) {
      Execution execution =
          new Execution(
              getVerdict(result.status()),
              result.status(),
              result.seconds(),
              result.output().toString());
      if (isMeson) {
        tests.add(new TestResult(result.name(), List.of(execution)));
      } else {
        executionsByName.computeIfAbsent(result.name(), _ -> new ArrayList<>()).add(execution);
      }
    }
    executionsByName.forEach((name, executions) -> tests.add(new TestResult(name, executions)));
    return tests;
  }

  private static Verdict getVerdict(String status) {
    return switch (status) {
      case "Passed", "OK", "EXPECTEDFAIL" -> Verdict.PASSED;
      case "Skipped", "Not Run (Disabled)", "SKIP", "IGNORED" -> Verdict.SKIPPED;
      default -> Verdict.FAILED;
    };
  }
}
