package dev.freezeframe.ninja.run;

import dev.freezeframe.action.LocalFileView;
import dev.freezeframe.action.TreeView;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.toolchain.ToolchainPlanner;
import dev.freezeframe.ninja.BuildOptions;
import dev.freezeframe.ninja.local.LocalPlan;
import dev.freezeframe.ninja.local.NinjaState;
import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.plan.CommandRewriter;
import dev.freezeframe.ninja.plan.NeededEdges;
import dev.freezeframe.ninja.plan.OmittedEdges;
import dev.freezeframe.ninja.plan.PlanBuilder;
import dev.freezeframe.ninja.plan.RecipeHashes;
import dev.freezeframe.ninja.plan.ScratchGlobs;
import dev.freezeframe.ninja.result.RunBaseline;
import dev.freezeframe.ninja.scan.BuildView;
import dev.freezeframe.ninja.scan.SourceRoots;
import dev.freezeframe.ninja.scan.WorkspaceScanner;
import dev.freezeframe.ninja.state.BuildHistory;
import dev.freezeframe.ninja.state.FileDigests;
import dev.freezeframe.ninja.state.HistoryCheck;
import dev.freezeframe.ninja.state.StateDirectory;
import dev.freezeframe.ninja.suite.CTestSuite;
import dev.freezeframe.ninja.suite.MesonSuite;
import dev.freezeframe.ninja.suite.TestSuite;
import dev.freezeframe.protocol.BuildState;
import dev.freezeframe.protocol.BuildSummary;
import dev.freezeframe.protocol.BuildWorkspace;
import dev.freezeframe.protocol.HashedFile;
import dev.freezeframe.protocol.WorkflowPlan;
import dev.freezeframe.workflow.InvalidWorkflowException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides whether a build directory needs a run, and describes that run. Not thread-safe. */
final class RunPlanner {
  private final Instant startTime = Instant.now();
  private final StateDirectory stateDirectory;
  private final BuildOptions options;
  private final boolean expectsRun;
  private final String summaryKey;
  private final BuildSummary earlierSummary;
  private final Instant manifestLoadTime;
  private final BuildState state;
  private final BuildHistory history;
  private final FileDigests digests;
  private final LocalFileView localFiles;
  private final WorkspaceScanner scanner;
  private final RecipeHashes recipes;

  /** Reads only the observed paths, which is enough to find that there is nothing to do. */
  private final Optional<HistoryCheck> localCheck;

  private @Nullable NinjaState ninja;
  private RunBaseline baseline = RunBaseline.UNKNOWN;

  /**
   * Needs no manifest, so it can run while that is parsed. A local command invalidates it.
   *
   * @param manifestLoadTime precedes the first read of the manifest
   * @param expectsRun whether to scan the directories without first checking the observed paths
   */
  RunPlanner(
      StateDirectory stateDirectory,
      BuildState state,
      BuildOptions options,
      String summaryKey,
      BuildSummary earlierSummary,
      Instant manifestLoadTime,
      boolean expectsRun)
      throws IOException {
    this.stateDirectory = stateDirectory;
    this.options = options;
    this.expectsRun = expectsRun;
    this.summaryKey = summaryKey;
    this.earlierSummary = earlierSummary;
    this.manifestLoadTime = manifestLoadTime;
    this.state = state;
    this.digests = FileDigests.forNewRun(state);
    this.localFiles = new LocalFileView(digests);
    this.scanner = new WorkspaceScanner(stateDirectory, options, digests);
    this.recipes = new RecipeHashes(options);
    boolean checksLocalFiles = !expectsRun && state.getEdgesCount() > 0;
    // Listing the tests writes into the build directory.
    if (!checksLocalFiles && options.testPattern().isEmpty()) {
      scanner.startEarlyScan();
    }
    this.history = new BuildHistory(state, stateDirectory);
    this.localCheck =
        checksLocalFiles
            ? Optional.of(new HistoryCheck(history, scanner.hideExcludedPaths(localFiles)))
            : Optional.empty();
    if (localCheck.filter(HistoryCheck::hasDifferences).isPresent()) {
      scanner.startEarlyScan();
    }
    if (expectsRun) {
      var _ = CompletableFuture.runAsync(history::decodeSelections);
    }
  }

  BuildOptions getOptions() {
    return options;
  }

  BuildState getState() {
    return state;
  }

  BuildHistory getHistory() {
    return history;
  }

  FileDigests getDigests() {
    return digests;
  }

  /** Returns the state as the first call has found it. */
  synchronized NinjaState getNinjaState(BuildGraph graph) throws IOException {
    if (ninja == null) {
      ninja = new NinjaState(graph);
    }
    return ninja;
  }

  /** Describes the last run that {@link #planRun} has returned. */
  RunBaseline getBaseline() {
    return baseline;
  }

  /** Returns the edges that the targets need, each after its ancestors. */
  List<BuildEdge> listNeededEdges(BuildGraph graph) throws IOException, InterruptedException {
    List<String> targets = resolveTargets(graph, loadTests(graph));
    hashRecipes(graph);
    return selectEdges(
            graph, targets, HistoryCheck.assumeNoDifferences(history), _ -> true, _ -> false)
        .getEdges();
  }

  /** See {@link NinjaBuild#planRun}. */
  Optional<PlannedRun> planRun(
      BuildGraph graph,
      LocalPlan localPlan,
      Supplier<Optional<FreezeframeClient>> findClient,
      Consumer<String> printLine)
      throws IOException, InterruptedException {
    boolean hasNewRecords = updateHistory(graph);
    hashRecipes(graph);
    Optional<TestSuite> tests = loadTests(graph);
    List<String> targets = resolveTargets(graph, tests);
    if (localCheck.isPresent()
        && !hasNewRecords
        && selectEdges(graph, targets, localCheck.get(), _ -> true, localPlan::containsEdge)
            .listOutdatedEdges()
            .isEmpty()) {
      saveNewDigests();
      saveSummary(graph, localPlan);
      return Optional.empty();
    }
    SourceRoots roots = SourceRoots.selectRoots(graph, options.sourceDirectories());
    WorkspaceScanner.Scan scan = scanner.scanRoots(roots, graph);
    SourceUpload upload = new SourceUpload(scan, history, graph.getBuildDirectory());
    if (expectsRun) {
      var _ = CompletableFuture.runAsync(digests::serializeState);
      findClient.get().ifPresent(upload::startUpload);
    }
    BuildView view = new BuildView(new TreeView(scan.roots(), scan.blobs()), localFiles);
    HistoryCheck check = checkHistory(view, findClient);
    if (expectsRun) {
      // The selection leaves all cores but one idle.
      var _ = CompletableFuture.runAsync(history::serializeState);
    }
    NeededEdges edges =
        selectEdges(graph, targets, check, view::isHostPath, localPlan::containsEdge);
    List<BuildEdge> outdatedEdges = edges.listOutdatedEdges();
    if (tests.isEmpty()
        && outdatedEdges.isEmpty()
        && !options.modes().contains(BuildOptions.Mode.REVISION)) {
      saveSummary(graph, localPlan);
      return Optional.empty();
    }
    if (options.modes().contains(BuildOptions.Mode.EXPLAIN)) {
      outdatedEdges.forEach(
          edge ->
              printLine.accept(
                  "explain: " + edge.getName() + ": " + edges.explainOutdatedEdge(edge)));
    }
    if (!options.modes().contains(BuildOptions.Mode.DRY_RUN)) {
      roots.describeUploads().forEach(printLine);
    }
    scan.checkInputs(outdatedEdges, graph.getBuildDirectory());
    scan.filter().describeOmissions().forEach(printLine);
    outdatedEdges.forEach(edge -> checkOutputInsideRoots(edge, view));
    List<BuildEdge> omittedEdges = OmittedEdges.selectEdges(edges, options);
    baseline =
        new RunBaseline(
            omittedEdges,
            history.collectSubsets(omittedEdges.stream().map(BuildEdge::getName).toList()),
            Optional.of(check));
    if (!omittedEdges.isEmpty() && !options.modes().contains(BuildOptions.Mode.DRY_RUN)) {
      printLine.accept(
          "Omitting %d edges that are up to date, which a restart can reach only with --all-edges"
              .formatted(omittedEdges.size()));
    }
    BuildWorkspace workspace =
        BuildWorkspace.newBuilder()
            .setOmittedEdgeCount(omittedEdges.size())
            .setBuildDirectory(graph.getBuildDirectory().toString())
            .addAllRoots(scan.roots())
            .addAllManifestInputs(
                ManifestRegenerator.listClientInputs(
                    graph,
                    localPlan.listEarlySources(history).stream()
                        .filter(path -> !view.isHostPath(path))
                        .toList()))
            .setHasWaitingClient(!options.modes().contains(BuildOptions.Mode.DETACHED))
            .addAllScratchGlobs(ScratchGlobs.listGlobs(tests.isPresent()))
            .build();
    PlanBuilder builder =
        new PlanBuilder(
            graph,
            edges,
            history,
            recipes,
            digests,
            options,
            new CommandRewriter(options, workspace),
            !omittedEdges.isEmpty());
    return Optional.of(
        new PlannedRun(
            workspace,
            scan,
            upload,
            edges,
            startTime,
            startPlan(builder, tests, workspace),
            (plan, client) ->
                new ToolchainPlanner(plan, options.environment(), options.labels(), digests)
                    .addToolchains(client.getConnection(), options.pinnedNames(), printLine)));
  }

  /** Returns nothing if the same command could have work to do even if no file changes. */
  Optional<BuildSummary> createSummary(BuildGraph graph) {
    SummaryBuilder builder = new SummaryBuilder(graph, history, digests);
    try {
      if (builder.observeManifest(stateDirectory, manifestLoadTime)
          && builder.observeTargets(options.targets(), recipes)) {
        return Optional.of(builder.buildSummary(summaryKey, earlierSummary));
      }
    } catch (IOException | InvalidWorkflowException _) {
      // The next build reports a failure that persists.
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    return Optional.empty();
  }

  /** The next command must still look for the run of an interrupted one. */
  private void saveSummary(BuildGraph graph, LocalPlan localPlan) throws IOException {
    if (!state.hasPending()
        && localPlan.isEmpty()
        && !options.modes().contains(BuildOptions.Mode.DRY_RUN)) {
      stateDirectory.writeSummary(createSummary(graph).orElse(BuildSummary.getDefaultInstance()));
    }
  }

  private Optional<TestSuite> loadTests(BuildGraph graph) throws IOException, InterruptedException {
    if (options.testPattern().isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        MesonSuite.isMesonBuild(graph)
            ? new MesonSuite(graph, options)
            : new CTestSuite(graph, options));
  }

  private List<String> resolveTargets(BuildGraph graph, Optional<TestSuite> tests) {
    List<String> targets =
        new ArrayList<>(
            graph.resolveTargets(options.targets(), path -> history.findReader(path, graph)));
    tests.ifPresent(suite -> targets.addAll(suite.listTargets()));
    return targets;
  }

  /** {@code ninja} has used no {@code --env} or labels. */
  private boolean adoptResults(BuildGraph graph) throws IOException {
    return !options.rebuild()
        && System.getenv().entrySet().containsAll(options.environment().entrySet())
        && options.labels().isEmpty()
        && options.fixedPath().isEmpty()
        && new AdoptedResults(graph, localFiles, recipes, getNinjaState(graph))
            .adoptResults(history);
  }

  /** Adds what {@code ninja} knows to the history, and returns whether that has changed it. */
  private boolean updateHistory(BuildGraph graph) throws IOException {
    boolean hasAdopted = adoptResults(graph);
    if (!NewProducers.orderReaders(graph, history, getNinjaState(graph)) && !hasAdopted) {
      return false;
    }
    if (!options.modes().contains(BuildOptions.Mode.DRY_RUN)) {
      BuildState.Builder kept = state.toBuilder().clearFormatVersion().clearEdges().clearTables();
      kept.getWorkspaceBuilder().setBuildDirectory(graph.getBuildDirectory().toString());
      stateDirectory.writeState(List.of(kept.build().toByteString(), history.serializeState()));
    }
    return true;
  }

  /** Where this machine has another host file than a task has read, the workers decide. */
  private HistoryCheck checkHistory(
      BuildView view, Supplier<Optional<FreezeframeClient>> findClient) throws IOException {
    HistoryCheck check = new HistoryCheck(history, view);
    return check.confirmObservations(
        new HostFileCheck(view.roots(), options.labels(), findClient)
            .confirmOnWorkers(check.listChangedObservations()));
  }

  private void hashRecipes(BuildGraph graph) {
    graph.getEdges().parallelStream()
        .filter(edge -> history.findRecord(edge.getName()).isPresent())
        .forEach(recipes::getHash);
  }

  private NeededEdges selectEdges(
      BuildGraph graph,
      List<String> targets,
      HistoryCheck check,
      Predicate<String> isHostPath,
      Predicate<BuildEdge> isLocal) {
    return new NeededEdges(
        graph, history, check, isHostPath, recipes, isLocal, options.rebuild(), targets);
  }

  private CompletableFuture<WorkflowPlan.Builder> startPlan(
      PlanBuilder builder, Optional<TestSuite> tests, BuildWorkspace workspace) {
    return CompletableFuture.supplyAsync(
        () -> {
          WorkflowPlan.Builder plan =
              tests.isPresent() ? tests.get().buildPlan(builder) : builder.buildPlan();
          new ClientEnvironment(System.getenv())
              .checkReferences(plan.getTasksList(), Path.of(workspace.getBuildDirectory()));
          plan.getSettingsBuilder()
              .setName(workspace.getBuildDirectory())
              .setWorkspace(workspace)
              .addAllOmittedObservations(baseline.omittedObservations())
              .setOrdersUnobservedReads(true)
              .setMergesDyndepDependencies(true)
              .setOrdersDirectoryWrites(true)
              .setMaxJobCount(options.maxJobCount());
          return plan;
        });
  }

  /** Otherwise each further build without work would hash the same files again. */
  private void saveNewDigests() throws IOException {
    Map<String, HashedFile> confirmedFiles = digests.listConfirmedFiles();
    if (!confirmedFiles.isEmpty()) {
      stateDirectory.writeState(
          List.of(
              state.toBuilder()
                  .clearFormatVersion()
                  .putAllFiles(confirmedFiles)
                  .build()
                  .toByteString()));
    }
  }

  /** Checks only the first output, since the others may be its aliases through a symbolic link. */
  private static void checkOutputInsideRoots(BuildEdge edge, BuildView view) {
    String output = edge.getName();
    if (output.startsWith("/") && view.isHostPath(output)) {
      throw edge.statement()
          .getLocation()
          .createError(
              "output \""
                  + output
                  + "\" would stay on a worker, because it is outside the source and build directories; see --source-directory");
    }
  }
}
