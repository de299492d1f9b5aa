package dev.freezeframe.coordinator.applier;

import static dev.freezeframe.coordinator.applier.ScriptedLog.createFailure;
import static dev.freezeframe.coordinator.applier.ScriptedLog.createTask;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.protocol.FailurePolicy;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.RunCancelled;
import dev.freezeframe.protocol.RunClosed;
import dev.freezeframe.protocol.RunCreated;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskAppended;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.Termination;
import org.junit.jupiter.api.Test;

class OpenRunTest {
  private final ScriptedLog log = new ScriptedLog();

  @Test
  void succeedsOnlyOnceItIsClosed() {
    Run run = openRun(FailurePolicy.FAILURE_POLICY_STOP);
    log.executeTask(0, log.createSuccess());
    appendTask(createTask("b").addDependencies(0));
    assertThat(run.isReady(1)).isTrue();
    log.executeTask(1, log.createSuccess());
    assertThat(run.getHeader().getState()).isEqualTo(RunHeader.State.RUNNING);

    closeRun();

    assertThat(run.getHeader().getState()).isEqualTo(RunHeader.State.SUCCEEDED);
  }

  @Test
  void taskThatIsAppendedBehindAFailureDoesNotKeepTheRunFromEnding() {
    Run run = openRun(FailurePolicy.FAILURE_POLICY_CONTINUE);
    log.executeTask(0, createFailure(Termination.Cause.EXIT_CODE));
    assertThat(run.hasUnblockedTasks()).isFalse();
    appendTask(createTask("b").addDependencies(0));
    appendTask(createTask("c").addDependencies(1));

    closeRun();

    assertThat(run.getHeader().getState()).isEqualTo(RunHeader.State.FAILED);
  }

  @Test
  void failureStopsTheRunUntilARestart() {
    Run run = openRun(FailurePolicy.FAILURE_POLICY_STOP);
    log.executeTask(0, createFailure(Termination.Cause.EXIT_CODE));
    assertThatThrownBy(() -> appendTask(createTask("b"))).hasMessageContaining("state failed");

    log.restartTask(0);
    appendTask(createTask("b"));

    assertThat(run.isReady(1)).isTrue();
  }

  @Test
  void restartReachesAnAppendedConsumer() {
    Run run = openRun(FailurePolicy.FAILURE_POLICY_STOP);
    log.executeTask(0, log.createSuccess());
    appendTask(createTask("b").addDependencies(0));
    log.assignTask(1);

    log.restartTask(0);

    assertThat(run.getCurrentAttempt(1).getNumber()).isEqualTo(2);
    assertThat(run.haveDependenciesSucceeded(1)).isFalse();
  }

  @Test
  void appendOrCloseOvertakesTheIdleTimeout() {
    openRun(FailurePolicy.FAILURE_POLICY_STOP);
    appendTask(createTask("b"));
    assertThatThrownBy(() -> expireRun(1)).hasMessageContaining("no longer idle");
    closeRun();
    assertThatThrownBy(() -> expireRun(2)).hasMessageContaining("no longer idle");
  }

  private Run openRun(FailurePolicy policy) {
    return log.createRun(
        RunCreated.newBuilder().setIdleTimeoutMs(1).setFailurePolicy(policy), createTask("a"));
  }

  private void appendTask(TaskPlan.Builder task) {
    log.applyRecord(
        LogRecord.newBuilder().setTaskAppended(TaskAppended.newBuilder().setTask(task)));
  }

  private void closeRun() {
    log.applyRecord(LogRecord.newBuilder().setRunClosed(RunClosed.getDefaultInstance()));
  }

  private void expireRun(int taskCount) {
    log.applyRecord(
        LogRecord.newBuilder()
            .setRunCancelled(RunCancelled.newBuilder().setIdleTaskCount(taskCount)));
  }
}
