package dev.freezeframe.coordinator.control;

import dev.freezeframe.coordinator.membership.SessionListener;
import dev.freezeframe.coordinator.membership.WorkerSession;
import dev.freezeframe.coordinator.scheduler.Scheduler;
import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.Placement;
import dev.freezeframe.coordinator.state.Proposals;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.protocol.ActivityReport;
import dev.freezeframe.protocol.Assignment;
import dev.freezeframe.protocol.AttemptFinished;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.BreakpointHit;
import dev.freezeframe.protocol.EpochReport;
import dev.freezeframe.protocol.LocalOutputs;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.PrefixRepeated;
import dev.freezeframe.protocol.PrefixReported;
import dev.freezeframe.protocol.StepEnd;
import dev.freezeframe.protocol.WorkerReport;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * Turns what workers report into records. Workers repeat their reports, so those that are already
 * stale are dropped here to keep them out of the log; applying a record checks it again.
 */
final class ReportHandler implements SessionListener {
  private final ClusterState cluster;
  private final Proposals proposals;
  private final Scheduler scheduler;
  private final BiConsumer<Run, EpochReport> epochReports;

  ReportHandler(
      ClusterState cluster,
      Proposals proposals,
      Scheduler scheduler,
      BiConsumer<Run, EpochReport> epochReports) {
    this.cluster = cluster;
    this.proposals = proposals;
    this.scheduler = scheduler;
    this.epochReports = epochReports;
  }

  @Override
  public void onEpochReport(EpochReport report) {
    cluster.findRun(report.getRun()).ifPresent(run -> epochReports.accept(run, report));
  }

  @Override
  public void onReport(WorkerSession session, WorkerReport report) {
    for (ActivityReport activity : report.getActivitiesList()) {
      findRun(session, activity.getAttempt(), Assignment.Disposition.EXECUTE)
          .ifPresent(run -> scheduler.onActivity(run, activity));
    }
    for (LocalOutputs outputs : report.getLocalOutputsList()) {
      findRun(session, outputs.getAttempt(), Assignment.Disposition.EXECUTE)
          .filter(run -> !run.isDuplicate(outputs.getAttempt()))
          .ifPresent(run -> scheduler.onLocalOutputs(run, outputs));
    }
    for (AttemptId attempt : report.getExpiredWaitsList()) {
      findRun(session, attempt, Assignment.Disposition.EXECUTE)
          .filter(run -> !run.getTask(attempt.getTask()).getCurrent().getHasExpiredWait())
          .ifPresent(run -> proposals.propose(createRecord(run).setWaitExpired(attempt)));
    }
    for (BreakpointHit hit : report.getHitsList()) {
      findRun(session, hit.getAttempt(), Assignment.Disposition.EXECUTE)
          .ifPresent(run -> proposals.propose(createRecord(run).setBreakpointHit(hit)));
    }
    proposeReplayRecords(session, report);
    for (AttemptFinished finished : report.getFinishedList()) {
      findRun(session, finished.getAttempt(), Assignment.Disposition.EXECUTE)
          .filter(run -> run.getHeader().getEpoch() == finished.getEpoch())
          .ifPresent(run -> scheduler.onFinished(run, finished));
    }
    for (AttemptId attempt : report.getReapedList()) {
      findRun(session, attempt, Assignment.Disposition.REAP)
          .ifPresent(run -> proposals.propose(createRecord(run).setAttemptReaped(attempt)));
    }
    for (StepEnd stepEnd : report.getStepEndsList()) {
      cluster
          .findRun(stepEnd.getRun())
          .ifPresent(
              run -> proposals.propose(createRecord(run).setStepEndedEpoch(stepEnd.getEpoch())));
    }
  }

  /** These precede a result, which supersedes the receivers that still await its attempt. */
  private void proposeReplayRecords(WorkerSession session, WorkerReport report) {
    for (PrefixReported reported : report.getPrefixesList()) {
      findRun(session, reported.getReceiver(), Assignment.Disposition.EXECUTE)
          .ifPresent(run -> proposals.propose(createRecord(run).setPrefixReported(reported)));
    }
    for (PrefixRepeated repeated : report.getRepeatedPrefixesList()) {
      findRun(session, repeated.getSender(), Assignment.Disposition.EXECUTE)
          .ifPresent(run -> proposals.propose(createRecord(run).setPrefixRepeated(repeated)));
    }
    for (AttemptId replay : report.getAbandonedReplaysList()) {
      findRun(session, replay, Assignment.Disposition.EXECUTE)
          .ifPresent(run -> proposals.propose(createRecord(run).setReplayAbandoned(replay)));
    }
  }

  /**
   * Returns the attempt's run if the attempt is placed on the session's worker with that
   * disposition.
   */
  private Optional<Run> findRun(
      WorkerSession session, AttemptId attempt, Assignment.Disposition disposition) {
    Optional<Placement> expected =
        Optional.of(new Placement(session.getIncarnation(), attempt.getNumber(), disposition));
    return cluster
        .findRun(attempt.getRun())
        .filter(
            run ->
                run.getGraph().hasTask(attempt.getTask())
                    && Placement.findPlacementOn(
                            run.getTask(attempt.getTask()), session.getIncarnation())
                        .equals(expected));
  }

  private static LogRecord.Builder createRecord(Run run) {
    return LogRecord.newBuilder().setRun(run.getId());
  }
}
