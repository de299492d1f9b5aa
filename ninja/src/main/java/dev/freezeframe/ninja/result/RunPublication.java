package dev.freezeframe.ninja.result;

import dev.freezeframe.action.OutputGlobs;
import dev.freezeframe.ninja.local.NinjaState;
import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.state.FileDigests;
import dev.freezeframe.protocol.EdgeResult;
import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Selects the outputs of a run that reach this machine, and tells {@code ninja} about them. */
public final class RunPublication {
  private final RunContext context;
  private final OutputPublisher publisher;
  private final NinjaState ninja;
  private final DebugResults debugResults;
  private final StatefulEdges statefulEdges;
  private final List<StagedResult> results;
  private final List<FileEntry> sourceOverrides;

  /** The results that change what {@code ninja} knows, with only the outputs to write. */
  private final List<StagedResult> selectedResults = new ArrayList<>();

  /** Writes nothing. Each of {@code runResults} must follow its dependencies. */
  public RunPublication(
      RunContext context,
      Path stateDirectory,
      NinjaState ninja,
      OutputPublisher publisher,
      List<StagedResult> runResults,
      List<FileEntry> sourceOverrides)
      throws IOException {
    this.context = context;
    this.publisher = publisher;
    this.sourceOverrides = sourceOverrides;
    this.ninja = ninja;
    this.debugResults = new DebugResults(context, stateDirectory);
    this.results = debugResults.markResults(runResults, sourceOverrides);
    this.statefulEdges =
        new StatefulEdges(
            context,
            ninja,
            new UnexaminedEdges(context, ninja, runResults),
            results,
            sourceOverrides);

    // A precompiled header embeds the new times.
    boolean mayKeepTimes =
        results.stream()
            .map(StagedResult::result)
            .noneMatch(result -> !result.getSkipped() && result.getEdge().getObservesTimestamps());
    BitSet changedTasks = new BitSet();
    Set<String> dyndepFiles = Set.copyOf(context.graph().listDyndepFiles());
    for (StagedResult complete : results) {
      StagedResult staged = isPartial() ? keepSelectedOutputs(complete, dyndepFiles) : complete;
      EdgeResult result = staged.result();
      boolean hasChangedAncestor =
          result.getDependenciesList().stream().anyMatch(changedTasks::get);
      changedTasks.set(result.getTask(), hasChangedAncestor);
      if (staged.isDebugResult()) {
        selectedResults.add(debugResults.selectOutputs(staged, statefulEdges.mustWithhold(staged)));
      } else if (mayKeepTimes
          && !isPartial()
          && !hasChangedAncestor
          && repeatsCurrentFiles(staged)) {
        selectedResults.add(staged.markSkipped());
      } else {
        selectedResults.add(staged);
        changedTasks.set(result.getTask(), hasChangedAncestor || result.getOutputsCount() > 0);
      }
    }
    publisher.selectChanges(selectedResults, sourceOverrides, isPartial());
  }

  /** Returns whether only some outputs are written, so that no edge becomes up to date. */
  public boolean isPartial() {
    return context.selection().isPresent();
  }

  public RunContext getContext() {
    return context;
  }

  public OutputPublisher getPublisher() {
    return publisher;
  }

  public StatefulEdges getStatefulEdges() {
    return statefulEdges;
  }

  /** Returns the results with all of their outputs. */
  public List<StagedResult> getResults() {
    return results;
  }

  public List<FileEntry> getSourceOverrides() {
    return sourceOverrides;
  }

  public void writeFiles(FileDigests digests, long submissionTimeMs, Consumer<String> printLine)
      throws IOException {
    debugResults.saveFiles();
    // This comes first, in case the process is killed.
    List<BuildEdge> changedEdges = listChangedEdges();
    ninja.invalidateEdges(changedEdges);
    InputDirectoryTimes directoryTimes = new InputDirectoryTimes(context, selectedResults);
    publisher.writeChanges(submissionTimeMs);
    directoryTimes.restoreTimes();

    // A task may have replaced the log, and the times of the outputs are new.
    NinjaState current = ninja.reloadState();
    current.invalidateEdges(changedEdges);
    if (context.isGraphOfRun() && !isPartial()) {
      current.recordExecutions(listExecutions(), TimeUnit.MILLISECONDS.toNanos(submissionTimeMs));
    }
    if (!isPartial()) {
      statefulEdges.saveLocalEdges();
    }

    selectedResults.parallelStream()
        .flatMap(staged -> staged.result().getOutputsList().stream())
        .filter(FileEntry::hasFile)
        .forEach(
            output ->
                digests.confirmOutput(Path.of(context.resolvePath(output.getPath())), output));
    debugResults.reportWithheldFiles(printLine);
  }

  /**
   * Returns whether an edge that {@code ninja} finds up to date has written the same files again.
   * They keep their times, so that {@code ninja} does not repeat its descendants.
   */
  private boolean repeatsCurrentFiles(StagedResult staged) throws IOException {
    if (staged.result().getSkipped() || staged.result().getFailed()) {
      return false;
    }
    for (FileEntry output : context.listOutputs(staged)) {
      if (!context.published().listRunVersions(output.getPath()).isEmpty()
          || context
              .submitted()
              .findEntry(output.getPath())
              .filter(
                  file ->
                      EdgeExecution.hasSameContent(file, output)
                          && file.getMode() == output.getMode())
              .isEmpty()
          || output.getHardLinkId() != 0) {
        return false;
      }
    }
    Optional<BuildEdge> edge = context.findEdge(staged);
    return edge.isPresent()
        && ninja.isUpToDate(edge.get())
        && publisher.hasLocalVersions(context.listOutputs(staged));
  }

  /** Keeps only files that an invalid entry in its log makes {@code ninja} write again. */
  private StagedResult keepSelectedOutputs(StagedResult staged, Set<String> dyndepFiles) {
    OutputGlobs globs = context.selection().orElseThrow();
    Optional<EdgeExecution> execution =
        context.findExecution(staged).filter(found -> !found.getEdge().isGenerator());
    List<FileEntry> outputs = new ArrayList<>();
    for (FileEntry output : staged.result().getOutputsList()) {
      String path = output.getPath();
      boolean isSelected =
          (dyndepFiles.contains(path) || globs.selectsPath(path))
              && execution
                  .filter(found -> found.declaresTree(context.resolvePath(path)))
                  .isPresent();
      outputs.add(isSelected ? output : StagedResult.OMITTED_OUTPUT);
    }
    return staged.replaceOutputs(outputs);
  }

  private List<BuildEdge> listChangedEdges() {
    List<BuildEdge> edges = new ArrayList<>();
    for (StagedResult staged : selectedResults) {
      if (staged.result().getOutputsList().stream()
          .anyMatch(output -> !output.equals(StagedResult.OMITTED_OUTPUT))) {
        context.findEdge(staged).ifPresent(edges::add);
      }
    }
    for (String path : publisher.getUndonePaths()) {
      context.graph().findProducer(context.graph().unifyPath(path)).ifPresent(edges::add);
    }
    return edges;
  }

  /** Omits an execution of which a file was left out, and its descendants. */
  private List<NinjaState.Execution> listExecutions() {
    Set<String> conflicts = publisher.listConflicts();
    List<NinjaState.Execution> executions = new ArrayList<>();
    BitSet incompleteTasks = new BitSet();
    for (StagedResult staged : selectedResults) {
      EdgeResult result = staged.result();
      if (!conflicts.isEmpty()
          && (result.getDependenciesList().stream().anyMatch(incompleteTasks::get)
              || context.listOutputs(staged).stream()
                  .map(FileEntry::getPath)
                  .anyMatch(conflicts::contains))) {
        incompleteTasks.set(result.getTask());
      } else if (!result.getSkipped() && staged.findIrregularity().isEmpty()) {
        context
            .findEdge(staged)
            .ifPresent(
                edge -> executions.add(new NinjaState.Execution(edge, staged.depfileInputs())));
      }
    }
    return executions;
  }
}
