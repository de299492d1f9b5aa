package dev.freezeframe.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.coordinator.applier.StateMachine;
import dev.freezeframe.protocol.LeaderStarted;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.ManualControlThread;
import dev.freezeframe.protocol.RecordBatch;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TasksStaged;
import dev.freezeframe.protocol.WorkflowSettings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A record of 5 MB, which the log carries in parts. */
final class LargeRecordTest {
  private static final TaskPlan TASK =
      TaskPlan.newBuilder().setCommand("x".repeat(5_000_000)).build();

  private final List<RecordBatch> batches = new ArrayList<>();
  private final ClusterState cluster = new ClusterState();

  @BeforeEach
  void proposeRecord() {
    var thread = new ManualControlThread();
    new Proposals(1, thread, batch -> batches.add(batch.build()))
        .propose(LogRecord.newBuilder().setTasksStaged(TasksStaged.newBuilder().addTasks(TASK)));
    thread.runDueActions();
  }

  @Test
  void noEntryIsLargeAndASnapshotMayFallBetweenThem() {
    assertThat(batches)
        .allMatch(batch -> batch.getSerializedSize() < 3 * Proposals.TARGET_BATCH_BYTES);
    applyBatches(cluster, batches.subList(0, 3));
    ClusterState restored = new ClusterState();
    restored.restoreSnapshot(cluster.takeSnapshot());

    applyBatches(restored, batches.subList(3, batches.size()));

    assertThat(
            restored
                .removeStagedPlan("")
                .build(WorkflowSettings.getDefaultInstance())
                .getPlan()
                .getTasksList())
        .containsExactly(TASK);
  }

  @Test
  void newLeaderDiscardsThePartsOfItsPredecessor() {
    applyBatches(cluster, batches.subList(0, 3));
    LogRecord.Builder start =
        LogRecord.newBuilder().setLeaderStarted(LeaderStarted.getDefaultInstance());
    applyBatches(
        cluster, List.of(batches.getFirst().toBuilder().clearRecords().addRecords(start).build()));

    applyBatches(cluster, batches);

    assertThat(
            cluster
                .removeStagedPlan("")
                .build(WorkflowSettings.getDefaultInstance())
                .getPlan()
                .getTasksList())
        .containsExactly(TASK);
  }

  private static void applyBatches(ClusterState cluster, List<RecordBatch> batches) {
    StateMachine stateMachine = new StateMachine(cluster);
    batches.forEach(
        batch -> batch.getRecordsList().forEach(record -> stateMachine.applyRecord(record, batch)));
  }
}
