package dev.freezeframe.ninja.result;

import dev.freezeframe.action.ObservationReader;
import dev.freezeframe.action.ProjectDirectory;
import dev.freezeframe.files.BlobSource;
import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.manifest.Depfiles;
import dev.freezeframe.protocol.EdgePlan;
import dev.freezeframe.protocol.EdgeResult;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.protocol.Relocation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The result of one task, whose files have been downloaded to a staging directory.
 *
 * @param depfileInputs the inputs in its depfile
 * @param observations empty unless the task has executed and all of its reads are known
 * @param knownReads the {@code observations}, or else those reads of an execution that are known
 */
public record StagedResult(
    EdgeResult result,
    Path stagingDirectory,
    List<String> depfileInputs,
    Optional<List<Observation>> observations,
    List<Observation> knownReads) {
  /** Takes the index of an output that is not published, since the index names a staged file. */
  static final FileEntry OMITTED_OUTPUT = FileEntry.getDefaultInstance();

  /** Parses the depfile and the observations of {@code result}, and stages its other files. */
  public static StagedResult stageResult(
      EdgeResult result, ReceivedFiles files, BuildGraph graph, ObservationReader reader)
      throws IOException {
    Optional<BuildEdge> edge =
        graph.findProducer(result.getTaskName()).filter(_ -> !result.getSkipped());
    List<String> depfileInputs = List.of();
    for (int index = 0; index < result.getOutputsCount(); index++) {
      FileEntry output = result.getOutputs(index);
      String name = getFileName(result, Integer.toString(index));
      if (edge.isPresent()
          && output.hasFile()
          && output.getPath().equals(result.getEdge().getDepfile())) {
        depfileInputs =
            Depfiles.parseInputs(
                relocateText(files.readFile(name).toStringUtf8(), result), edge.get(), graph);
      }
      if (!isDiscardedDepfile(output, result.getEdge())) {
        files.stageFile(name);
      }
    }
    files.stageFile(getFileName(result, "log"));
    Optional<List<Observation>> observations = Optional.empty();
    BlobSource table =
        (_, output) -> files.readFile(getFileName(result, "observations")).writeTo(output);
    if (!result.getSkipped() && result.hasObservations()) {
      observations = Optional.of(reader.loadObservations(result.getObservations(), table));
    }
    List<Observation> knownReads =
        observations.isPresent()
            ? observations.get()
            : reader.loadObservations(result.getPartialObservations(), table);
    return new StagedResult(
        result, files.getStagingDirectory(), depfileInputs, observations, knownReads);
  }

  /**
   * Returns {@code text}, from the log or depfile of {@code result}, with this checkout's paths.
   */
  public static String relocateText(String text, EdgeResult result) {
    Relocation relocation = result.getObservations().getRelocation();
    return relocation.getFrom().isEmpty()
        ? text
        : new ProjectDirectory(relocation.getFrom()).replacePath(text, relocation.getTo());
  }

  public StagedResult replaceDependencies(List<Integer> dependencies) {
    return dependencies.equals(result.getDependenciesList())
        ? this
        : replaceResult(result.toBuilder().clearDependencies().addAllDependencies(dependencies));
  }

  StagedResult replaceOutputs(List<FileEntry> outputs) {
    return replaceResult(result.toBuilder().clearOutputs().addAllOutputs(outputs));
  }

  StagedResult markOverridden() {
    return replaceResult(result.toBuilder().setOverridden(true));
  }

  StagedResult markSkipped() {
    return replaceResult(result.toBuilder().setSkipped(true).clearOutputs());
  }

  /** See {@link DebugResults}, which sets this for the descendants. */
  boolean isDebugResult() {
    return result.getOverridden() || result.getTouchedByExec();
  }

  private StagedResult replaceResult(EdgeResult.Builder changed) {
    return new StagedResult(
        changed.build(), stagingDirectory, depfileInputs, observations, knownReads);
  }

  static boolean isDiscardedDepfile(FileEntry output, EdgePlan edge) {
    return edge.getDiscardsDepfile() && output.getPath().equals(edge.getDepfile());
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
        ? Optional.of("a restart or exec affected its last execution")
        : Optional.empty();
  }

  /** Returns the staged regular files of those of {@code paths} that the task has written. */
  public Map<String, Path> findOutputFiles(Set<String> paths) {
    Map<String, Path> files = new HashMap<>();
    for (int index = 0; index < result.getOutputsCount(); index++) {
      FileEntry output = result.getOutputs(index);
      if (output.hasFile() && paths.contains(output.getPath())) {
        files.put(output.getPath(), getOutputFile(index));
      }
    }
    return files;
  }

  Path getOutputFile(int outputIndex) {
    return resolveFile(Integer.toString(outputIndex));
  }

  public Path getLogFile() {
    return resolveFile("log");
  }

  private Path resolveFile(String suffix) {
    return stagingDirectory.resolve(getFileName(result, suffix));
  }

  private static String getFileName(EdgeResult result, String suffix) {
    return result.getTask() + "." + suffix;
  }
}
