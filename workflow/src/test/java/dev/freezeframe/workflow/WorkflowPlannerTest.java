package dev.freezeframe.workflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.protocol.ArtifactInput;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.WorkflowPlan;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkflowPlannerTest {
  @Test
  void prioritizesLongestRemainingPath() {
    WorkflowPlan plan =
        planTasks(
            createTask(0),
            createTask(1).addDependencies(0).setEstimatedDurationMs(5000),
            createTask(2).addDependencies(0),
            createTask(3).addDependencies(1).addDependencies(2));

    assertThat(plan.getTasksList())
        .extracting(TaskPlan::getPriority)
        .containsExactly(7000L, 6000L, 2000L, 1000L);
    assertThat(plan.getTasks(0).getRequirements().getMilliCpus()).isEqualTo(1000);
  }

  @Test
  void leavesThePrefetchOfManyInputsOutOfPaths() {
    TaskPlan.Builder producer = createTask(0);
    TaskPlan.Builder link = createTask(1).addDependencies(0);
    for (int index = 0; index < 3000; index++) {
      producer.addOutputs("object-" + index);
      link.addArtifactInputsBuilder().setProducer(0).setPath("object-" + index);
    }

    assertThat(planTasks(producer, link.setEstimatedDurationMs(60_000)).getTasks(1).getPriority())
        .isEqualTo(57_000);
    assertThat(planTasks(producer, link.setEstimatedDurationMs(2000)).getTasks(1).getPriority())
        .isEqualTo(500);
  }

  @Test
  void marksOnlyTasksOnTheLongestPathsAsCritical() {
    TaskPlan.Builder[] tasks = new TaskPlan.Builder[200];
    Arrays.setAll(tasks, index -> createTask(index).setEstimatedDurationMs(1000));
    assertThat(planTasks(tasks).getTasksList()).noneMatch(TaskPlan::getCritical);

    tasks[3].setEstimatedDurationMs(2000);
    tasks[7].setEstimatedDurationMs(60_000);
    tasks[9].addDependencies(7);

    assertThat(planTasks(tasks).getTasksList())
        .filteredOn(TaskPlan::getCritical)
        .extracting(TaskPlan::getName)
        .containsExactly("task-7", "task-9");
  }

  @Test
  void prefersALongTaskToShortTasksOnALongerPath() {
    TaskPlan.Builder[] tasks = new TaskPlan.Builder[100];
    Arrays.setAll(tasks, index -> createTask(index).setEstimatedDurationMs(1000 + index));
    tasks[0].setEstimatedDurationMs(60_000).addAllDependencies(List.of(2, 3, 4));
    tasks[1].setEstimatedDurationMs(25_000);

    assertThat(planTasks(tasks).getTasksList())
        .filteredOn(TaskPlan::getCritical)
        .extracting(TaskPlan::getName)
        .containsExactly("task-0", "task-1");
  }

  @Test
  void plansLongChainWithoutRecursion() {
    int taskCount = 100_000;
    TaskPlan.Builder[] tasks = new TaskPlan.Builder[taskCount];
    Arrays.setAll(tasks, index -> createTask(index).addDependencies(index + 1));
    tasks[taskCount - 1].clearDependencies();

    assertThat(planTasks(tasks).getTasks(taskCount - 1).getPriority()).isEqualTo(taskCount * 1000L);
  }

  @Test
  void findsAncestorChannelBeyondFirstBatch() {
    int ringSize = 200;
    TaskPlan.Builder[] tasks = new TaskPlan.Builder[ringSize];
    Arrays.setAll(
        tasks, index -> createTask(index).addReceivers((index + ringSize - 1) % ringSize));
    assertThat(planTasks(tasks).getTasksList()).allMatch(TaskPlan::hasChannelCycle);

    tasks[150].addDependencies(149);

    assertThatThrownBy(() -> planTasks(tasks)).hasMessageContaining("ancestor \"task-149\"");
  }

  @Test
  void refusesPlansThatNoReaderProduces() {
    FileEntry link = FileEntry.newBuilder().setPath("link").setSymlinkTarget("target").build();
    ArtifactInput.Builder input = ArtifactInput.newBuilder().setProducer(0);

    assertRefused(createTask(0), "duplicate task");
    assertRefused(createTask(1).addDependencies(2), "a dependency index is 2");
    assertRefused(createTask(1).addReceivers(-1), "a receiver index is -1");
    assertRefused(createTask(1).addDependencies(0).addDependencies(0), "listed twice");
    assertRefused(createTask(1).addOutputs("a//b"), "not a normalized path");
    assertRefused(
        createTask(1).addSources(link.toBuilder().setPath("../x")), "leaves the directory");
    assertRefused(createTask(1).addSources(link.toBuilder().clearContent()), "has no content");
    assertRefused(
        createTask(1).addSources(link).addSources(link.toBuilder().setPath("link/x")),
        "inside another source");
    assertRefused(
        createTask(1).addArtifactInputs(input.setPath("out")), "not an output of a dependency");
    assertRefused(
        createTask(1).addDependencies(0).addArtifactInputs(input.setPath("other")),
        "not an output of a dependency");
    assertRefused(createTask(1).setEstimatedDurationMs(Long.MAX_VALUE), "estimated duration");
  }

  @Test
  void refusesTaskOrSettingsTooLargeForOneLogEntry() {
    String text = "x".repeat(WorkflowLimits.MAX_SERIALIZED_BYTES);
    TaskPlan.Builder task = createTask(1);
    task.getRequirementsBuilder().putLabels("label", text);
    WorkflowPlan.Builder plan = WorkflowPlan.newBuilder().addTasks(createTask(0));
    plan.getSettingsBuilder().putPoolDepths(text, 1);

    assertRefused(task, "the serialized size of the task exceeds");
    assertRefused(
        createTask(1).addAllReceivers(Collections.nCopies(WorkflowLimits.MAX_RECEIVERS + 1, 0)),
        "the receiver count is 1000001");
    assertThatThrownBy(() -> WorkflowPlanner.planWorkflow(plan.build()))
        .isInstanceOf(InvalidWorkflowException.class)
        .hasMessageContaining("the serialized size of the settings exceeds");
  }

  @Test
  void agreesWithTransitiveClosureOnRandomGraphs() {
    Map<String, Integer> outcomeCounts = new HashMap<>();
    for (int seed = 0; seed < 3000; seed++) {
      outcomeCounts.merge(checkRandomGraph(seed), 1, Integer::sum);
    }

    assertThat(outcomeCounts.values()).hasSize(3).allMatch(count -> count > 100);
  }

  private static String checkRandomGraph(int seed) {
    TaskPlan.Builder[] tasks = createRandomTasks(new Random(seed));
    boolean[][] dependsOn =
        computeClosure(tasks.length, (from, to) -> tasks[from].getDependenciesList().contains(to));
    boolean hasCycle = IntStream.range(0, tasks.length).anyMatch(task -> dependsOn[task][task]);
    boolean hasAncestorChannel =
        IntStream.range(0, tasks.length)
            .anyMatch(
                task ->
                    tasks[task].getReceiversList().stream().anyMatch(to -> dependsOn[task][to]));
    if (hasCycle || hasAncestorChannel) {
      String cause = hasCycle ? "dependency cycle" : "dependency ancestor";
      assertThatThrownBy(() -> planTasks(tasks), "seed %d", seed).hasMessageContaining(cause);
      return cause;
    }
    checkPlannedTasks(planTasks(tasks).getTasksList(), "seed " + seed);
    return "valid";
  }

  private static void checkPlannedTasks(List<TaskPlan> tasks, String description) {
    BiPredicate<Integer, Integer> sendsTo =
        (from, to) -> tasks.get(from).getReceiversList().contains(to);
    BiPredicate<Integer, Integer> precedes =
        (from, to) -> tasks.get(to).getDependenciesList().contains(from);
    boolean[][] channelPath = computeClosure(tasks.size(), sendsTo);
    boolean[][] dataPath = computeClosure(tasks.size(), sendsTo.or(precedes));
    for (int from = 0; from < tasks.size(); from++) {
      for (int to = 0; to < tasks.size(); to++) {
        TaskPlan origin = tasks.get(from);
        TaskPlan target = tasks.get(to);
        if (precedes.test(from, to) || (sendsTo.test(from, to) && !dataPath[to][from])) {
          assertThat(origin.getPriority()).as(description).isGreaterThan(target.getPriority());
        }
        boolean sameCycle =
            origin.hasChannelCycle()
                && target.hasChannelCycle()
                && origin.getChannelCycle() == target.getChannelCycle();
        if (from != to) {
          assertThat(sameCycle)
              .as(description)
              .isEqualTo(channelPath[from][to] && channelPath[to][from]);
        }
      }
    }
  }

  private static TaskPlan.Builder[] createRandomTasks(Random random) {
    TaskPlan.Builder[] tasks = new TaskPlan.Builder[2 + random.nextInt(12)];
    Arrays.setAll(tasks, WorkflowPlannerTest::createTask);
    for (int from = 0; from < tasks.length; from++) {
      for (int to = 0; to < tasks.length; to++) {
        if (from != to && random.nextDouble() < 0.7 / tasks.length) {
          tasks[from].addDependencies(to);
        }
        if (random.nextDouble() < 1.0 / tasks.length) {
          tasks[from].addReceivers(to);
        }
      }
    }
    return tasks;
  }

  private static boolean[][] computeClosure(int size, BiPredicate<Integer, Integer> hasEdge) {
    boolean[][] reachable = new boolean[size][size];
    for (int pair = 0; pair < size * size; pair++) {
      reachable[pair / size][pair % size] = hasEdge.test(pair / size, pair % size);
    }
    for (int via = 0; via < size; via++) {
      for (boolean[] row : reachable) {
        for (int to = 0; to < size; to++) {
          row[to] |= row[via] && reachable[via][to];
        }
      }
    }
    return reachable;
  }

  private static void assertRefused(TaskPlan.Builder secondTask, String cause) {
    assertThatThrownBy(() -> planTasks(createTask(0).addOutputs("out"), secondTask))
        .isInstanceOf(InvalidWorkflowException.class)
        .hasMessageContaining(cause);
  }

  private static TaskPlan.Builder createTask(int index) {
    return TaskPlan.newBuilder().setName("task-" + index).setCommand("true");
  }

  private static WorkflowPlan planTasks(TaskPlan.Builder... tasks) {
    WorkflowPlan.Builder plan = WorkflowPlan.newBuilder();
    Arrays.stream(tasks).forEach(plan::addTasks);
    return WorkflowPlanner.planWorkflow(plan.build());
  }
}
