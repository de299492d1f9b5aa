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

  /** Returns whether the submitted version of {@code path} is known to precede a recorded patch. */
  boolean isUnpatched(String path) throws IOException {
    FileEntry version = submitted.getVersion(path);
    return recordedChanges.getOrDefault(path, Map.of()).entrySet().stream()
        .anyMatch(
            entry ->
                records.getRecord(entry.getKey()).getIsReverted()
                    || hasSameContent(entry.getValue().getOriginal(), version));
  }

  /** Returns the versions that the reverted edges have found. It omits the edited paths. */
  List<LocalChange> listReversions() throws IOException {
    List<LocalChange> reversions = new ArrayList<>();
    for (Map.Entry<String, Map<String, FileChange>> entry :
        new TreeMap<>(recordedChanges).entrySet()) {
      if (entry.getValue().keySet().stream().noneMatch(revertedEdges::contains)) {
        continue;
      }
      FileEntry original = null;
      for (Map.Entry<String, FileChange> step : traceChanges(entry.getKey()).entrySet()) {
        if (!revertedEdges.contains(step.getKey())) {
          break;
        }
        original = step.getValue().getOriginal();
      }
      if (original != null) {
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

  /**
   * Call it before the files of the run are written. An edge keeps its record unless all of its new
   * patches are of paths that pass {@code isWritten}.
   */
  void saveRecords(Predicate<String> isWritten, Path downloadDirectory) throws IOException {
    Map<String, PatchRecord> newRecords = new HashMap<>(records.getRecords());
    newRecords.keySet().removeIf(edge -> !graph.isGenerated(edge));
    for (String edge : revertedEdges) {
      newRecords.put(edge, records.getRecord(edge).toBuilder().setIsReverted(true).build());
    }
    for (Execution execution : revertedEdges.isEmpty() ? executions : List.<Execution>of()) {
      PatchRecord record = execution.record();
      Set<String> patchedPaths = listPatchedPaths(record);
      if (!patchedPaths.isEmpty() && patchedPaths.stream().allMatch(isWritten)) {
        saveOriginals(record, downloadDirectory);
      } else {
        PatchRecord earlier = records.getRecord(execution.getEdge());
        record =
            record.toBuilder()
                .clearChanges()
                .addAllChanges(updateResults(earlier, record, isWritten))
                .setIsReverted(earlier.getIsReverted())
                .build();
      }
      newRecords.put(execution.getEdge(), record);
    }
    newRecords.values().removeIf(PatchRecord.getDefaultInstance()::equals);
    records.saveRecords(newRecords);
  }

  /** A reversion also covers what later executions without a patch have written over a stamp. */
  private static List<FileChange> updateResults(
      PatchRecord earlier, PatchRecord later, Predicate<String> isWritten) {
    Map<String, FileChange> changes = new LinkedHashMap<>();
    earlier.getChangesList().forEach(change -> changes.put(change.getResult().getPath(), change));
    for (FileChange change : later.getChangesList()) {
      String path = change.getResult().getPath();
      FileChange first = changes.get(path);
      if (first != null
          && !first.getIsPatch()
          && isWritten.test(path)
          && (change.getOriginal().getDeleted()
              || hasSameContent(first.getResult(), change.getOriginal()))) {
        changes.put(path, first.toBuilder().setResult(change.getResult()).build());
      }
    }
    return List.copyOf(changes.values());
  }

  private void saveOriginals(PatchRecord record, Path downloadDirectory) throws IOException {
    List<FileEntry> submittedFiles = new ArrayList<>();
    for (FileChange change : record.getChangesList()) {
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
      FileChange recorded = recordedChanges.getOrDefault(path, Map.of()).get(edge);
      FileEntry found = foundVersions.getOrDefault(path, submitted.getVersion(path));
      if (recorded != null && hasSameContent(recorded.getOriginal(), found)) {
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
    // The next build can use the kept files only if no other output can derive from the new ones.
    boolean hasOnlyStamps =
        !hasFailed
            && execution.staged().observations().isPresent()
            && execution.record().getChangesList().stream()
                .allMatch(
                    change ->
                        change.getIsPatch() || change.getResult().getFile().getSizeBytes() == 0);
    editedPaths.addAll(uneditedPaths);
    for (String path : editedPaths) {
      objections.put(
          path,
          hasOnlyStamps ? SourceGuard.Objection.REVERTED_EDIT : SourceGuard.Objection.PATCHED_EDIT);
    }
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

  /**
   * Returns the recorded changes that have led to the submitted version of {@code path} and can be
   * reverted, by edge name and the latest first.
   */
  private Map<String, FileChange> traceChanges(String path) throws IOException {
    Map<String, FileChange> steps = new LinkedHashMap<>();
    FileEntry version = submitted.getVersion(path);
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
    if (isUnpatched(path)
        || graph.findProducer(edge).orElseThrow().inputs().stream()
            .anyMatch(
                input ->
                    graph.getBuildDirectory().resolve(input).normalize().equals(Path.of(path)))) {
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
        && (hasSameContent(recorded.getResult(), version)
            || published.listEarlierVersions(path).stream()
                .noneMatch(earlier -> hasSameContent(earlier, version)))
        && (detector.isAmongSources(path) || !recorded.getIsVendored());
  }
}
