package dev.freezeframe.ninja.suite;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.task.TaskInfo;
import dev.freezeframe.api.task.TaskQuery;
import dev.freezeframe.api.task.TaskStatus;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.storage.LogClient;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.result.StagedResult;
import dev.freezeframe.ninja.suite.TestResult.Execution;
import dev.freezeframe.ninja.suite.TestResult.Verdict;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The results of the tests of one run. The state of a task decides whether it has a failure. */
public final class TestReport {
  public static final TestReport EMPTY = new TestReport();

  /** See {@link TestPlan}. */
  private static final Pattern TEST_TASK =
      Pattern.compile("_*(?<runner>ctest|meson test)(?: group)?/(?<name>.*)", Pattern.DOTALL);

  private static final int MAX_LISTED_NAME_COUNT = 10;

  private final List<TestResult> tests = new ArrayList<>();

  /** The failed tasks that are no tests. */
  private final List<TestResult> buildFailures = new ArrayList<>();

  private TestReport() {}

  /** {@code results} are those of the finished run in {@code status}. */
  public static TestReport readLogs(
      FreezeframeClient client, RunStatus status, List<StagedResult> results, BuildGraph graph)
      throws IOException, InterruptedException {
    TestReport report = new TestReport();
    for (StagedResult staged : results) {
      Optional<Matcher> task = matchTestTask(staged.result().getTaskName(), graph);
      if (task.isPresent() && !staged.result().getFailed()) {
        byte[] log =
            staged.result().getLogSizeBytes() > 0
                ? Files.readAllBytes(staged.getLogFile())
                : new byte[0];
        report.addTask(task.get(), new String(log, UTF_8), /* hasFailed= */ false);
      }
    }
    if (status.state() != RunState.SUCCEEDED) {
      for (TaskInfo task : client.listTasks(status.run(), TaskQuery.ALL).tasks()) {
        report.addUnsuccessfulTask(client, status.run(), task, graph);
      }
    }
    return report;
  }

  /** Returns no line if the run has no tests. */
  public List<String> formatSummary() {
    List<String> counts = new ArrayList<>();
    List<String> lines = new ArrayList<>();
    for (Verdict verdict : Verdict.values()) {
      List<String> names =
          tests.stream()
              .filter(test -> test.getVerdict() == verdict)
              .map(TestResult::name)
              .toList();
      String word = verdict.name().toLowerCase(Locale.ROOT);
      if (!names.isEmpty()) {
        counts.add(names.size() + " " + word);
        if (verdict != Verdict.PASSED) {
          lines.add(
              "  %s: %s%s"
                  .formatted(
                      word,
                      String.join(", ", names.stream().limit(MAX_LISTED_NAME_COUNT).toList()),
                      names.size() > MAX_LISTED_NAME_COUNT ? ", ..." : ""));
        }
      }
    }
    if (!counts.isEmpty()) {
      lines.addFirst("Tests: " + String.join(", ", counts));
    }
    return lines;
  }

  public void writeJunitXml(Path file) throws IOException {
    JunitXmlWriter.writeReport(file, tests, buildFailures);
  }

  private void addUnsuccessfulTask(
      FreezeframeClient client, String run, TaskInfo task, BuildGraph graph)
      throws IOException, InterruptedException {
    Optional<Matcher> test = matchTestTask(task.task(), graph);
    if (task.state() == TaskStatus.FAILED) {
      String log = readLog(client, run, task.task());
      if (test.isPresent()) {
        addTask(test.get(), log, /* hasFailed= */ true);
      } else {
        buildFailures.add(createResult(task.task(), Verdict.FAILED, "its task has failed", log));
      }
    } else if (task.state() != TaskStatus.SUCCEEDED && test.isPresent()) {
      tests.add(
          createResult(
              test.get().group("name"), Verdict.SKIPPED, "the run has ended without it", ""));
    }
  }

  private void addTask(Matcher task, String log, boolean hasFailed) {
    List<TestResult> parsed = TestLogParser.parseLog(log, !task.group("runner").equals("ctest"));
    boolean showsFailure = parsed.stream().anyMatch(test -> test.getVerdict() == Verdict.FAILED);
    String name = task.group("name");
    if (!parsed.isEmpty() && showsFailure == hasFailed) {
      tests.addAll(parsed);
    } else if (hasFailed) {
      parsed.stream().filter(test -> !test.name().equals(name)).forEach(tests::add);
      tests.add(createResult(name, Verdict.FAILED, "its task has failed", log));
    } else {
      // A restart has removed the test, or the runner prints no results, as with "ctest --quiet".
      Verdict verdict = log.startsWith("Skipped: ") ? Verdict.SKIPPED : Verdict.PASSED;
      tests.add(createResult(name, verdict, "it is no longer listed", log));
    }
  }

  private static TestResult createResult(
      String name, Verdict verdict, String status, String output) {
    return new TestResult(name, List.of(new Execution(verdict, status, 0, output)));
  }

  private static Optional<Matcher> matchTestTask(String taskName, BuildGraph graph) {
    return Optional.of(TEST_TASK.matcher(taskName))
        .filter(task -> task.matches() && graph.findProducer(taskName).isEmpty());
  }

  private static String readLog(FreezeframeClient client, String run, String task)
      throws IOException, InterruptedException {
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    try {
      new LogClient(client.getConnection())
          .copyLog(run, task, OptionalInt.empty(), /* follow= */ false, log);
      return log.toString(UTF_8);
    } catch (ClientException e) {
      // A failure may have been saved on one worker only.
      return "cannot read the log: " + e.getMessage();
    }
  }
}
