package dev.freezeframe.ninja.result;

import dev.freezeframe.action.ObservationTables;
import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.protocol.EdgeResult;
import dev.freezeframe.protocol.Observation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * The result of one task, whose files have been downloaded to a staging directory.
 *
 * @param generatedInputs the inputs in its depfile that have a producer
 * @param observations empty unless the task has executed and all of its reads are known
 */
public record StagedResult(
    EdgeResult result,
    Path stagingDirectory,
    List<String> generatedInputs,
    Optional<List<Observation>> observations) {
  /** {@code intern} returns one instance for equal observations, which most tasks share. */
  public static StagedResult readResult(
      EdgeResult result, Path stagingDirectory, BuildGraph graph, UnaryOperator<Observation> intern)
      throws IOException {
    StagedResult files = new StagedResult(result, stagingDirectory, List.of(), Optional.empty());
    Optional<BuildEdge> edge = graph.findProducer(result.getTaskName());
    if (edge.isEmpty() || result.getSkipped()) {
      return files;
    }
    return new StagedResult(
        result,
        stagingDirectory,
        files.readGeneratedInputs(edge.get(), graph),
        files.readObservations().map(list -> list.stream().map(intern).toList()));
  }

  /** Returns why the outputs need not be those that the manifest describes. */
  Optional<String> findIrregularity() {
    if (result.getFailed()) {
      return Optional.of("it failed in the last build");
    }
    if (result.getTouchedByExec()) {
      return Optional.of("exec ran in the sandbox of its last execution");
    }
    return result.getOverridden()
        ? Optional.of("a restart changed its last execution")
        : Optional.empty();
  }

  Path getOutputFile(int outputIndex) {
    return resolveFile(Integer.toString(outputIndex));
  }

  public Path getLogFile() {
    return resolveFile("log");
  }

  private Path resolveFile(String suffix) {
    return stagingDirectory.resolve(result.getTask() + "." + suffix);
  }

  private List<String> readGeneratedInputs(BuildEdge edge, BuildGraph graph) throws IOException {
    for (int index = 0; index < result.getOutputsCount(); index++) {
      if (result.getOutputs(index).getPath().equals(result.getEdge().getDepfile())) {
        return Depfiles.readInputs(getOutputFile(index), edge, graph).stream()
            .filter(input -> graph.findProducer(input).isPresent())
            .toList();
      }
    }
    return List.of();
  }

  private Optional<List<Observation>> readObservations() throws IOException {
    return result.hasObservations()
        ? Optional.of(
            ObservationTables.loadObservations(
                result.getObservations(),
                (_, output) -> Files.copy(resolveFile("observations"), output)))
        : Optional.empty();
  }
}
