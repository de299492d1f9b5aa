package dev.freezeframe.coordinator.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.coordinator.state.Proposals;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.CoordinatorFrame;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.RecordBatch;
import dev.freezeframe.protocol.RunCancelled;
import dev.freezeframe.protocol.RunCreated;
import dev.freezeframe.protocol.WorkflowPlan;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SubmissionsTest implements ControlThread, CoordinatorPorts {
  private static final int TASK_COUNT = 10;
  private static final WorkflowPlan PLAN = createPlan();
  private static final long PLAN_BYTES = Submissions.splitPlan(PLAN).sizeBytes();

  private final Queue<Runnable> actions = new ArrayDeque<>();
  private final Coordinator coordinator =
      new Coordinator(
          new CoordinatorSettings(
              Duration.ofHours(1), 1, 1, 1, /* maxUnfinishedPlanBytes= */ PLAN_BYTES),
          this,
          this);

  @BeforeEach
  void startTerm() {
    coordinator.onLeadershipStarted(1);
  }

  @Test
  void chunksAreCommittedInOrder() {
    String run = getResult(submitPlan("key"));

    assertThat(getResult(coordinator.getService().getRun(run)).graph().getPlan().getTasksList())
        .isEqualTo(PLAN.getTasksList());
  }

  @Test
  void planThatIsBeingStagedCountsTowardTheLimit() {
    CompletableFuture<String> first = submitPlan("first");

    assertRefused(submitPlan("second"));
    assertThat(getResult(first)).isEqualTo("r-1");
  }

  @Test
  void limitSurvivesASnapshotAndEndsWithTheRun() {
    String run = getResult(submitPlan("first"));
    coordinator.restoreSnapshot(coordinator.takeSnapshot());
    coordinator.onLeadershipStarted(2);
    assertRefused(submitPlan("second"));

    getResult(
        coordinator
            .getService()
            .commit(
                LogRecord.newBuilder()
                    .setRun(run)
                    .setRunCancelled(RunCancelled.getDefaultInstance())
                    .build()));

    assertThat(getResult(submitPlan("second"))).isEqualTo("r-2");
  }

  @Test
  void repeatedSubmissionAtTheLimitReturnsTheFirstRun() {
    String run = getResult(submitPlan("key"));

    assertThat(getResult(submitPlan("key"))).isEqualTo(run);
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
        .submit(PLAN, RunCreated.newBuilder().setIdempotencyKey(idempotencyKey).build());
  }

  private void assertRefused(CompletableFuture<String> submission) {
    assertThatThrownBy(() -> getResult(submission))
        .rootCause()
        .isInstanceOf(RefusalException.class)
        .hasMessage(
            "the plans of unfinished runs have %d bytes, and %d more would exceed the limit of %d",
            PLAN_BYTES, PLAN_BYTES, PLAN_BYTES);
  }

  private <T> T getResult(CompletableFuture<T> future) {
    while (!actions.isEmpty()) {
      actions.remove().run();
    }
    assertThat(future).isDone();
    return future.join();
  }

  @Override
  public void propose(RecordBatch batch) {
    execute(() -> coordinator.onCommitted(batch));
  }

  @Override
  public void confirmLeadership(Consumer<Boolean> onResult) {
    execute(() -> onResult.accept(true));
  }

  @Override
  public void sendToWorker(String worker, CoordinatorFrame frame) {}

  @Override
  public long getWallTimeMs() {
    return 0;
  }

  @Override
  public long getNanoTime() {
    return 0;
  }

  @Override
  public void execute(Runnable action) {
    actions.add(action);
  }

  @Override
  public void schedule(Duration delay, Runnable action) {}
}
