package dev.freezeframe.coordinator.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.WorkflowPlan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The parts are exact for any graph, and few and shared for the graphs that builds have. */
class AncestorPartitionTest {
  private static final int LARGE_TASK_COUNT = 4000;

  @Test
  void partsHoldEachAncestorOnceAndAboveItsOwnAncestors() {
    for (int seed = 0; seed < 30; seed++) {
      Random random = new Random(seed);
      int maxDistance = 1 + random.nextInt(30);
      List<TaskPlan> tasks =
          createTasks(
              200,
              task ->
                  task == 0
                      ? IntStream.empty()
                      : random
                          .ints(1 + random.nextInt(3), Math.max(0, task - maxDistance), task)
                          .distinct());
      AncestorPartition partition = createPartition(tasks);
      List<BitSet> ancestors = new ArrayList<>();
      for (int task = 0; task < tasks.size(); task++) {
        BitSet expected = new BitSet();
        for (int dependency : tasks.get(task).getDependenciesList()) {
          expected.set(dependency);
          expected.or(ancestors.get(dependency));
        }
        ancestors.add(expected);
        BitSet applied = new BitSet();
        for (int ancestor :
            partition.listParts(task).reversed().stream()
                .flatMapToInt(partition::listTasks)
                .toArray()) {
          assertThat(
                  !applied.get(ancestor)
                      && tasks.get(ancestor).getDependenciesList().stream().allMatch(applied::get))
              .as("seed %d, task %d, ancestor %d", seed, task, ancestor)
              .isTrue();
          applied.set(ancestor);
        }
        assertThat(applied).as("seed %d, task %d", seed, task).isEqualTo(expected);
      }
    }
  }

  @Test
  void chainNeedsLogarithmicallyManyEntriesPerTask() {
    List<TaskPlan> tasks =
        createTasks(LARGE_TASK_COUNT, task -> IntStream.range(Math.max(0, task - 1), task));
    assertThat(countEntriesOfDistinctParts(tasks)).isLessThan(12L * LARGE_TASK_COUNT);
  }

  @Test
  void tasksWithOwnInputsShareALargeCommonAncestor() {
    int barrier = LARGE_TASK_COUNT / 2;
    List<TaskPlan> tasks =
        createTasks(
            LARGE_TASK_COUNT,
            task -> {
              if (task == barrier) {
                return IntStream.range(0, barrier);
              }
              return task > barrier && task % 2 == 0
                  ? IntStream.of(task - 1, barrier)
                  : IntStream.empty();
            });
    assertThat(countEntriesOfDistinctParts(tasks)).isLessThan(2L * LARGE_TASK_COUNT);
  }

  @Test
  void dependentsOfAHighFanInTaskReuseItsPart() {
    int library = 300;
    AncestorPartition partition =
        createPartition(
            createTasks(
                library + 10,
                task ->
                    task == library
                        ? IntStream.range(0, library)
                        : IntStream.of(library).filter(_ -> task > library)));

    List<AncestorPartition.Part> parts = partition.listParts(library + 1);

    assertThat(parts).hasSize(2).endsWith(partition.listParts(library).getFirst());
    assertThat(partition.listTasks(parts.getFirst())).containsExactly(library);
    assertThat(partition.listTasks(parts.getLast())).hasSize(library).doesNotContain(library);
  }

  private static long countEntriesOfDistinctParts(List<TaskPlan> tasks) {
    AncestorPartition partition = createPartition(tasks);
    return IntStream.range(0, tasks.size())
        .mapToObj(partition::listParts)
        .flatMap(List::stream)
        .distinct()
        .flatMapToInt(partition::listTasks)
        .count();
  }

  private static List<TaskPlan> createTasks(int count, IntFunction<IntStream> getDependencies) {
    return IntStream.range(0, count)
        .mapToObj(
            task ->
                TaskPlan.newBuilder()
                    .addAllDependencies(getDependencies.apply(task).boxed().toList())
                    .build())
        .toList();
  }

  private static AncestorPartition createPartition(List<TaskPlan> tasks) {
    return new AncestorPartition(
        new TaskGraph(WorkflowPlan.newBuilder().addAllTasks(tasks).build()));
  }
}
