package dev.freezeframe.ninja.result;

import dev.freezeframe.action.Observations;
import dev.freezeframe.action.PathResolver;
import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.scan.BuildView;
import dev.freezeframe.ninja.state.BuildHistory;
import dev.freezeframe.ninja.state.HistoryCheck;
import dev.freezeframe.protocol.EdgeRecord;
import dev.freezeframe.protocol.EdgeResult;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Observation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Turns the results of a run into the records that the next build checks. Thread-safe.
 *
 * <p>The next build sees the final files, which differ from what a task has observed wherever it or
 * a task that is not its ancestor has written. An observation <em>follows the build</em>, and takes
 * its answer from the final files, if a clean build could give the task the answer that it got: for
 * its own outputs, an absent path, a listing, or a version that another task wrote in this run. Any
 * other keeps its answer, so a task that read an outdated file executes again.
 */
public final class ResultRecorder {
  /** The observations of one record. */
  private record Selection(Set<Observation> following, List<Observation> fixed) {
    Selection() {
      this(new LinkedHashSet<>(), new ArrayList<>());
    }
  }

  private final BuildGraph graph;
  private final BuildHistory history;
  private final FinalFiles files;
  private final HostObservations hostObservations;
  private final HistoryCheck check;
  private final Map<Observation, Optional<List<Observation>>> keptObservations =
      new ConcurrentHashMap<>();
  private final Map<String, List<Observation>> declaredObservations = new ConcurrentHashMap<>();

  public ResultRecorder(
      BuildGraph graph, BuildHistory history, FinalFiles files, Instant submissionTime) {
    this.graph = graph;
    this.history = history;
    this.files = files;
    this.hostObservations = new HostObservations(files.getView(), submissionTime);
    this.check = new HistoryCheck(history, files.getView().roots());
  }

  /** Returns the records that are new or have changed, by edge name. */
  public Map<String, BuildHistory.NewRecord> createRecords(List<StagedResult> results) {
    Map<String, BuildHistory.NewRecord> records = new ConcurrentHashMap<>();
    results.parallelStream()
        .filter(staged -> graph.isGenerated(staged.result().getTaskName()))
        .forEach(
            staged -> {
              String name = staged.result().getTaskName();
              BuildEdge edge = graph.findProducer(name).orElseThrow();
              try {
                (staged.result().getSkipped()
                        ? refreshRecord(edge, staged.result())
                        : Optional.of(recordExecution(edge, staged)))
                    .ifPresent(record -> records.put(name, record));
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
    return records;
  }

  private BuildHistory.NewRecord recordExecution(BuildEdge edge, StagedResult staged)
      throws IOException {
    EdgeResult result = staged.result();
    EdgeRecord.Builder record =
        history.findRecord(edge.getName()).orElse(EdgeRecord.getDefaultInstance()).toBuilder()
            .clearExecutionReason();
    if (!result.getFailed()) {
      record
          .setRecipeHash(result.getEdge().getRecipeHash())
          .setElapsedMs(result.getElapsedMs())
          .clearGeneratedInputs()
          .addAllGeneratedInputs(staged.generatedInputs());
    }
    Optional<String> reason = staged.findIrregularity();
    if (reason.isPresent() || staged.observations().isEmpty()) {
      record.setExecutionReason(reason.orElse("the reads of its last execution are unknown"));
      return new BuildHistory.NewRecord(record.build(), List.of());
    }
    return finishRecord(edge, record.clearObservations(), selectObservations(edge, staged));
  }

  private Selection selectObservations(BuildEdge edge, StagedResult staged) throws IOException {
    Selection selection = new Selection();
    Set<String> replacedPaths = new HashSet<>();
    for (FileEntry output : files.listOutputs(staged)) {
      followBuild(createQuestion(output.getPath(), Observation.Kind.ENTRY), selection);
      if (!output.hasDirectory()) {
        replacedPaths.add(output.getPath());
      }
    }
    for (Observation observation : staged.observations().orElseThrow()) {
      Optional<List<Observation>> unchanged = keepIfUnchanged(observation);
      if (unchanged.isPresent()) {
        selection.fixed().addAll(unchanged.get());
      } else {
        addDifference(observation, isWithinAny(observation.getPath(), replacedPaths), selection);
      }
    }
    for (String path : listDeclaredPaths(edge)) {
      selection.fixed().addAll(observeDeclaredPath(path));
    }
    return selection;
  }

  /** Returns nothing if the run has changed the answer, and otherwise at most one observation. */
  private Optional<List<Observation>> keepIfUnchanged(Observation observation) throws IOException {
    Optional<List<Observation>> kept = keptObservations.get(observation);
    if (kept == null) {
      if (files.getView().isHostPath(observation.getPath())) {
        kept = Optional.of(hostObservations.translateObservation(observation).stream().toList());
      } else {
        boolean differs =
            Observations.findDifference(List.of(observation), files.getView()).isPresent();
        kept = differs ? Optional.empty() : Optional.of(List.of(observation));
      }
      keptObservations.put(observation, kept);
    }
    return kept;
  }

  /** The outputs of other tasks can change the answers of a result that has been reused. */
  private Optional<BuildHistory.NewRecord> refreshRecord(BuildEdge edge, EdgeResult result)
      throws IOException {
    Optional<EdgeRecord> record =
        history
            .findRecord(edge.getName())
            .filter(EdgeRecord::hasObservations)
            .filter(found -> found.getObservations().equals(result.getObservations()));
    Set<Observation> changed = new HashSet<>();
    record.stream()
        .flatMap(found -> check.listDifferences(found).stream())
        .forEach(difference -> changed.add(difference.recorded()));
    if (changed.isEmpty()) {
      return Optional.empty();
    }
    Selection selection = new Selection();
    int position = 0;
    for (Observation observation : history.listObservations(record.orElseThrow())) {
      boolean follows = position++ < record.orElseThrow().getFollowingCount();
      if (!changed.contains(observation)) {
        (follows ? selection.following() : selection.fixed()).add(observation);
      } else {
        addDifference(observation, follows, selection);
      }
    }
    return Optional.of(
        finishRecord(edge, record.orElseThrow().toBuilder().clearObservations(), selection));
  }

  private void addDifference(Observation observation, boolean isOutput, Selection selection)
      throws IOException {
    boolean wasAbsent = observation.getType() == Observation.Type.ABSENT;
    boolean isListing =
        observation.getKind() == Observation.Kind.LISTING
            && observation.getType() == Observation.Type.DIRECTORY;
    if (!isOutput && !wasAbsent && !isListing && !files.isWrittenVersion(observation)) {
      selection.fixed().add(observation);
      return;
    }
    followBuild(observation, selection);
    if (wasAbsent && !isOutput) {
      // A compiler that finds an include directory absent looks for no header in it.
      followBuild(createQuestion(observation.getPath(), Observation.Kind.LISTING), selection);
    }
  }

  private void followBuild(Observation observation, Selection selection) throws IOException {
    Observation unknown = createQuestion(observation.getPath(), observation.getKind());
    selection
        .following()
        .add(
            files.isIrregular(observation.getPath())
                ? unknown
                : files.getView().repeatObservation(observation).orElse(unknown));
  }

  private BuildHistory.NewRecord finishRecord(
      BuildEdge edge, EdgeRecord.Builder record, Selection selection) throws IOException {
    record.clearMissingOutputs();
    for (String output : edge.outputs()) {
      if (observeDeclaredPath(output).stream()
          .anyMatch(observation -> observation.getType() == Observation.Type.ABSENT)) {
        record.addMissingOutputs(output).setExecutionReason("its output " + output + " is missing");
      }
    }
    List<Observation> observations = new ArrayList<>(selection.following());
    selection.fixed().removeAll(selection.following());
    observations.addAll(selection.fixed());
    return new BuildHistory.NewRecord(
        record.setFollowingCount(selection.following().size()).build(), observations);
  }

  /** Returns the outputs, and the inputs that a worker does not know because of a phony edge. */
  private Set<String> listDeclaredPaths(BuildEdge edge) {
    Set<String> paths = new LinkedHashSet<>(edge.outputs());
    Deque<String> pending = new ArrayDeque<>(edge.inputs());
    while (!pending.isEmpty()) {
      for (String input :
          graph
              .findProducer(pending.remove())
              .filter(BuildEdge::isPhony)
              .map(BuildEdge::inputs)
              .orElse(List.of())) {
        if (paths.add(input)) {
          pending.add(input);
        }
      }
    }
    return paths;
  }

  private List<Observation> observeDeclaredPath(String path) throws IOException {
    List<Observation> observations = declaredObservations.get(path);
    if (observations == null) {
      observations = new ArrayList<>();
      BuildView view = files.getView();
      for (String step : PathResolver.tracePath(view, graph.getBuildDirectory().resolve(path))) {
        view.repeatObservation(createQuestion(step, Observation.Kind.ENTRY))
            .ifPresent(observations::add);
      }
      declaredObservations.put(path, observations);
    }
    return observations;
  }

  private static boolean isWithinAny(String path, Set<String> ancestors) {
    for (int end = path.length(); end > 0; end = path.lastIndexOf('/', end - 1)) {
      if (ancestors.contains(path.substring(0, end))) {
        return true;
      }
    }
    return false;
  }

  /** Returns an observation with an unknown answer. */
  private static Observation createQuestion(String path, Observation.Kind kind) {
    return Observation.newBuilder().setPath(path).setKind(kind).build();
  }
}
