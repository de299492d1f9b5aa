package dev.freezeframe.ninja.result;

import static dev.freezeframe.ninja.result.EdgeExecution.hasSameContent;

import dev.freezeframe.action.ChangedView;
import dev.freezeframe.action.FileView;
import dev.freezeframe.action.Observations;
import dev.freezeframe.action.ScratchPaths;
import dev.freezeframe.ninja.local.LocalEdges;
import dev.freezeframe.ninja.local.NinjaState;
import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.manifest.EdgeSorter;
import dev.freezeframe.ninja.plan.ScratchGlobs;
import dev.freezeframe.protocol.BuildWorkspace;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.EdgeRecord;
import dev.freezeframe.protocol.EdgeResult;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.LocalEdge;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds the executions of a run that were no functions of their inputs, because they have changed a
 * file that their edge did not create, or have used one of its earlier outputs. Later builds leave
 * those edges to {@code ninja}.
 *
 * <p>Such a result is kept only if it is the first of its command, which {@code ninja} would have
 * run too. Otherwise the whole run is discarded, so that {@code ninja} finds the files as they
 * were.
 */
public final class StatefulEdges {
  /** A build directory with one of these is also the source directory. */
  private static final List<String> SOURCE_MARKERS = List.of(".git", "CMakeLists.txt");

  private enum Kind {
    /** The result depends on the file. A repetition can give another result. */
    STATE,
    /** The result does not depend on the file, but replaces one that may be the user's. */
    OVERWRITE
  }

  private record Finding(Kind kind, String reason, String path) {}

  private final RunContext context;
  private final NinjaState ninja;
  private final UnexaminedEdges unexaminedEdges;
  private final FileView submitted;
  private final ScratchPaths testLogs;
  private final boolean isInSourceBuild;

  /** The submitted files with the outputs of the results that have been examined. */
  private final ChangedView current;

  private final Set<String> writtenPaths = new HashSet<>();
  private final Set<Digest> replacedProducts = new HashSet<>();
  private final Map<String, List<String>> ownFilesByEdge = new HashMap<>();
  private final BitSet withheldTasks = new BitSet();
  private final BitSet localTasks = new BitSet();
  private final List<StagedResult> results;
  private final List<LocalEdge> localEdges = new ArrayList<>();
  private boolean discardsRun;

  /** Each of {@code results} must follow its dependencies, and not be in the history yet. */
  StatefulEdges(
      RunContext context,
      NinjaState ninja,
      UnexaminedEdges unexaminedEdges,
      List<StagedResult> results,
      List<FileEntry> sourceOverrides)
      throws IOException {
    this.context = context;
    this.ninja = ninja;
    this.unexaminedEdges = unexaminedEdges;
    this.results = results;
    this.submitted = context.submitted();
    this.current = new ChangedView(submitted);
    this.testLogs =
        new ScratchPaths(
            BuildWorkspace.newBuilder()
                .setBuildDirectory(context.graph().getBuildDirectory().toString())
                .addAllScratchGlobs(ScratchGlobs.listGlobs(/* runsTests= */ true))
                .build());
    boolean hasMarker = false;
    for (String marker : SOURCE_MARKERS) {
      hasMarker |= submitted.findEntry(context.resolvePath(marker)).isPresent();
    }
    this.isInSourceBuild = hasMarker;
    for (FileEntry source : sourceOverrides) {
      current.applyChange(
          source.toBuilder().setPath(context.resolvePath(source.getPath())).build());
    }

    for (StagedResult staged : results) {
      Optional<EdgeExecution> execution = context.findExecution(staged);
      if (execution.isPresent()) {
        examineExecution(execution.get());
      }
      for (FileEntry output : context.listOutputs(staged)) {
        current.applyChange(output);
        writtenPaths.add(output.getPath());
      }
    }
  }

  public List<LocalEdge> listLocalEdges() {
    return localEdges;
  }

  /** Returns whether no output of the run may be written. */
  public boolean discardsRun() {
    return discardsRun;
  }

  /** Stores the new local edges, with the files that they and their ancestors have read. */
  public void saveLocalEdges() throws IOException {
    context
        .localEdges()
        .addEdges(
            localEdges,
            results.stream()
                .filter(staged -> localTasks.get(staged.result().getTask()))
                .flatMap(staged -> context.findExecution(staged).stream())
                .flatMap(execution -> execution.listReadFiles().stream())
                .toList());
  }

  /** Returns whether {@code ninja} must not have to undo the debug result {@code staged}. */
  boolean mustWithhold(StagedResult staged) {
    return withheldTasks.get(staged.result().getTask());
  }

  /** Returns the new {@code EdgeRecord.own_files} of an edge that has executed. */
  List<String> listOwnFiles(BuildEdge edge) {
    return ownFilesByEdge.getOrDefault(edge.getName(), List.of());
  }

  private void examineExecution(EdgeExecution execution) throws IOException {
    for (String path : execution.getDeclaredPaths()) {
      findFile(submitted, path)
          .filter(file -> file.hasFile() && isInBuildDirectory(path))
          .ifPresent(file -> replacedProducts.add(file.getFile()));
    }
    if (execution.getStaged().isDebugResult()
        && unexaminedEdges.dependOnEdge(execution.getEdge())) {
      withheldTasks.set(execution.getResult().getTask());
    }
    Optional<Finding> finding = Optional.empty();
    // A compiler, linker or archiver writes only its outputs, and ignores their earlier versions.
    if (!execution.getResult().getEdge().getReplacesOutputs()) {
      ownFilesByEdge.put(execution.getEdge().getName(), collectOwnFiles(execution));
      finding = findObjection(execution);
    }
    if (finding.isEmpty()) {
      finding = findNeedlessChange(execution);
    }
    if (finding.isEmpty()) {
      return;
    }
    boolean isFirst = isFirstExecution(execution.getEdge());
    // Nothing of it is published, and the manifest's own command may be a function.
    if (execution.getStaged().isDebugResult()) {
      withheldTasks.set(execution.getResult().getTask());
      if (!isFirst) {
        // To undo an ancestor, ninja would repeat this edge.
        withheldTasks.or(findAncestors(execution));
      }
      return;
    }
    if (isFirst && finding.get().kind() == Kind.OVERWRITE) {
      return;
    }
    boolean isKept = isFirst && (isAlwaysDirty(execution) || willNinjaAccept(execution));
    discardsRun |= !isKept;
    localTasks.or(findAncestors(execution));
    String path = finding.get().path();
    boolean isDeleted = execution.findOutput(path).filter(FileEntry::getDeleted).isPresent();
    localEdges.add(
        LocalEdges.createEdge(
            execution.getEdge(),
            finding.get().reason(),
            Optional.of(path)
                .filter(
                    _ -> !path.isEmpty() && !isDeleted && (isKept || !writtenPaths.contains(path)))
                .map(context.graph()::unifyPath)));
  }

  private Optional<Finding> findObjection(EdgeExecution execution) throws IOException {
    Optional<String> externalPath = execution.findExternalEffect();
    if (externalPath.isPresent()) {
      return createFinding(
          Kind.STATE, "writes " + externalPath.get() + ", which is outside the project", "");
    }
    Optional<Finding> overwrite = Optional.empty();
    for (FileEntry output : execution.listOutputs()) {
      String path = output.getPath();
      Optional<FileEntry> before =
          findFile(current, path).filter(file -> !hasSameContent(file, output));
      if (before.isEmpty() || isBookkeeping(path)) {
        continue;
      }
      if (execution.modifiesFile(
          before.get(),
          output,
          execution.getDeclaredPaths().contains(path) && hasSameInputs(execution))) {
        String reason =
            execution.ownsPath(path)
                ? "updates its earlier output " + path
                : "changes " + path + ", which it has not created";
        return createFinding(Kind.STATE, reason, path);
      }
      if (overwrite.isEmpty() && mayBeEdit(execution, before.get())) {
        overwrite =
            createFinding(
                Kind.OVERWRITE, "replaces " + path + ", which something else has written", path);
      }
    }
    for (String path : execution.listOwnPaths()) {
      Optional<FileEntry> earlier = findFile(submitted, path).filter(FileEntry::hasFile);
      if (earlier.isEmpty() || writtenPaths.contains(path) || isBookkeeping(path)) {
        continue;
      }
      if (execution.reusesFile(earlier.get())) {
        return createFinding(Kind.STATE, "reuses its earlier output " + path, path);
      }
      // A command such as "mkdir" or "patch" fails when it is repeated.
      if (execution.getResult().getFailed()
          && !execution.isCompilation()
          && (!execution.hasRecord() || mayBeEdit(execution, earlier.get()))
          && ninja.isUpToDate(execution.getEdge())) {
        return createFinding(
            Kind.STATE, "fails if it is repeated although ninja finds it up to date", path);
      }
    }
    return overwrite;
  }

  /**
   * Finds an output that differs from that of {@code ninja} with the same inputs, such as a date.
   */
  private Optional<Finding> findNeedlessChange(EdgeExecution execution) throws IOException {
    if (execution.hasRecord()
        || execution.getResult().getFailed()
        || execution.getStaged().isDebugResult()
        || ninja.findLocalExecutionTime(execution.getEdge()).isEmpty()
        || !ninja.isUpToDate(execution.getEdge())) {
      return Optional.empty();
    }
    for (FileEntry output : execution.listOutputs()) {
      String path = output.getPath();
      if (findFile(submitted, path).filter(file -> !hasSameContent(file, output)).isPresent()
          && unexaminedEdges.dependOnEdge(execution.getEdge())
          && hasReadOnlySubmittedFiles(execution)) {
        return createFinding(
            Kind.STATE, "writes another " + path + " than ninja has, from the same inputs", path);
      }
    }
    return Optional.empty();
  }

  private static Optional<Finding> createFinding(Kind kind, String reason, String path) {
    return Optional.of(new Finding(kind, reason, path));
  }

  /** Returns whether {@code file} is neither a product nor a version that a task has written. */
  private boolean mayBeEdit(EdgeExecution execution, FileEntry file) throws IOException {
    String path = file.getPath();
    boolean isProduct =
        isInBuildDirectory(path)
            ? execution.declaresTree(path)
                || execution.isCompilation()
                || ninja.wasRunningAt(execution.getEdge(), file.getModifiedTimeNs())
            : execution.declaresTree(path) && execution.isCompilation();
    return !isProduct
        && !writtenPaths.contains(path)
        && !replacedProducts.contains(file.getFile())
        && context.published().listEarlierVersions(path).stream()
            .noneMatch(version -> hasSameContent(version, file));
  }

  /** A file that the edge has only linked, or whose mode it has set, is not its own. */
  private List<String> collectOwnFiles(EdgeExecution execution) throws IOException {
    Set<String> paths = new TreeSet<>();
    for (String path : execution.listOwnPaths()) {
      if (execution.findOutput(path).isEmpty() && findFile(current, path).isPresent()) {
        paths.add(path);
      }
    }
    for (FileEntry output : execution.listOutputs()) {
      String path = output.getPath();
      if ((output.hasFile() || output.hasSymlinkTarget())
          && (execution.ownsPath(path)
              || findFile(current, path).filter(file -> hasSameContent(file, output)).isEmpty())) {
        paths.add(path);
      }
    }
    paths.removeAll(execution.getDeclaredPaths());
    return List.copyOf(paths);
  }

  /** Returns whether {@code ninja} would run {@code edge} whatever the times of its files are. */
  private boolean isFirstExecution(BuildEdge edge) throws IOException {
    return context.lacksOutput(edge, submitted)
        || (ninja.lacksCommand(edge) && !context.localEdges().mayLackLogEntry(edge, ninja));
  }

  private boolean isAlwaysDirty(EdgeExecution execution) throws IOException {
    ChangedView files = new ChangedView(current);
    execution.listOutputs().forEach(files::applyChange);
    return execution.findExternalEffect().isEmpty()
        && context.lacksOutput(execution.getEdge(), files);
  }

  /**
   * Returns whether {@code ninja} will find the edge and its ancestors up to date once the run is
   * logged. It would repeat an ancestor that was skipped only because of its content, and then the
   * edge.
   */
  private boolean willNinjaAccept(EdgeExecution execution) throws IOException {
    if (execution.findExternalEffect().isPresent()
        || !ninja.canRecordExecutions()
        || !context.isGraphOfRun()) {
      return false;
    }
    BitSet ancestors = findAncestors(execution);
    BitSet changedTasks = new BitSet();
    for (StagedResult staged : results) {
      EdgeResult result = staged.result();
      if (!ancestors.get(result.getTask())) {
        continue;
      }
      Optional<BuildEdge> edge = context.findEdge(staged);
      boolean hasChangedAncestor =
          result.getDependenciesList().stream().anyMatch(changedTasks::get);
      if (edge.isPresent()
          && result.getSkipped()
          && (hasChangedAncestor || !ninja.isUpToDate(edge.get()))) {
        return false;
      }
      changedTasks.set(result.getTask(), hasChangedAncestor || result.getOutputsCount() > 0);
    }
    return !context.omitsEdges() || areOmittedAncestorsUpToDate(execution.getEdge());
  }

  private boolean areOmittedAncestorsUpToDate(BuildEdge edge) throws IOException {
    Set<String> taskNames = new HashSet<>();
    results.forEach(staged -> taskNames.add(staged.result().getTaskName()));
    BuildGraph graph = context.graph();
    for (BuildEdge ancestor : EdgeSorter.sortEdges(graph, List.of(edge.getName()))) {
      if (!ancestor.isPhony()
          && !graph.isManifestProducer(ancestor)
          && !taskNames.contains(ancestor.getName())
          && !ninja.isUpToDate(ancestor)) {
        return false;
      }
    }
    return true;
  }

  /** The result includes the task of {@code execution}. */
  private BitSet findAncestors(EdgeExecution execution) {
    BitSet ancestors = new BitSet();
    ancestors.set(execution.getResult().getTask());
    for (StagedResult staged : results.reversed()) {
      if (ancestors.get(staged.result().getTask())) {
        staged.result().getDependenciesList().forEach(ancestors::set);
      }
    }
    return ancestors;
  }

  /**
   * Returns whether neither {@code ninja} nor the edge's record has a reason for {@code execution}.
   * Without a record, only the changes of this run are known.
   */
  private boolean hasSameInputs(EdgeExecution execution) throws IOException {
    BuildEdge edge = execution.getEdge();
    if (execution.isCompilation()
        || execution.getStaged().isDebugResult()
        || !ninja.isUpToDate(edge)) {
      return false;
    }
    Optional<EdgeRecord> record = context.history().findRecord(edge.getName());
    if (record.isPresent()) {
      return record.get().hasObservations()
          && record.get().getRecipeHash().equals(execution.getResult().getEdge().getRecipeHash())
          && Observations.findDifference(context.history().listObservations(record.get()), current)
              .isEmpty();
    }
    return hasReadOnlySubmittedFiles(execution);
  }

  private boolean hasReadOnlySubmittedFiles(EdgeExecution execution) throws IOException {
    for (String path : execution.listReadFiles()) {
      Optional<FileEntry> file = findFile(current, path);
      if (file.isPresent()
          && findFile(submitted, path).filter(old -> hasSameContent(old, file.get())).isEmpty()) {
        return false;
      }
    }
    return true;
  }

  private boolean isBookkeeping(String path) {
    return testLogs.containsPath(path)
        || NinjaState.listLogFiles(context.graph()).contains(Path.of(path));
  }

  private boolean isInBuildDirectory(String path) {
    return !isInSourceBuild && context.isInBuildDirectory(path);
  }

  /** Returns the regular file or symbolic link at {@code path}. */
  private static Optional<FileEntry> findFile(FileView view, String path) throws IOException {
    return view.covers(path)
        ? view.findEntry(path)
            .filter(entry -> entry.getPath().equals(path) && !entry.hasDirectory())
        : Optional.empty();
  }
}
