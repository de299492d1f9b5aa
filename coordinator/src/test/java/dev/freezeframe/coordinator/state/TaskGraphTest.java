package dev.freezeframe.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.WorkflowPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TaskGraphTest {
  private static final int TASK_COUNT = 150;

  @Test
  void everyVersionShowsExactlyItsOwnTasksAfterLaterAppends() {
    Random random = new Random(1);
    List<TaskPlan> tasks = new ArrayList<>();
    List<TaskGraph> versions =
        new ArrayList<>(List.of(new TaskGraph(WorkflowPlan.getDefaultInstance())));
    for (int index = 0; index < TASK_COUNT; index++) {
      TaskPlan.Builder task = TaskPlan.newBuilder().setName("task-" + index);
      task.setUploadId("upload-" + index / 2);
      IntStream.range(0, index)
          .filter(dependency -> dependency == 0 || random.nextInt(20) == 0)
          .forEach(task::addDependencies);
      tasks.add(task.build());
      versions.add(versions.getLast().appendTask(tasks.getLast()));
    }

    for (int taskCount = 0; taskCount <= TASK_COUNT; taskCount++) {
      checkVersion(versions.get(taskCount), tasks.subList(0, taskCount));
    }
  }

  @Test
  void taskWithManyInputsHasThePathsOfEachProducer() {
    WorkflowPlan.Builder plan = WorkflowPlan.newBuilder();
    TaskPlan.Builder link = TaskPlan.newBuilder().setName("link");
    for (int task = 0; task < TASK_COUNT; task++) {
      plan.addTasksBuilder().setName("compile-" + task);
      link.addDependencies(task).addArtifactInputsBuilder().setProducer(task).setPath(task + ".o");
    }
    link.addArtifactInputsBuilder().setProducer(7).setPath("7.dwo");
    link.removeArtifactInputs(8);
    TaskGraph graph = new TaskGraph(plan.addTasks(link).build());

    assertThat(graph.getInputPaths(TASK_COUNT, 7)).containsExactly("7.o", "7.dwo");
    assertThat(graph.getInputPaths(TASK_COUNT, 8)).isEmpty();
  }

  private static void checkVersion(TaskGraph graph, List<TaskPlan> expected) {
    assertThat(graph.getPlan().getTasksList()).isEqualTo(expected);
    assertThat(graph.hasTask("task-" + expected.size())).isFalse();
    assertThat(graph.listUploadOwners().toArray())
        .isEqualTo(IntStream.range(0, expected.size()).filter(task -> task % 2 == 0).toArray());
    for (int task = 0; task < expected.size(); task++) {
      int dependency = task;
      int[] dependents =
          IntStream.range(0, expected.size())
              .filter(other -> expected.get(other).getDependenciesList().contains(dependency))
              .toArray();
      assertThat(graph.getTaskIndex("task-" + task)).isEqualTo(task);
      assertThat(graph.getDependents(task)).isEqualTo(dependents);
      assertThat(graph.getOrderedDependents(task)).isEqualTo(dependents);
      assertThat(graph.getDependentCount(task)).isEqualTo(dependents.length);
    }
  }

  @Test
  void onlyTheLatestVersionCanGrow() {
    TaskGraph first = new TaskGraph(WorkflowPlan.getDefaultInstance());
    first.appendTask(TaskPlan.newBuilder().setName("a").build());

    assertThatThrownBy(() -> first.appendTask(TaskPlan.newBuilder().setName("b").build()))
        .hasMessageContaining("has a successor");
  }
}
