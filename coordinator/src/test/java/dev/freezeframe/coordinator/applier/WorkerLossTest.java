package dev.freezeframe.coordinator.applier;

import static dev.freezeframe.coordinator.applier.ScriptedLog.createTask;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskAbandoned;
import dev.freezeframe.protocol.TaskState;
import org.junit.jupiter.api.Test;

/** The records {@code worker_exited} and {@code task_abandoned}. */
class WorkerLossTest {
  private final ScriptedLog log = new ScriptedLog();
  private final Run run = log.createRun(createTask("link").setRetries(3));

  @Test
  void exitFencesTheWorkerAndMarksItsAttempts() {
    log.assignTask(0);
    Incarnation worker = run.getTask(0).getCurrent().getWorker();

    log.applyRecord(LogRecord.newBuilder().setWorkerExited(worker));

    assertThat(log.getCluster().isLive(worker)).isFalse();
    assertThat(run.getTask(0).getEarlierList())
        .singleElement()
        .matches(AttemptState::getWorkerExited);
  }

  @Test
  void exitOfAnEarlierIncarnationChangesNothing() {
    Incarnation earlier = log.joinWorker("a", 2);
    Incarnation current = log.joinWorker("a", 3);

    log.applyRecord(LogRecord.newBuilder().setWorkerExited(earlier));

    assertThat(log.getCluster().isLive(current)).isTrue();
  }

  @Test
  void abandonedTaskFailsDespiteItsRetries() {
    abandonTask();

    assertThat(run.getTask(0).getPhase()).isEqualTo(TaskState.Phase.FAILED);
    assertThat(run.getHeader().getState()).isEqualTo(RunHeader.State.FAILED);
  }

  @Test
  void pausedRunAbandonsNoTask() {
    log.freezeRun();

    assertThatThrownBy(this::abandonTask).isInstanceOf(RefusalException.class);
  }

  private void abandonTask() {
    log.applyRecord(
        LogRecord.newBuilder()
            .setTaskAbandoned(TaskAbandoned.newBuilder().setAttempt(run.getCurrentAttempt(0))));
  }
}
