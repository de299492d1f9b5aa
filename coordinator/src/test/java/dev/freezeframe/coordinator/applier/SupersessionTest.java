package dev.freezeframe.coordinator.applier;

import static dev.freezeframe.coordinator.applier.ScriptedLog.createFailure;
import static dev.freezeframe.coordinator.applier.ScriptedLog.createTask;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.protocol.AddedInputs;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.EdgePlan;
import dev.freezeframe.protocol.EpochCommand;
import dev.freezeframe.protocol.FailurePolicy;
import dev.freezeframe.protocol.RunCreated;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskExpansion;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.Termination;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What retries and restarts keep, and what they make the graph forget. */
final class SupersessionTest {
  private final ScriptedLog log = new ScriptedLog();

  @Test
  void keepsEveryEarlierAttemptForItsLog() {
    Run run = log.createRun(createTask("flaky").setRetries(25));

    for (int count = 0; count < 25; count++) {
      log.executeTask(0, createFailure(Termination.Cause.EXIT_CODE));
    }

    assertThat(run.getTask(0).getEarlierList()).hasSize(25);
  }

  @Test
  void restartOfLostTasksIsRefusedOnceTheirAttemptsAreSuperseded() {
    Run run = log.createRun(createTask("task"));
    log.assignTask(0);
    EpochCommand.Builder command = EpochCommand.newBuilder();
    command.getRestartBuilder().getSelectionBuilder().setLostOnly(true).addTasks(0).addAttempts(1);
    log.applyCommand(command);

    assertThatThrownBy(() -> log.applyCommand(command))
        .isInstanceOfSatisfying(
            RefusalException.class,
            refusal -> assertThat(refusal.getCode()).isEqualTo(RefusalException.Code.CONFLICT));

    assertThat(run.getTask(0).getCurrent().getNumber()).isEqualTo(2);
  }

  @Test
  void errorsOfWorkersFailATaskEvenIfTheyAlternateWithOtherCauses() {
    Run run = log.createRun(createTask("task"));
    AttemptResult.Builder lost = createFailure(Termination.Cause.LOST);
    lost.getTerminationBuilder().setWorkerFailed(true);
    for (int count = 0; count < 10; count++) {
      log.executeTask(0, lost);
      log.executeTask(0, createFailure(Termination.Cause.LOST));
    }
    assertThat(run.getHeader().getState()).isEqualTo(RunHeader.State.RUNNING);

    log.executeTask(0, lost);
    assertThat(run.getHeader().getState()).isEqualTo(RunHeader.State.FAILED);

    log.restartTask(0);
    log.executeTask(0, lost);
    assertThat(run.isReady(0)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void resultsOfARunFromBeforeVersion3AreNotRestored(int runVersion) {
    log.setFormatVersion(runVersion);
    TaskPlan.Builder link = createTask("link").addDependencies(0);
    link.addArtifactInputsBuilder().setPath("main.o");
    Run run = log.createRun(createTask("compile"), link);
    log.executeTask(0, log.createSuccess("main.o"));
    log.executeTask(1, log.createSuccess("app"));
    log.setFormatVersion(3);

    log.restartTask(0);

    assertThat(run.getTask(1).getRevalidation().hasStale()).isEqualTo(runVersion == 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readyTaskGetsAnotherVerdictAfterItsGraphFileIsSuperseded(boolean expands) {
    TaskPlan.Builder consumer = createDyndepTask("consumer");
    if (expands) {
      consumer.setEdge(EdgePlan.newBuilder().setExpansion(TaskExpansion.getDefaultInstance()));
    }
    Run run = log.createRun(createTask("scan"), consumer);
    log.executeTask(0, log.createSuccess("modules.dd"));
    log.applyVerdict(log.createVerdict(1));
    assertThat(run.isReady(1)).isTrue();

    log.restartTask(0);
    log.executeTask(0, log.createSuccess("modules.dd"));

    assertThat(run.isVerdictDue(1)).isTrue();
  }

  @Test
  void newDyndepFileCanReverseADependency() {
    Run run = log.createRun(createTask("scan"), createDyndepTask("a.o"), createDyndepTask("b.o"));
    log.executeTask(0, log.createSuccess("modules.dd"));
    addDependency(1, 2);

    log.restartTask(0);
    log.executeTask(0, log.createSuccess("modules.dd"));
    addDependency(2, 1);

    assertThat(run.hasFailures()).isFalse();
    assertThat(run.getGraph().getDependencies(1)).containsExactly(0);
    assertThat(run.getGraph().getDependencies(2)).containsExactly(0, 1);
  }

  @Test
  void cycleWithinOneDyndepFileFailsItsTask() {
    Run run = log.createRun(createTask("scan"), createDyndepTask("a.o"), createDyndepTask("b.o"));
    log.executeTask(0, log.createSuccess("modules.dd"));

    addDependency(1, 2);
    addDependency(2, 1);

    assertThat(run.getTask(2).getPhase()).isEqualTo(TaskState.Phase.FAILED);
  }

  @Test
  void failureStaysIfItsTaskPassesAfterTheOtherWritersOfItsFiles() {
    Run run = failBeforeAnotherWriter(FailurePolicy.FAILURE_POLICY_CONTINUE);

    log.executeTask(0, log.createSuccess("coverage"));

    assertThat(run.getHeader().getState()).isEqualTo(RunHeader.State.FAILED);
    log.restartTask(0);
    log.executeTask(0, log.createSuccess("coverage"));
    assertThat(run.getHeader().getState()).isEqualTo(RunHeader.State.SUCCEEDED);
  }

  @Test
  void heldSandboxIsNotGivenUpForTheOrderOfWriters() {
    Run run = failBeforeAnotherWriter(FailurePolicy.FAILURE_POLICY_HOLD);

    assertThat(run.getTask(0).getCurrent().getSandboxRetained()).isTrue();
  }

  private Run failBeforeAnotherWriter(FailurePolicy policy) {
    RunCreated.Builder created =
        RunCreated.newBuilder().setFailurePolicy(policy).setOrdersConflictingWrites(true);
    created.getSettingsBuilder().getWorkspaceBuilder().setBuildDirectory("/build");
    Run run = log.createRun(created, createTask("flaky"), createTask("other"));
    log.executeTask(
        0,
        log.createSuccess("coverage")
            .setTermination(Termination.newBuilder().setCause(Termination.Cause.EXIT_CODE)));
    log.executeTask(1, log.createSuccess("coverage"));
    return run;
  }

  private void addDependency(int task, int dependency) {
    log.applyVerdict(
        log.createVerdict(task)
            .setAddedInputs(AddedInputs.newBuilder().addDependencies(dependency)));
  }

  private static TaskPlan.Builder createDyndepTask(String name) {
    return createTask(name)
        .addDependencies(0)
        .setEdge(EdgePlan.newBuilder().setDyndep("modules.dd"));
  }
}
