package dev.freezeframe.coordinator.profile;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.protocol.PhaseTimes;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkflowPlan;
import java.util.List;
import org.junit.jupiter.api.Test;

class DurationEstimatorTest {
  private static final WorkflowPlan PLAN =
      WorkflowPlan.newBuilder()
          .addTasks(TaskPlan.newBuilder().setName("learned"))
          .addTasks(TaskPlan.newBuilder().setName("declared").setEstimatedDurationMs(7))
          .addTasks(TaskPlan.newBuilder().setName("failed"))
          .build();

  @Test
  void takesTheMedianOfEarlierSuccessesAndKeepsDeclaredEstimates() {
    WorkflowPlan next = PLAN.toBuilder().addTasks(0, TaskPlan.newBuilder().setName("new")).build();

    WorkflowPlan estimated =
        DurationEstimator.addEstimates(
            next, List.of(createRun(90_000), createRun(4100), createRun(5100)));

    assertThat(estimated.getTasksList())
        .extracting(TaskPlan::getEstimatedDurationMs)
        .containsExactly(0L, 4250L, 7L, 0L);
  }

  @Test
  void workflowWithTheSameNameButOtherTasksIsUnrelated() {
    WorkflowPlan other =
        WorkflowPlan.newBuilder().addTasks(TaskPlan.newBuilder().setName("other")).build();

    assertThat(DurationEstimator.isSameWorkflow(PLAN, new TaskGraph(PLAN))).isTrue();
    assertThat(DurationEstimator.isSameWorkflow(other, new TaskGraph(PLAN))).isFalse();
  }

  private static RunView createRun(long elapsedMs) {
    TaskState.Builder state = TaskState.newBuilder().setPhase(TaskState.Phase.SUCCEEDED);
    state
        .getCurrentBuilder()
        .getResultBuilder()
        .setElapsedMs(elapsedMs)
        .setPhaseTimes(
            PhaseTimes.newBuilder().setInputMs(500).setSaveMs(500).setReceiveWaitMs(2000));
    return new RunView(
        RunHeader.getDefaultInstance(),
        new TaskGraph(PLAN),
        List.of(state.build(), state.build(), state.setPhase(TaskState.Phase.FAILED).build()),
        List.of());
  }
}
