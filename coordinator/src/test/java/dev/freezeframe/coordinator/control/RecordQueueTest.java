package dev.freezeframe.coordinator.control;

import static dev.freezeframe.coordinator.applier.ScriptedLog.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.coordinator.applier.ScriptedLog;
import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.StateListener;
import dev.freezeframe.coordinator.state.StateSnapshot;
import dev.freezeframe.protocol.AttemptAssigned;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.BatchId;
import dev.freezeframe.protocol.EpochCommand;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.ManualControlThread;
import dev.freezeframe.protocol.PauseCommand;
import dev.freezeframe.protocol.RecordBatch;
import dev.freezeframe.protocol.RestartCommand;
import dev.freezeframe.protocol.RunCancelled;
import dev.freezeframe.protocol.RunCreated;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskSelection;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.TasksStaged;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The restart of the root of run r-1 is expensive, and nothing in run r-2 is. */
class RecordQueueTest {
  private static final int MAX_TASKS_PER_STEP = 2;
  private static final int LIVE_TASK_COUNT = 5;

  private final ManualControlThread thread = new ManualControlThread();
  private final Queue<Runnable> background = new ArrayDeque<>();
  private final ClusterState leader = createCluster(/* consumerCount= */ 3);
  private final ClusterState follower = createCluster(/* consumerCount= */ 3);
  private final RecordQueue leaderQueue = createQueue(leader);
  private final RecordQueue followerQueue = createQueue(follower);
  private long sequence;

  @AfterEach
  void leaderAgreesWithAFollower() {
    finishForks();
    assertThat(leader.takeSnapshot().runs().stream().map(Supplier::get).toList())
        .isEqualTo(follower.takeSnapshot().runs().stream().map(Supplier::get).toList());
    assertThat(leader.getAppliedBatch()).isEqualTo(follower.getAppliedBatch());
  }

  @Test
  void onlyItsOwnRunWaitsForAnExpensiveRecord() {
    CompletableFuture<Long> restart = commitRecord(createRestart());
    CompletableFuture<Long> ownPause = commitRecord(createPause("r-1"));
    CompletableFuture<Boolean> ownRead = leaderQueue.awaitRun("r-1");

    assertThat(commitRecord(createPause("r-2"))).isCompletedWithValue(2L);
    assertThat(leaderQueue.awaitRun("r-2")).isDone();
    assertThat(List.of(restart, ownPause, ownRead)).noneMatch(CompletableFuture::isDone);
    assertThat(leader.getAppliedBatch().getSequence()).isZero();

    finishForks();

    assertThat(restart).isCompletedWithValue(2L);
    assertThat(ownPause).isCompletedWithValue(3L);
    assertThat(ownRead).isDone();
  }

  @Test
  void restartOfManyTasksWithoutDescendantsIsExpensive() {
    LogRecord.Builder record = createRestart();
    record
        .getEpochCommandBuilder()
        .getRestartBuilder()
        .setTask(1)
        .setSelection(TaskSelection.newBuilder().addAllTasks(List.of(1, 2, 3)));
    CompletableFuture<Long> restart = commitRecord(record);
    assertThat(restart).isNotDone();

    finishForks();

    assertThat(restart).isCompletedWithValue(2L);
  }

  @Test
  void cancellationSupersedesLiveAttemptsInSlices() {
    Run run = createLiveRun();
    List<Integer> liveCounts = new ArrayList<>();

    CompletableFuture<Long> cancellation = addBatch(createCancellation());
    var _ = leaderQueue.awaitRun("r-3").thenRun(() -> liveCounts.add(run.getLiveAttemptCount()));
    thread.execute(() -> liveCounts.add(run.getLiveAttemptCount()));

    assertThat(cancellation).isDone();
    assertThat(run.getHeader().getState()).isEqualTo(RunHeader.State.CANCELLED);
    assertThat(leader.getAppliedBatch().getSequence()).isLessThan(sequence);
    thread.runDueActions();
    assertThat(liveCounts).containsExactly(LIVE_TASK_COUNT - MAX_TASKS_PER_STEP, 0);
  }

  @Test
  void fenceFollowsTheSlicesOfACancellation() {
    Run run = createLiveRun();
    Incarnation worker = run.getTask(0).getCurrent().getWorker();

    var _ = addBatch(createCancellation(), LogRecord.newBuilder().setWorkerFenced(worker));

    assertThat(run.getLiveAttemptCount()).isZero();
    thread.runDueActions();
  }

  @Test
  void fenceFollowsTheExpensiveRecord() {
    CompletableFuture<Long> restart = commitRecord(createRestart());

    CompletableFuture<Long> fence =
        commitRecord(
            LogRecord.newBuilder()
                .setWorkerFenced(leader.getRun("r-1").getTask(1).getCurrent().getWorker()));

    assertThat(List.of(restart, fence)).allMatch(CompletableFuture::isDone);
  }

  @Test
  void lossOfAnUnknownTaskIsRefusedAsOnAFollower() {
    AttemptId unknown = AttemptId.newBuilder().setRun("r-1").setTask(99).setNumber(1).build();

    assertThat(commitRecord(LogRecord.newBuilder().setRun("r-1").setArtifactsLost(unknown)))
        .isCompletedExceptionally();
  }

  @Test
  void changeBeforeAFenceCountsForItsOwnBatch() {
    var _ = commitRecord(createRestart());
    Incarnation worker = leader.getRun("r-1").getTask(1).getCurrent().getWorker();
    AttemptAssigned.Builder assigned =
        AttemptAssigned.newBuilder()
            .setAttempt(leader.getRun("r-2").getCurrentAttempt(0))
            .setWorker(worker);

    var _ =
        commitRecord(
            LogRecord.newBuilder().setRun("r-2").setAttemptAssigned(assigned),
            LogRecord.newBuilder().setWorkerFenced(worker.toBuilder().setWorker("b")));

    BatchId firstBatch = BatchId.newBuilder().setSequence(1).build();
    assertThat(leader.getRun("r-2").mayHaveTaskChangesAfter(firstBatch)).isTrue();
  }

  @Test
  void refusalOnTheForkReachesTheProposer() {
    LogRecord.Builder record = createRestart();
    record.getEpochCommandBuilder().setExpectedEpoch(7);
    CompletableFuture<Long> restart = commitRecord(record);

    finishForks();

    assertThat(restart.exceptionNow()).isInstanceOf(RefusalException.class);
  }

  @Test
  void listenersHearSinglyOnlyOfPlacedTasks() {
    List<String> events = listEvents(leader);
    var _ = commitRecord(createRestart());

    finishForks();

    assertThat(events).containsExactly("task 1", "4 tasks");
  }

  @Test
  void listenersHearOfManyDependentsInOneCall() {
    ScriptedLog log = createLog(/* consumerCount= */ 2000);
    List<String> events = listEvents(log.getCluster());

    log.executeTask(0, log.createSuccess());

    assertThat(events)
        .filteredOn(event -> !event.equals("task 0"))
        .containsOnly("0 tasks", "2000 tasks");
  }

  private static List<String> listEvents(ClusterState cluster) {
    List<String> events = new ArrayList<>();
    cluster.addListener(
        new StateListener() {
          @Override
          public void onTaskChanged(Run run, int task, TaskState previous) {
            events.add("task " + task);
          }

          @Override
          public void onReadinessChanged(Run run, int task) {
            events.add("readiness " + task);
          }

          @Override
          public void onManyTasksChanged(Run run, BitSet tasks) {
            events.add(tasks.cardinality() + " tasks");
          }
        });
    return events;
  }

  private static ScriptedLog createLog(int consumerCount) {
    ScriptedLog log = new ScriptedLog();
    log.createRun(
        IntStream.rangeClosed(0, consumerCount)
            .mapToObj(
                task -> task == 0 ? createTask("root") : createTask("c" + task).addDependencies(0))
            .toArray(TaskPlan.Builder[]::new));
    log.createRun(createTask("other"));
    return log;
  }

  private static ClusterState createCluster(int consumerCount) {
    ScriptedLog log = createLog(consumerCount);
    log.executeTask(0, log.createSuccess());
    log.assignTask(1);
    log.executeTask(2, log.createSuccess());
    return log.getCluster();
  }

  private RecordQueue createQueue(ClusterState cluster) {
    return new RecordQueue(cluster, thread, background::add, MAX_TASKS_PER_STEP);
  }

  private static LogRecord.Builder createRestart() {
    return LogRecord.newBuilder()
        .setRun("r-1")
        .setEpochCommand(EpochCommand.newBuilder().setRestart(RestartCommand.getDefaultInstance()));
  }

  private static LogRecord.Builder createPause(String run) {
    return LogRecord.newBuilder()
        .setRun(run)
        .setEpochCommand(EpochCommand.newBuilder().setPause(PauseCommand.getDefaultInstance()));
  }

  private static LogRecord.Builder createCancellation() {
    return LogRecord.newBuilder().setRun("r-3").setRunCancelled(RunCancelled.getDefaultInstance());
  }

  /** Creates run r-3, whose tasks are all assigned, and returns the leader's copy. */
  private Run createLiveRun() {
    TasksStaged.Builder staged = TasksStaged.newBuilder();
    IntStream.range(0, LIVE_TASK_COUNT).forEach(task -> staged.addTasks(createTask("t" + task)));
    var _ =
        commitRecord(
            LogRecord.newBuilder().setTasksStaged(staged),
            LogRecord.newBuilder()
                .setRunCreated(RunCreated.newBuilder().setTaskCount(LIVE_TASK_COUNT)));
    Run run = leader.getRun("r-3");
    for (int task = 0; task < LIVE_TASK_COUNT; task++) {
      AttemptAssigned.Builder assigned =
          AttemptAssigned.newBuilder()
              .setAttempt(run.getCurrentAttempt(task))
              .setWorker(leader.getRun("r-1").getTask(1).getCurrent().getWorker());
      var _ = commitRecord(LogRecord.newBuilder().setRun("r-3").setAttemptAssigned(assigned));
    }
    return run;
  }

  private CompletableFuture<Long> commitRecord(LogRecord.Builder... records) {
    CompletableFuture<Long> result = addBatch(records);
    thread.runDueActions();
    return result;
  }

  /** Commits one batch, and returns the result of its first record. */
  private CompletableFuture<Long> addBatch(LogRecord.Builder... records) {
    RecordBatch batch =
        RecordBatch.newBuilder()
            .setFormatVersion(StateSnapshot.FORMAT_VERSION)
            .setSequence(++sequence)
            .addAllRecords(Stream.of(records).map(LogRecord.Builder::build).toList())
            .build();
    List<CompletableFuture<Long>> results =
        Stream.of(records).map(_ -> new CompletableFuture<Long>()).toList();
    followerQueue.applyBatch(batch);
    leaderQueue.addBatch(batch, results);
    return results.getFirst();
  }

  private void finishForks() {
    while (!background.isEmpty()) {
      background.remove().run();
      thread.runDueActions();
    }
  }
}
