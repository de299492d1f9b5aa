package dev.freezeframe.ninja.plan;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.action.Difference;
import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.manifest.EdgeSorter;
import dev.freezeframe.ninja.state.AncestryHashes;
import dev.freezeframe.ninja.state.BuildHistory;
import dev.freezeframe.ninja.state.HistoryCheck;
import dev.freezeframe.protocol.EdgeRecord;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.protocol.ObservationSet;
import dev.freezeframe.protocol.Substitute;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The edges that the targets need, and what becomes of the last result of each. */
public final class NeededEdges {
  sealed interface Verdict {
    /** The edge and its ancestors are up to date. */
    record Valid(ObservationSet observations) implements Verdict {}

    /** The coordinator checks the result once the ancestors have succeeded. */
    record Unconfirmed(ObservationSet observations) implements Verdict {}

    record Dirty(String reason) implements Verdict {}
  }

  /**
   * The record of one edge, and what follows from it whatever the verdicts on other edges are.
   *
   * @param record is the default instance if the edge has none
   * @param objection why the record cannot be reused
   */
  private record CheckedRecord(
      EdgeRecord record, Optional<String> objection, List<Difference> differences) {}

  private final BuildGraph graph;
  private final HistoryCheck check;
  private final Predicate<String> isHostPath;
  private final List<CheckedRecord> recordsByEdge;
  private final Predicate<BuildEdge> isLocal;
  private final boolean rebuild;
  private final DyndepFiles dyndepFiles;
  private final AncestryHashes ancestries;

  /** Overwritten versions of files that outdated edges have read, which must be written again. */
  private final Set<Observation> requiredVersions = new HashSet<>();

  private final List<BuildEdge> edges = new ArrayList<>();
  private final List<BuildEdge> currentEdges = new ArrayList<>();
  private final List<BuildEdge> outdatedEdges = new ArrayList<>();
  private final @Nullable Verdict[] verdictsByEdge;
  private final Map<String, Boolean> existenceByPath = new HashMap<>();

  /** Paths whose consumers execute in every build, as they do with Ninja. */
  private final Set<String> alwaysDirtyPaths = new HashSet<>();

  public NeededEdges(
      BuildGraph graph,
      BuildHistory history,
      HistoryCheck check,
      Predicate<String> isHostPath,
      RecipeHashes recipes,
      Predicate<BuildEdge> isLocal,
      boolean rebuild,
      List<String> targets) {
    this.graph = graph;
    this.check = check;
    this.isHostPath = isHostPath;
    // The walk of the graph is serial, and would spend most of its time on these lookups.
    this.recordsByEdge =
        graph.getEdges().parallelStream()
            .map(edge -> checkRecord(edge, history, check, recipes))
            .toList();
    this.isLocal = isLocal;
    this.rebuild = rebuild;
    this.verdictsByEdge = new Verdict[graph.getEdges().size()];
    this.dyndepFiles = new DyndepFiles(graph);
    this.ancestries = new AncestryHashes(graph, history::findRecord);
    do {
      edges.clear();
      currentEdges.clear();
      outdatedEdges.clear();
      Arrays.fill(verdictsByEdge, null);
      alwaysDirtyPaths.clear();
      EdgeSorter sorter = new EdgeSorter(graph, this::discoverInputs, this::addEdge);
      for (List<String> pending = targets; !pending.isEmpty(); pending = listPossibleProducers()) {
        sorter.addTargets(pending);
      }
    } while (addRequiredVersions());
    dyndepFiles.checkOutputsDistinct(edges.stream().filter(this::hasCurrentDyndep).toList());
  }

  /** Returns the edges, each after the producers of its prerequisites. */
  public List<BuildEdge> getEdges() {
    return edges;
  }

  Verdict getVerdict(BuildEdge edge) {
    return requireNonNull(verdictsByEdge[edge.index()]);
  }

  /** The manifest's generator and the edges that are left to {@code ninja} run on this machine. */
  public boolean hasCommand(BuildEdge edge) {
    return !edge.isPhony() && !graph.isManifestProducer(edge) && !isLocal.test(edge);
  }

  /** Returns the paths whose existence has been tested for the verdicts, with the answers. */
  public Map<String, Boolean> getExistenceByPath() {
    return existenceByPath;
  }

  /** Returns the edges that may have to execute. */
  public List<BuildEdge> listOutdatedEdges() {
    return outdatedEdges;
  }

  /** Returns the edges with a command that are up to date, as are all of their ancestors. */
  public List<BuildEdge> listCurrentEdges() {
    return currentEdges;
  }

  boolean hasDyndep() {
    return !graph.listDyndepFiles().isEmpty()
        && edges.stream().anyMatch(edge -> edge.dyndep().isPresent());
  }

  public String explainOutdatedEdge(BuildEdge edge) {
    return getVerdict(edge) instanceof Verdict.Dirty(String reason)
        ? reason
        : "it executes only if an ancestor changes what it has read";
  }

  /** Returns whether the dyndep files, as they are now, name an edge that is not among these. */
  public boolean lacksDyndepProducer() {
    DyndepFiles currentFiles = new DyndepFiles(graph);
    return listOutdatedEdges().stream()
        .flatMap(edge -> currentFiles.listProducers(edge).stream())
        .anyMatch(producer -> !isNeeded(producer));
  }

  /**
   * Returns the final answers that stand for recorded ones, by the latter. They hold only while the
   * ancestors of {@code edge} and their outputs are the same, since an ancestor's write is an
   * input.
   */
  public Map<Observation, Observation> findSubstitutes(BuildEdge edge) {
    EdgeRecord record = getRecord(edge);
    if (record.getSubstitutesCount() == 0
        || !record.getAncestryHash().equals(ancestries.getHash(edge))) {
      return Map.of();
    }
    Map<Observation, Observation> substitutes = new HashMap<>();
    for (Substitute substitute : record.getSubstitutesList()) {
      if (!requiredVersions.contains(substitute.getRecorded())) {
        substitutes.put(substitute.getRecorded(), substitute.getCurrent());
      }
    }
    return substitutes;
  }

  /** Returns whether the verdicts must be reached again. */
  private boolean addRequiredVersions() {
    Set<Observation> overwritten = new HashSet<>();
    currentEdges.stream()
        .map(this::findSubstitutes)
        .filter(substitutes -> !substitutes.isEmpty())
        .flatMap(substitutes -> substitutes.keySet().stream())
        .filter(recorded -> recorded.getType() != Observation.Type.ABSENT)
        .filter(recorded -> recorded.getType() != Observation.Type.DIRECTORY)
        .forEach(overwritten::add);
    return !overwritten.isEmpty()
        && requiredVersions.addAll(
            listOutdatedEdges().stream()
                .map(this::getRecord)
                .filter(EdgeRecord::hasObservations)
                .flatMap(record -> check.listDifferences(record).stream())
                .map(Difference::recorded)
                .filter(overwritten::contains)
                .toList());
  }

  /** Returns the prerequisites of {@code edge} that do not depend on its dyndep file. */
  List<String> listStaticPrerequisites(BuildEdge edge) {
    return Stream.concat(
            graph.getEdges().get(edge.index()).listPrerequisites().stream(),
            listDepfileInputs(edge).stream())
        .toList();
  }

  private List<String> listDepfileInputs(BuildEdge edge) {
    return rebuild ? List.of() : getRecord(edge).getGeneratedInputsList();
  }

  /** A dyndep file that is about to change could form a cycle, so the coordinator reads it. */
  private List<String> discoverInputs(BuildEdge edge) {
    return hasCurrentDyndep(edge)
        ? Stream.concat(listDepfileInputs(edge).stream(), dyndepFiles.listProducers(edge).stream())
            .toList()
        : listDepfileInputs(edge);
  }

  /**
   * Returns the further edges that a dyndep file may name once it has been written: those that it
   * names now, and those that can get outputs from a dyndep file of this build.
   */
  private List<String> listPossibleProducers() {
    List<BuildEdge> waitingEdges =
        edges.stream()
            .filter(edge -> edge.dyndep().filter(file -> !isUpToDate(file)).isPresent())
            .toList();
    if (waitingEdges.isEmpty()) {
      return List.of();
    }
    return Stream.concat(
            waitingEdges.stream().flatMap(edge -> dyndepFiles.listProducers(edge).stream()),
            graph.getEdges().stream()
                .filter(edge -> edge.dyndep().filter(this::isNeeded).isPresent())
                .map(BuildEdge::getName))
        .filter(producer -> !isNeeded(producer))
        .toList();
  }

  private void addEdge(BuildEdge edge) {
    boolean hasValidAncestors = areUpToDate(edge.inputs()) && areUpToDate(edge.orderOnlyInputs());
    boolean hasCommand = hasCommand(edge);
    Verdict verdict =
        hasCommand
            ? judgeResult(edge, hasValidAncestors)
            : offerResult(ObservationSet.getDefaultInstance(), hasValidAncestors);
    edges.add(edge);
    verdictsByEdge[edge.index()] = verdict;
    if (hasCommand) {
      (verdict instanceof Verdict.Valid ? currentEdges : outdatedEdges).add(edge);
    }
    if (edge.isPhony()) {
      checkSourcesExist(edge, edge.inputs());
    } else if (verdict instanceof Verdict.Dirty) {
      checkSourcesExist(edge, graph.getEdges().get(edge.index()).listPrerequisites());
    } else if (verdict instanceof Verdict.Unconfirmed) {
      checkSourcesExist(edge, edge.inputs());
    }
    if (hasValidAncestors && edge.dyndep().isPresent()) {
      checkSourcesExist(edge, dyndepFiles.listOrdinaryInputs(edge));
    }
    alwaysDirtyPaths.addAll(listAlwaysDirtyOutputs(edge));
  }

  private Verdict judgeResult(BuildEdge edge, boolean hasValidAncestors) {
    if (rebuild) {
      return new Verdict.Dirty("the build was submitted with --rebuild");
    }
    CheckedRecord checked = recordsByEdge.get(edge.index());
    if (checked.objection().isPresent()) {
      return new Verdict.Dirty(checked.objection().get());
    }
    if (hasCurrentDyndep(edge) && !dyndepFiles.hasStatement(edge)) {
      return new Verdict.Dirty("its dyndep file is missing, is malformed or does not mention it");
    }
    for (String input : edge.inputs()) {
      if (alwaysDirtyPaths.contains(input)) {
        return new Verdict.Dirty("its input " + input + " is always out of date");
      }
    }
    Map<Observation, Observation> substitutes = findSubstitutes(edge);
    for (Difference difference : checked.differences()) {
      Observation substitute = substitutes.get(difference.recorded());
      if (substitute != null && check.isCurrent(substitute)) {
        continue;
      }
      // An ancestor may restore a file of the build, but not a host file.
      if (hasValidAncestors || isHostPath.test(difference.recorded().getPath())) {
        return new Verdict.Dirty(difference.describe());
      }
    }
    return offerResult(checked.record().getObservations(), hasValidAncestors);
  }

  private static CheckedRecord checkRecord(
      BuildEdge edge, BuildHistory history, HistoryCheck check, RecipeHashes recipes) {
    Optional<EdgeRecord> found = history.findRecord(edge.getName());
    EdgeRecord record = found.orElse(EdgeRecord.getDefaultInstance());
    String objection;
    if (found.isEmpty()) {
      objection = "this is its first build in the build directory";
    } else if (!record.hasObservations() || !record.getExecutionReason().isEmpty()) {
      objection = record.getExecutionReason();
    } else if (!record.getRecipeHash().equals(recipes.getHash(edge))) {
      objection = "its command, declared files, environment or labels have changed";
    } else {
      return new CheckedRecord(record, Optional.empty(), check.listDifferences(record));
    }
    return new CheckedRecord(record, Optional.of(objection), List.of());
  }

  private EdgeRecord getRecord(BuildEdge edge) {
    return recordsByEdge.get(edge.index()).record();
  }

  private static Verdict offerResult(ObservationSet observations, boolean hasValidAncestors) {
    return hasValidAncestors
        ? new Verdict.Valid(observations)
        : new Verdict.Unconfirmed(observations);
  }

  private List<String> listAlwaysDirtyOutputs(BuildEdge edge) {
    if (isLocal.test(edge)) {
      return edge.hasRestat()
          ? List.of()
          : edge.outputs().stream().filter(this::isMissing).toList();
    }
    if (!edge.isPhony()) {
      List<String> missing = getRecord(edge).getMissingOutputsList();
      return missing.isEmpty() || edge.hasRestat() ? List.of() : missing;
    }
    if (edge.listPrerequisites().isEmpty()) {
      return edge.outputs().stream().filter(this::isMissing).toList();
    }
    return edge.inputs().stream().anyMatch(alwaysDirtyPaths::contains) ? edge.outputs() : List.of();
  }

  private void checkSourcesExist(BuildEdge edge, List<String> paths) {
    for (String path : paths) {
      if (graph.findProducer(path).isEmpty() && !graph.isDirectoryInput(path) && isMissing(path)) {

        throw edge.statement()
            .getLocation()
            .createError(
                "\"%s\", an input of \"%s\", does not exist and no edge produces it"
                    .formatted(path, edge.getName()));
      }
    }
  }

  private boolean isMissing(String path) {
    return !existenceByPath.computeIfAbsent(
        path, _ -> Files.exists(graph.getBuildDirectory().resolve(path)));
  }

  boolean isValid(BuildEdge edge) {
    return getVerdict(edge) instanceof Verdict.Valid;
  }

  private boolean hasCurrentDyndep(BuildEdge edge) {
    return edge.dyndep().isPresent() && isUpToDate(edge.dyndep().get());
  }

  private boolean areUpToDate(List<String> paths) {
    for (String path : paths) {
      if (!isUpToDate(path)) {
        return false;
      }
    }
    return true;
  }

  private boolean isUpToDate(String path) {
    Optional<BuildEdge> producer = graph.findProducer(path);
    return producer.isEmpty() || isValid(producer.get());
  }

  /** Returns whether {@code path} is a source or its producer is among the edges. */
  private boolean isNeeded(String path) {
    return graph.findProducer(path).map(edge -> verdictsByEdge[edge.index()] != null).orElse(true);
  }
}
