package dev.freezeframe.coordinator.storage.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.protocol.ArtifactInput;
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
  @CsvSource({
    "RUNNING, PENDING, consumed, true",
    "RUNNING, ASSIGNED, consumed, true",
    "RUNNING, SUCCEEDED, consumed, false",
    "RUNNING, SUCCEEDED, final, true",
    "FROZEN, PENDING, consumed, false",
    "SUCCEEDED, SUCCEEDED, final, false"
  })
  void rebuildsOnlyWhatARunningRunStillNeeds(
      RunHeader.State state, TaskState.Phase consumerPhase, String output, boolean expected) {
    WorkflowPlan plan =
        WorkflowPlan.newBuilder()
            .addTasks(TaskPlan.newBuilder().setName("producer"))
            .addTasks(
                TaskPlan.newBuilder()
                    .setName("consumer")
                    .addDependencies(0)
                    .addArtifactInputs(ArtifactInput.newBuilder().setPath("consumed")))
            .build();
    TaskState.Builder producer = TaskState.newBuilder().setPhase(TaskState.Phase.SUCCEEDED);
    producer
        .getCurrentBuilder()
        .setNumber(1)
        .getResultBuilder()
        .getSavedBuilder()
        .getBundleBuilder()
        .addEntries(FileEntry.newBuilder().setPath(output));
    RunView run =
        new RunView(
            RunHeader.newBuilder().setState(state).build(),
            new TaskGraph(plan),
            List.of(producer.build(), TaskState.newBuilder().setPhase(consumerPhase).build()),
            List.of());

    assertThat(BundleReference.listBundles(run, _ -> true))
        .map(BundleReference::needsRebuild)
        .containsExactly(expected);
  }
}
