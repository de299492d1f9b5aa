package dev.freezeframe.faults.check;

import dev.freezeframe.api.Json;
import dev.freezeframe.api.task.TaskExplanation.Decision;
import dev.freezeframe.faults.history.Event;
import dev.freezeframe.faults.history.Event.ComputedOutput;
import dev.freezeframe.faults.history.Event.ForcedRerun;
import dev.freezeframe.faults.history.Event.InterruptedReuse;
import dev.freezeframe.faults.history.Event.ReuseDownload;
import dev.freezeframe.faults.history.Event.StaleListing;
import dev.freezeframe.faults.history.Event.SuspendedConsumer;
import java.util.List;

/** P6: stale results are hidden, and a reused result is what its task would compute now. */
final class ReuseCheck {
  /** Each must be positive, so that a cluster cannot pass by executing every task. */
  static final List<String> REQUIRED_COUNTS =
      List.of(
          formatCountName(/* isNinja= */ false, Decision.RESTORED),
          formatCountName(/* isNinja= */ false, Decision.CACHED),
          formatCountName(/* isNinja= */ true, Decision.RESTORED),
          formatCountName(/* isNinja= */ true, Decision.CACHED));

  private ReuseCheck() {}

  static void checkEvent(Event.OfReuse event, Report report) {
    switch (event) {
      case StaleListing listing -> checkListing(listing, report);
      case ReuseDownload download -> checkDownload(download, report);
      case SuspendedConsumer consumer -> checkSuspendedConsumer(consumer, report);
      case ForcedRerun rerun -> checkForcedRerun(rerun, report);
      case InterruptedReuse reuse ->
          report.addCount(
              "leader kills between " + Json.formatEnum(reuse.decision()) + " results", 1);
    }
  }

  private static void checkForcedRerun(ForcedRerun rerun, Report report) {
    if (!rerun.reusedTasks().isEmpty()) {
      report.addViolation(
          Promise.P6_SUPERSEDED_OUTPUTS,
          rerun.run(),
          "%s did not execute after --rerun-consumers",
          rerun.reusedTasks());
    }
    report.addCount("restarts with --rerun-consumers", 1);
  }

  private static void checkSuspendedConsumer(SuspendedConsumer consumer, Report report) {
    if (consumer.printedBytes() > 0) {
      report.addViolation(
          Promise.P6_SUPERSEDED_OUTPUTS,
          consumer.run(),
          "a suspended consumer printed %d bytes",
          consumer.printedBytes());
    }
    if (!consumer.output().equals(consumer.expectedOutput())) {
      report.addViolation(
          Promise.P6_SUPERSEDED_OUTPUTS,
          consumer.run(),
          "the output of a suspended consumer is %s, expected %s",
          consumer.output(),
          consumer.expectedOutput());
    }
    report.addCount(
        "suspended consumers " + (consumer.continued() ? "continued" : "superseded"), 1);
  }

  private static void checkListing(StaleListing listing, Report report) {
    if (!listing.tasks().isEmpty()) {
      report.addViolation(
          Promise.P6_SUPERSEDED_OUTPUTS,
          listing.run(),
          "the outputs of %s were visible before the restarted task had executed",
          listing.tasks());
    }
    report.addCount("listings of stale results", 1);
  }

  private static void checkDownload(ReuseDownload download, Report report) {
    if (download.outputs().size() < download.minOutputCount()) {
      report.addViolation(
          Promise.P5_DURABLE_ARTIFACTS,
          download.run(),
          "the download has %d outputs, expected %d",
          download.outputs().size(),
          download.minOutputCount());
    }
    for (ComputedOutput output : download.outputs()) {
      String expected = Integer.toString(download.sourceValue() / output.divisor());
      if (!output.value().equals(expected)) {
        report.addViolation(
            Promise.P6_SUPERSEDED_OUTPUTS,
            download.run(),
            "the %s output of %s contains %s, expected %s",
            Json.formatEnum(output.decision()),
            output.task(),
            output.value(),
            expected);
      }
      report.addCount(formatCountName(download.ninja(), output.decision()), 1);
      if (output.task().startsWith("ctest/")) {
        report.addCount("discovered tests verified", 1);
      }
    }
  }

  private static String formatCountName(boolean isNinja, Decision decision) {
    return (isNinja ? "ninja" : "workflow") + " outputs " + Json.formatEnum(decision);
  }
}
