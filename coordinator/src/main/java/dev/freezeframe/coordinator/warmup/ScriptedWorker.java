package dev.freezeframe.coordinator.warmup;

import dev.freezeframe.protocol.Acknowledgement;
import dev.freezeframe.protocol.ActivityReport;
import dev.freezeframe.protocol.Assignment;
import dev.freezeframe.protocol.AttemptFinished;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.CoordinatorFrame;
import dev.freezeframe.protocol.DesiredState;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.EpochReport;
import dev.freezeframe.protocol.LeaseRequest;
import dev.freezeframe.protocol.RelayedReports;
import dev.freezeframe.protocol.RunDirective;
import dev.freezeframe.protocol.RunUpdate;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerFrame;
import dev.freezeframe.protocol.WorkerHello;
import dev.freezeframe.protocol.WorkerReport;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** A fake worker that answers every frame at once. The tests of the HTTP API also use it. */
public final class ScriptedWorker {
  /** What the attempts do. By default they never end and consume no message. */
  public interface Script {
    /** Returns the result with which {@code attempt} ends as soon as it is assigned. */
    default Optional<AttemptResult> findResult(AttemptId attempt) {
      return Optional.empty();
    }

    default List<Integer> listConsumedSenders() {
      return List.of();
    }
  }

  private final WorkerDescriptor registration;
  private final Script script;
  private final Consumer<WorkerFrame.Builder> leader;
  private final Set<AttemptId> liveAttempts = new LinkedHashSet<>();
  private long reportRevision;

  public ScriptedWorker(
      WorkerDescriptor registration, Script script, Consumer<WorkerFrame.Builder> leader) {
    this.registration = registration;
    this.script = script;
    this.leader = leader;
  }

  public void answerFrame(CoordinatorFrame frame) {
    if (frame.hasOfferedSession()) {
      leader.accept(
          WorkerFrame.newBuilder()
              .setHello(
                  WorkerHello.newBuilder()
                      .setTerm(frame.getTerm())
                      .setSession(frame.getOfferedSession())
                      .setRegistration(registration)
                      .setLeaseRequest(LeaseRequest.newBuilder().setSentNanos(1))));
    } else if (frame.hasDesired()) {
      leader.accept(
          WorkerFrame.newBuilder()
              .setReport(applyDesiredState(frame.getDesired()).setTerm(frame.getTerm())));
    }
  }

  void answerRelayed(RunDirective directive) {
    leader.accept(
        WorkerFrame.newBuilder()
            .setRelayed(RelayedReports.newBuilder().addReports(createEpochReport(directive))));
  }

  private WorkerReport.Builder applyDesiredState(DesiredState desired) {
    WorkerReport.Builder report =
        WorkerReport.newBuilder()
            .setSession(desired.getSession())
            .setSequence(desired.getSequence());
    if (desired.getTopology().hasRelay()) {
      report
          .getLeaseRequestBuilder()
          .setConnectedRelay(desired.getTopology().getRelay().getWorker());
    }
    for (RunUpdate update : desired.getRunsList()) {
      update.getRemovedList().forEach(liveAttempts::remove);
      update
          .getAssignmentsList()
          .forEach(
              assignment ->
                  applyAssignment(assignment, new Epoch(update.getDirective().getEpoch()), report));
      report.addEpochs(createEpochReport(update.getDirective()));
    }
    return report;
  }

  private void applyAssignment(Assignment assignment, Epoch epoch, WorkerReport.Builder report) {
    AttemptId attempt = assignment.getAttempt();
    Optional<AttemptResult> result = script.findResult(attempt);
    if (assignment.getDisposition() == Assignment.Disposition.REAP) {
      liveAttempts.remove(attempt);
      report.addReaped(attempt);
    } else if (result.isPresent()) {
      report
          .addActivitiesBuilder()
          .setAttempt(attempt)
          .setActivity(ActivityReport.Activity.SAVING_OUTPUTS);
      report.addFinished(
          AttemptFinished.newBuilder()
              .setAttempt(attempt)
              .setEpoch(epoch.value())
              .setResult(result.get()));
    } else {
      liveAttempts.add(attempt);
      report.addActivities(
          ActivityReport.newBuilder()
              .setAttempt(attempt)
              .setActivity(ActivityReport.Activity.EXECUTING));
    }
  }

  private EpochReport.Builder createEpochReport(RunDirective directive) {
    EpochReport.Builder report =
        EpochReport.newBuilder()
            .setWorker(registration.getIncarnation())
            .setRun(directive.getRun())
            .setDirectiveVersion(directive.getVersion())
            .setEpoch(directive.getEpoch())
            .setRevision(++reportRevision);
    if (directive.getMode() == RunDirective.Mode.PAUSED) {
      report.getSlowestBuilder().setConfirmationMicros(1);
      for (AttemptId attempt : liveAttempts) {
        if (attempt.getRun().equals(directive.getRun())) {
          report.addAcknowledgements(
              Acknowledgement.newBuilder()
                  .setTask(attempt.getTask())
                  .setAttempt(attempt.getNumber())
                  .addAllConsumedSenders(script.listConsumedSenders()));
        }
      }
    }
    return report;
  }
}
