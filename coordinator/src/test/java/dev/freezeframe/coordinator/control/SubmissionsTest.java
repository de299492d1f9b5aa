package dev.freezeframe.coordinator.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.coordinator.state.Proposals;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.RunCancelled;
import dev.freezeframe.protocol.RunCreated;
import dev.freezeframe.protocol.TaskAppended;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.WorkflowPlan;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SubmissionsTest {
  private static final int TASK_COUNT = 10;
  private static final WorkflowPlan PLAN = createPlan();
  private static final long PLAN_BYTES = Submissions.splitPlan(PLAN).sizeBytes();

  private final SingleReplica replica =
      new SingleReplica(
          new CoordinatorSettings(
              Duration.ofHours(1), 1, 1, 1, /* maxUnfinishedPlanBytes= */ PLAN_BYTES));
  private final Coordinator coordinator = replica.getCoordinator();

  @Test
  void chunksAreCommittedInOrder() {
    String run = replica.getResult(submitPlan("key"));

    assertThat(
            replica
                .getResult(coordinator.getService().getRun(run))
                .graph()
                .getPlan()
                .getTasksList())
        .isEqualTo(PLAN.getTasksList());
  }

  @Test
  void planThatIsBeingStagedCountsTowardTheLimit() {
    CompletableFuture<String> first = submitPlan("first");

    assertRefused(submitPlan("second"));
    assertThat(replica.getResult(first)).isEqualTo("r-1");
  }

  @Test
  void limitSurvivesASnapshotAndEndsWithTheRun() {
    String run = replica.getResult(submitPlan("first"));
    coordinator.restoreSnapshot(coordinator.takeSnapshot());
    coordinator.onLeadershipStarted(2);
    assertRefused(submitPlan("second"));

    replica.getResult(
        coordinator
            .getService()
            .commitRecord(
                LogRecord.newBuilder()
                    .setRun(run)
                    .setRunCancelled(RunCancelled.getDefaultInstance())
                    .build()));

    assertThat(replica.getResult(submitPlan("second"))).isEqualTo("r-2");
  }

  @Test
  void repeatedSubmissionAtTheLimitReturnsTheFirstRun() {
    String run = replica.getResult(submitPlan("key"));

    assertThat(replica.getResult(submitPlan("key"))).isEqualTo(run);
  }

  @Test
  void retentionLimitRefusesAnAppendButNotItsRepetition() {
    CoordinatorService service = coordinator.getService();
    String run =
        replica.getResult(
            service.submitRun(
                WorkflowPlan.getDefaultInstance(),
                RunCreated.newBuilder().setUser("ada").setIdleTimeoutMs(60_000).build()));
    replica.getResult(appendTask(run, "first"));

    replica.getResult(
        service.restrictSubmissions(
            new SubmissionRefusals(Map.of("ada", "over the limit"), Optional.empty(), Set.of())));

    assertThatThrownBy(() -> replica.getResult(appendTask(run, "second")))
        .rootCause()
        .hasMessage("over the limit");
    assertThat(replica.getResult(appendTask(run, "first"))).isZero();
    replica.getResult(service.restrictSubmissions(SubmissionRefusals.NONE));
    assertThat(replica.getResult(appendTask(run, "second"))).isOne();
  }

  private CompletableFuture<Long> appendTask(String run, String name) {
    return coordinator
        .getService()
        .appendTask(
            run, TaskAppended.newBuilder().setTask(TaskPlan.newBuilder().setName(name)).build());
  }

  /** Each task fills a chunk. */
  private static WorkflowPlan createPlan() {
    WorkflowPlan.Builder plan = WorkflowPlan.newBuilder();
    for (int task = 0; task < TASK_COUNT; task++) {
      plan.addTasksBuilder()
          .setName("task-" + task)
          .setCommand("x".repeat(Proposals.TARGET_BATCH_BYTES));
    }
    return plan.build();
  }

  private CompletableFuture<String> submitPlan(String idempotencyKey) {
    return coordinator
        .getService()
        .submitRun(PLAN, RunCreated.newBuilder().setIdempotencyKey(idempotencyKey).build());
  }

  private void assertRefused(CompletableFuture<String> submission) {
    assertThatThrownBy(() -> replica.getResult(submission))
        .rootCause()
        .isInstanceOf(RefusalException.class)
        .hasMessage(
            "the plans of unfinished runs have %d bytes, and %d more would exceed the limit of %d",
            PLAN_BYTES, PLAN_BYTES, PLAN_BYTES);
  }
}
