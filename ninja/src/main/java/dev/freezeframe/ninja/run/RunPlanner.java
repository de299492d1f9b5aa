package dev.freezeframe.ninja.run;

import dev.freezeframe.action.LocalFileView;
import dev.freezeframe.action.TreeView;
import dev.freezeframe.client.toolchain.ToolchainPlanner;
import dev.freezeframe.ninja.BuildOptions;
import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.plan.NeededEdges;
import dev.freezeframe.ninja.plan.PlanBuilder;
import dev.freezeframe.ninja.plan.RecipeHashes;
import dev.freezeframe.ninja.plan.ScratchGlobs;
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
import dev.freezeframe.protocol.BuildWorkspace;
import dev.freezeframe.protocol.HashedFile;
import dev.freezeframe.protocol.WorkflowPlan;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Decides whether a build directory needs a run, and describes that run. Not thread-safe. */
final class RunPlanner {
  private final Instant startTime = Instant.now();
  private final StateDirectory stateDirectory;
  private final BuildOptions options;
  private final BuildState state;
  private final BuildHistory history;
  private final FileDigests digests;
  private final LocalFileView localFiles;
  private final WorkspaceScanner scanner;
  private final RecipeHashes recipes;

  /** Reads only the observed paths, which is enough to find that there is nothing to do. */
  private final Optional<HistoryCheck> localCheck;

  /** Needs no manifest, so it can run while that is parsed. A local command invalidates it. */
  RunPlanner(StateDirectory stateDirectory, BuildOptions options) throws IOException {
    this.stateDirectory = stateDirectory;
    this.options = options;
    this.state = stateDirectory.readState();
    this.history = new BuildHistory(state, stateDirectory);
    this.digests = FileDigests.forNewRun(state);
    this.localFiles = new LocalFileView(digests);
    this.scanner = new WorkspaceScanner(stateDirectory, options, digests);
    this.recipes = new RecipeHashes(options);
    this.localCheck =
        options.rebuild() || options.testPattern().isPresent() || state.getEdgesCount() == 0
            ? Optional.empty()
            : Optional.of(new HistoryCheck(history, scanner.hideExcludedPaths(localFiles)));
    // Listing the tests writes into the build directory.
    if (options.testPattern().isEmpty()
        && localCheck.map(HistoryCheck::hasDifferences).orElse(true)) {
      scanner.startEarlyScan();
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

  /** Returns nothing if the targets are up to date and no tests are requested. */
  Optional<PlannedRun> planRun(BuildGraph graph, Consumer<String> printLine)
      throws IOException, InterruptedException {
    List<String> targets =
        new ArrayList<>(
            graph.resolveTargets(options.targets(), path -> history.findReader(path, graph)));
    Optional<TestSuite> tests = Optional.empty();
    if (options.testPattern().isPresent()) {
      tests =
          Optional.of(
              MesonSuite.isMesonBuild(graph)
                  ? new MesonSuite(graph, options)
                  : new CTestSuite(graph, options));
      targets.addAll(tests.get().listTargets());
    }
    if (localCheck.isPresent()
        && selectEdges(graph, targets, localCheck.get(), _ -> true).listOutdatedEdges().isEmpty()) {
      saveNewDigests();
      return Optional.empty();
    }
    SourceRoots roots = SourceRoots.selectRoots(graph, options.sourceDirectories());
    WorkspaceScanner.Scan scan = scanner.scanRoots(roots);
    BuildView view = new BuildView(new TreeView(scan.roots(), scan.blobs()), localFiles);
    NeededEdges edges =
        selectEdges(graph, targets, new HistoryCheck(history, view), view::isHostPath);
    List<BuildEdge> outdatedEdges = edges.listOutdatedEdges();
    if (tests.isEmpty() && outdatedEdges.isEmpty()) {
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
    BuildWorkspace workspace =
        BuildWorkspace.newBuilder()
            .setBuildDirectory(graph.getBuildDirectory().toString())
            .addAllRoots(scan.roots())
            .addAllManifestInputs(ManifestRegenerator.listManifestInputs(graph))
            .setHasWaitingClient(!options.modes().contains(BuildOptions.Mode.DETACHED))
            .addAllScratchGlobs(ScratchGlobs.listGlobs(edges.getEdges(), tests.isPresent()))
            .build();
    PlanBuilder builder = new PlanBuilder(graph, edges, history, recipes, digests, options);
    return Optional.of(
        new PlannedRun(
            workspace,
            scan,
            edges,
            startTime,
            startPlan(builder, tests, workspace),
            (plan, client) ->
                new ToolchainPlanner(plan, options.environment(), options.labels(), digests)
                    .addToolchains(client.getConnection(), printLine)));
  }

  private NeededEdges selectEdges(
      BuildGraph graph, List<String> targets, HistoryCheck check, Predicate<String> isHostPath) {
    graph.getEdges().parallelStream()
        .filter(edge -> history.findRecord(edge.getName()).isPresent())
        .forEach(recipes::getHash);
    return new NeededEdges(graph, history, check, isHostPath, recipes, options.rebuild(), targets);
  }

  private CompletableFuture<WorkflowPlan.Builder> startPlan(
      PlanBuilder builder, Optional<TestSuite> tests, BuildWorkspace workspace) {
    return CompletableFuture.supplyAsync(
        () -> {
          WorkflowPlan.Builder plan =
              tests.isPresent() ? tests.get().buildPlan(builder) : builder.buildPlan(List.of());
          plan.getSettingsBuilder()
              .setName(workspace.getBuildDirectory())
              .setWorkspace(workspace)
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
