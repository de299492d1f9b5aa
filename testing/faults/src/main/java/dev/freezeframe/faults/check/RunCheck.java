package dev.freezeframe.faults.check;

import com.google.errorprone.annotations.FormatMethod;

/** Checks one run against one promise. */
abstract class RunCheck {
  final RunRecords run;
  final Report report;
  private final Promise promise;

  RunCheck(Promise promise, RunRecords run, Report report) {
    this.promise = promise;
    this.run = run;
    this.report = report;
  }

  abstract void checkRun();

  /** Reports a violation unless {@code condition} holds. */
  @FormatMethod
  final void expectThat(boolean condition, String format, Object... arguments) {
    if (!condition) {
      report.addViolation(promise, run.getId(), format, arguments);
    }
  }
}
