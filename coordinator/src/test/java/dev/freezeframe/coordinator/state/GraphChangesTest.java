package dev.freezeframe.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.protocol.AddedInputs;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.WorkflowPlan;
import java.util.List;
import org.junit.jupiter.api.Test;

final class GraphChangesTest {
  private final TaskGraph ordered =
      GraphChanges.addEarlierWriters(
          new TaskGraph(
              WorkflowPlan.newBuilder()
                  .addTasks(TaskPlan.newBuilder().setName("first"))
                  .addTasks(TaskPlan.newBuilder().setName("second"))
                  .build()),
          1,
          List.of(0));

  @Test
  void acceptsADependencyThatOpposesTheOrderOfWriters() {
    GraphChanges.checkAcyclic(ordered, 0, createInputs(1));

    TaskGraph reversed =
        GraphChanges.addInputs(
            GraphChanges.removeEarlierWriters(ordered, ordered.findDownstreamTasks(0)),
            0,
            createInputs(1));

    assertThat(reversed.getTask(0).getDependenciesList()).containsExactly(1);
    assertThat(reversed.getTask(1).getDependenciesList()).isEmpty();
  }

  @Test
  void refusesItOnceTheEarlierWriterHasBecomeAnInput() {
    TaskGraph graph = GraphChanges.addInputs(ordered, 1, createInputs(0));

    assertThatThrownBy(() -> GraphChanges.checkAcyclic(graph, 0, createInputs(1)))
        .hasMessageContaining("which waits for it");
  }

  private static AddedInputs createInputs(int dependency) {
    return AddedInputs.newBuilder().addDependencies(dependency).build();
  }
}
