package dev.freezeframe.ninja.result;

import static dev.freezeframe.action.SourceReplacements.hasSameContent;
import static dev.freezeframe.ninja.result.ResultRecorder.isWithinAny;

import dev.freezeframe.action.ChangedView;
import dev.freezeframe.action.FileView;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.plan.DyndepFiles;
import dev.freezeframe.ninja.state.BuildHistory;
import dev.freezeframe.ninja.state.PatchRecords;
import dev.freezeframe.ninja.state.PublishedVersions;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.EdgeRecord;
import dev.freezeframe.protocol.FileChange;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.protocol.PatchRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Describes what the edges of one run have changed, and which of those changes are patches: new
 * versions of undeclared files that an edge may have derived from the versions that it found. Not
 * thread-safe.
 */
final class PatchDetector {
  /**
   * @param record has every change of the execution, also if none is a patch
   * @param replacedPaths the paths of the edge's earlier and new patches at which it has found a
   *     version that does not derive from the submitted one
   */
  record Execution(StagedResult staged, PatchRecord record, Set<String> replacedPaths) {
    String getEdge() {
      return staged.result().getTaskName();
    }
  }

  private final BuildGraph graph;
  private final DyndepFiles dyndepFiles;
  private final BuildHistory history;
  private final PatchRecords records;
  private final PublishedVersions published;
  private final boolean isInSourceBuild;
  private final SourceCreators ancestry;

  /** The submitted files with the results that have been examined. */
  private final ChangedView files;

  private final Set<String> replacedPaths = new HashSet<>();
  private final Map<String, String> writersByPath = new HashMap<>();
  private final Map<Digest, Path> stagedFiles = new HashMap<>();

  PatchDetector(
      BuildGraph graph,
      DyndepFiles dyndepFiles,
      BuildHistory history,
      FileView submitted,
      PatchRecords records,
      PublishedVersions published)
      throws IOException {
    this.graph = graph;
    this.dyndepFiles = dyndepFiles;
    this.history = history;
    this.records = records;
    this.published = published;
    this.isInSourceBuild = SourceTreeOutputs.isInSourceBuild(graph.getBuildDirectory(), submitted);
    this.ancestry = new SourceCreators(graph, _ -> Optional.empty());
    this.files = new ChangedView(submitted);
  }

  /**
   * Omits the edges that have changed only declared files and have no record. Call it once, with
   * each of {@code results} after its dependencies.
   */
  List<Execution> listExecutions(List<StagedResult> results, Set<String> overriddenPaths)
      throws IOException {
    replacedPaths.addAll(overriddenPaths);
    List<Execution> executions = new ArrayList<>();
    for (StagedResult staged : results) {
      String name = staged.result().getTaskName();
      if (staged.result().getSkipped() || !graph.isGenerated(name)) {
        continue;
      }
      Set<String> patchedPaths = Set.of();
      if (records.getRecords().containsKey(name)
          || staged.result().getOutputsList().stream()
              .anyMatch(output -> !isDeclared(staged, output))) {
        PatchRecord record = describeChanges(staged);
        patchedPaths = listPatchedPaths(record);
        Set<String> replaced = listPatchedPaths(records.getRecord(name));
        replaced.addAll(patchedPaths);
        replaced.retainAll(replacedPaths);
        executions.add(new Execution(staged, record, replaced));
      }
      // No other task sees the files of a failed one.
      if (!staged.result().getFailed()) {
        applyOutputs(staged, patchedPaths);
      }
    }
    return executions;
  }

  /** Returns the staged file with the content of {@code version}, if a task has written that. */
  Optional<Path> findStagedFile(FileEntry version) {
    return Optional.ofNullable(stagedFiles.get(version.getFile()));
  }

  boolean isAmongSources(String path) {
    return isInSourceBuild || !Path.of(path).startsWith(graph.getBuildDirectory());
  }

  static Set<String> listPatchedPaths(PatchRecord record) {
    return record.getChangesList().stream()
        .filter(FileChange::getIsPatch)
        .map(change -> change.getResult().getPath())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private void applyOutputs(StagedResult staged, Set<String> patchedPaths) throws IOException {
    for (int index = 0; index < staged.result().getOutputsCount(); index++) {
      FileEntry output = staged.result().getOutputs(index);
      if (StagedResult.isDiscardedDepfile(output, staged.result().getEdge())) {
        continue;
      }
      FileEntry version = createVersion(output);
      String path = version.getPath();
      if (!isDeclared(staged, output) && !patchedPaths.contains(path)) {
        if (output.getCreated() || !hasSameContent(findVersion(path), version)) {
          replacedPaths.add(path);
        }
      }
      writersByPath.put(path, staged.result().getTaskName());
      if (output.hasFile()) {
        stagedFiles.put(output.getFile(), staged.getOutputFile(index));
      }
      files.applyChange(version);
    }
  }

  private PatchRecord describeChanges(StagedResult staged) throws IOException {
    String name = staged.result().getTaskName();
    PatchRecord earlier = records.getRecord(name);
    EdgeRecord edgeRecord = history.findRecord(name).orElse(EdgeRecord.getDefaultInstance());
    Set<String> createdPaths = new TreeSet<>(earlier.getCreatedPathsList());
    Set<String> ownPaths = SourceTreeOutputs.listCreatedPaths(edgeRecord);
    ownPaths.addAll(createdPaths);
    Set<String> patchedSources = new HashSet<>(edgeRecord.getPatchedSourcesList());
    Set<String> generatedPaths = new HashSet<>();
    Set<String> vendoredPaths = new HashSet<>();
    for (FileChange change : earlier.getChangesList()) {
      if (change.getIsPatch()) {
        (change.getIsVendored() ? vendoredPaths : generatedPaths).add(change.getResult().getPath());
      }
    }
    Optional<Set<String>> observedPaths =
        staged
            .observations()
            .map(reads -> reads.stream().map(Observation::getPath).collect(Collectors.toSet()));
    boolean isNestedBuild = earlier.getIsNestedBuild() || hasCompiledOutput(staged);
    PatchRecord.Builder record = PatchRecord.newBuilder().setIsNestedBuild(isNestedBuild);
    for (FileEntry output : staged.result().getOutputsList()) {
      if (StagedResult.isDiscardedDepfile(output, staged.result().getEdge())) {
        continue;
      }
      FileEntry result = createVersion(output);
      String path = result.getPath();
      FileEntry original = findVersion(path);
      FileChange.Builder change = FileChange.newBuilder().setOriginal(original).setResult(result);
      if (isDeclared(staged, output)) {
        if (output.hasFile() && !isAmongSources(path) && isOwnOutput(name, output)) {
          // Its earlier version may be large, and the edge writes it again.
          record.addChanges(change.setOriginal(LocalChange.createDeletion(path)));
        } else if (!hasSameContent(original, result) && isOwnOutput(name, output)) {
          record.addChanges(change);
        }
        continue;
      }
      if (observedPaths.isEmpty()
          && original.getDeleted()
          && !result.getDeleted()
          && !isWithinAny(path, createdPaths)) {
        createdPaths.add(path);
      }
      // The edge does not depend on a version that it has discarded without reading it.
      if (hasSameContent(original, result)
          || (output.getCreated() && original.hasFile())
          || path.contains("/.git/")
          || path.contains("/__pycache__/")) {
        continue;
      }
      boolean isVendored =
          vendoredPaths.contains(path)
              || (!writersByPath.containsKey(path)
                  && published.listEarlierVersions(path).isEmpty());
      boolean isForeign =
          vendoredPaths.contains(path)
              || generatedPaths.contains(path)
              || (!isWithinAny(path, ownPaths)
                  && (isVendored
                      || observedPaths.isEmpty()
                      || isAmongSources(path)
                      || patchedSources.contains(path)
                      || ancestry.isAncestor(writersByPath.getOrDefault(path, name), name)));
      record.addChanges(
          change
              .setIsVendored(isVendored)
              .setIsPatch(
                  original.hasFile()
                      && result.hasFile()
                      && isForeign
                      && observedPaths.map(paths -> paths.contains(path)).orElse(true)
                      && !SourceTreeOutputs.isOlderVersion(result, original)
                      // A nested build updates the state files that its configuration has left.
                      && (!isNestedBuild || (isVendored && isAmongSources(path)))));
    }
    return record.addAllCreatedPaths(createdPaths).build();
  }

  private boolean hasCompiledOutput(StagedResult staged) {
    for (int index = 0; index < staged.result().getOutputsCount(); index++) {
      FileEntry output = staged.result().getOutputs(index);
      if (output.hasFile()
          && !isDeclared(staged, output)
          && SourceGuard.isCompiledFile(staged.getOutputFile(index))) {
        return true;
      }
    }
    return false;
  }

  private boolean isOwnOutput(String edge, FileEntry output) {
    return graph
        .findProducer(graph.unifyPath(output.getPath()))
        .filter(producer -> producer.getName().equals(edge))
        .isPresent();
  }

  private boolean isDeclared(StagedResult staged, FileEntry output) {
    String path = graph.unifyPath(output.getPath());
    return graph.isGenerated(path)
        || path.equals(staged.result().getEdge().getDepfile())
        || dyndepFiles.isImplicitOutput(path);
  }

  private FileEntry findVersion(String path) throws IOException {
    return files
        .findEntry(path)
        .filter(entry -> entry.getPath().equals(path))
        .map(this::createVersion)
        .orElse(LocalChange.createDeletion(path));
  }

  /** Returns {@code entry} with an absolute path, and without what refers to one run. */
  private FileEntry createVersion(FileEntry entry) {
    FileEntry.Builder version =
        entry.toBuilder()
            .setPath(graph.getBuildDirectory().resolve(entry.getPath()).normalize().toString())
            .clearInlineContent()
            .clearPacked()
            .clearHardLinkId()
            .clearCreated();
    return (entry.hasDirectory() ? version.setDirectory(Digest.getDefaultInstance()) : version)
        .build();
  }
}
