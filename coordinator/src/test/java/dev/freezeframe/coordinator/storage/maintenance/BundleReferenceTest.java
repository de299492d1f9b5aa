package dev.freezeframe.coordinator.storage.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.protocol.ArtifactInput;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkflowPlan;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BundleReferenceTest {
  @ParameterizedTest
  @CsvSource({"PENDING, true", "ASSIGNED, true", "SUCCEEDED, false", "FAILED, false"})
  void rerunsAFailedSenderOnlyForAnUnfinishedReceiver(
      TaskState.Phase receiverPhase, boolean expected) {
    TaskState.Builder sender = TaskState.newBuilder().setPhase(TaskState.Phase.FAILED);
    AttemptResult.Builder result = sender.getCurrentBuilder().setNumber(1).getResultBuilder();
    result.getSavedBuilder().getBundleBuilder().addBlobs(Digest.getDefaultInstance());
    result
        .getEndpointBuilder()
        .addOutboundBuilder()
        .setReceiver(1)
        .setLog(Digest.getDefaultInstance());

    assertThat(needsRebuild(RunHeader.State.RUNNING, sender, receiverPhase)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "RUNNING, PENDING, consumed, true",
    "RUNNING, ASSIGNED, consumed, true",
    "RUNNING, SUCCEEDED, consumed, false",
    "RUNNING, FAILED, consumed, false",
    "RUNNING, SUCCEEDED, final, true",
    "FROZEN, PENDING, consumed, false",
    "SUCCEEDED, SUCCEEDED, final, false"
  })
  void rebuildsOnlyWhatARunningRunStillNeeds(
      RunHeader.State state, TaskState.Phase consumerPhase, String output, boolean expected) {
    TaskState.Builder producer = TaskState.newBuilder().setPhase(TaskState.Phase.SUCCEEDED);
    producer
        .getCurrentBuilder()
        .setNumber(1)
        .getResultBuilder()
        .getSavedBuilder()
        .getBundleBuilder()
        .addEntries(FileEntry.newBuilder().setPath(output));

    assertThat(needsRebuild(state, producer, consumerPhase)).isEqualTo(expected);
  }

  private static boolean needsRebuild(
      RunHeader.State state, TaskState.Builder producer, TaskState.Phase consumerPhase) {
    WorkflowPlan plan =
        WorkflowPlan.newBuilder()
            .addTasks(TaskPlan.newBuilder().setName("producer"))
            .addTasks(
                TaskPlan.newBuilder()
                    .setName("consumer")
                    .addDependencies(0)
                    .addArtifactInputs(ArtifactInput.newBuilder().setPath("consumed")))
            .build();

    RunView run =
        new RunView(
            RunHeader.newBuilder().setState(state).build(),
            new TaskGraph(plan),
            List.of(producer.build(), TaskState.newBuilder().setPhase(consumerPhase).build()),
            List.of());

    return BundleReference.listBundles(run, _ -> true).getFirst().needsRebuild();
  }
}
