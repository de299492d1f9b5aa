package dev.freezeframe.ninja.result;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.freezeframe.action.ChangedView;
import dev.freezeframe.action.FileView;
import dev.freezeframe.action.Observations;
import dev.freezeframe.action.PathResolver;
import dev.freezeframe.action.TreeView;
import dev.freezeframe.files.Digests;
import dev.freezeframe.files.ScannedBlobs;
import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.scan.BuildView;
import dev.freezeframe.ninja.state.AncestryHashes;
import dev.freezeframe.ninja.state.BuildHistory;
import dev.freezeframe.ninja.state.HistoryCheck;
import dev.freezeframe.protocol.EdgeRecord;
import dev.freezeframe.protocol.EdgeResult;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.protocol.ObservationSet;
import dev.freezeframe.protocol.ObservationTable;
import dev.freezeframe.protocol.Substitute;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * Turns the results of a run into the records that the next build checks. Thread-safe.
 *
 * <p>A record has the answers that its task got, and for the task's own outputs those that it left.
 * The next build sees the final files, in which tasks that are not its ancestors may have changed
 * those answers. The final answer becomes a {@link Substitute} if a clean build could give the task
 * the recorded one: for its own outputs, an absent path, a listing, or a version that another task
 * wrote in this run. Any other has none, so a task that read an outdated file executes again.
 */
public final class ResultRecorder {
  private static final FileView NO_FILES = new TreeView(List.of(), new ScannedBlobs());

  /** The observations of one record, and the substitutes by recorded observation. */
  private record Selection(
      Set<Observation> outputs, List<Observation> reads, Map<Observation, Substitute> substitutes) {
    Selection() {
      this(new LinkedHashSet<>(), new ArrayList<>(), new LinkedHashMap<>());
    }
  }

  private final BuildGraph graph;
  private final BuildHistory history;
  private final RunPublication publication;
  private final FinalFiles files;
  private final List<BuildEdge> omittedEdges;

  private final HistoryCheck check;
  private final Map<Observation, Boolean> changesByObservation = new ConcurrentHashMap<>();
  private final Map<String, List<Observation>> declaredObservations = new ConcurrentHashMap<>();

  public ResultRecorder(RunPublication publication, FinalFiles files, RunBaseline baseline) {
    this.publication = publication;
    this.omittedEdges = baseline.omittedEdges();
    this.graph = publication.getContext().graph();
    this.history = publication.getContext().history();
    this.files = files;
    this.check = files.checkHistory(history, baseline);
  }

  /** Returns the records that are new or have changed, by edge name. */
  public Map<String, BuildHistory.NewRecord> createRecords() {
    Map<String, BuildHistory.NewRecord> records = new ConcurrentHashMap<>();
    publication.getResults().parallelStream()
        .filter(staged -> graph.isGenerated(staged.result().getTaskName()))
        .forEach(
            staged -> {
              String name = staged.result().getTaskName();
              BuildEdge edge = graph.findProducer(name).orElseThrow();
              try {
                (staged.result().getSkipped()
                        ? refreshRecord(edge, staged.result().getObservations()::equals)
                        : Optional.of(recordExecution(edge, staged)))
                    .ifPresent(record -> records.put(name, record));
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
    omittedEdges.parallelStream()
        .forEach(
            edge -> {
              try {
                refreshRecord(edge, _ -> true)
                    .ifPresent(record -> records.put(edge.getName(), record));
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
    addAncestryHashes(records);
    return records;
  }

  private Optional<EdgeRecord> findRecord(
      Map<String, BuildHistory.NewRecord> records, String name) {
    return Optional.ofNullable(records.get(name))
        .map(BuildHistory.NewRecord::record)
        .or(() -> history.findRecord(name));
  }

  private void addAncestryHashes(Map<String, BuildHistory.NewRecord> records) {
    List<String> names =
        records.entrySet().stream()
            .filter(entry -> entry.getValue().record().getSubstitutesCount() > 0)
            .map(Map.Entry::getKey)
            .toList();
    if (names.isEmpty() || !publication.getContext().isGraphOfRun()) {
      return;
    }
    AncestryHashes hashes = new AncestryHashes(graph, name -> findRecord(records, name));
    for (String name : names) {
      BuildHistory.NewRecord added = requireNonNull(records.get(name));
      ByteString hash = hashes.getHash(graph.findProducer(name).orElseThrow());
      records.put(
          name,
          new BuildHistory.NewRecord(
              added.record().toBuilder().setAncestryHash(hash).build(), added.observations()));
    }
  }

  private BuildHistory.NewRecord recordExecution(BuildEdge edge, StagedResult staged)
      throws IOException {
    EdgeResult result = staged.result();
    List<FileEntry> outputs = files.listOutputs(staged);
    ChangedView ownFiles = new ChangedView(NO_FILES);
    outputs.forEach(ownFiles::applyChange);
    Selection selection = new Selection();
    for (FileEntry output : outputs) {
      addOwnAnswer(ownFiles, output.getPath(), Observation.Kind.ENTRY, selection);
    }
    EdgeRecord.Builder record =
        history.findRecord(edge.getName()).orElse(EdgeRecord.getDefaultInstance()).toBuilder()
            .clearExecutionReason()
            .clearSubstitutes()
            .setOutputsHash(hashObservations(selection.outputs()));
    if (!result.getFailed()) {
      record
          .setRecipeHash(result.getEdge().getRecipeHash())
          .setElapsedMs(result.getElapsedMs())
          .clearGeneratedInputs()
          .addAllGeneratedInputs(
              staged.depfileInputs().stream()
                  .filter(input -> graph.findProducer(input).isPresent())
                  .toList());
    }
    if (!staged.isDebugResult()) {
      record.clearOwnFiles().addAllOwnFiles(publication.getStatefulEdges().listOwnFiles(edge));
    }
    Optional<String> reason = staged.findIrregularity();
    if (reason.isPresent() || staged.observations().isEmpty()) {
      record.setExecutionReason(reason.orElse("the reads of its last execution are unknown"));
      return new BuildHistory.NewRecord(record.build(), List.of());
    }
    selectReads(staged.observations().orElseThrow(), outputs, ownFiles, selection);
    selectDeclaredPaths(edge, ownFiles, selection);
    return finishRecord(edge, record, selection);
  }

  private void selectReads(
      List<Observation> reads, List<FileEntry> outputs, FileView ownFiles, Selection selection)
      throws IOException {
    Set<String> replacedPaths = new HashSet<>();
    outputs.stream()
        .filter(output -> !output.hasDirectory())
        .forEach(output -> replacedPaths.add(output.getPath()));
    for (Observation read : reads) {
      String path = read.getPath();
      if (!hasChangedInRun(read)) {
        selection.reads().add(read);
      } else if (isWithinAny(path, replacedPaths)) {
        addOwnAnswer(ownFiles, path, read.getKind(), selection);
      } else if (read.getType() == Observation.Type.ABSENT
          && ownFiles.findEntry(path).isPresent()) {
        // The task has created the directory, so all of its entries were the task's own.
        addOwnAnswer(ownFiles, path, read.getKind(), selection);
        addOwnAnswer(ownFiles, path, Observation.Kind.LISTING, selection);
      } else {
        addChangedRead(read, selection);
      }
    }
  }

  private void selectDeclaredPaths(BuildEdge edge, FileView ownFiles, Selection selection)
      throws IOException {
    for (String output : edge.outputs()) {
      List<Observation> steps = observeDeclaredPath(output);
      for (Observation step : steps) {

        if (!step.equals(steps.getLast())
            || Observations.findDifference(List.of(step), files.getSubmittedView().roots())
                .isEmpty()) {
          selection.reads().add(step);
        } else if (ownFiles.findEntry(step.getPath()).isPresent()) {
          addOwnAnswer(ownFiles, step.getPath(), Observation.Kind.ENTRY, selection);
        } else {
          // Another task has written it, and it is not known which version this one left.
          addOutput(createQuestion(step.getPath(), Observation.Kind.ENTRY), selection);
        }
      }
    }
    for (String input : listPhonyInputs(edge)) {
      selection.reads().addAll(observeDeclaredPath(input));
    }
    // It can add an ancestor, and unlike a generated one is no part of the ancestry hash.
    Optional<String> dyndepSource = edge.dyndep().filter(path -> !graph.isGenerated(path));
    if (dyndepSource.isPresent()) {
      selection.reads().addAll(observeDeclaredPath(dyndepSource.get()));
    }
  }

  /** The outputs of other tasks can change the answers of a result that has been reused. */
  private Optional<BuildHistory.NewRecord> refreshRecord(
      BuildEdge edge, Predicate<ObservationSet> wasReused) throws IOException {
    Optional<EdgeRecord> record =
        history
            .findRecord(edge.getName())
            .filter(EdgeRecord::hasObservations)
            .filter(found -> wasReused.test(found.getObservations()));
    if (record.isEmpty()
        || (record.get().getSubstitutesCount() == 0
            && check.listDifferences(record.get()).isEmpty())) {
      return Optional.empty();
    }
    Set<Observation> substituted = new HashSet<>();
    record.get().getSubstitutesList().forEach(earlier -> substituted.add(earlier.getRecorded()));
    Selection selection = new Selection();
    int position = 0;
    for (Observation observation : history.listObservations(record.get())) {
      if (position++ < record.get().getOutputObservationCount()) {
        addOutput(observation, selection);
      } else if (!hasChangedInRun(observation)) {
        selection.reads().add(observation);
      } else {
        addChangedRead(observation, selection);
        if (substituted.contains(observation)) {
          addSubstitute(observation, selection);
        }
      }
    }
    return Optional.of(finishRecord(edge, record.get().toBuilder(), selection));
  }

  /** No task changes a host file for the next build. */
  private boolean hasChangedInRun(Observation observation) throws IOException {
    Boolean hasChanged = changesByObservation.get(observation);
    if (hasChanged == null) {
      hasChanged =
          Observations.findDifference(List.of(observation), files.getView().roots()).isPresent();
      changesByObservation.put(observation, hasChanged);
    }
    return hasChanged;
  }

  private void addOwnAnswer(
      FileView ownFiles, String path, Observation.Kind kind, Selection selection)
      throws IOException {
    Observation answer = Observations.observePath(ownFiles, path, kind);
    // Otherwise the path is below a link, which is an output too.
    if (answer.getType() != Observation.Type.UNKNOWN) {
      addOutput(answer, selection);
    }
  }

  private void addOutput(Observation output, Selection selection) throws IOException {
    selection.outputs().add(output);
    if (hasChangedInRun(output)) {
      addSubstitute(output, selection);
    }
  }

  private void addChangedRead(Observation read, Selection selection) throws IOException {
    selection.reads().add(read);
    boolean wasAbsent = read.getType() == Observation.Type.ABSENT;
    boolean isListing =
        read.getKind() == Observation.Kind.LISTING && read.getType() == Observation.Type.DIRECTORY;
    if (wasAbsent || isListing || files.isWrittenVersion(read)) {
      addSubstitute(read, selection);
    }
  }

  private void addSubstitute(Observation recorded, Selection selection) throws IOException {
    // A compiler that finds an include directory absent looks for no header in it.
    Observation question =
        recorded.getType() == Observation.Type.ABSENT
            ? createQuestion(recorded.getPath(), Observation.Kind.LISTING)
            : recorded;
    Optional<Observation> current = files.getView().repeatObservation(question);
    if (current.isPresent() && !files.isIrregular(recorded.getPath())) {
      selection
          .substitutes()
          .put(
              recorded,
              Substitute.newBuilder().setRecorded(recorded).setCurrent(current.get()).build());
    }
  }

  private BuildHistory.NewRecord finishRecord(
      BuildEdge edge, EdgeRecord.Builder record, Selection selection) throws IOException {
    record.clearMissingOutputs();
    for (String output : edge.outputs()) {
      if (isMissing(output)) {
        record.addMissingOutputs(output).setExecutionReason("its output " + output + " is missing");
      }
    }
    List<Observation> observations = new ArrayList<>(selection.outputs());
    selection.reads().removeAll(selection.outputs());
    observations.addAll(selection.reads());
    record
        .clearObservations()
        .clearAncestryHash()
        .clearSubstitutes()
        .addAllSubstitutes(selection.substitutes().values())
        .setOutputObservationCount(selection.outputs().size());
    return new BuildHistory.NewRecord(record.build(), observations);
  }

  private boolean isMissing(String declaredPath) throws IOException {
    return observeDeclaredPath(declaredPath).stream()
        .anyMatch(observation -> observation.getType() == Observation.Type.ABSENT);
  }

  private static ByteString hashObservations(Set<Observation> observations) {
    return Digests.computeDigest(
            ObservationTable.newBuilder().addAllObservations(observations).build().toByteString())
        .getSha256();
  }

  /** Returns the inputs that a worker does not know because of a phony edge. */
  private Set<String> listPhonyInputs(BuildEdge edge) {
    Set<String> paths = new LinkedHashSet<>();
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

  static boolean isWithinAny(String path, Set<String> ancestors) {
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
