package dev.freezeframe.coordinator.applier;

import static dev.freezeframe.coordinator.applier.ScriptedLog.createFailure;
import static dev.freezeframe.coordinator.applier.ScriptedLog.createTask;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.coordinator.http.documents.TaskExplanations;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.EndpointState;
import dev.freezeframe.protocol.EpochCommand;
import dev.freezeframe.protocol.FailurePolicy;
import dev.freezeframe.protocol.HoldersChanged;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.RestartCommand;
import dev.freezeframe.protocol.RunCancelled;
import dev.freezeframe.protocol.RunCreated;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskOverride;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.Termination;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the end of a run keeps, and when a run may succeed. */
final class EndOfRunTest {
  private final ScriptedLog log = new ScriptedLog();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsResultsThatConsumedFromALiveSender(boolean cancels) {
    Run run = finishConsumersOfLiveSender();

    if (cancels) {
      log.applyRecord(LogRecord.newBuilder().setRunCancelled(RunCancelled.getDefaultInstance()));
    } else {
      log.executeTask(3, createFailure(Termination.Cause.EXIT_CODE));
    }

    assertThat(run.getTask(0).getPhase()).isEqualTo(TaskState.Phase.PENDING);
    for (int task : List.of(1, 2)) {
      assertThat(run.getTask(task).getPhase()).isEqualTo(TaskState.Phase.SUCCEEDED);
      assertThat(run.getTask(task).getCurrent().getResult().getSaved().getBundle().getEntriesList())
          .hasSize(1);
    }
  }

  @Test
  void receiverOfAClosedChannelWithoutALogDoesNotKeepTheRunAlive() {
    Run run =
        log.createRun(
            RunCreated.newBuilder().setFailurePolicy(FailurePolicy.FAILURE_POLICY_CONTINUE),
            createTask("sender").addReceivers(1),
            createTask("receiver"));
    AttemptResult.Builder failure = createFailure(Termination.Cause.EXIT_CODE);
    failure
        .getEndpointBuilder()
        .addOutboundBuilder()
        .setReceiver(1)
        .setSentCount(1)
        .setClosed(true);

    log.executeTask(0, failure);

    assertThat(run.getHeader().getState()).isEqualTo(RunHeader.State.FAILED);
  }

  @Test
  void recordOfVersion2KeepsItsEffect() {
    log.setFormatVersion(2);
    Run run = finishConsumersOfLiveSender();

    log.executeTask(3, createFailure(Termination.Cause.EXIT_CODE));

    assertThat(run.getTask(1).getCurrent().getNumber()).isEqualTo(2);
  }

  @Test
  void restartOfAnyTaskRerunsTheReceiversOfStoppedSenders() {
    Run run = finishConsumersOfLiveSender();
    log.executeTask(3, createFailure(Termination.Cause.EXIT_CODE));

    log.restartTask(3);

    assertThat(run.getCurrentEvent().getSupersededTasksList()).containsExactly(1, 2, 3);
    assertThat(run.getTask(1).getCurrent().getNumber()).isEqualTo(2);
    assertThat(TaskExplanations.explainTask(run.createView(), 0).reason())
        .isEqualTo("attempt 1 was stopped because the run ended");
  }

  @Test
  void failedReceiverKeepsItsStateUntilItsSenderIsRestarted() {
    Run run = log.createRun(createTask("sender").addReceivers(1), createTask("receiver"));
    EndpointState endpoint = EndpointState.newBuilder().putVariables("last", "3").build();
    log.assignTask(0);
    log.executeTask(1, createFailure(Termination.Cause.EXIT_CODE).setEndpoint(endpoint));
    assertThat(run.getHeader().getState()).isEqualTo(RunHeader.State.FAILED);
    assertThat(run.getTask(1).getCurrent().getResult().getEndpoint()).isEqualTo(endpoint);

    log.restartTask(0);

    assertThat(run.isReady(1)).isTrue();
  }

  @Test
  void runDoesNotSucceedWhileEveryHolderOfAFinalOutputHasRestarted() {
    Run run = log.createRun(createTask("producer"), createTask("last"));
    log.executeTask(0, log.createSuccess("app"));
    log.joinWorker("a", 2);
    Incarnation survivor = log.joinWorker("b", 2);
    log.executeTask(1, log.createSuccess());
    assertThat(run.getHeader().getState()).isEqualTo(RunHeader.State.RUNNING);

    log.applyRecord(
        LogRecord.newBuilder()
            .setHoldersChanged(
                HoldersChanged.newBuilder()
                    .setAttempt(run.getCurrentAttempt(0))
                    .addAdded(survivor)));

    assertThat(run.getHeader().getState()).isEqualTo(RunHeader.State.SUCCEEDED);
  }

  @Test
  void runWithAnUnmergedManifestWaitsAndThenFails() {
    Run run = replaceManifestInput();
    log.executeTask(0, log.createSuccess("app"));
    assertThat(run.getHeader().getState()).isEqualTo(RunHeader.State.RUNNING);

    log.applyRecord(LogRecord.newBuilder().setManifestWaitExpiredEpoch(run.getHeader().getEpoch()));

    assertThat(run.getHeader().getState()).isEqualTo(RunHeader.State.FAILED);
  }

  @Test
  void overrideThatTheMergeWouldDropIsRefused() {
    replaceManifestInput();
    RestartCommand.Builder restart =
        RestartCommand.newBuilder().setOverride(TaskOverride.newBuilder().setCommand("true"));

    assertThatThrownBy(() -> log.applyCommand(EpochCommand.newBuilder().setRestart(restart)))
        .isInstanceOf(RefusalException.class)
        .hasMessageContaining("would drop this change");
  }

  private Run replaceManifestInput() {
    RunCreated.Builder created = RunCreated.newBuilder();
    created
        .getSettingsBuilder()
        .getWorkspaceBuilder()
        .setBuildDirectory("/build")
        .addManifestInputs("/CMakeLists.txt");
    Run run = log.createRun(created, createTask("app"));
    RestartCommand.Builder restart = RestartCommand.newBuilder();
    restart
        .getSourcesBuilder()
        .getSavedBuilder()
        .getBundleBuilder()
        .addEntriesBuilder()
        .setPath("/CMakeLists.txt");
    log.applyCommand(EpochCommand.newBuilder().setRestart(restart));
    return run;
  }

  private Run finishConsumersOfLiveSender() {
    Run run =
        log.createRun(
            createTask("configure").addReceivers(1),
            createTask("compile"),
            createTask("link").addDependencies(1),
            createTask("unrelated"));
    log.assignTask(0);
    log.executeTask(1, log.createSuccess("main.o"));
    log.executeTask(2, log.createSuccess("app"));
    return run;
  }
}
