package dev.freezeframe.ninja.result;

import static dev.freezeframe.action.SourceReplacements.hasSameContent;
import static dev.freezeframe.ninja.result.PatchDetector.listPatchedPaths;

import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.plan.TouchedInputs;
import dev.freezeframe.ninja.result.PatchDetector.Execution;
import dev.freezeframe.ninja.state.BuildHistory;
import dev.freezeframe.ninja.state.PatchRecords;
import dev.freezeframe.ninja.state.PublishedVersions;
import dev.freezeframe.protocol.EdgeRecord;
import dev.freezeframe.protocol.FileChange;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.protocol.PatchRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Finds the edges that {@code ninja} would not have run, and that have patched their own earlier
 * results or have failed on them. If the files are unedited, the run is discarded and the earlier
 * executions are reverted, so that the next run equals a clean build. Not thread-safe.
 */
final class PatchGuard {
  private final BuildGraph graph;
  private final BuildHistory history;
  private final SourceGuard sourceGuard;
  private final PatchDetector detector;
  private final PatchRecords records;
  private final PublishedVersions published;
  private final SubmittedFiles submitted;
  private final List<Execution> executions;

  /** By path and edge name. */
  private final Map<String, Map<String, FileChange>> recordedChanges = new HashMap<>();

  private final Set<String> revertedEdges = new TreeSet<>();

  /**
   * The created directories that a reversion cannot remove. They keep all of their files, since an
   * edge that finds such a directory may not extract or clone it again.
   */
  private final Set<String> keptDirectories = new TreeSet<>();

  private final Map<String, Boolean> unpatchedByPath = new HashMap<>();
  private final Set<String> repeatedPaths = new TreeSet<>();
  private final Map<String, SourceGuard.Objection> objections = new HashMap<>();

  PatchGuard(
      SourceGuard sourceGuard,
      PatchRecords records,
      PublishedVersions published,
      SubmittedFiles submitted,
      List<StagedResult> results,
      Set<String> overriddenPaths)
      throws IOException {
    this.graph = sourceGuard.getGraph();
    this.history = sourceGuard.getHistory();
    this.sourceGuard = sourceGuard;
    this.detector =
        new PatchDetector(
            graph, sourceGuard.getDyndepFiles(), history, submitted.view(), records, published);
    this.records = records;
    this.published = published;
    this.submitted = submitted;
    this.executions = detector.listExecutions(results, overriddenPaths);
    records
        .getRecords()
        .forEach(
            (edge, record) -> {
              for (FileChange change : record.getChangesList()) {
                recordedChanges
                    .computeIfAbsent(change.getResult().getPath(), _ -> new TreeMap<>())
                    .put(edge, change);
              }
            });
    for (Execution execution : executions) {
      checkExecution(execution);
    }
    for (String edge : revertedEdges) {
      for (FileChange change : records.getRecord(edge).getChangesList()) {
        String path = change.getResult().getPath();
        if (change.getResult().hasDirectory()
            && change.getOriginal().getDeleted()
            && hasUserFile(path)) {
          keptDirectories.add(path);
        }
      }
    }
  }

  /** Returns the edges whose last patches {@link #listReversions} reverts. */
  Set<String> getRevertedEdges() {
    return revertedEdges;
  }

  /** Returns the files because of which the run is discarded. */
  Set<String> getRepeatedPaths() {
    return repeatedPaths;
  }

  /** Returns why the submitted version of {@code path}, which cannot be reverted, must stay. */
  Optional<SourceGuard.Objection> findObjection(String path) {
    return Optional.ofNullable(objections.get(path));
  }

  /** Returns whether all patches of {@code path} are known to be applied for the first time. */
  boolean isUnpatched(String path) {
    return unpatchedByPath.getOrDefault(path, false);
  }

  /** Returns the versions that the reverted edges have found. It omits the edited paths. */
  List<LocalChange> listReversions() throws IOException {
    List<LocalChange> reversions = new ArrayList<>();
    for (Map.Entry<String, Map<String, FileChange>> entry :
        new TreeMap<>(recordedChanges).entrySet()) {
      if (entry.getValue().keySet().stream().noneMatch(revertedEdges::contains)) {
        continue;
      }
      List<FileChange> steps = List.copyOf(listRevertedChanges(entry.getKey()).values());
      if (!steps.isEmpty()) {
        FileEntry original = steps.getLast().getOriginal();
        reversions.add(
            new LocalChange(
                original,
                original.hasFile()
                    ? Optional.of(records.stageOriginal(original))
                    : Optional.empty(),
                -1));
      }
    }
    return reversions;
  }

  /** Call it before the paths that pass {@code isWritten} are written. */
  void saveRecords(Predicate<String> isWritten, Path downloadDirectory) throws IOException {
    Map<String, PatchRecord> newRecords = new HashMap<>(records.getRecords());
    newRecords.keySet().removeIf(edge -> !graph.isGenerated(edge));
    for (String edge : revertedEdges) {
      PatchRecord.Builder record = records.getRecord(edge).toBuilder();
      for (FileChange.Builder change : record.getChangesBuilderList()) {
        String path = change.getResult().getPath();
        if (isWritten.test(path) && listRevertedChanges(path).containsKey(edge)) {
          change.setIsReverted(true);
        }
      }
      newRecords.put(edge, record.build());
    }
    for (Execution execution : revertedEdges.isEmpty() ? executions : List.<Execution>of()) {
      PatchRecord record = execution.record();
      List<FileChange> written =
          record.getChangesList().stream()
              .filter(change -> isWritten.test(change.getResult().getPath()))
              .toList();
      List<FileChange> earlier = records.getRecord(execution.getEdge()).getChangesList();
      PatchRecord.Builder merged = record.toBuilder().clearChanges();
      if (written.stream().anyMatch(FileChange::getIsPatch)) {
        saveOriginals(written, downloadDirectory);
        Set<String> keptPaths = listPatchedPaths(record);
        keptPaths.removeIf(isWritten);
        merged.addAllChanges(written);
        earlier.stream()
            .filter(change -> keptPaths.contains(change.getResult().getPath()))
            .forEach(merged::addChanges);
      } else {
        merged.addAllChanges(updateResults(earlier, written));
      }
      newRecords.put(execution.getEdge(), merged.build());
    }
    newRecords.values().removeIf(PatchRecord.getDefaultInstance()::equals);
    records.saveRecords(newRecords);
  }

  /** A reversion also covers what later executions without a patch have written over a stamp. */
  private static List<FileChange> updateResults(List<FileChange> earlier, List<FileChange> later) {
    Map<String, FileChange> changes = new LinkedHashMap<>();
    earlier.forEach(change -> changes.put(change.getResult().getPath(), change));
    for (FileChange change : later) {
      String path = change.getResult().getPath();
      FileChange first = changes.get(path);
      if (first != null
          && !first.getIsPatch()
          && (change.getOriginal().getDeleted()
              || hasSameContent(first.getResult(), change.getOriginal()))) {
        changes.put(path, first.toBuilder().setResult(change.getResult()).build());
      }
    }
    return List.copyOf(changes.values());
  }

  private void saveOriginals(List<FileChange> changes, Path downloadDirectory) throws IOException {
    List<FileEntry> submittedFiles = new ArrayList<>();
    for (FileChange change : changes) {
      FileEntry original = change.getOriginal();
      if (records.hasContent(original)) {
        continue;
      }
      Optional<Path> stagedFile = detector.findStagedFile(original);
      if (stagedFile.isPresent()) {
        records.addContent(original, stagedFile.get());
      } else {
        submittedFiles.add(submitted.getVersion(original.getPath()));
      }
    }
    Map<String, Path> downloads = submitted.downloadFiles(submittedFiles, downloadDirectory);
    for (FileEntry file : submittedFiles) {
      Path download = downloads.get(file.getPath());
      if (download != null) {
        records.addContent(file, download);
      }
    }
  }

  private void checkExecution(Execution execution) throws IOException {
    String edge = execution.getEdge();
    boolean hasFailed = execution.staged().result().getFailed();
    Map<String, FileEntry> foundVersions =
        execution.record().getChangesList().stream()
            .filter(FileChange::getIsPatch)
            .map(FileChange::getOriginal)
            .collect(Collectors.toMap(FileEntry::getPath, version -> version));
    Set<String> paths = new TreeSet<>(foundVersions.keySet());
    if (hasFailed) {
      paths.addAll(listPatchedPaths(records.getRecord(edge)));
    }
    paths.removeAll(execution.replacedPaths());
    Set<String> uneditedPaths = new TreeSet<>();
    Set<String> editedPaths = new TreeSet<>();
    for (String path : paths) {
      FileEntry found = foundVersions.getOrDefault(path, submitted.getVersion(path));
      boolean isUnpatched = precedesPatch(edge, found);
      unpatchedByPath.merge(path, isUnpatched, Boolean::logicalAnd);
      if (isUnpatched) {
        continue;
      }
      if (traceChanges(path).containsKey(edge)) {
        uneditedPaths.add(path);
      } else if (mayContainPatch(edge, path)
          && !TouchedInputs.isTouchedAfter(
              graph, graph.findProducer(edge).orElseThrow(), Path.of(path))) {
        editedPaths.add(path);
      }
    }
    if ((uneditedPaths.isEmpty() && editedPaths.isEmpty()) || sourceGuard.wouldNinjaRun(edge)) {
      return;
    }
    if (editedPaths.isEmpty()) {
      repeatedPaths.addAll(uneditedPaths);
      revertEdge(edge);
      return;
    }
    boolean isDispensable = isDispensable(execution);
    editedPaths.addAll(uneditedPaths);
    for (String path : editedPaths) {
      objections.put(
          path,
          isDispensable ? SourceGuard.Objection.REVERTED_EDIT : SourceGuard.Objection.PATCHED_EDIT);
    }
  }

  /**
   * Returns whether the build is right without the patches of {@code execution}: it has read the
   * same files of the build as the last one, and no other output can derive from its patches.
   */
  private boolean isDispensable(Execution execution) {
    Optional<EdgeRecord> record =
        history
            .findRecord(execution.getEdge())
            .filter(found -> found.hasObservations() && found.getExecutionReason().isEmpty());
    Optional<List<Observation>> reads = execution.staged().observations();
    if (record.isEmpty() || reads.isEmpty() || execution.staged().result().getFailed()) {
      return false;
    }
    Set<Observation> currentReads = Set.copyOf(reads.get());
    Set<String> readPaths =
        currentReads.stream().map(Observation::getPath).collect(Collectors.toSet());
    return history.listObservations(record.get()).stream()
            .skip(record.get().getOutputObservationCount())
            .filter(read -> submitted.view().covers(read.getPath()))
            .filter(read -> readPaths.contains(read.getPath()))
            .allMatch(currentReads::contains)
        && execution.record().getChangesList().stream()
            .allMatch(
                change -> change.getIsPatch() || change.getResult().getFile().getSizeBytes() == 0);
  }

  /** Also reverts the other edges that have changed one of its files, which must run again too. */
  private void revertEdge(String edge) throws IOException {
    Deque<String> pending = new ArrayDeque<>(List.of(edge));
    while (!pending.isEmpty()) {
      String name = pending.remove();
      if (revertedEdges.add(name)) {
        for (FileChange change : records.getRecord(name).getChangesList()) {
          pending.addAll(traceChanges(change.getResult().getPath()).keySet());
        }
      }
    }
  }

  /** Returns whether {@code found} is known to lack the recorded patch of {@code edge}. */
  private boolean precedesPatch(String edge, FileEntry found) throws IOException {
    String path = found.getPath();
    FileChange recorded = recordedChanges.getOrDefault(path, Map.of()).get(edge);
    if (recorded == null) {
      return false;
    }
    if (hasSameContent(recorded.getOriginal(), found)) {
      return true;
    }
    if (traceChanges(path).containsKey(edge)) {
      return false;
    }
    FileEntry version = submitted.getVersion(path);
    return recorded.getIsReverted()
        || traceChanges(recorded.getResult()).values().stream()
            .anyMatch(change -> hasSameContent(change.getOriginal(), version));
  }

  /** Returns whether {@code path} is or contains an edit, an added file or a Git repository. */
  private boolean hasUserFile(String path) throws IOException {
    FileEntry version = submitted.getVersion(path);
    if (!version.hasDirectory()) {
      return !version.getDeleted() && !isPublished(version);
    }
    for (FileEntry child : submitted.view().listEntries(path)) {
      if (child.getPath().equals(".git") || hasUserFile(path + "/" + child.getPath())) {
        return true;
      }
    }
    return false;
  }

  private boolean isPublished(FileEntry version) {
    return published.listEarlierVersions(version.getPath()).stream()
        .anyMatch(earlier -> hasSameContent(earlier, version));
  }

  private Map<String, FileChange> listRevertedChanges(String path) throws IOException {
    Map<String, FileChange> steps = new LinkedHashMap<>();
    traceChanges(path).entrySet().stream()
        .takeWhile(step -> revertedEdges.contains(step.getKey()))
        .takeWhile(
            step ->
                !step.getValue().getOriginal().getDeleted()
                    || !ResultRecorder.isWithinAny(path, keptDirectories))
        .forEachOrdered(step -> steps.put(step.getKey(), step.getValue()));
    return steps;
  }

  private Map<String, FileChange> traceChanges(String path) throws IOException {
    return traceChanges(submitted.getVersion(path));
  }

  /**
   * Returns the recorded changes that have led to {@code latest} and can be reverted, by edge name
   * and the latest first.
   */
  private Map<String, FileChange> traceChanges(FileEntry latest) throws IOException {
    String path = latest.getPath();
    Map<String, FileChange> steps = new LinkedHashMap<>();
    FileEntry version = latest;
    for (int stepCount = -1; stepCount < steps.size(); ) {
      stepCount = steps.size();
      for (Map.Entry<String, FileChange> entry :
          recordedChanges.getOrDefault(path, Map.of()).entrySet()) {
        FileChange change = entry.getValue();
        if (!steps.containsKey(entry.getKey())
            && graph.isGenerated(entry.getKey())
            && hasSameContent(change.getResult(), version)
            && records.hasContent(change.getOriginal())) {
          steps.put(entry.getKey(), change);
          version = change.getOriginal();
        }
      }
    }
    return steps;
  }

  /** Returns whether the submitted version of {@code path} may derive from a patch by the edge. */
  private boolean mayContainPatch(String edge, String path) throws IOException {
    // A formatter follows the edits of the files that it declares.
    if (graph.findProducer(edge).orElseThrow().inputs().stream()
        .anyMatch(
            input -> graph.getBuildDirectory().resolve(input).normalize().equals(Path.of(path)))) {
      return false;
    }
    FileChange recorded = recordedChanges.getOrDefault(path, Map.of()).get(edge);
    if (recorded == null) {
      // An earlier release or ninja has applied the patch.
      return history
          .findRecord(edge)
          .map(EdgeRecord::getRewrittenSourcesList)
          .filter(paths -> paths.contains(path))
          .isPresent();
    }
    FileEntry version = submitted.getVersion(path);
    // Other edges may have appended to the file. The generator of the manifest replaces its files.
    return recorded.getIsPatch()
        && (hasSameContent(recorded.getResult(), version) || !isPublished(version))
        && (detector.isAmongSources(path) || !recorded.getIsVendored());
  }
}
