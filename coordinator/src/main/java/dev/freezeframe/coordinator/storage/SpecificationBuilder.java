package dev.freezeframe.coordinator.storage;

import dev.freezeframe.action.CommandPortability;
import dev.freezeframe.action.ProjectDirectory;
import dev.freezeframe.coordinator.reuse.PrivateInputs;
import dev.freezeframe.coordinator.reuse.SavedEntry;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.protocol.ArtifactInput;
import dev.freezeframe.protocol.AttemptSpecification;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.TaskOverride;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.Toolchain;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Derives the specification of a task's current attempt from replicated state. Free of I/O. */
final class SpecificationBuilder {
  private final RunView run;
  private final InputHandles handles;
  private final AttemptSpecification.Builder specification = AttemptSpecification.newBuilder();

  private SpecificationBuilder(RunView run, Map<WorkerId, WorkerState> workers) {
    this.run = run;
    this.handles = new InputHandles(workers);
  }

  /** All dependencies of {@code task} must have succeeded. */
  static AttemptSpecification buildSpecification(
      RunView run, int task, Map<WorkerId, WorkerState> workers) {
    return new SpecificationBuilder(run, workers).describeTask(task);
  }

  private AttemptSpecification describeTask(int task) {
    TaskGraph graph = run.graph();
    TaskPlan plan = graph.getTask(task);
    TaskOverride override = run.tasks().get(task).getOverride();
    specification
        .setTaskName(plan.getName())
        .setOutputUse(OutputConsumers.classifyOutputs(graph, task))
        .setMemoryLimitBytes(plan.getRequirements().getMemoryBytes())
        .setCritical(plan.getCritical())
        .setUnobserved(
            run.tasks().get(task).getEarlierList().stream()
                .anyMatch(
                    earlier -> earlier.getResult().getTermination().getDisturbedByObservation()))
        .setObservesHostFiles(plan.getCacheable())
        .setCommand(override.hasCommand() ? override.getCommand() : plan.getCommand())
        .putAllEnvironment(plan.getEnvironmentMap())
        .putAllEnvironment(override.getEnvironmentMap())
        .addAllHostPaths(plan.getHostPathsList())
        .setOnPause(plan.getOnPause())
        .setIsRemoteAction(plan.hasRemoteAction())
        .addAllOutputs(plan.getOutputsList())
        .addAllNestedOutputs(plan.getNestedOutputsList());
    if (run.tasks().get(task).getCurrent().getExplanation().getIsProbe()) {
      specification
          .setIsProbe(true)
          .setCommand(
              ProjectDirectory.findDirectory(graph.getPlan().getSettings().getWorkspace())
                  .flatMap(project -> CommandPortability.formatProbe(plan, project))
                  .orElse("false"));
    }
    for (int sender : graph.getSenders(task)) {
      specification.putSenderNames(sender, graph.getTaskName(sender));
    }
    for (int receiver : plan.getReceiversList()) {
      specification.putReceiverNames(receiver, graph.getTaskName(receiver));
    }
    addInputs(task);
    addRoots(task);
    specification.addAllUnsharedInputs(OutputConsumers.listUnsharedInputs(run, task));
    return specification.addAllWorkers(handles.listWorkers()).build();
  }

  private void addInputs(int task) {
    Set<String> hotPaths = OutputConsumers.listHotInputs(run.graph(), task);
    for (SavedEntry input : PrivateInputs.listInputs(run, task)) {
      specification.addInputs(
          handles.createHandle(input).setIsHot(hotPaths.contains(input.path())));
    }
  }

  /** A phony task needs no files, unless a restart has given it a command. */
  private void addRoots(int task) {
    TaskPlan plan = run.graph().getTask(task);
    if (run.graph().hasSharedWorkspace()
        && (!plan.getEdge().getPhony() || run.tasks().get(task).getOverride().hasCommand())) {
      addToolchain(task);
      specification
          .getOverlayBuilder()
          .setWorkspace(run.graph().getPlan().getSettings().getWorkspace())
          .setEdge(plan.getEdge())
          .addAllDeclaredInputs(listDeclaredInputs(plan))
          .setNeedsAllFiles(
              run.tasks().get(task).getEarlierList().stream()
                  .anyMatch(earlier -> earlier.getResult().getTermination().getReadPlaceholder()))
          .setLimitsHardLinkCopies(
              run.tasks().get(task).getEarlierList().stream()
                  .noneMatch(
                      earlier -> earlier.getResult().getTermination().getSeparatedHardLinks()))
          .addAllLayerKeys(new LayerStack(run, task).listKeys());
    }
  }

  private static List<String> listDeclaredInputs(TaskPlan plan) {
    return Stream.concat(
            plan.getSourcesList().stream().map(FileEntry::getPath),
            plan.getArtifactInputsList().stream().map(ArtifactInput::getPath))
        .toList();
  }

  private void addToolchain(int task) {
    long id = run.graph().getTask(task).getRequirements().getToolchainId();
    Toolchain toolchain =
        run.graph()
            .getPlan()
            .getSettings()
            .getToolchainsOrDefault(id, Toolchain.getDefaultInstance());
    specification.setToolchain(toolchain.toBuilder().clearExcludedWorkers());
  }
}
