package dev.freezeframe.coordinator.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.ManualControlThread;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.RunSnapshot;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkflowPlan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResultWaitsTest {
  private final ClusterState cluster = new ClusterState();
  private final ManualControlThread thread = new ManualControlThread();
  private final List<Run> notifiedRuns = new ArrayList<>();
  private final ResultWaits waits = new ResultWaits(cluster, thread, notifiedRuns::add);
  private final Run owner = addRun("owner");
  private final Run waiter = addRun("waiter");

  @Test
  void waitLastsUntilAnAssignedTaskEnds() {
    assertThat(tryBeginWait()).isTrue();
    setOwnerPhase(TaskState.Phase.ASSIGNED);
    thread.advanceTime(Duration.ofSeconds(119));
    assertThat(waits.isWaiting(waiter, 0)).isTrue();

    setOwnerPhase(TaskState.Phase.FAILED);

    expectEndedWait();
  }

  @Test
  void waitEndsIfTheTaskHangs() {
    setOwnerPhase(TaskState.Phase.ASSIGNED);
    assertThat(tryBeginWait()).isTrue();

    thread.advanceTime(Duration.ofSeconds(121));

    expectEndedWait();
  }

  @Test
  void waitForALongTaskLastsThreeTimesItsEstimate() {
    Run link = addRun("link", TaskPlan.newBuilder().setEstimatedDurationMs(600_000));
    setOwnerPhase(TaskState.Phase.ASSIGNED);
    assertThat(waits.tryBeginWait(link, 0, owner.getCurrentAttempt(0))).isTrue();

    thread.advanceTime(Duration.ofMinutes(29));
    assertThat(waits.isWaiting(link, 0)).isTrue();
    thread.advanceTime(Duration.ofMinutes(2));
    assertThat(waits.isWaiting(link, 0)).isFalse();
  }

  @Test
  void waitEndsIfTheTaskGetsNoWorker() {
    assertThat(tryBeginWait()).isTrue();

    thread.advanceTime(Duration.ofSeconds(2));

    expectEndedWait();
  }

  @Test
  void taskWaitsOnlyOnce() {
    setOwnerPhase(TaskState.Phase.ASSIGNED);
    assertThat(tryBeginWait()).isTrue();
    setOwnerPhase(TaskState.Phase.PENDING);
    expectEndedWait();

    assertThat(tryBeginWait()).isFalse();
  }

  @Test
  void successSinceTheLookupNeedsAnotherVerdictAtOnce() {
    setOwnerPhase(TaskState.Phase.SUCCEEDED);

    assertThat(tryBeginWait()).isTrue();
    assertThat(waits.isWaiting(waiter, 0)).isFalse();
  }

  @Test
  void pausedRunIsNotAwaited() {
    pauseRun(owner);

    assertThat(tryBeginWait()).isFalse();
  }

  @Test
  void pauseOfTheWaitingRunEndsTheWait() {
    assertThat(tryBeginWait()).isTrue();

    pauseRun(waiter);

    expectEndedWait();
  }

  private boolean tryBeginWait() {
    return waits.tryBeginWait(waiter, 0, owner.getCurrentAttempt(0));
  }

  private void expectEndedWait() {
    assertThat(waits.isWaiting(waiter, 0)).isFalse();
    assertThat(notifiedRuns).containsExactly(waiter);
  }

  private void setOwnerPhase(TaskState.Phase phase) {
    TaskState previous = owner.getTask(0);
    owner.setTask(0, previous.toBuilder().setPhase(phase));
    waits.onTaskChanged(owner, 0, previous);
  }

  private void pauseRun(Run run) {
    RunHeader previous = run.getHeader();
    run.setHeader(previous.toBuilder().setState(RunHeader.State.FROZEN));
    waits.onHeaderChanged(run, previous);
  }

  private Run addRun(String id) {
    return addRun(id, TaskPlan.newBuilder());
  }

  private Run addRun(String id, TaskPlan.Builder task) {
    WorkflowPlan plan = WorkflowPlan.newBuilder().addTasks(task.setName("task")).build();
    return cluster.addRun(
        RunSnapshot.newBuilder()
            .setHeader(RunHeader.newBuilder().setId(id).setNumber(cluster.allocateRunNumber()))
            .addTasks(TaskStates.NEW_TASK)
            .build(),
        new TaskGraph(plan));
  }
}
