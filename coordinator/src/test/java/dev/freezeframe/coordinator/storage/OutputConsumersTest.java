package dev.freezeframe.coordinator.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.protocol.OutputUse;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.WorkflowPlan;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OutputConsumersTest {
  private final WorkflowPlan.Builder plan = WorkflowPlan.newBuilder();

  @Test
  void distinguishesFinalIntermediateAndJoinedOutputs() {
    int object = addTask();
    int library = addTask();
    int link = addTask(object, library);
    int test = addTask(library);
    int report = addTask(test);
    TaskGraph graph = new TaskGraph(plan.build());

    assertThat(OutputConsumers.findJoiningTask(graph, object)).hasValue(link);
    assertThat(List.of(object, library, test, report))
        .map(task -> OutputConsumers.classifyOutputs(graph, task))
        .containsExactly(
            OutputUse.OUTPUT_USE_JOINED,
            OutputUse.OUTPUT_USE_INTERMEDIATE,
            OutputUse.OUTPUT_USE_INTERMEDIATE,
            OutputUse.OUTPUT_USE_FINAL);
  }

  @Test
  void ignoresADependentThatReadsNoOutput() {
    int producer = addTask();
    plan.getTasksBuilder(addTask(addTask(), addTask())).addDependencies(producer);

    assertThat(OutputConsumers.findJoiningTask(new TaskGraph(plan.build()), producer)).isEmpty();
  }

  @Test
  void ignoresAHighFanInTask() {
    addTask(IntStream.generate(this::addTask).limit(256).toArray());

    assertThat(OutputConsumers.findJoiningTask(new TaskGraph(plan.build()), 0)).isEmpty();
  }

  @Test
  void anInputIsHotFrom32Dependents() {
    int library = addTask();
    int object = addTask();
    int consumer = addTask(library, object);
    plan.getTasksBuilder(consumer).getArtifactInputsBuilder(0).setPath("library");
    plan.getTasksBuilder(consumer).getArtifactInputsBuilder(1).setPath("object");
    IntStream.range(0, 30).forEach(_ -> addTask(library, object));
    addTask(library);

    assertThat(OutputConsumers.listHotInputs(new TaskGraph(plan.build()), consumer))
        .containsExactly("library");
  }

  private int addTask(int... producers) {
    TaskPlan.Builder task = plan.addTasksBuilder();
    for (int producer : producers) {
      task.addDependencies(producer).addArtifactInputsBuilder().setProducer(producer);
    }
    return plan.getTasksCount() - 1;
  }
}
