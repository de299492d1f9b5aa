package dev.freezeframe.ninja.suite;

import java.util.List;

/**
 * The result of one test.
 *
 * @param executions its repetitions in order, of which there is at least one
 */
record TestResult(String name, List<Execution> executions) {
  enum Verdict {
    PASSED,
    /** It has passed after a failed repetition. */
    FLAKY,
    SKIPPED,
    FAILED
  }

  /**
   * @param status in the words of the test runner
   * @param output what the runner has printed after the status
   */
  record Execution(Verdict verdict, String status, double seconds, String output) {}

  Verdict getVerdict() {
    Verdict last = executions.getLast().verdict();
    return last == Verdict.PASSED
            && executions.stream().anyMatch(execution -> execution.verdict() == Verdict.FAILED)
        ? Verdict.FLAKY
        : last;
  }

  double sumSeconds() {
    return executions.stream().mapToDouble(Execution::seconds).sum();
  }
}
