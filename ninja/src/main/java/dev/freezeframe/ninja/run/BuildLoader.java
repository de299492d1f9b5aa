package dev.freezeframe.ninja.run;

import dev.freezeframe.action.OutputGlobs;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.ninja.BuildOptions;
import dev.freezeframe.ninja.local.LocalEdges;
import dev.freezeframe.ninja.local.LocalPlan;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.result.DebugResults;
import dev.freezeframe.ninja.scan.WorkspaceScanner;
import dev.freezeframe.ninja.state.BuildSummaries;
import dev.freezeframe.ninja.state.StateDirectory;
import dev.freezeframe.protocol.BuildState;
import dev.freezeframe.protocol.BuildSummary;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * Locks a build directory until it is closed, and reads its manifest and its state concurrently.
 * Not thread-safe.
 */
public final class BuildLoader implements Closeable {
  private Instant startTime = Instant.now();
  private final Path buildDirectory;
  private final String manifestName;
  private final StateDirectory stateDirectory;
  private BackgroundTask<BuildGraph> firstGraph;
  private final BuildConsole console;
  private final LocalEdges localEdges;
  private Optional<LocalPlan> localPlan = Optional.empty();

  public BuildLoader(Path buildDirectory, String manifestName, BuildConsole console)
      throws IOException {
    Path directory = buildDirectory.toRealPath();
    // Fails before it leaves a state in what is not a build directory.
    var _ = directory.resolve(manifestName).toRealPath();
    this.buildDirectory = directory;
    this.manifestName = manifestName;
    this.stateDirectory = new StateDirectory(directory);
    this.firstGraph = startParser(directory, manifestName);
    this.console = console;
    this.localEdges = new LocalEdges(stateDirectory);
  }

  /**
   * Returns nothing if the summary of the last build shows that there is no work. Otherwise it
   * regenerates the manifest if that is out of date, while the files are examined, and lets {@code
   * ninja} build the local edges.
   */
  public Optional<NinjaBuild> loadForNewRun(BuildOptions options)
      throws IOException, InterruptedException {
    boolean dryRun = options.modes().contains(BuildOptions.Mode.DRY_RUN);
    if (!dryRun) {
      DebugResults.deleteOutputs(stateDirectory.getPath());
    }
    String summaryKey = options.createSummaryKey(buildDirectory, manifestName);
    BackgroundTask<BuildState> state =
        new BackgroundTask<>("state-reader", stateDirectory::readState);
    BuildSummary summary = stateDirectory.readSummary();
    BuildSummaries.Verdict verdict =
        options.alwaysNeedsRun()
            ? BuildSummaries.Verdict.UNKNOWN
            : BuildSummaries.checkSummary(
                summary, summaryKey, WorkspaceScanner.listExcludedPaths(stateDirectory, options));
    if (verdict == BuildSummaries.Verdict.UP_TO_DATE) {
      return Optional.empty();
    }
    boolean expectsRun = options.alwaysNeedsRun() || verdict == BuildSummaries.Verdict.CHANGED;
    BackgroundTask.Computation<RunPlanner> createPlanner =
        () ->
            new RunPlanner(
                stateDirectory,
                stateDirectory.readState(),
                options,
                summaryKey,
                summary,
                startTime,
                expectsRun);
    BackgroundTask<RunPlanner> early =
        new BackgroundTask<>(
            "history-check",
            () ->
                new RunPlanner(
                    stateDirectory,
                    state.awaitValue(),
                    options,
                    summaryKey,
                    summary,
                    startTime,
                    expectsRun));
    ManifestRegenerator.Result loaded =
        ManifestRegenerator.loadCurrentGraph(
            stateDirectory, manifestName, firstGraph.awaitValue(), dryRun, console::printLine);
    Optional<RunPlanner> ready = loaded.hasRunCommands() ? Optional.empty() : awaitPlanner(early);
    RunPlanner planner = ready.isPresent() ? ready.get() : createPlanner.computeValue();
    BuildGraph graph = loaded.graph();
    LocalPlan local = planLocalEdges(graph, options, planner);
    if (local.buildEarlyEdges(console::printLine)) {
      planner = createPlanner.computeValue();
      // A local edge can write an input of the manifest, or ninja can regenerate it.
      if (!graph.areManifestFilesUnchanged()) {
        graph = BuildGraph.loadGraph(buildDirectory, manifestName);
        local = planLocalEdges(graph, options, planner);
      }
    }
    localPlan = Optional.of(local);
    return Optional.of(
        new NinjaBuild(
            stateDirectory, graph, localEdges, new NinjaBuild.Planning(planner, local), console));
  }

  /** Returns whether the last loaded build leaves edges to {@code ninja}. */
  public boolean hasLocalEdges() {
    return localPlan.filter(plan -> !plan.isEmpty()).isPresent();
  }

  /**
   * Lets {@code ninja} build the edges that follow the run, such as {@code install}.
   *
   * @param run has succeeded, and is empty if no task was needed
   */
  public void buildDeferredEdges(Optional<RunStatus> run) throws IOException, InterruptedException {
    List<String> names = localPlan.map(LocalPlan::listDeferredEdges).orElse(List.of());
    if (names.isEmpty()) {
      return;
    }
    if (run.isPresent() && DebugResults.hasFiles(stateDirectory.getPath())) {
      throw new IOException(
          "%s did not run, because the outputs of run %s have changes from exec or a restart. Apply them to the local files and build again"
              .formatted(names, run.get().run()));
    }
    localPlan.orElseThrow().buildDeferredEdges(console::printLine);
  }

  private LocalPlan planLocalEdges(BuildGraph graph, BuildOptions options, RunPlanner planner)
      throws IOException, InterruptedException {
    return new LocalPlan(graph, options, localEdges, () -> planner.listNeededEdges(graph));
  }

  /** Like {@link #loadForNewRun}, after the files have changed. */
  Optional<NinjaBuild> reloadBuild(BuildOptions options) throws IOException, InterruptedException {
    startTime = Instant.now();
    firstGraph = startParser(buildDirectory, manifestName);
    return loadForNewRun(options);
  }

  /** Waits for {@code run}, the last one submitted from the directory, and writes its outputs. */
  public RunOutcome collectSubmittedRun(
      FreezeframeClient client, String run, Optional<OutputGlobs> selection, RunFollower follower)
      throws IOException, InterruptedException {
    SubmissionState state =
        SubmissionState.restoreState(stateDirectory, stateDirectory.readState());
    return new RunCollector(
            firstGraph.awaitValue(), state, localEdges, Optional.empty(), selection, console)
        .collectOutputs(client, run, follower, /* isAdoptedRun= */ false);
  }

  @Override
  public void close() throws IOException {
    stateDirectory.close();
  }

  private static Optional<RunPlanner> awaitPlanner(BackgroundTask<RunPlanner> planner) {
    try {
      return Optional.of(planner.awaitValue());
    } catch (IOException | RuntimeException _) {
      // The second planner reports a failure that persists.
      return Optional.empty();
    }
  }

  private static BackgroundTask<BuildGraph> startParser(Path directory, String manifestName) {
    return new BackgroundTask<>(
        "manifest-parser", () -> BuildGraph.loadGraph(directory, manifestName));
  }
}
