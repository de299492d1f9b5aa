package dev.freezeframe.coordinator.applier;

import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.Assignment;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the records that register, fence and remove workers. */
public final class MembershipManager {
  private static final Logger LOGGER = LoggerFactory.getLogger(MembershipManager.class);

  private final ClusterState cluster;

  public MembershipManager(ClusterState cluster) {
    this.cluster = cluster;
  }

  public void applyJoined(WorkerDescriptor registration) {
    Incarnation incarnation = registration.getIncarnation();
    boolean newIncarnation = !cluster.isCurrent(incarnation);
    cluster.putWorker(WorkerState.newBuilder().setRegistration(registration).build());
    if (newIncarnation) {
      LOGGER.atInfo().addKeyValue("worker", incarnation.getWorker()).log("new incarnation joined");
      releaseLostAttempts(WorkerId.of(incarnation));
    }
  }

  public void applyFenced(Incarnation incarnation) {
    if (cluster.isLive(incarnation)) {
      LOGGER.atWarn().addKeyValue("worker", incarnation.getWorker()).log("fenced: lease expired");
      fenceWorker(WorkerId.of(incarnation));
    }
  }

  public void applyExited(Incarnation incarnation) {
    if (!cluster.isCurrent(incarnation)) {
      return;
    }
    LOGGER.atInfo().addKeyValue("worker", incarnation.getWorker()).log("fenced: it has exited");
    for (Run run : cluster.getActiveRuns()) {
      run.getPlacements(WorkerId.of(incarnation))
          .forEach(
              (task, placement) -> {
                if (placement.disposition() == Assignment.Disposition.EXECUTE
                    && placement.incarnation().equals(incarnation)
                    && !TaskStates.isDuplicate(run.getTask(task), placement.attemptNumber())) {
                  run.updateAttempt(task, attempt -> attempt.setWorkerExited(true));
                }
              });
    }
    fenceWorker(WorkerId.of(incarnation));
  }

  private void fenceWorker(WorkerId worker) {
    cluster.putWorker(
        WorkerState.newBuilder()
            .setRegistration(cluster.getRegistration(worker))
            .setFenced(true)
            .build());
    releaseLostAttempts(worker);
  }

  /** Refuses if the worker has returned, or a run still has an attempt or a sandbox on it. */
  public void applyRemoved(Incarnation incarnation) {
    WorkerId worker = WorkerId.of(incarnation);
    if (!cluster.isCurrent(incarnation)
        || cluster.isLive(incarnation)
        || cluster.getActiveRuns().stream().anyMatch(run -> run.getWorkers().contains(worker))) {
      throw new RefusalException(
          RefusalException.Code.CONFLICT,
          "worker " + worker + " has returned or still has attempts");
    }
    cluster.removeWorker(worker);
  }

  private void releaseLostAttempts(WorkerId worker) {
    for (Run run : cluster.getActiveRuns()) {
      run.getPlacements(worker)
          .forEach(
              (task, placement) -> {
                if (placement.disposition() == Assignment.Disposition.REAP) {
                  RestartManager.removeUnreapedAttempt(run, task, placement.attemptNumber());
                } else if (TaskStates.isDuplicate(run.getTask(task), placement.attemptNumber())) {
                  // Also in a paused run, since no engineer can want to keep it.
                  run.setTask(task, run.getTask(task).toBuilder().clearDuplicate());
                } else if (placement.disposition() == Assignment.Disposition.RETAIN
                    && !cluster.isCurrent(placement.incarnation())) {
                  run.updateAttempt(task, AttemptState.Builder::clearSandboxRetained);
                }
              });
      // In a paused run the attempts stay missing: the worker may return with them intact.
      if (RunStates.isRunning(run.getHeader())) {
        Supersession.supersedeLostAttempts(run, List.of(worker), cluster);
      }
    }
  }
}
