package dev.freezeframe.coordinator.applier;

import static dev.freezeframe.coordinator.applier.ScriptedLog.createTask;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.protocol.Breakpoint;
import dev.freezeframe.protocol.BreakpointHit;
import dev.freezeframe.protocol.BreakpointSet;
import dev.freezeframe.protocol.CutEvidence;
import dev.freezeframe.protocol.EpochCommand;
import dev.freezeframe.protocol.Explanation;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.MachineDrained;
import dev.freezeframe.protocol.PauseCommand;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.RestartCommand;
import dev.freezeframe.protocol.ResumeCommand;
import dev.freezeframe.protocol.RunCancelled;
import dev.freezeframe.protocol.RunCreated;
import dev.freezeframe.protocol.RunDeleted;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.StepCommand;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.Termination;
import dev.freezeframe.protocol.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Decisions that were made in an earlier state are checked again where they take effect. */
final class LateDecisionsTest {
  private final ScriptedLog log = new ScriptedLog();

  @Test
  void assignmentToADrainedMachineIsRefused() {
    log.createRun(createTask("task"));
    log.applyRecord(
        LogRecord.newBuilder()
            .setMachineDrained(MachineDrained.newBuilder().setMachine("a").setDrained(true)));

    assertThatThrownBy(() -> log.assignTask(0)).hasMessageContaining("drained");
  }

  @Test
  void cacheHitExecutesIfABreakpointWasSetDuringItsLookup() {
    Run run = log.createRun(createTask("compile").setCacheable(true));
    Verdict.Builder hit =
        log.createVerdict(0)
            .setDecided(Explanation.newBuilder().setDecision(Explanation.Decision.CACHED))
            .setCachedResult(log.createSuccess("main.o"));
    log.applyRecord(
        LogRecord.newBuilder()
            .setBreakpointSet(
                BreakpointSet.newBuilder()
                    .setBreakpoint(Breakpoint.newBuilder().setGlob("compile"))));

    log.applyVerdict(hit);

    assertThat(run.isReady(0)).isTrue();
  }

  @Test
  void cancellationInAnotherEpochIsRefused() {
    Run run = log.createRun(createTask("task"));
    log.freezeRun();

    assertThatThrownBy(() -> cancelRun(1)).isInstanceOf(RefusalException.class);
    assertThat(run.getHeader().getState()).isEqualTo(RunHeader.State.FROZEN);

    cancelRun(2);
    // A retry after a lost reply succeeds too.
    cancelRun(2);
    assertThat(run.getHeader().getState()).isEqualTo(RunHeader.State.CANCELLED);
  }

  @Test
  void expiryIsRefusedAfterARenewal() {
    Run run = log.createRun(createTask("task"));
    EpochCommand.Builder pause =
        EpochCommand.newBuilder().setPause(PauseCommand.newBuilder().setTtlMs(1));
    log.applyCommand(pause);
    EpochCommand.Builder expiry = EpochCommand.newBuilder();
    expiry.getResumeBuilder().setExpiredTtlCount(run.getHeader().getPause().getTtlCount());
    log.applyCommand(pause);

    assertThatThrownBy(() -> log.applyCommand(expiry)).isInstanceOf(RefusalException.class);
    assertThat(run.getHeader().hasPause()).isTrue();
  }

  @Test
  void timeLimitDoesNotApplyToAnEarlierPauseWithoutOne() {
    Run run = log.createRun(createTask("task"));
    log.freezeRun();

    log.applyCommand(EpochCommand.newBuilder().setPause(PauseCommand.newBuilder().setTtlMs(1)));

    assertThat(run.getHeader().getPause().hasTtlMs()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stepBeyondAPoolOrTheJobLimitIsRefused(boolean limitsJobs) {
    RunCreated.Builder created = RunCreated.newBuilder();
    created
        .getSettingsBuilder()
        .putPoolDepths("link", limitsJobs ? 2 : 1)
        .setMaxJobCount(limitsJobs ? 1 : 0);
    Requirements pooled = Requirements.newBuilder().setPool("link").build();
    Run run =
        log.createRun(
            created,
            createTask("first").setRequirements(pooled),
            createTask("second").setRequirements(pooled));
    log.assignTask(0);
    log.freezeRun();

    assertThatThrownBy(() -> stepTask(1)).hasMessageContaining(limitsJobs ? "-j" : "pool \"link\"");

    stepTask(0);
    assertThat(run.getHeader().getState()).isEqualTo(RunHeader.State.STEPPING);
  }

  @Test
  void restartOfALiveAttemptDoesNotReviveARunThatHasFailedSince() {
    Run run = log.createRun(createTask("receiver"), createTask("fails"));
    log.assignTask(0);
    log.executeTask(1, ScriptedLog.createFailure(Termination.Cause.EXIT_CODE));
    EpochCommand.Builder command =
        EpochCommand.newBuilder()
            .setExpectedEpoch(1)
            .setRestart(RestartCommand.newBuilder().setExpectedLiveAttempt(1));

    assertThatThrownBy(() -> log.applyCommand(command)).isInstanceOf(RefusalException.class);
    assertThat(run.getHeader().getState()).isEqualTo(RunHeader.State.FAILED);
  }

  @Test
  void deletionByAgeIsRefusedIfItsOwnBatchRevealsAStepOfTheClock() {
    Run run = log.createRun(createTask("task"));
    log.executeTask(0, log.createSuccess("app"));
    long finishTimeMs = run.getHeader().getTransitionTimeMs();
    LogRecord.Builder deletion =
        LogRecord.newBuilder()
            .setClockStepMs(3_600_000)
            .setRunDeleted(RunDeleted.newBuilder().setExpectedTransitionTimeMs(finishTimeMs));

    assertThatThrownBy(() -> log.applyRecord(deletion)).isInstanceOf(RefusalException.class);
    assertThat(log.getRun().getHeader().getTransitionTimeMs()).isEqualTo(finishTimeMs + 3_600_000);
  }

  @Test
  void unmeasuredTimeExtendsRetentionAndRefusesTheDeletionInItsBatch() {
    Run run = log.createRun(createTask("task"));
    log.executeTask(0, log.createSuccess("app"));
    long finishTimeMs = run.getHeader().getTransitionTimeMs();
    LogRecord.Builder deletion =
        LogRecord.newBuilder()
            .setUnmeasuredTimeMs(3_600_000)
            .setRunDeleted(RunDeleted.newBuilder().setExpectedTransitionTimeMs(finishTimeMs));

    assertThatThrownBy(() -> log.applyRecord(deletion)).isInstanceOf(RefusalException.class);
    assertThat(log.getRun().getHeader().getTransitionTimeMs()).isEqualTo(finishTimeMs);
    assertThat(RunStates.getRetentionStartTimeMs(log.getRun().getHeader()))
        .isEqualTo(finishTimeMs + 3_600_000);
  }

  @Test
  void resumeIsRefusedIfAHitHasJoinedTheEpochSinceItWasShown() {
    Run run = log.createRun(createTask("link"));
    log.applyRecord(
        LogRecord.newBuilder()
            .setBreakpointSet(
                BreakpointSet.newBuilder().setBreakpoint(Breakpoint.newBuilder().setGlob("link"))));
    log.assignTask(0);
    log.freezeRun();
    log.applyRecord(
        LogRecord.newBuilder()
            .setBreakpointHit(
                BreakpointHit.newBuilder()
                    .setAttempt(run.getCurrentAttempt(0))
                    .setOrdinal(1)
                    .addBreakpointIds(1)));
    EpochCommand.Builder resume =
        EpochCommand.newBuilder().setExpectedEpoch(2).setResume(ResumeCommand.getDefaultInstance());

    assertThatThrownBy(() -> log.applyCommand(resume.setShownHitCount(0)))
        .hasMessageContaining("\"link\" has since hit");

    log.applyCommand(resume.setShownHitCount(1));
    assertThat(run.getHeader().getState()).isEqualTo(RunHeader.State.RUNNING);
  }

  @Test
  void hitThatJoinsAPauseEndsItsTimeLimit() {
    Run run = log.createRun(createTask("link"));
    log.applyRecord(
        LogRecord.newBuilder()
            .setBreakpointSet(
                BreakpointSet.newBuilder().setBreakpoint(Breakpoint.newBuilder().setGlob("link"))));
    log.assignTask(0);
    log.applyCommand(EpochCommand.newBuilder().setPause(PauseCommand.newBuilder().setTtlMs(1000)));

    log.applyRecord(
        LogRecord.newBuilder()
            .setBreakpointHit(
                BreakpointHit.newBuilder()
                    .setAttempt(run.getCurrentAttempt(0))
                    .setOrdinal(1)
                    .addBreakpointIds(1)));

    assertThat(run.getHeader().getPause().hasTtlMs()).isFalse();
  }

  @Test
  void suspendedConsumerDoesNotKeepItsProducerFromStepping() {
    RunCreated.Builder created = RunCreated.newBuilder();
    created.getSettingsBuilder().putPoolDepths("link", 1);
    Requirements pooled = Requirements.newBuilder().setPool("link").build();
    TaskPlan.Builder app = createTask("app").setRequirements(pooled).addDependencies(0);
    app.addArtifactInputsBuilder().setPath("library");
    Run run = log.createRun(created, createTask("library").setRequirements(pooled), app);
    log.executeTask(0, log.createSuccess("library"));
    log.assignTask(1);
    log.freezeRun();
    log.applyCommand(
        EpochCommand.newBuilder()
            .setRestart(
                RestartCommand.newBuilder()
                    .setCut(CutEvidence.newBuilder().setSuspendsConsumers(true))));
    log.applyRecord(LogRecord.newBuilder().setFreezeCompletedEpoch(3));
    assertThat(run.hasSuspendedTasks()).isTrue();

    stepTask(0);

    assertThat(run.getHeader().getState()).isEqualTo(RunHeader.State.STEPPING);
  }

  private void stepTask(int task) {
    log.applyCommand(EpochCommand.newBuilder().setStep(StepCommand.newBuilder().setTask(task)));
  }

  private void cancelRun(long expectedEpoch) {
    log.applyRecord(
        LogRecord.newBuilder()
            .setRunCancelled(RunCancelled.newBuilder().setExpectedEpoch(expectedEpoch)));
  }
}
