package dev.freezeframe.coordinator.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.protocol.AttemptAssigned;
import dev.freezeframe.protocol.EpochCommand;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.PauseCommand;
import dev.freezeframe.protocol.RunCancelled;
import dev.freezeframe.protocol.RunCreated;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkflowPlan;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WorkerRemovalTest {
  private static final Incarnation WORKER =
      Incarnation.newBuilder().setWorker("worker").setNonce(1).build();

  private final SingleReplica replica =
      new SingleReplica(new CoordinatorSettings(Duration.ofHours(1)));
  private final CoordinatorService service = replica.getCoordinator().getService();

  @BeforeEach
  void registerWorker() {
    commitRecord(
        LogRecord.newBuilder()
            .setWorkerJoined(WorkerDescriptor.newBuilder().setIncarnation(WORKER)));
  }

  @Test
  void refusesToRemoveALiveWorker() {
    assertThatThrownBy(this::removeWorker).hasRootCauseInstanceOf(RefusalException.class);
  }

  @Test
  void keepsAFencedWorkerWhileAPausedRunHasAnAttemptOnIt() {
    WorkflowPlan plan =
        WorkflowPlan.newBuilder().addTasks(TaskPlan.newBuilder().setName("task")).build();
    String run = replica.getResult(service.submitRun(plan, RunCreated.getDefaultInstance()));
    LogRecord.Builder record = LogRecord.newBuilder().setRun(run);
    commitRecord(
        record.setAttemptAssigned(
            AttemptAssigned.newBuilder()
                .setAttempt(Identifiers.createAttemptId(run, 0, 1))
                .setWorker(WORKER)));
    commitRecord(
        record.setEpochCommand(
            EpochCommand.newBuilder().setPause(PauseCommand.getDefaultInstance())));
    commitRecord(LogRecord.newBuilder().setWorkerFenced(WORKER));

    assertThatThrownBy(this::removeWorker).hasRootCauseInstanceOf(RefusalException.class);

    commitRecord(record.setRunCancelled(RunCancelled.getDefaultInstance()));
    removeWorker();
    assertThat(replica.getResult(service.getWorkers())).isEmpty();
  }

  private void removeWorker() {
    commitRecord(LogRecord.newBuilder().setWorkerRemoved(WORKER));
  }

  private void commitRecord(LogRecord.Builder record) {
    replica.getResult(service.commitRecord(record.build()));
  }
}
