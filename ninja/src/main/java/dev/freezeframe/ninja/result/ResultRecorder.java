package dev.freezeframe.ninja.result;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.freezeframe.action.ChangedView;
import dev.freezeframe.action.DigestCache;
import dev.freezeframe.action.FileView;
import dev.freezeframe.action.LocalFileView;
import dev.freezeframe.action.Observations;
import dev.freezeframe.action.PathResolver;
import dev.freezeframe.action.SourceReplacements;
import dev.freezeframe.action.TreeView;
import dev.freezeframe.files.Digests;
import dev.freezeframe.files.FileMetadata;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.files.ScannedBlobs;
import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.plan.DyndepFiles;
import dev.freezeframe.ninja.plan.RecipeHashes;
import dev.freezeframe.ninja.scan.BuildView;
import dev.freezeframe.ninja.state.AncestryHashes;
import dev.freezeframe.ninja.state.BuildHistory;
import dev.freezeframe.ninja.state.HistoryCheck;
import dev.freezeframe.ninja.state.PublishedVersions;
import dev.freezeframe.protocol.EdgeRecord;
import dev.freezeframe.protocol.EdgeResult;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.protocol.ObservationTable;
import dev.freezeframe.protocol.Substitute;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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
  private final DyndepFiles dyndepFiles;
  private final FinalFiles files;
  private final Set<String> revertedPaths;
  private final HistoryCheck check;
  private final Map<Observation, Boolean> changesByObservation = new ConcurrentHashMap<>();
  private final Map<String, List<Observation>> declaredObservations = new ConcurrentHashMap<>();
  private final Map<String, List<String>> rewrittenPathsByEdge = new ConcurrentHashMap<>();

  /**
   * @param revertedPaths the edited files that stay in place of the version that their writers have
   *     written once more
   */
  public ResultRecorder(
      BuildGraph graph,
      DyndepFiles dyndepFiles,
      BuildHistory history,
      FinalFiles files,
      Set<String> revertedPaths) {
    this.dyndepFiles = dyndepFiles;
    this.revertedPaths = revertedPaths;
    this.graph = graph;
    this.history = history;
    this.files = files;
    this.check = new HistoryCheck(history, files.getView().roots());
  }

  /** Returns the records that are new or have changed, by edge name. */
  public Map<String, BuildHistory.NewRecord> createRecords(List<StagedResult> results)
      throws IOException {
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
                        : Optional.of(recordExecution(edge, staged, List.of())))
                    .ifPresent(record -> records.put(name, record));
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
    addPatchedSources(records, results);
    invalidateReplacedSources(records, results);
    addAncestryHashes(records);
    return records;
  }

  private Optional<EdgeRecord> findRecord(
      Map<String, BuildHistory.NewRecord> records, String name) {
    return Optional.ofNullable(records.get(name))
        .map(BuildHistory.NewRecord::record)
        .or(() -> history.findRecord(name));
  }

  /** A file that an ancestor has created stays editable after a patch. */
  private void addPatchedSources(
      Map<String, BuildHistory.NewRecord> records, List<StagedResult> results) throws IOException {
    SourceCreators creators = new SourceCreators(graph, name -> findRecord(records, name));
    for (StagedResult staged : results) {
      String name = staged.result().getTaskName();
      List<String> rewrittenPaths = rewrittenPathsByEdge.getOrDefault(name, List.of());
      if (rewrittenPaths.isEmpty()) {
        continue;
      }
      // A creator that has found its files in place no longer lists them.
      Set<String> earlierPaths =
          new HashSet<>(
              history
                  .findRecord(name)
                  .orElse(EdgeRecord.getDefaultInstance())
                  .getPatchedSourcesList());
      if (rewrittenPaths.stream()
          .anyMatch(path -> Path.of(path).startsWith(graph.getBuildDirectory()))) {
        for (String ancestor : creators.listAncestors(name)) {
          listOutputObservations(records, ancestor).stream()
              .map(Observation::getPath)
              .filter(path -> Path.of(path).startsWith(graph.getBuildDirectory()))
              .forEach(earlierPaths::add);
        }
      }
      List<String> patchedPaths =
          rewrittenPaths.stream()
              .filter(
                  path ->
                      earlierPaths.contains(path)
                          || !creators.listCreatingAncestors(name, path).isEmpty())
              .toList();
      if (!patchedPaths.isEmpty()) {
        records.put(
            name, recordExecution(graph.findProducer(name).orElseThrow(), staged, patchedPaths));
      }
    }
  }

  private List<Observation> listOutputObservations(
      Map<String, BuildHistory.NewRecord> records, String name) {
    BuildHistory.NewRecord added = records.get(name);
    List<Observation> observations =
        added != null
            ? added.observations()
            : history
                .findRecord(name)
                .filter(EdgeRecord::hasObservations)
                .map(history::listObservations)
                .orElse(List.of());
    int count = findRecord(records, name).map(EdgeRecord::getOutputObservationCount).orElse(0);
    return observations.stream().limit(count).toList();
  }

  /**
   * An edge does not observe its {@link SourceTreeOutputs}. If an ancestor has replaced one, and
   * the edge has not succeeded in this run, it must execute in a later one.
   */
  private void invalidateReplacedSources(
      Map<String, BuildHistory.NewRecord> records, List<StagedResult> results) throws IOException {
    Set<String> succeeded =
        results.stream()
            .map(StagedResult::result)
            .filter(result -> !result.getSkipped() && !result.getFailed())
            .map(EdgeResult::getTaskName)
            .collect(Collectors.toSet());
    SourceCreators creators =
        new SourceCreators(
            graph,
            name -> succeeded.contains(name) ? Optional.empty() : findRecord(records, name),
            EdgeRecord::getSourceTreeOutputsList);
    NavigableSet<String> paths = new TreeSet<>(creators.getPaths());
    if (paths.isEmpty()) {
      return;
    }
    Map<String, Set<String>> replacedPathsByEdge = new HashMap<>();
    for (StagedResult staged : results) {
      for (FileEntry output : files.listOutputs(staged)) {
        for (String path :
            SourceReplacements.listReplacedPaths(paths, output, files.getSubmittedView().roots())) {
          creators.listCreators(path).stream()
              .filter(name -> creators.isAncestor(staged.result().getTaskName(), name))
              .forEach(
                  name ->
                      replacedPathsByEdge.computeIfAbsent(name, _ -> new TreeSet<>()).add(path));
        }
      }
    }
    replacedPathsByEdge.forEach(
        (name, replaced) -> {
          EdgeRecord record = findRecord(records, name).orElseThrow();
          // A record keeps the observations of its last stored execution.
          EdgeRecord.Builder changed =
              (record.hasObservations() ? record : history.findRecord(name).orElse(record))
                  .toBuilder();
          // These files no longer have its patch, so it may apply that again.
          Set<String> unpatched = new HashSet<>(record.getPatchedSourcesList());
          unpatched.retainAll(replaced);
          changed
              .setExecutionReason(
                  SourceReplacements.describeReplacement(replaced.iterator().next()))
              .clearPatchedSources()
              .addAllPatchedSources(omitPaths(record.getPatchedSourcesList(), unpatched))
              .clearSourceTreeOutputs()
              .addAllSourceTreeOutputs(omitPaths(record.getSourceTreeOutputsList(), unpatched));
          records.put(name, new BuildHistory.NewRecord(changed.build(), List.of()));
        });
  }

  /**
   * Returns the recorded edges that the manifest lacks, and of whose {@link SourceTreeOutputs} the
   * run or the user has replaced one. They must execute if they return.
   */
  public Set<String> listReplacedAbsentEdges(List<StagedResult> results, Path stateDirectory)
      throws IOException {
    Map<String, List<String>> namesByPath = new HashMap<>();
    for (String name : history.listAbsentEdges(graph)) {
      for (String path : history.findRecord(name).orElseThrow().getSourceTreeOutputsList()) {
        namesByPath.computeIfAbsent(path, _ -> new ArrayList<>()).add(name);
      }
    }
    Set<String> names = new HashSet<>();
    NavigableSet<String> paths = new TreeSet<>(namesByPath.keySet());
    if (paths.isEmpty()) {
      return names;
    }
    FileView submitted = files.getSubmittedView().roots();
    List<FileEntry> changes = new ArrayList<>();
    results.forEach(staged -> changes.addAll(files.listOutputs(staged)));
    // A published version counts as a replacement exactly if the submitted one differs from it.
    for (FileEntry published : PublishedVersions.listWrittenFiles(stateDirectory)) {
      changes.add(published.toBuilder().clearCreated().build());
    }
    for (String path : paths) {
      if (submitted.findEntry(path).isEmpty()) {
        names.addAll(namesByPath.getOrDefault(path, List.of()));
      }
    }
    for (FileEntry change : changes) {
      SourceReplacements.listReplacedPaths(paths, change, submitted)
          .forEach(path -> names.addAll(namesByPath.getOrDefault(path, List.of())));
    }
    return names;
  }

  private static List<String> omitPaths(List<String> paths, Set<String> omitted) {
    return paths.stream().filter(path -> !omitted.contains(path)).toList();
  }

  private void addAncestryHashes(Map<String, BuildHistory.NewRecord> records) throws IOException {
    List<String> names =
        records.entrySet().stream()
            .filter(entry -> entry.getValue().record().getSubstitutesCount() > 0)
            .map(Map.Entry::getKey)
            .toList();
    if (names.isEmpty() || !isGraphOfRun()) {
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

  /** The manifest of a detached or interrupted run can have changed since its submission. */
  private boolean isGraphOfRun() throws IOException {
    FileView submitted = files.getSubmittedView();
    FileView current = new LocalFileView(new DigestCache());
    for (Path file : graph.getManifestFiles()) {
      for (String step : PathResolver.tracePath(current, file)) {
        Observation entry = Observations.observePath(current, step, Observation.Kind.ENTRY);
        if (Observations.findDifference(List.of(entry), submitted).isPresent()) {
          return false;
        }
      }
    }
    return true;
  }

  private BuildHistory.NewRecord recordExecution(
      BuildEdge edge, StagedResult staged, List<String> patchedPaths) throws IOException {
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
    if (result.getFailed() && hasMissingOutput(edge)) {
      DeclaredChanges.markFailed(record, graph, edge, files.getSubmittedView());
    } else if (result.getFailed()) {
      // If an output is missing later, the user has deleted it.
      record.clearFailed().clearOutputTimeNs();
    } else {
      record
          .clearFailed()
          .clearOutputTimeNs()
          .setRecipeHash(result.getEdge().getRecipeHash())
          .setCommandHash(RecipeHashes.computeCommandHash(edge))
          .setElapsedMs(result.getElapsedMs())
          .setRecordedTimeNs(FileMetadata.getCurrentTimeNanos())
          .clearGeneratedInputs()
          .addAllGeneratedInputs(
              staged.depfileInputs().stream()
                  .filter(input -> graph.findProducer(input).isPresent())
                  .toList());
    }
    Optional<String> reason = staged.findIrregularity();
    if (reason.isPresent() || staged.observations().isEmpty()) {
      record.setExecutionReason(reason.orElse("the reads of its last execution are unknown"));
      return new BuildHistory.NewRecord(record.build(), List.of());
    }
    selectReads(staged.observations().orElseThrow(), outputs, ownFiles, selection);
    BuildEdge completeEdge = dyndepFiles.completeEdge(edge);
    SourceTreeOutputs sourceOutputs =
        new SourceTreeOutputs(
            completeEdge,
            () -> traceInputs(completeEdge, staged.depfileInputs()),
            graph.getBuildDirectory(),
            files.getSubmittedView().roots(),
            outputs,
            staged.observations().orElseThrow(),
            Stream.of(
                    SourceTreeOutputs.listCreatedPaths(record),
                    patchedPaths,
                    listEditedDirectories(outputs))
                .flatMap(Collection::stream)
                .toList());
    rewrittenPathsByEdge.put(edge.getName(), sourceOutputs.listRewrittenPaths());
    record.clearSourceTreeOutputs().addAllSourceTreeOutputs(sourceOutputs.listPaths());
    record.clearPatchedSources().addAllPatchedSources(patchedPaths);
    Set<String> editablePaths = Set.copyOf(sourceOutputs.listPaths());
    record.clearRewrittenSources();
    sourceOutputs.listRewrittenPaths().stream()
        .filter(editablePaths::contains)
        .forEach(record::addRewrittenSources);
    observeRevertedPaths(outputs, selection);
    selection.outputs().removeIf(sourceOutputs::isEditable);
    selection.reads().removeIf(sourceOutputs::isEditable);
    selection.substitutes().keySet().removeIf(sourceOutputs::isEditable);
    if (record.getPatchedSourcesCount() + record.getRewrittenSourcesCount() > 0) {
      // "git apply" reads the state of the repository, and must not be repeated after a commit.
      Predicate<Observation> isGitState =
          read -> read.getPath().contains("/.git/") && !sourceOutputs.isDeclaredInput(read);
      selection.reads().removeIf(isGitState);
      selection
          .substitutes()
          .keySet()
          .removeIf(read -> isGitState.test(read) && !selection.outputs().contains(read));
    }
    selectDeclaredPaths(edge, ownFiles, selection);
    return finishRecord(edge, record, selection);
  }

  /** Observations have real paths, whereas a manifest may name a file through symbolic links. */
  private Set<String> traceInputs(BuildEdge edge, List<String> depfileInputs) throws IOException {
    Set<String> paths = new HashSet<>();
    for (String input : Stream.concat(edge.inputs().stream(), depfileInputs.stream()).toList()) {
      paths.add(graph.getBuildDirectory().resolve(input).normalize().toString());
      observeDeclaredPath(input).forEach(step -> paths.add(step.getPath()));
    }
    return paths;
  }

  /**
   * An execution for the edited version has nothing to write, so none is needed until it changes.
   */
  private void observeRevertedPaths(List<FileEntry> outputs, Selection selection)
      throws IOException {
    for (FileEntry output : outputs) {
      if (revertedPaths.contains(output.getPath())) {
        Predicate<Observation> isReverted = found -> found.getPath().equals(output.getPath());
        selection.outputs().removeIf(isReverted);
        selection.reads().removeIf(isReverted);
        selection.substitutes().keySet().removeIf(isReverted);
        selection
            .outputs()
            .add(
                Observations.observePath(
                    files.getSubmittedView(), output.getPath(), Observation.Kind.ENTRY));
      }
    }
  }

  private List<String> listEditedDirectories(List<FileEntry> outputs) {
    return outputs.stream()
        .filter(output -> output.hasDirectory() && output.getCreated())
        .map(FileEntry::getPath)
        .filter(
            directory ->
                revertedPaths.stream().anyMatch(path -> FileTrees.isWithin(path, directory)))
        .toList();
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
        if (revertedPaths.contains(step.getPath())) {
          continue;
        }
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
  private Optional<BuildHistory.NewRecord> refreshRecord(BuildEdge edge, EdgeResult result)
      throws IOException {
    Optional<EdgeRecord> record =
        history
            .findRecord(edge.getName())
            .filter(EdgeRecord::hasObservations)
            .filter(found -> found.getObservations().equals(result.getObservations()));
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

  private boolean hasMissingOutput(BuildEdge edge) throws IOException {
    for (String output : edge.outputs()) {
      if (isMissing(output)) {
        return true;
      }
    }
    return false;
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
