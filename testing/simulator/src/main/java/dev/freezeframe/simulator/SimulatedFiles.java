package dev.freezeframe.simulator;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.freezeframe.action.ObservationTables;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Directory;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.protocol.ObservationSet;
import dev.freezeframe.protocol.RunSnapshot;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The files of tasks that have a {@link FileProgram}. It derives each task's view from what the
 * attempts really wrote, and so checks the views and verdicts of the production classes.
 */
final class SimulatedFiles {
  static final String BUILD_DIRECTORY = "/build";

  private final Simulation simulation;

  /** What the results of an earlier build had read, by their observations. */
  private final Map<ObservationSet, Map<String, Optional<String>>> previousReads = new HashMap<>();

  private final Map<List<FileEntry>, Map<AttemptId, ObservationSet>> resultsByOutputs =
      new HashMap<>();

  SimulatedFiles(Simulation simulation) {
    this.simulation = simulation;
  }

  static FileEntry createEntry(String path, String content) {
    ByteString bytes = ByteString.copyFromUtf8(content);
    return FileEntry.newBuilder()
        .setPath(path)
        .setFile(Digests.computeDigest(bytes))
        .setInlineContent(bytes)
        .build();
  }

  static Map<String, Optional<String>> selectFiles(
      Map<String, String> view, Collection<String> paths) {
    Map<String, Optional<String>> selected = new TreeMap<>();
    paths.forEach(path -> selected.put(path, Optional.ofNullable(view.get(path))));
    return selected;
  }

  ObservationSet addPreviousResult(Map<String, Optional<String>> readFiles) {
    ObservationSet observations = storeObservations(readFiles, /* isBuild= */ true);
    previousReads.put(observations, readFiles);
    return observations;
  }

  void readFiles(SimulatedAttempt attempt) {
    RunSnapshot run = simulation.state.getRun(attempt.id.getRun());
    TaskPlan plan = run.getPlan().getTasks(attempt.id.getTask());
    FileProgram.findProgram(plan)
        .ifPresent(
            program -> {
              List<String> paths = new ArrayList<>(program.reads());
              plan.getArtifactInputsList().forEach(input -> paths.add(input.getPath()));
              AttemptHistory history = attempt.history;
              history.readFiles.putAll(selectFiles(computeView(run, attempt.id.getTask()), paths));
              history.writtenFiles.putAll(
                  program.computeWrites(
                      history.readFiles,
                      simulation.events.drawBoolean(0.3) ? attempt.id.getNumber() : 0));
            });
  }

  /**
   * Adds the outputs and, unless the attempt is one that could not be observed, the observations.
   */
  void describeSuccess(SimulatedAttempt attempt, AttemptResult.Builder result) {
    TaskGraph graph = simulation.state.getGraph(attempt.id.getRun());
    if (FileProgram.findProgram(graph.getTask(attempt.id.getTask())).isEmpty()) {
      return;
    }
    Bundle.Builder bundle = result.getSavedBuilder().getBundleBuilder();
    if (attempt.id.getTask() % 2 == 0) {
      // With a log, a task without outputs also has a bundle to save.
      bundle.addBlobs(Digests.computeDigest(ByteString.copyFromUtf8("log")));
    }
    if (simulation.events.drawBoolean(0.95)) {
      result.setObservations(
          storeObservations(attempt.history.readFiles, graph.hasSharedWorkspace()));
      if (graph.getTask(attempt.id.getTask()).getCacheable()) {
        result.getPurityBuilder().setHadWatchedMounts(true);
        resultsByOutputs
            .computeIfAbsent(List.copyOf(bundle.getEntriesList()), _ -> new LinkedHashMap<>())
            .put(attempt.id, result.getObservations());
      }
    }
  }

  /** Returns the cacheable attempts that have written the outputs of {@code bundle}. */
  Set<AttemptId> listOrigins(Bundle bundle) {
    return resultsByOutputs.getOrDefault(bundle.getEntriesList(), Map.of()).keySet();
  }

  /**
   * Checks that every visible result and live attempt has read the files that it would read now.
   */
  void checkRun(RunSnapshot run) {
    Map<String, Integer> writersByPath = new HashMap<>();
    for (int task : sortAncestors(run, IntStream.range(0, run.getTasksCount()).boxed().toList())) {
      TaskState.Phase phase = run.getTasks(task).getPhase();
      TaskPlan plan = run.getPlan().getTasks(task);
      if (FileProgram.findProgram(plan).isEmpty()
          || phase == TaskState.Phase.PENDING
          || phase == TaskState.Phase.FAILED
          || TaskStates.isSuspended(run.getTasks(task))) {
        continue;
      }
      String subject =
          Identifiers.toBundleId(simulation.state.getCurrentAttempt(run.getHeader().getId(), task));
      Property.P6_SUPERSEDED_OUTPUTS.check(
          plan.getDependenciesList().stream().allMatch(dependency -> hasOutputs(run, dependency)),
          () -> subject + " is " + phase + " while a dependency has no visible result");
      Property.DEPENDENCIES_ARE_KEPT.check(
          sortAncestors(run, plan.getDependenciesList())
              .containsAll(listRequiredDependencies(run, task)),
          () -> subject + " is " + phase + " without a submitted or dyndep dependency");
      Property.REUSED_RESULTS_ARE_VALID.check(
          !hasOutdatedReads(run, task),
          () -> subject + " is " + phase + " but has read other files than it would now");
      for (String path : getWrittenFiles(run, task).keySet()) {
        Integer earlier = writersByPath.put(path, task);
        Property.WRITES_ARE_ORDERED.check(
            earlier == null || sortAncestors(run, plan.getDependenciesList()).contains(earlier),
            () -> subject + " and task " + earlier + " have both written " + path + " in no order");
      }
    }
  }

  /**
   * Returns the dependencies that the submission and the current dyndep file name. Neither comes
   * from the run's graph, which the other checks trust. No generated revision changes an edge.
   */
  private List<Integer> listRequiredDependencies(RunSnapshot run, int task) {
    List<TaskPlan> submitted = simulation.state.getWorkload(run.getHeader().getId()).tasks();
    if (task >= submitted.size()
        || !submitted.get(task).getName().equals(run.getPlan().getTasks(task).getName())) {
      return List.of();
    }
    TaskPlan plan = submitted.get(task);
    List<Integer> required = new ArrayList<>(plan.getDependenciesList());
    Optional.ofNullable(computeView(run, task).get(plan.getEdge().getDyndep()))
        .map(ReusePlanGenerator::parseDyndepProducer)
        .ifPresent(required::add);
    return required;
  }

  /** Returns whether the current attempt, which may be stale, would read something else now. */
  boolean hasOutdatedReads(RunSnapshot run, int task) {
    AttemptState attempt = TaskStates.getLatestAttempt(run.getTasks(task));
    Map<String, Optional<String>> readFiles =
        attempt.getResult().getSkipped()
            ? requireNonNull(previousReads.get(attempt.getResult().getObservations()))
            : getHistory(run, task).readFiles;
    // A live attempt may keep a replaced source. Its result is checked without this exemption.
    List<String> exemptPaths =
        run.getTasks(task).getPhase() == TaskState.Phase.ASSIGNED
            ? attempt.getReplacedSourcesList()
            : List.of();
    return selectFiles(computeView(run, task), readFiles.keySet()).entrySet().stream()
        .filter(file -> !exemptPaths.contains(BUILD_DIRECTORY + "/" + file.getKey()))
        .anyMatch(file -> !file.getValue().equals(readFiles.get(file.getKey())));
  }

  private Map<String, String> computeView(RunSnapshot run, int task) {
    List<FileEntry> sources = new ArrayList<>();
    run.getPlan()
        .getSettings()
        .getWorkspace()
        .getRootsList()
        .forEach(root -> sources.addAll(readInlineDirectory(root)));
    sources.addAll(run.getHeader().getSourceOverridesList());
    Map<String, String> view = new HashMap<>();
    sources.forEach(source -> view.put(source.getPath(), source.getInlineContent().toStringUtf8()));
    sortAncestors(run, run.getPlan().getTasks(task).getDependenciesList())
        .forEach(ancestor -> view.putAll(getWrittenFiles(run, ancestor)));
    return view;
  }

  private Map<String, String> getWrittenFiles(RunSnapshot run, int task) {
    return hasOutputs(run, task) ? getHistory(run, task).writtenFiles : Map.of();
  }

  /** For a cached result, returns the history of an attempt that has had the same result. */
  private AttemptHistory getHistory(RunSnapshot run, int task) {
    AttemptResult result = TaskStates.getLatestAttempt(run.getTasks(task)).getResult();
    if (result.hasPurity()) {
      Optional<AttemptId> origin =
          resultsByOutputs
              .getOrDefault(result.getSaved().getBundle().getEntriesList(), Map.of())
              .entrySet()
              .stream()
              .filter(entry -> entry.getValue().equals(result.getObservations()))
              .map(Map.Entry::getKey)
              .findFirst();
      Property.REUSED_RESULTS_ARE_VALID.check(
          origin.isPresent(),
          () -> "no attempt has produced " + result.getSaved().getBundle().getId());
      return simulation.checker.getHistory(origin.orElseThrow());
    }
    return simulation.checker.getHistory(
        Identifiers.createAttemptId(
            run.getHeader().getId(), task, run.getTasks(task).getCurrent().getNumber()));
  }

  /**
   * {@link TransitionChecker} checks that the reader of outputs that are not saved has no result.
   */
  private boolean hasOutputs(RunSnapshot run, int task) {
    TaskState.Phase phase = run.getTasks(task).getPhase();
    return phase == TaskState.Phase.SUCCEEDED
        || (phase == TaskState.Phase.ASSIGNED
            && !run.getPlan().getSettings().hasWorkspace()
            && getHistory(run, task).hasLocalOutputs);
  }

  /** Returns {@code tasks} and their ancestors, each after its dependencies. */
  private static Set<Integer> sortAncestors(RunSnapshot run, List<Integer> tasks) {
    Set<Integer> sorted = new LinkedHashSet<>();
    addAncestors(run, tasks, sorted);
    return sorted;
  }

  private static void addAncestors(RunSnapshot run, List<Integer> tasks, Set<Integer> sorted) {
    for (int task : tasks) {
      if (!sorted.contains(task)) {
        addAncestors(run, run.getPlan().getTasks(task).getDependenciesList(), sorted);
        sorted.add(task);
      }
    }
  }

  private ObservationSet storeObservations(
      Map<String, Optional<String>> readFiles, boolean isBuild) {
    List<Observation> observations = new ArrayList<>();
    readFiles.forEach(
        (path, content) ->
            observations.add(
                Observation.newBuilder()
                    .setPath(isBuild ? BUILD_DIRECTORY + "/" + path : path)
                    .setKind(isBuild ? Observation.Kind.ENTRY : Observation.Kind.TREE)
                    .setType(content.isPresent() ? Observation.Type.FILE : Observation.Type.ABSENT)
                    .setDetail(
                        content
                            .map(text -> createEntry(path, text).getFile().getSha256())
                            .orElse(ByteString.EMPTY))
                    .build()));
    try {
      return ObservationTables.storeObservations(observations, simulation.observations);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<FileEntry> readInlineDirectory(FileEntry directory) {
    try {
      return Directory.parseFrom(directory.getInlineContent()).getEntriesList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
