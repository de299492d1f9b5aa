package dev.freezeframe.coordinator.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.EpochEvent;
import dev.freezeframe.protocol.RestartCommand;
import dev.freezeframe.protocol.RunCreated;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.WorkflowPlan;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RestartPreviewTest {
  private final SingleReplica replica =
      new SingleReplica(new CoordinatorSettings(Duration.ofHours(1)));
  private final CoordinatorService service = replica.getCoordinator().getService();

  @Test
  void previewsOfALargeRunTakeTurnsAlsoAfterARefusal() {
    String run = submitLargeRun();

    CompletableFuture<EpochEvent> refused =
        service.previewRestart(run, RestartCommand.newBuilder().setExpectedLiveAttempt(9).build());
    CompletableFuture<EpochEvent> accepted =
        service.previewRestart(run, RestartCommand.getDefaultInstance());

    for (int turn = 0; turn < 2; turn++) {
      assertThat(replica.getBackgroundComputations()).hasSize(1);
      replica.getBackgroundComputations().remove().run();
    }
    assertThat(replica.getBackgroundComputations()).isEmpty();
    assertThat(refused).isCompletedExceptionally();
    assertThat(accepted).isCompleted();
  }

  private String submitLargeRun() {
    WorkflowPlan.Builder plan =
        WorkflowPlan.newBuilder().addTasks(TaskPlan.newBuilder().setName("root"));
    for (int index = 0; index <= CoordinatorSettings.DEFAULT_MAX_TASKS_PER_STEP; index++) {
      plan.addTasks(TaskPlan.newBuilder().setName("consumer-" + index).addDependencies(0));
    }
    return replica.getResult(service.submitRun(plan.build(), RunCreated.getDefaultInstance()));
  }
}
