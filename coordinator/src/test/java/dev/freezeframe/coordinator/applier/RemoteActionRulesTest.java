package dev.freezeframe.coordinator.applier;

import static dev.freezeframe.coordinator.applier.ScriptedLog.createFailure;
import static dev.freezeframe.coordinator.applier.ScriptedLog.createTask;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.Breakpoint;
import dev.freezeframe.protocol.BreakpointSet;
import dev.freezeframe.protocol.EpochCommand;
import dev.freezeframe.protocol.FailurePolicy;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.RemoteAction;
import dev.freezeframe.protocol.RestartCommand;
import dev.freezeframe.protocol.RunClosed;
import dev.freezeframe.protocol.RunCreated;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskAppended;
import dev.freezeframe.protocol.TaskOverride;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.Termination;
import dev.freezeframe.protocol.WorkflowSettings;
import org.junit.jupiter.api.Test;

class RemoteActionRulesTest {
  private static final int ORDINARY_TASK = 0;
  private static final int DEBUG_TASK = 1;

  private final ScriptedLog log = new ScriptedLog();
  private final Run run =
      log.createRun(
          RunCreated.newBuilder()
              .setIdleTimeoutMs(1)
              .setConfirmsOutputs(true)
              .setFailurePolicy(FailurePolicy.FAILURE_POLICY_CONTINUE)
              .setSettings(WorkflowSettings.newBuilder().setIsRemoteBuild(true)),
          createAction("ordinary", false),
          createAction("debug", true));

  @Test
  void committedResultIsNeitherRestartedNorRerun() {
    log.executeTask(ORDINARY_TASK, createFailure(Termination.Cause.EXIT_CODE));
    log.executeTask(DEBUG_TASK, log.createSuccess("out"));

    assertThatThrownBy(() -> log.restartTask(ORDINARY_TASK)).hasMessageContaining("has received");
    assertThatThrownBy(() -> log.restartTask(DEBUG_TASK)).hasMessageContaining("has received");
    assertThatThrownBy(
            () ->
                log.applyRecord(
                    LogRecord.newBuilder().setArtifactsLost(run.getCurrentAttempt(DEBUG_TASK))))
        .hasMessageContaining("has received");
  }

  @Test
  void onlyAnActionThatAcceptsChangesGetsAnotherCommand() {
    log.assignTask(ORDINARY_TASK);
    log.assignTask(DEBUG_TASK);

    assertThatThrownBy(() -> replaceCommand(ORDINARY_TASK)).hasMessageContaining("--debug");
    log.restartTask(ORDINARY_TASK);
    replaceCommand(DEBUG_TASK);

    assertThat(run.getTask(ORDINARY_TASK).hasOverride()).isFalse();
    assertThat(run.getCurrentAttempt(ORDINARY_TASK).getNumber()).isEqualTo(2);
    assertThat(run.getTask(DEBUG_TASK).getOverride().getCommand()).isEqualTo("fixed");
  }

  @Test
  void successThatExecHasTouchedCountsOnlyIfTheActionAcceptsChanges() {
    log.executeTask(ORDINARY_TASK, log.createSuccess("out").setTouchedByExec(true));
    log.executeTask(DEBUG_TASK, log.createSuccess("out").setTouchedByExec(true));

    assertThat(run.getTask(ORDINARY_TASK).getPhase()).isEqualTo(TaskState.Phase.PENDING);
    assertThat(run.getTask(DEBUG_TASK).getPhase()).isEqualTo(TaskState.Phase.SUCCEEDED);
  }

  @Test
  void cachedResultSucceedsOnceAndMayRepeatAnOutputPath() {
    appendCached("hit", log.createSuccess("out"));
    appendCached("hit", log.createSuccess("out"));

    assertThat(run.getGraph().getTaskCount()).isEqualTo(3);
    assertThat(run.getFinishedTaskCount()).isEqualTo(1);
    assertThat(run.getTask(2).getPhase()).isEqualTo(TaskState.Phase.SUCCEEDED);
  }

  @Test
  void cachedResultIsRefusedWithOneCopyOrABreakpointOrInAPause() {
    AttemptResult.Builder singleCopy = log.createSuccess("out");
    singleCopy.getSavedBuilder().removeHolders(0);
    log.applyRecord(
        LogRecord.newBuilder()
            .setBreakpointSet(
                BreakpointSet.newBuilder()
                    .setBreakpoint(Breakpoint.newBuilder().setGlob("link*"))));

    assertThatThrownBy(() -> appendCached("hit", singleCopy)).hasMessageContaining("lost");
    assertThatThrownBy(() -> appendCached("link", log.createSuccess("out")))
        .hasMessageContaining("breakpoint");
    log.freezeRun();
    assertThatThrownBy(() -> appendCached("hit", log.createSuccess("out")))
        .hasMessageContaining("paused");
    assertThat(run.getGraph().getTaskCount()).isEqualTo(2);
  }

  @Test
  void succeedsAfterTheLossOfEveryCopyOfAnOutput() {
    log.executeTask(ORDINARY_TASK, log.createSuccess("out"));
    log.executeTask(DEBUG_TASK, log.createSuccess("out"));
    log.joinWorker("a", 2);
    log.joinWorker("b", 2);

    log.applyRecord(LogRecord.newBuilder().setRunClosed(RunClosed.getDefaultInstance()));

    assertThat(run.getHeader().getState()).isEqualTo(RunHeader.State.SUCCEEDED);
  }

  @Test
  void onlyACacheableActionMayHaveADuplicate() {
    TaskPlan.Builder cacheable = createAction("cacheable", false);
    cacheable.getRemoteActionBuilder().addCacheKeys(ByteString.copyFromUtf8("key"));
    log.applyRecord(
        LogRecord.newBuilder().setTaskAppended(TaskAppended.newBuilder().setTask(cacheable)));

    assertThat(SpeculationManager.allowsDuplicates(run.getGraph(), 2)).isTrue();
    assertThat(SpeculationManager.allowsDuplicates(run.getGraph(), ORDINARY_TASK)).isFalse();
  }

  @Test
  void repeatedAppendAddsTheHoldersOfANewUpload() {
    TaskAppended.Builder appended =
        TaskAppended.newBuilder().setTask(createAction("reader", false));
    appended.getSourcesBuilder().getBundleBuilder().setId("upload-1");
    log.applyRecord(LogRecord.newBuilder().setTaskAppended(appended));
    Incarnation replacement = log.joinWorker("c", 1);

    appended.getSourcesBuilder().addHolders(replacement);
    log.applyRecord(LogRecord.newBuilder().setTaskAppended(appended));

    assertThat(run.getGraph().getTaskCount()).isEqualTo(3);
    assertThat(run.getTask(2).getSources().getHoldersList()).containsExactly(replacement);
  }

  private static TaskPlan.Builder createAction(String name, boolean acceptsChanges) {
    return createTask(name)
        .addOutputs("out")
        .setRemoteAction(RemoteAction.newBuilder().setAcceptsChanges(acceptsChanges));
  }

  private void replaceCommand(int task) {
    log.applyCommand(
        EpochCommand.newBuilder()
            .setRestart(
                RestartCommand.newBuilder()
                    .setTask(task)
                    .setOverride(TaskOverride.newBuilder().setCommand("fixed"))));
  }

  private void appendCached(String name, AttemptResult.Builder result) {
    log.applyRecord(
        LogRecord.newBuilder()
            .setTaskAppended(
                TaskAppended.newBuilder()
                    .setTask(createAction(name, false))
                    .setCachedResult(result)));
  }
}
