package dev.freezeframe.ninja.run;

import dev.freezeframe.action.LocalFileView;
import dev.freezeframe.action.Observations;
import dev.freezeframe.action.PathResolver;
import dev.freezeframe.files.FileStatus;
import dev.freezeframe.ninja.local.NinjaState;
import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.plan.EdgeRecipe;
import dev.freezeframe.ninja.plan.RecipeHashes;
import dev.freezeframe.ninja.state.BuildHistory;
import dev.freezeframe.protocol.EdgeRecord;
import dev.freezeframe.protocol.Observation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Creates records for the compiles that {@code ninja} has run. A depfile names what they have read.
 * Any other edge may read undeclared files, so it executes once more to be observed.
 */
final class AdoptedResults {
  /** The links on the way to a path and its entry, and the newest ctime among the files. */
  private record ObservedPath(List<Observation> observations, long changeTimeNanos) {}

  private final BuildGraph graph;
  private final LocalFileView localFiles;
  private final RecipeHashes recipes;
  private final NinjaState ninja;
  private final Map<String, ObservedPath> observedPaths = new HashMap<>();

  AdoptedResults(
      BuildGraph graph, LocalFileView localFiles, RecipeHashes recipes, NinjaState ninja) {
    this.graph = graph;
    this.localFiles = localFiles;
    this.recipes = recipes;
    this.ninja = ninja;
  }

  /** Returns whether it has changed {@code history}. */
  boolean adoptResults(BuildHistory history) throws IOException {
    if (!ninja.hasLocalExecutions()) {
      return false;
    }
    Map<String, BuildHistory.NewRecord> records = new HashMap<>();
    for (BuildEdge edge : graph.getEdges()) {
      EdgeRecord earlier =
          history.findRecord(edge.getName()).orElse(EdgeRecord.getDefaultInstance());
      Optional<Long> timeNanos = ninja.findLocalExecutionTime(edge);
      if (timeNanos.isPresent()
          && timeNanos.get() != earlier.getNinjaTimeNs()
          && isAdoptable(edge)) {
        EdgeRecord.Builder record =
            EdgeRecord.newBuilder()
                .setNinjaTimeNs(timeNanos.get())
                .setElapsedMs(earlier.getElapsedMs())
                .addAllOwnFiles(earlier.getOwnFilesList());
        createRecord(edge, record).ifPresent(created -> records.put(edge.getName(), created));
      }
    }
    if (!records.isEmpty()) {
      history.updateRecords(records, graph);
    }
    return !records.isEmpty();
  }

  private boolean isAdoptable(BuildEdge edge) throws IOException {
    return !edge.isPhony()
        && edge.hasDepfile()
        && edge.dyndep().isEmpty()
        && !edge.statement().expandVariable("deps").equals("msvc")
        && !EdgeRecipe.expandRecipe(edge).embedsTimestamps(edge)
        && !ninja.hasLaterOutput(edge)
        && ninja.isUpToDate(edge);
  }

  private Optional<BuildHistory.NewRecord> createRecord(BuildEdge edge, EdgeRecord.Builder record)
      throws IOException {
    Set<Observation> observations = new LinkedHashSet<>();
    long outputTimeNanos = Long.MAX_VALUE;
    for (String output : edge.outputs()) {
      observations.addAll(observePath(output).observations());
      outputTimeNanos = Math.min(outputTimeNanos, observePath(output).changeTimeNanos());
    }
    record.setRecipeHash(recipes.getHash(edge)).setOutputObservationCount(observations.size());

    List<String> inputs = new ArrayList<>(ninja.findInputs(edge).orElseThrow());
    inputs.stream()
        .filter(input -> graph.findProducer(input).isPresent())
        .forEach(record::addGeneratedInputs);
    String program = edge.statement().getCommand().strip().split(" ", 2)[0];
    if (program.startsWith("/")) {
      inputs.add(program);
    }
    for (String input : inputs) {
      // Unlike ninja, this notices a file that was moved or copied with an old modification time.
      if (observePath(input).changeTimeNanos() > outputTimeNanos) {
        return Optional.empty();
      }
      observations.addAll(observePath(input).observations());
    }
    return Optional.of(new BuildHistory.NewRecord(record.build(), List.copyOf(observations)));
  }

  private ObservedPath observePath(String path) throws IOException {
    ObservedPath observed = observedPaths.get(path);
    if (observed == null) {
      List<Observation> observations = new ArrayList<>();
      long changeTimeNanos = 0;
      for (String step :
          PathResolver.tracePath(localFiles, graph.getBuildDirectory().resolve(path))) {
        observations.add(Observations.observePath(localFiles, step, Observation.Kind.ENTRY));
        Optional<FileStatus> status =
            localFiles.findStatus(step).filter(found -> !found.isDirectory());
        changeTimeNanos =
            Math.max(changeTimeNanos, status.map(FileStatus::changeTimeNanos).orElse(0L));
      }
      // Nothing tells which entries of a directory the command has read.
      boolean isDirectory = observations.getLast().getType() == Observation.Type.DIRECTORY;
      observed = new ObservedPath(observations, isDirectory ? Long.MAX_VALUE : changeTimeNanos);
      observedPaths.put(path, observed);
    }
    return observed;
  }
}
