package dev.freezeframe.coordinator.warmup;

import dev.freezeframe.protocol.Acknowledgement;
import dev.freezeframe.protocol.ActivityReport;
import dev.freezeframe.protocol.Assignment;
import dev.freezeframe.protocol.AttemptFinished;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.CoordinatorFrame;
import dev.freezeframe.protocol.DesiredState;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.EpochReport;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.LeaseRequest;
import dev.freezeframe.protocol.RelayedReports;
import dev.freezeframe.protocol.RunDirective;
import dev.freezeframe.protocol.RunUpdate;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.Termination;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerFrame;
import dev.freezeframe.protocol.WorkerHello;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerReport;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;

/** Answers every frame at once, for one run at a time. */
final class ScriptedWorker {

  private final WorkerDescriptor registration;
  private final Incarnation replicaHolder;
  private final Consumer<WorkerFrame.Builder> leader;
  private final Set<AttemptId> liveAttempts = new LinkedHashSet<>();
  private long reportRevision;

  ScriptedWorker(WorkerId id, WorkerId replicaHolderId, Consumer<WorkerFrame.Builder> leader) {
    this.replicaHolder =
        Incarnation.newBuilder().setWorker(replicaHolderId.value()).setNonce(1).build();
    this.leader = leader;
    this.registration =
        WorkerDescriptor.newBuilder()
            .setIncarnation(Incarnation.newBuilder().setWorker(id.value()).setNonce(1))
            .setAddress(
                WorkerAddress.newBuilder()
                    .setWorker(id.value())
                    .setMachine(id.value())
                    .setHost(id.value())
                    .setPort(1))
            .setSlots(1)
            .build();
  }

  void answerFrame(CoordinatorFrame frame) {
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
    if (desired.hasTopology()) {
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
    if (assignment.getDisposition() == Assignment.Disposition.REAP) {
      report.addReaped(attempt);
    } else if (ScriptedPlan.isFinishingTask(attempt.getTask())) {
      report
          .addActivitiesBuilder()
          .setAttempt(attempt)
          .setActivity(ActivityReport.Activity.SAVING_OUTPUTS);
      report.addFinished(
          AttemptFinished.newBuilder()
              .setAttempt(attempt)
              .setEpoch(epoch.value())
              .setResult(createResult(attempt)));
    } else {
      liveAttempts.add(attempt);
      report.addActivities(
          ActivityReport.newBuilder()
              .setAttempt(attempt)
              .setActivity(ActivityReport.Activity.EXECUTING));
    }
  }

  private AttemptResult.Builder createResult(AttemptId attempt) {
    Bundle.Builder bundle =
        Bundle.newBuilder()
            .setId(Identifiers.toBundleId(attempt))
            .addEntries(ScriptedPlan.createFile(ScriptedPlan.formatOutputPath(attempt.getTask())));
    return AttemptResult.newBuilder()
        .setTermination(Termination.newBuilder().setExitCode(0))
        .setSaved(
            SavedBundle.newBuilder()
                .setBundle(bundle)
                .addHolders(registration.getIncarnation())
                .addHolders(replicaHolder));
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
        report.addAcknowledgements(
            Acknowledgement.newBuilder()
                .setTask(attempt.getTask())
                .setAttempt(attempt.getNumber())
                .addConsumedSenders(0));
      }
    }
    return report;
  }
}
