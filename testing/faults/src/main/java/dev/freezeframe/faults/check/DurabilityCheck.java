package dev.freezeframe.faults.check;

import dev.freezeframe.faults.history.Activity;
import dev.freezeframe.faults.history.Attempt;
import dev.freezeframe.faults.history.Event.Artifact;
import dev.freezeframe.faults.history.Event.Completion;
import dev.freezeframe.faults.history.Event.EarlyStart;
import dev.freezeframe.faults.history.Event.HolderReply;
import dev.freezeframe.faults.history.Event.Holders;
import dev.freezeframe.faults.history.Event.LogReply;
import dev.freezeframe.faults.history.Execution;
import dev.freezeframe.faults.history.TaskSpec;
import java.util.Optional;

/** P5: a saved artifact has its producer's bytes, and is not recomputed without a cause. */
final class DurabilityCheck extends RunCheck {
  private final ClusterEvents cluster;
  private final RerunCauses causes;

  DurabilityCheck(RunRecords run, ClusterEvents cluster, RerunCauses causes, Report report) {
    super(Promise.P5_DURABLE_ARTIFACTS, run, report);
    this.cluster = cluster;
    this.causes = causes;
  }

  @Override
  void checkRun() {
    run.listArtifactReplies().stream()
        .flatMap(reply -> reply.artifacts().stream())
        .distinct()
        .forEach(this::checkArtifact);
    run.listEvents(HolderReply.class).forEach(this::checkHolders);
    run.listEvents(EarlyStart.class).forEach(this::checkEarlyStart);
    run.listEvents(LogReply.class).forEach(this::checkLog);
    for (Execution execution : run.listExecutions()) {
      expectThat(
          execution.listActivities(Activity.Kind.CORRUPT_INPUT).isEmpty(),
          "%s read a corrupt input",
          execution.getAttempt());
    }
    if (!run.listEvents(Completion.class).isEmpty()) {
      for (TaskSpec task : run.getSubmission().tasks()) {
        expectThat(
            run.findFinalAttempt(task.name()).isPresent(),
            "the final download lacks the output of %s",
            task.name());
      }
    }
  }

  private void checkEarlyStart(EarlyStart start) {
    expectThat(
        !start.consumerSucceeded() && run.mayReadEarly(start.consumer(), start.producer()),
        "%s had %s before %s was saved",
        start.consumer(),
        start.consumerSucceeded() ? "succeeded" : "started",
        start.producer());
    report.addCount("early starts observed", 1);
    if (start.producer().number() <= run.countReruns(start.producer().task())) {
      report.addCount(
          "early starts whose producer was "
              + (causes.isSupersededByRestart(start.producer()) ? "restarted" : "lost"),
          1);
    }
  }

  /** The task program prints only its stamp. */
  private void checkLog(LogReply log) {
    Optional<String> expected =
        run.findFinalExecution(log.task()).map(execution -> execution.stamp().toString());
    expectThat(
        expected.equals(Optional.of(log.text())),
        "the log of %s is \"%s\", but its final attempt wrote %s",
        log.task(),
        log.text(),
        expected.orElse("nothing"));
    report.addCount("logs verified", 1);
  }

  private void checkHolders(HolderReply listing) {
    for (Holders holders : listing.holders()) {
      int minCount = cluster.mayHaveLostCopy(run, listing, holders) ? 1 : 2;
      expectThat(
          holders.machines().size() >= minCount,
          "the artifact of %s was listed only on %s",
          holders.attempt(),
          holders.machines());
    }
  }

  private void checkArtifact(Artifact artifact) {
    Attempt attempt = artifact.attempt();
    String writtenDigest =
        run.findExecution(attempt)
            .map(
                execution ->
                    execution
                        .stamp()
                        .computeArtifactDigest(run.getTask(attempt.task()).outputBytes()))
            .orElse("nothing");
    expectThat(
        artifact.digest().equals(writtenDigest),
        "the artifact of %s has digest %s, but the task wrote %s",
        attempt,
        artifact.digest(),
        writtenDigest);
    expectThat(!wasLost(attempt), "the saved artifact of %s was lost", attempt);
    for (Attempt producer : run.findEarlyProducers(attempt)) {
      expectThat(
          !wasLost(producer),
          "%s was committed, but its input from %s was lost",
          attempt,
          producer);
    }
    report.addCount("artifacts verified", 1);
  }

  private boolean wasLost(Attempt attempt) {
    boolean wasRecomputed =
        !run.findFinalAttempt(attempt.task()).orElse(attempt).equals(attempt)
            && !causes.isSupersededByRestart(attempt);
    if (!wasRecomputed
        || (causes.hasLaterLossUpstream(attempt)
            && causes.countUnexplainedReruns(attempt.task()) == 0)) {
      return false;
    }
    boolean hadNoCopy = causes.mayHaveLostAllCopies(attempt);
    report.addCount("artifacts recomputed after the loss of both copies", hadNoCopy ? 1 : 0);
    return !hadNoCopy;
  }
}
