package dev.freezeframe.simulator;

import com.google.protobuf.ByteString;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.Directory;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.WorkflowPlan;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Generates plans whose tasks have {@link FileProgram}s. A Ninja build among them follows an
 * earlier build, and has undeclared reads, conflicting writes, dyndep files and tasks that it
 * discovers.
 */
final class ReusePlanGenerator {
  static final List<String> SOURCES = List.of("source-a", "source-b");

  private static final int MAX_TASK_COUNT = 12;
  private static final String SHARED_FILE = "shared";

  private final Simulation simulation;
  private final EventQueue events;
  private final WorkflowPlan.Builder plan = WorkflowPlan.newBuilder();

  private ReusePlanGenerator(Simulation simulation) {
    this.simulation = simulation;
    this.events = simulation.events;
  }

  static WorkflowPlan generatePlan(Simulation simulation) {
    ReusePlanGenerator generator = new ReusePlanGenerator(simulation);
    boolean isBuild = simulation.events.drawBoolean(0.7);
    for (int count = simulation.events.drawInt(2, MAX_TASK_COUNT); count > 0; count--) {
      if (isBuild) {
        generator.addEdge();
      } else {
        generator.addWorkflowTask();
      }
    }
    if (isBuild) {
      generator.addEarlierBuild();
    }
    return generator.plan.build();
  }

  /**
   * Returns a regenerated manifest's version of {@code plan}: one task reads other files, and the
   * last may be gone.
   */
  static WorkflowPlan revisePlan(WorkflowPlan plan, EventQueue events) {
    WorkflowPlan.Builder revised = plan.toBuilder();
    revised
        .getTasksBuilder(events.drawInt(0, plan.getTasksCount() - 1))
        .clearPreviousResult()
        .putEnvironment("reads", events.drawElement(SOURCES));
    if (events.drawBoolean(0.5)) {
      revised.removeTasks(plan.getTasksCount() - 1);
    }
    return revised.build();
  }

  static String getOutputPath(int task) {
    return "output-" + task;
  }

  private void addWorkflowTask() {
    TaskPlan.Builder task = addTask(List.of(), List.of(), List.of());
    for (int producer : task.getDependenciesList()) {
      if (events.drawBoolean(0.8)) {
        task.addArtifactInputsBuilder().setProducer(producer).setPath(getOutputPath(producer));
      }
    }
  }

  private void addEdge() {
    int index = plan.getTasksCount();
    List<String> reads =
        Stream.concat(
                SOURCES.stream(),
                IntStream.range(0, index).mapToObj(ReusePlanGenerator::getOutputPath))
            .filter(_ -> events.drawBoolean(0.35))
            .toList();
    switch (events.drawInt(0, 9)) {
      case 0, 1 -> addTask(List.of(SHARED_FILE), List.of(SHARED_FILE), List.of());
      case 2 -> {
        addTask(reads, List.of(), List.of(createDyndeps(index), createDyndeps(index)));
        addConsumer(reads).getEdgeBuilder().setDyndep(getOutputPath(index));
      }
      case 3 -> {
        addTask(reads, List.of(), List.of("a\n", "a\nb\n", "c\n"));
        addConsumer(List.of())
            .getEdgeBuilder()
            .getExpansionBuilder()
            .setListFile(getOutputPath(index))
            .setVariable("test")
            .setTemplate(
                Workload.createTask(index)
                    .setName("test-" + index + "-")
                    .setCommand("test")
                    .putAllEnvironment(
                        new FileProgram(reads, List.of(), List.of()).toEnvironment()));
      }
      default -> addTask(reads, List.of(), List.of());
    }
  }

  /** Returns a dyndep file by which the task after {@code scanner} needs an earlier output. */
  private String createDyndeps(int scanner) {
    return "ninja_dyndep_version = 1\nbuild %s: dyndep | %s\n"
        .formatted(getOutputPath(scanner + 1), getOutputPath(events.drawInt(0, scanner)));
  }

  /** Returns the task whose output a file of {@link #createDyndeps} names as an input. */
  static int parseDyndepProducer(String content) {
    return Integer.parseInt(content.substring(content.lastIndexOf('-') + 1).strip());
  }

  private TaskPlan.Builder addConsumer(List<String> reads) {
    int producer = plan.getTasksCount() - 1;
    return addTask(reads, List.of(), List.of())
        .clearCacheable()
        .clearDependencies()
        .addDependencies(producer);
  }

  private TaskPlan.Builder addTask(
      List<String> reads, List<String> undeclaredWrites, List<String> choices) {
    int index = plan.getTasksCount();
    List<String> writes =
        Stream.concat(Stream.of(getOutputPath(index)), undeclaredWrites.stream()).toList();
    plan.addTasks(
        Workload.createTask(index)
            .setCommand("build")
            .setCacheable(undeclaredWrites.isEmpty() && events.drawBoolean(0.6))
            .setRetries(events.drawInt(0, 1))
            .addOutputs(getOutputPath(index))
            .addAllDependencies(
                IntStream.range(0, index).filter(_ -> events.drawBoolean(0.3)).boxed().toList())
            .putAllEnvironment(new FileProgram(reads, writes, choices).toEnvironment()));
    return plan.getTasksBuilder(index);
  }

  /** Builds some of the tasks in order, and then perhaps edits a source. */
  private void addEarlierBuild() {
    Map<String, String> files = new TreeMap<>();
    SOURCES.forEach(source -> files.put(source, "original"));
    Map<Integer, Map<String, Optional<String>>> readsByTask = new TreeMap<>();
    double builtProbability = events.drawElement(List.of(0.0, 0.9, 1.0));
    for (int task = 0; task < plan.getTasksCount(); task++) {
      FileProgram program = FileProgram.findProgram(plan.getTasks(task)).orElseThrow();
      if (!program.writes().contains(SHARED_FILE) && events.drawBoolean(builtProbability)) {
        Map<String, Optional<String>> readFiles =
            SimulatedFiles.selectFiles(files, program.reads());
        files.putAll(program.computeWrites(readFiles, 0));
        readFiles.putAll(SimulatedFiles.selectFiles(files, program.writes()));
        readsByTask.put(task, readFiles);
      }
    }
    if (events.drawBoolean(0.7)) {
      files.put(events.drawElement(SOURCES), "edited");
    }
    readsByTask.forEach(
        (index, readFiles) -> {
          TaskPlan.Builder task = plan.getTasksBuilder(index);
          task.getPreviousResultBuilder()
              .setObservations(simulation.files.addPreviousResult(readFiles))
              .setValid(
                  !task.hasEdge()
                      && readFiles.equals(SimulatedFiles.selectFiles(files, readFiles.keySet()))
                      && task.getDependenciesList().stream()
                          .allMatch(
                              dependency ->
                                  plan.getTasks(dependency).getPreviousResult().getValid()));
        });
    Directory.Builder directory = Directory.newBuilder();
    files.forEach(
        (path, content) -> directory.addEntries(SimulatedFiles.createEntry(path, content)));
    ByteString listing = directory.build().toByteString();
    plan.getSettingsBuilder()
        .getWorkspaceBuilder()
        .setBuildDirectory(SimulatedFiles.BUILD_DIRECTORY)
        .addRootsBuilder()
        .setPath(SimulatedFiles.BUILD_DIRECTORY)
        .setDirectory(Digests.computeDigest(listing))
        .setInlineContent(listing);
  }
}
