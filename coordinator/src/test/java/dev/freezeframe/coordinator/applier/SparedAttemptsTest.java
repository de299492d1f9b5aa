package dev.freezeframe.coordinator.applier;

import static dev.freezeframe.coordinator.applier.ScriptedLog.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.EpochCommand;
import dev.freezeframe.protocol.Explanation;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.RestartCommand;
import dev.freezeframe.protocol.ResumeCommand;
import dev.freezeframe.protocol.RunCreated;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.Termination;
import java.util.List;
import org.junit.jupiter.api.Test;

class SparedAttemptsTest {
  private static final int RESTARTED = 0;
  private static final int DECLARED_READER = 1;
  private static final int OTHER = 2;
  private static final FileEntry SOURCE = FileEntry.newBuilder().setPath("/project/a.h").build();

  private final ScriptedLog log = new ScriptedLog();

  @Test
  void successOfASparedAttemptIsHiddenUntilItsObservationsAreCompared() {
    Run run = replaceSource(/* sparesLiveReaders= */ true);
    assertThat(run.getTask(DECLARED_READER).getCurrent().getNumber()).isEqualTo(2);
    assertThat(run.getTask(OTHER).getCurrent().getReplacedSourcesList())
        .containsExactly("/project/a.h");

    log.finishTask(OTHER, log.createSuccess("other"));

    assertThat(TaskStates.isStale(run.getTask(OTHER))).isTrue();
    assertThat(TaskStates.isFresh(run.getTask(OTHER))).isFalse();
    log.applyVerdict(
        log.createVerdict(OTHER)
            .setDecided(Explanation.newBuilder().setDecision(Explanation.Decision.RESTORED)));
    assertThat(run.getTask(OTHER).getPhase()).isEqualTo(TaskState.Phase.SUCCEEDED);
    assertThat(run.getTask(OTHER).getCurrent().getNumber()).isOne();
  }

  @Test
  void failureOfASparedAttemptIsRepeated() {
    Run run = replaceSource(/* sparesLiveReaders= */ true);

    log.finishTask(OTHER, ScriptedLog.createFailure(Termination.Cause.EXIT_CODE));

    assertThat(run.getHeader().getState()).isEqualTo(RunHeader.State.RUNNING);
    assertThat(run.getTask(OTHER).getCurrent().getNumber()).isEqualTo(2);
    assertThat(run.getTask(OTHER).getCurrent().getReplacedSourcesList()).isEmpty();
  }

  @Test
  void unobservedSuccessOfASparedAttemptIsRepeated() {
    Run run = replaceSource(/* sparesLiveReaders= */ true);

    log.finishTask(OTHER, log.createSuccess("other").clearObservations());

    assertThat(run.getTask(OTHER).getPhase()).isEqualTo(TaskState.Phase.PENDING);
    assertThat(run.getTask(OTHER).getCurrent().getNumber()).isEqualTo(2);
  }

  @Test
  void recordOfAnEarlierReleaseSupersedesEveryLiveReader() {
    Run run = replaceSource(/* sparesLiveReaders= */ false);

    assertThat(run.getTask(OTHER).getCurrent().getNumber()).isEqualTo(2);
  }

  @Test
  void attemptThatIsNotFrozenIsSuperseded() {
    Run run = createRunWithLiveReaders();

    log.applyCommand(createRestart(/* sparesLiveReaders= */ true));

    assertThat(run.getTask(OTHER).getCurrent().getNumber()).isEqualTo(2);
  }

  private Run replaceSource(boolean sparesLiveReaders) {
    Run run = createRunWithLiveReaders();
    log.freezeRun();
    log.applyCommand(createRestart(sparesLiveReaders));
    log.applyCommand(EpochCommand.newBuilder().setResume(ResumeCommand.getDefaultInstance()));
    return run;
  }

  private Run createRunWithLiveReaders() {
    RunCreated.Builder created = RunCreated.newBuilder();
    created.getSettingsBuilder().getWorkspaceBuilder().setBuildDirectory("/project/build");
    Run run =
        log.createRun(
            created,
            createTask("restarted"),
            createTask("reader").addSources(SOURCE),
            createTask("other"));
    log.assignTask(DECLARED_READER);
    log.assignTask(OTHER);
    return run;
  }

  private static EpochCommand.Builder createRestart(boolean sparesLiveReaders) {
    RestartCommand.Builder restart = RestartCommand.newBuilder().setTask(RESTARTED);
    restart
        .getSourcesBuilder()
        .addAllReaders(List.of(RESTARTED, DECLARED_READER, OTHER))
        .setSparesLiveReaders(sparesLiveReaders)
        .getSavedBuilder()
        .getBundleBuilder()
        .addEntries(SOURCE);
    return EpochCommand.newBuilder().setRestart(restart);
  }
}
