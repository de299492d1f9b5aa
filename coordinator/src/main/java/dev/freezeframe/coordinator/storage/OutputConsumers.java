package dev.freezeframe.coordinator.storage;

import dev.freezeframe.artifact.transfer.ReplicaSelector;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.protocol.ArtifactInput;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.OutputUse;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;

/** Classifies the tasks that read a producer's outputs, which decides where its replica goes. */
public final class OutputConsumers {
  /** With fewer, a worker of a large cluster rarely gets two of them. */
  private static final int MIN_HOT_DEPENDENT_COUNT = 32;

  private OutputConsumers() {}

  static OutputUse classifyOutputs(TaskGraph graph, int producer) {
    if (findJoiningTask(graph, producer).isPresent()) {
      return OutputUse.OUTPUT_USE_JOINED;
    }
    return graph.getDependentCount(producer) == 0
        ? OutputUse.OUTPUT_USE_FINAL
        : OutputUse.OUTPUT_USE_INTERMEDIATE;
  }

  /** Returns the large files of those producers whose only dependent is {@code consumer}. */
  static List<Digest> listUnsharedInputs(RunView run, int consumer) {
    TaskGraph graph = run.graph();
    return graph.hasSharedWorkspace() || graph.hasHighFanIn(consumer)
        ? List.of()
        : graph
            .getDependencies(consumer)
            .filter(producer -> graph.getDependentCount(producer) == 1)
            .mapToObj(producer -> run.tasks().get(producer).getCurrent().getResult().getSaved())
            .flatMap(saved -> saved.getBundle().getEntriesList().stream())
            .map(FileEntry::getFile)
            .filter(file -> file.getSizeBytes() >= ReplicaSelector.MIN_LARGE_UPLOAD_BYTES)
            .toList();
  }

  /**
   * Returns the only dependent of {@code producer}, if it reads the outputs of that and of other
   * producers. The inputs of a task with a high fan-in are prefetched instead, because one disk
   * should not hold all of their replicas.
   */
  public static OptionalInt findJoiningTask(TaskGraph graph, int producer) {
    int[] dependents = graph.getDependents(producer);
    if (dependents.length != 1 || graph.hasHighFanIn(dependents[0])) {
      return OptionalInt.empty();
    }
    List<ArtifactInput> inputs = graph.getTask(dependents[0]).getArtifactInputsList();
    long ownInputCount = graph.getInputPaths(dependents[0], producer).count();
    return ownInputCount > 0 && ownInputCount < inputs.size()
        ? OptionalInt.of(dependents[0])
        : OptionalInt.empty();
  }

  /** Returns the paths of the inputs of {@code task} whose producers have many dependents. */
  static Set<String> listHotInputs(TaskGraph graph, int task) {
    return graph.getPrivateInputs(task).getArtifactInputsList().stream()
        .filter(input -> graph.getDependentCount(input.getProducer()) >= MIN_HOT_DEPENDENT_COUNT)
        .map(ArtifactInput::getPath)
        .collect(Collectors.toSet());
  }
}
