package dev.freezeframe.faults.check;

import dev.freezeframe.faults.history.Activity;
import dev.freezeframe.faults.history.Event;
import dev.freezeframe.faults.history.Event.FinalOutputs;
import dev.freezeframe.faults.history.Event.FrozenConsumer;
import dev.freezeframe.faults.history.Event.ManifestMerge;
import dev.freezeframe.faults.history.History;
import dev.freezeframe.faults.history.Interval;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;

/** P6: a suspended attempt continues only with identical inputs, and a merge keeps its run. */
record FrozenRestartCheck(History history, long clockToleranceMs, Report report) {
  void checkEvent(Event.OfFrozenRestart event) {
    switch (event) {
      case FrozenConsumer consumer -> checkConsumer(consumer);
      case FinalOutputs outputs -> checkOutputs(outputs);
      case ManifestMerge merge -> checkMerge(merge);
    }
  }

  private void checkConsumer(FrozenConsumer consumer) {
    OptionalLong continuationMs = findContinuationMs(consumer);
    boolean mayContinue = consumer.suspended() && !consumer.inputChanged();
    long earliestMs =
        mayContinue ? consumer.time().endMs() - clockToleranceMs : RunRecords.END_OF_TIME_MS;
    if (continuationMs.orElse(earliestMs) < earliestMs) {
      report.addViolation(
          Promise.P6_SUPERSEDED_OUTPUTS,
          consumer.run(),
          "%s executed at %d with superseded inputs",
          consumer,
          continuationMs.getAsLong());
    }
    if (consumer.suspended()) {
      report.addCount(
          "suspended attempts with " + (mayContinue ? "identical" : "changed") + " inputs", 1);
      report.addCount("suspended attempts continued", continuationMs.isPresent() ? 1 : 0);
    }
  }

  private OptionalLong findContinuationMs(FrozenConsumer consumer) {
    return history.executionsByRun().getOrDefault(consumer.run(), List.of()).stream()
        .filter(execution -> execution.getAttempt().equals(consumer.attempt()))
        .flatMap(execution -> execution.listActivities(Activity.Kind.HEARTBEAT).stream())
        .map(Activity::time)
        .filter(heartbeats -> heartbeats.endMs() > consumer.time().startMs() + clockToleranceMs)
        .mapToLong(Interval::startMs)
        .min();
  }

  private void checkOutputs(FinalOutputs outputs) {
    if (!outputs.actual().equals(outputs.expected())) {
      report.addViolation(
          Promise.P6_SUPERSEDED_OUTPUTS,
          outputs.run(),
          "the outputs are %s, expected %s",
          outputs.actual(),
          outputs.expected());
    }
    report.addCount("outputs verified after a frozen restart", outputs.actual().size());
  }

  /** The history names a merge as a further restart. */
  private void checkMerge(ManifestMerge merge) {
    if (Collections.frequency(merge.commands(), "restart") != 2
        || !merge.commands().contains("breakpoint")
        || merge.runCount() != 1
        || merge.endedPause()) {
      report.addViolation(
          Promise.P3_MONOTONIC_EPOCHS,
          merge.run(),
          "expected one merge that keeps the run, its breakpoint and its pause, got %s",
          merge);
    }
    report.addCount("manifests merged", 1);
  }
}
