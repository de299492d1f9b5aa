package dev.freezeframe.coordinator.http.documents;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.api.cluster.DrainStatus;
import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import dev.freezeframe.protocol.WorkflowPlan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DrainProgressTest {
  @Test
  void waitsForTheLogsOfFailedAndSupersededAttempts() {
    DrainStatus status = describeDrain("drained");

    assertThat(status.state()).isEqualTo(DrainStatus.State.DRAINING);
    assertThat(status.bundleCount()).isEqualTo(2);
  }

  @Test
  void waitsUntilRepairHasRemovedTheHolder() {
    assertThat(describeDrain("drained", "first", "unreachable").state())
        .isEqualTo(DrainStatus.State.DRAINING);
    assertThat(describeDrain("first", "second").state()).isEqualTo(DrainStatus.State.DRAINED);
  }

  @Test
  void waitsForAHeldSandbox() {
    AttemptState.Builder attempt = AttemptState.newBuilder().setNumber(1).setSandboxRetained(true);
    attempt.getWorkerBuilder().setWorker("drained");

    DrainStatus status = describeDrain(attempt);

    assertThat(status.state()).isEqualTo(DrainStatus.State.DRAINING);
    assertThat(status.tasks()).map(DrainStatus.LiveTask::worker).containsExactly("drained");
  }

  @ParameterizedTest
  @CsvSource({
    "FROZEN, unreachable, 0, DRAINING",
    "FROZEN, first, 7, DRAINING",
    "FROZEN, first, 0, DRAINED",
    "RUNNING, unreachable, 0, DRAINED"
  })
  void waitsForACutWhoseWorkerIsLost(
      RunHeader.State runState, String worker, long nonce, DrainStatus.State expectedState) {
    TaskState.Builder task = TaskState.newBuilder().setPhase(TaskState.Phase.ASSIGNED);
    task.getCurrentBuilder().getWorkerBuilder().setWorker(worker).setNonce(nonce);

    DrainStatus status =
        describeDrain(RunHeader.newBuilder().setState(runState).build(), task.build());

    assertThat(status.state()).isEqualTo(expectedState);
  }

  /** Each worker is on the machine of the same name. */
  private static ClusterView createCluster() {
    Map<WorkerId, WorkerState> workers = new HashMap<>();
    for (String name : List.of("drained", "first", "second", "unreachable")) {
      WorkerState.Builder worker = WorkerState.newBuilder();
      worker.getRegistrationBuilder().getAddressBuilder().setMachine(name);
      worker.getRegistrationBuilder().getIncarnationBuilder().setWorker(name);
      workers.put(new WorkerId(name), worker.build());
    }
    return new ClusterView(
        workers,
        Set.of(new WorkerId("drained"), new WorkerId("first"), new WorkerId("second")),
        Set.of(new MachineId("drained")),
        List.of());
  }

  /** The run has one failed and one superseded attempt, whose logs {@code holders} have. */
  private static DrainStatus describeDrain(String... holders) {
    AttemptState.Builder attempt = AttemptState.newBuilder();
    attempt
        .getResultBuilder()
        .getSavedBuilder()
        .addAllHolders(
            Stream.of(holders)
                .map(holder -> Incarnation.newBuilder().setWorker(holder).build())
                .toList())
        .getBundleBuilder()
        .addBlobs(Digest.getDefaultInstance());
    return describeDrain(attempt);
  }

  private static DrainStatus describeDrain(AttemptState.Builder attempt) {
    TaskState task =
        TaskState.newBuilder()
            .setPhase(TaskState.Phase.FAILED)
            .setCurrent(attempt)
            .addEarlier(attempt)
            .build();
    return describeDrain(RunHeader.getDefaultInstance(), task);
  }

  private static DrainStatus describeDrain(RunHeader header, TaskState task) {
    TaskGraph graph =
        new TaskGraph(WorkflowPlan.newBuilder().addTasks(TaskPlan.getDefaultInstance()).build());
    RunView run = new RunView(header, graph, List.of(task), List.of());

    return new DrainProgress(new MachineId("drained"), createCluster())
        .describeDrain(List.of(run), false);
  }
}
