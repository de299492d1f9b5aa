package dev.freezeframe.coordinator.storage;

import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.protocol.ArtifactInput;
import dev.freezeframe.protocol.AttemptSpecification;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.InputHandle;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.TaskOverride;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerState;
import dev.freezeframe.protocol.files.FileTrees;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Derives the specification of a task's current attempt from replicated state. Free of I/O. */
final class SpecificationBuilder {
  private final RunView run;
  private final Map<String, WorkerState> workers;
  private final AttemptSpecification.Builder specification = AttemptSpecification.newBuilder();
  private final Map<WorkerAddress, Integer> workerIndexes = new LinkedHashMap<>();

  private SpecificationBuilder(RunView run, Map<String, WorkerState> workers) {
    this.run = run;
    this.workers = workers;
  }

  /** All dependencies of {@code task} must have succeeded. */
  static AttemptSpecification buildSpecification(
      RunView run, int task, Map<String, WorkerState> workers) {
    return new SpecificationBuilder(run, workers).describeTask(task);
  }

  private AttemptSpecification describeTask(int task) {
    TaskGraph graph = run.graph();
    TaskPlan plan = graph.getTask(task);
    TaskOverride override = run.tasks().get(task).getOverride();
    specification
        .setTaskName(plan.getName())
        .setCommand(override.hasCommand() ? override.getCommand() : plan.getCommand())
        .putAllEnvironment(plan.getEnvironmentMap())
        .putAllEnvironment(override.getEnvironmentMap())
        .addAllOutputs(plan.getOutputsList());
    for (int sender : graph.getSenders(task)) {
      specification.putSenderNames(sender, graph.getTask(sender).getName());
    }
    for (int receiver : plan.getReceiversList()) {
      specification.putReceiverNames(receiver, graph.getTask(receiver).getName());
    }
    addSources(plan);
    plan.getArtifactInputsList().forEach(this::addArtifact);
    return specification.addAllWorkers(workerIndexes.keySet()).build();
  }

  /** Returns whether {@code path} is one of the task's sources or lies inside one. */
  static boolean readsSource(TaskPlan plan, String path) {
    return plan.getSourcesList().stream()
        .anyMatch(source -> FileTrees.isWithin(path, source.getPath()));
  }

  private void addSources(TaskPlan plan) {
    List<SavedBundle> uploads = run.header().getSourceBundlesList();
    for (FileEntry source : plan.getSourcesList()) {
      specification.addInputs(createHandle(source, uploads.getFirst()));
    }
    for (FileEntry override : run.header().getSourceOverridesList()) {
      if (readsSource(plan, override.getPath())) {
        SavedBundle upload =
            uploads.reversed().stream()
                .filter(saved -> saved.getBundle().getEntriesList().contains(override))
                .findFirst()
                .orElseThrow();
        specification.addInputs(createHandle(override, upload));
      }
    }
  }

  private void addArtifact(ArtifactInput input) {
    SavedBundle saved = run.tasks().get(input.getProducer()).getCurrent().getResult().getSaved();
    FileEntry output =
        saved.getBundle().getEntriesList().stream()
            .filter(entry -> FileTrees.isWithin(input.getPath(), entry.getPath()))
            .findFirst()
            .orElseThrow(
                () ->
                    new IllegalStateException(
                        "task " + input.getProducer() + " has no output " + input.getPath()));
    InputHandle.Builder handle = createHandle(output, saved);
    if (!output.getPath().equals(input.getPath())) {
      handle.setInnerPath(input.getPath());
    }
    specification.addInputs(handle);
  }

  private InputHandle.Builder createHandle(FileEntry entry, SavedBundle saved) {
    InputHandle.Builder handle = InputHandle.newBuilder().setEntry(entry);
    for (WorkerAddress holder : Holders.resolveAddresses(saved.getHoldersList(), workers)) {
      handle.addHolders(workerIndexes.computeIfAbsent(holder, _ -> workerIndexes.size()));
    }
    return handle;
  }
}
