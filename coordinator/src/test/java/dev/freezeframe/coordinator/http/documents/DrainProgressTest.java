package dev.freezeframe.coordinator.http.documents;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.api.cluster.DrainStatus;
import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerState;
import dev.freezeframe.protocol.WorkflowPlan;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DrainProgressTest {
  @Test
  void waitsForTheLogsOfFailedAndSupersededAttempts() {
    WorkerState.Builder worker = WorkerState.newBuilder();
    worker.getRegistrationBuilder().getAddressBuilder().setMachine("drained");
    ClusterView cluster =
        new ClusterView(
            Map.of("worker", worker.build()), Set.of("worker"), Set.of("drained"), List.of());
    AttemptState.Builder attempt = AttemptState.newBuilder();
    attempt
        .getResultBuilder()
        .getSavedBuilder()
        .addHolders(Incarnation.newBuilder().setWorker("worker"))
        .getBundleBuilder()
        .addBlobs(Digest.getDefaultInstance());
    TaskState task =
        TaskState.newBuilder()
            .setPhase(TaskState.Phase.FAILED)
            .setCurrent(attempt)
            .addEarlier(attempt)
            .build();
    TaskGraph graph =
        new TaskGraph(WorkflowPlan.newBuilder().addTasks(TaskPlan.getDefaultInstance()).build());
    RunView run = new RunView(RunHeader.getDefaultInstance(), graph, List.of(task), List.of());

    DrainStatus status = new DrainProgress("drained", cluster).describeDrain(List.of(run), false);

    assertThat(status.state()).isEqualTo(DrainStatus.State.DRAINING);
    assertThat(status.bundleCount()).isEqualTo(2);
  }
}
