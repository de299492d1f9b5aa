package dev.freezeframe.coordinator.http;

import dev.freezeframe.protocol.Acknowledgement;
import dev.freezeframe.protocol.Assignment;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.CoordinatorFrame;
import dev.freezeframe.protocol.EpochReport;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.LeaseRequest;
import dev.freezeframe.protocol.Release;
import dev.freezeframe.protocol.RunDirective;
import dev.freezeframe.protocol.RunUpdate;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerFrame;
import dev.freezeframe.protocol.WorkerHello;
import dev.freezeframe.protocol.WorkerReport;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/** A worker whose attempts never end. It runs on the control thread. */
final class ScriptedWorker {
  static final String ID = "worker-1";
  static final String MACHINE = "machine-1";

  private static final Incarnation INCARNATION =
      Incarnation.newBuilder().setWorker(ID).setNonce(1).build();

  private final Set<AttemptId> attempts = new HashSet<>();
  private long reportSequence;

  /** While false, the worker confirms no directive and reaps no attempt. */
  volatile boolean responsive = true;

  Optional<WorkerFrame> answerFrame(CoordinatorFrame frame) {
    if (frame.hasOfferedSession()) {
      reportSequence = 0;
      return Optional.of(createHello(frame));
    }
    WorkerReport.Builder report =
        WorkerReport.newBuilder()
            .setTerm(frame.getTerm())
            .setSession(frame.getDesired().getSession());
    frame.getDesired().getRunsList().forEach(update -> applyUpdate(update, report));
    return responsive && report.getEpochsCount() > 0
        ? Optional.of(
            WorkerFrame.newBuilder().setReport(report.setSequence(++reportSequence)).build())
        : Optional.empty();
  }

  private static WorkerFrame createHello(CoordinatorFrame offer) {
    return WorkerFrame.newBuilder()
        .setHello(
            WorkerHello.newBuilder()
                .setTerm(offer.getTerm())
                .setSession(offer.getOfferedSession())
                .setLeaseRequest(LeaseRequest.getDefaultInstance())
                .setRegistration(
                    WorkerDescriptor.newBuilder()
                        .setIncarnation(INCARNATION)
                        .setSlots(100_000)
                        .setMemoryBytes(1L << 50)
                        .setPid(42)
                        .setVersion(Release.VERSION)
                        .setAddress(WorkerAddress.newBuilder().setWorker(ID).setMachine(MACHINE))))
        .build();
  }

  private void applyUpdate(RunUpdate update, WorkerReport.Builder report) {
    update.getRemovedList().forEach(attempts::remove);
    for (Assignment assignment : update.getAssignmentsList()) {
      if (assignment.getDisposition() == Assignment.Disposition.REAP) {
        attempts.remove(assignment.getAttempt());
        report.addReaped(assignment.getAttempt());
      } else {
        attempts.add(assignment.getAttempt());
      }
    }
    RunDirective directive = update.getDirective();
    EpochReport.Builder epoch =
        report
            .addEpochsBuilder()
            .setWorker(INCARNATION)
            .setRun(directive.getRun())
            .setDirectiveVersion(directive.getVersion())
            .setEpoch(directive.getEpoch())
            .setRevision(reportSequence + 1);
    if (directive.getMode() == RunDirective.Mode.PAUSED) {
      attempts.stream()
          .filter(attempt -> attempt.getRun().equals(directive.getRun()))
          .forEach(
              attempt ->
                  epoch.addAcknowledgements(
                      Acknowledgement.newBuilder()
                          .setTask(attempt.getTask())
                          .setAttempt(attempt.getNumber())));
    }
  }
}
