package dev.freezeframe.faults.check;

import static java.util.stream.Collectors.groupingBy;

import dev.freezeframe.faults.history.Activity;
import dev.freezeframe.faults.history.Event.Artifact;
import dev.freezeframe.faults.history.Event.CommandReply;
import dev.freezeframe.faults.history.Event.UndeclaredOutputs;
import dev.freezeframe.faults.history.Execution;
import dev.freezeframe.faults.history.Stamp;
import dev.freezeframe.faults.history.TaskSpec;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** P6: no output mixes two versions of an input, and final outputs come from final inputs. */
final class ProvenanceCheck extends RunCheck {
  private static final int MIN_FAN_IN = 1000;

  ProvenanceCheck(RunRecords run, Report report) {
    super(Promise.P6_SUPERSEDED_OUTPUTS, run, report);
  }

  @Override
  void checkRun() {
    run.listExecutions().forEach(this::checkVersions);
    report.addCount(
        "attempts with over " + MIN_FAN_IN + " inputs",
        run.listExecutions().stream()
            .filter(execution -> listInputs(execution).size() > MIN_FAN_IN)
            .count());
    for (TaskSpec task : run.getSubmission().tasks()) {
      run.findFinalExecution(task.name()).ifPresent(execution -> checkFinalInputs(task, execution));
    }
    run.listEvents(UndeclaredOutputs.class).forEach(this::checkUndeclaredOutputs);
  }

  /** Each final attempt has one, which is withheld if and only if it has a debugging change. */
  private void checkUndeclaredOutputs(UndeclaredOutputs outputs) {
    List<Artifact> artifacts =
        Stream.concat(outputs.published().stream(), outputs.withheld().stream()).toList();
    expectThat(
        run.hasFinalArtifacts(artifacts),
        "the undeclared outputs in the build directory are %s, expected those of the final attempts",
        artifacts);
    Set<Artifact> withheld = Set.copyOf(outputs.withheld());
    for (Artifact artifact : artifacts) {
      run.findExecution(artifact.attempt())
          .ifPresent(
              execution ->
                  expectThat(
                      withheld.contains(artifact) == hasDebuggingChange(execution),
                      "the undeclared output of %s is %s",
                      artifact.attempt(),
                      withheld.contains(artifact)
                          ? "withheld without a debugging change"
                          : "published with a debugging change"));
    }
    report.addCount("undeclared outputs verified", artifacts.size());
  }

  /** The only such change of these builds is a replaced source. */
  private boolean hasDebuggingChange(Execution execution) {
    return Graphs.findReachable(List.of(execution.stamp()), this::findInputs).stream()
        .map(Stamp::attempt)
        .anyMatch(attempt -> TaskSpec.isSource(attempt.task()) && attempt.number() > 0);
  }

  /** Applies to every attempt, since a client can download an output before it is superseded. */
  private void checkVersions(Execution execution) {
    Graphs.findReachable(listInputs(execution), this::findInputs).stream()
        .collect(groupingBy(stamp -> stamp.attempt().task()))
        .forEach(
            (producer, versions) ->
                expectThat(
                    versions.size() == 1,
                    "%s mixes versions of %s: %s",
                    execution.getAttempt(),
                    producer,
                    versions));
  }

  private void checkFinalInputs(TaskSpec task, Execution execution) {
    List<Stamp> expected =
        task.producers().stream().flatMap(producer -> findFinalStamp(producer).stream()).toList();
    List<Stamp> actual = listInputs(execution);
    expectThat(
        actual.equals(expected),
        "the final %s read %s, expected %s",
        execution.getAttempt(),
        actual,
        expected);
  }

  private Optional<Stamp> findFinalStamp(String producer) {
    if (!TaskSpec.isSource(producer)) {
      return run.findFinalExecution(producer).map(Execution::stamp);
    }
    long lastReplacementEpoch =
        run.listAcceptedRestarts().stream()
            .filter(reply -> reply.command().task().equals(producer))
            .mapToLong(CommandReply::epoch)
            .max()
            .orElse(0);
    return Optional.of(TaskSpec.getSourceStamp(producer, lastReplacementEpoch));
  }

  private List<Stamp> findInputs(Stamp stamp) {
    return run.findExecution(stamp.attempt()).map(ProvenanceCheck::listInputs).orElse(List.of());
  }

  private static List<Stamp> listInputs(Execution execution) {
    return execution.listActivities(Activity.Kind.INPUT).stream().map(Activity::peer).toList();
  }
}
