package dev.freezeframe.coordinator.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.api.profile.MachineProfile;
import dev.freezeframe.api.profile.RunProfile;
import dev.freezeframe.api.profile.Timeline;
import dev.freezeframe.coordinator.profile.MachineProfiler;
import dev.freezeframe.coordinator.profile.RunProfiler;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.StateSnapshot;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.protocol.ArtifactInput;
import dev.freezeframe.protocol.AttemptAssigned;
import dev.freezeframe.protocol.AttemptFinished;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.EpochCommand;
import dev.freezeframe.protocol.Explanation;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.LeaderStarted;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.ObservationSet;
import dev.freezeframe.protocol.PauseCommand;
import dev.freezeframe.protocol.PhaseTimes;
import dev.freezeframe.protocol.RecordBatch;
import dev.freezeframe.protocol.RestartCommand;
import dev.freezeframe.protocol.ResumeCommand;
import dev.freezeframe.protocol.RunCreated;
import dev.freezeframe.protocol.RunSnapshot;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TasksStaged;
import dev.freezeframe.protocol.UsageReply;
import dev.freezeframe.protocol.Verdict;
import dev.freezeframe.protocol.WorkerDescriptor;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replays logs with exact times on a follower, and checks the profiles of its state. */
class RunProfileTest {
  private static final String RUN = "r-1";
  private static final Incarnation WORKER = Incarnation.newBuilder().setWorker("worker-1").build();

  private final Coordinator coordinator =
      new SingleReplica(new CoordinatorSettings(Duration.ofHours(1))).getCoordinator();
  private long clockOffsetMs = 1_000_000_000;

  @Test
  void pathFollowsTheLastDependencyAndAddsUpToTheDuration() {
    submitRun(createTask("short"), createTask("long"), createTask("link", 0, 1));
    assignTask(10, 0);
    assignTask(20, 1);
    finishTask(200, 0, 100);
    finishTask(1060, 1, 1000);
    assignTask(1100, 2);
    finishTask(1630, 2, 500);

    assertThat(formatPath(9999))
        .containsExactly("long SUCCEEDED 0 30 10 1000 20", "link SUCCEEDED 0 40 10 500 20");
    RunProfile profile = createProfiler(9999).buildProfile(true);
    assertThat(profile.durationMs()).isEqualTo(1630);
    assertThat(profile.totals()).isEqualTo(new RunProfile.Totals(3, 0, 140, 30, 1600, 60));
    assertThat(profile.timeline().attempts().lane()).containsExactly(0, 1, 0);
    assertThat(profile.timeline().attempts().critical()).containsExactly(false, true, true);
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600_000, 3_600_000})
  void pauseAndClockStepCountAsNoTime(long stepMs) {
    submitRun(createTask("only"));
    assignTask(0, 0);
    commitCommand(100, EpochCommand.newBuilder().setPause(PauseCommand.getDefaultInstance()));
    assertThat(formatPath(30_000)).containsExactly("only RUNNING 0 0 0 100 0");
    commitCommand(60_100, EpochCommand.newBuilder().setResume(ResumeCommand.getDefaultInstance()));
    clockOffsetMs += stepMs;
    commitRecord(
        60_200,
        LogRecord.newBuilder()
            .setClockStepMs(stepMs)
            .setLeaderStarted(LeaderStarted.getDefaultInstance()));
    finishTask(60_530, 0, 500);

    assertThat(formatPath(70_000)).containsExactly("only SUCCEEDED 0 0 10 500 20");
    assertThat(createProfiler(70_000).buildProfile(true).timeline().markers())
        .containsExactly(
            new Timeline.Marker(100, 2, "pause", null),
            new Timeline.Marker(100, 3, "resume", null));
  }

  @Test
  void restartAccountsForEarlierAttemptsAndARestoredResultTakesNoExecutionTime() {
    submitRun(
        createTask("compile"),
        createTask("link", 0).addArtifactInputs(ArtifactInput.newBuilder().setPath("object")));
    assignTask(0, 0);
    finishTask(130, 0, 100);
    assignTask(130, 1);
    finishTask(1160, 1, 1000);
    commitCommand(
        50_000, EpochCommand.newBuilder().setRestart(RestartCommand.getDefaultInstance()));
    assignTask(50_005, 0);
    finishTask(50_235, 0, 200);
    commitRecord(
        50_240,
        LogRecord.newBuilder()
            .setVerdict(
                Verdict.newBuilder()
                    .setAttempt(readRun().getCurrentAttempt(1))
                    .setViewVersion(readRun().tasks().get(1).getViewVersion())
                    .setDecided(
                        Explanation.newBuilder().setDecision(Explanation.Decision.RESTORED))));

    assertThat(formatPath(60_000))
        .containsExactly("compile SUCCEEDED 1160 5 10 200 20", "link REUSED 0 5 0 0 0");
    RunProfile profile = createProfiler(60_000).buildProfile(false);
    assertThat(profile.durationMs()).isEqualTo(1400);
    assertThat(profile.totals()).isEqualTo(new RunProfile.Totals(3, 1, 5, 30, 1300, 60));
  }

  @Test
  void machineProfileGroupsPhasesAndAsksOnlyForUnpausedTime() {
    submitRun(createTask("compile/a"), createTask("compile/b"), createTask("link-1", 0, 1));
    assignTask(0, 0);
    assignTask(0, 1);
    finishTask(130, 0, 100);
    commitCommand(200, EpochCommand.newBuilder().setPause(PauseCommand.getDefaultInstance()));
    commitCommand(5_200, EpochCommand.newBuilder().setResume(ResumeCommand.getDefaultInstance()));
    finishTask(6_030, 1, 1000);
    assignTask(6_030, 2);
    finishTask(6_560, 2, 500);
    var profiler = new MachineProfiler(readRun(), List.of(), clockOffsetMs + 7_000, _ -> "machine");
    UsageReply.Usage usage =
        UsageReply.Usage.newBuilder()
            .addAllCounters(List.of(1_000L, 2_000L, 300L, 100L, 400L, 0L, 1_500L, 7L, 8L, 250L))
            .build();
    UsageReply reply = UsageReply.newBuilder().addWindows(usage).addWindows(usage).build();

    MachineProfile profile = profiler.buildProfile(Map.of("machine", List.of(reply, reply)));

    assertThat(profiler.createUsageRequest(clockOffsetMs + 7_000).getWindows(1).getIntervalsList())
        .extracting(interval -> interval.getStartAgeMs() + " " + interval.getDurationMs())
        .containsExactly("1800 1360", "7000 200");
    assertThat(profile.phases())
        .extracting(phase -> phase.name() + " " + phase.attemptCount() + " " + phase.allDoneMs())
        .containsExactly("compile 2 1030", "link 1 1560");
    assertThat(profile.usage())
        .isEqualTo(new MachineProfile.Usage(1, 1_400, 600, 100, 400, 0, 1_500, 7, 8, 0.25));
    assertThat(profile.lastMachines())
        .containsExactly(
            new MachineProfile.LateMachine(
                "machine",
                1560,
                "link-1",
                MachineProfile.Cause.DEPENDENCY,
                1030,
                "compile/b",
                0.1));
  }

  @Test
  void receiverThatWaitedFollowsItsSender() {
    runChannel(900);

    assertThat(formatPath(9999))
        .containsExactly("sender SUCCEEDED 0 0 10 1000 20", "receiver SUCCEEDED 0 0 0 180 20");
  }

  @Test
  void busyReceiverDoesNotFollowItsSender() {
    runChannel(5);

    assertThat(formatPath(9999)).containsExactly("receiver SUCCEEDED 0 0 10 1200 20");
  }

  private void runChannel(long receiveWaitMs) {
    submitRun(createTask("sender").addReceivers(1), createTask("receiver"));
    assignTask(0, 0);
    assignTask(0, 1);
    finishTask(1030, 0, 1000);
    finishTask(1230, 1, 1200, receiveWaitMs);
  }

  private static TaskPlan.Builder createTask(String name, Integer... dependencies) {
    return TaskPlan.newBuilder().setName(name).addAllDependencies(List.of(dependencies));
  }

  private void submitRun(TaskPlan.Builder... tasks) {
    coordinator.onLeadershipStopped();
    TasksStaged.Builder staged = TasksStaged.newBuilder();
    Stream.of(tasks).forEach(staged::addTasks);
    commitRecord(
        0,
        LogRecord.newBuilder()
            .setWorkerJoined(WorkerDescriptor.newBuilder().setIncarnation(WORKER)));
    commitRecord(0, LogRecord.newBuilder().setTasksStaged(staged));
    commitRecord(
        0,
        LogRecord.newBuilder().setRunCreated(RunCreated.newBuilder().setTaskCount(tasks.length)));
  }

  private void assignTask(long timeMs, int task) {
    commitRecord(
        timeMs,
        LogRecord.newBuilder()
            .setAttemptAssigned(
                AttemptAssigned.newBuilder()
                    .setAttempt(readRun().getCurrentAttempt(task))
                    .setWorker(WORKER)));
  }

  private void finishTask(long timeMs, int task, long executionMs) {
    finishTask(timeMs, task, executionMs, 0);
  }

  private void finishTask(long timeMs, int task, long executionMs, long receiveWaitMs) {
    commitRecord(
        timeMs,
        LogRecord.newBuilder()
            .setAttemptFinished(
                AttemptFinished.newBuilder()
                    .setAttempt(readRun().getCurrentAttempt(task))
                    .setEpoch(readRun().header().getEpoch())
                    .setResult(
                        AttemptResult.newBuilder()
                            .setElapsedMs(executionMs)
                            .setObservations(ObservationSet.getDefaultInstance())
                            .setPhaseTimes(
                                PhaseTimes.newBuilder()
                                    .setInputMs(10)
                                    .setSaveMs(20)
                                    .setReceiveWaitMs(receiveWaitMs)))));
  }

  private void commitCommand(long timeMs, EpochCommand.Builder command) {
    commitRecord(timeMs, LogRecord.newBuilder().setEpochCommand(command));
  }

  private void commitRecord(long timeMs, LogRecord.Builder record) {
    coordinator.onCommitted(createBatch(timeMs).addRecords(record.setRun(RUN)).build());
  }

  private RecordBatch.Builder createBatch(long timeMs) {
    return RecordBatch.newBuilder()
        .setFormatVersion(StateSnapshot.FORMAT_VERSION)
        .setTimeMs(clockOffsetMs + timeMs);
  }

  private RunView readRun() {
    RunSnapshot run = coordinator.takeSnapshot().runs().getFirst().get();
    return new RunView(
        run.getHeader(), new TaskGraph(run.getPlan()), run.getTasksList(), run.getHistoryList());
  }

  private RunProfiler createProfiler(long timeMs) {
    return new RunProfiler(readRun(), List.of(), clockOffsetMs + timeMs);
  }

  /** Lists the times of earlier attempts, queue, input, execution and save. */
  private List<String> formatPath(long timeMs) {
    return createProfiler(timeMs).buildProfile(false).criticalPath().stream()
        .map(
            task ->
                "%s %s %d %d %d %d %d"
                    .formatted(
                        task.task(),
                        task.outcome(),
                        task.earlierAttemptsMs(),
                        task.queueMs(),
                        task.inputMs(),
                        task.executionMs(),
                        task.saveMs()))
        .toList();
  }
}
