package dev.freezeframe.client.ninja;

import com.google.protobuf.ByteString;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.run.SubmitOptions;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.storage.DownloadClient;
import dev.freezeframe.client.storage.UploadClient;
import dev.freezeframe.client.toolchain.ToolchainPlanner;
import dev.freezeframe.files.BlobSource;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.files.ScannedBlobs;
import dev.freezeframe.protocol.BuildState;
import dev.freezeframe.protocol.BuildWorkspace;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.PathList;
import dev.freezeframe.protocol.WorkflowPlan;
import dev.freezeframe.workflow.InvalidWorkflowException;
import dev.freezeframe.workflow.ninja.BuildEdge;
import dev.freezeframe.workflow.ninja.BuildGraph;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One use of a build directory: plans a run, submits it and collects its outputs. Not thread-safe.
 */
public final class NinjaBuild implements Closeable {
  /** The files to upload, and the plan, which is created meanwhile. */
  public record Submission(
      BuildWorkspace workspace,
      BlobSource blobs,
      Set<Digest> digests,
      int edgeCount,
      CompletableFuture<WorkflowPlan.Builder> plan) {}

  /** Waits for the end of a run. */
  public interface RunFollower {
    /** Returns the final status, and passes the earlier ones to {@code progressListener}. */
    RunStatus followRun(Consumer<RunStatus> progressListener);
  }

  private final StateDirectory stateDirectory;
  private final BuildGraph graph;
  private final BuildHistory history;
  private final FileDigests digests;
  private final Optional<WorkspaceScanner> scanner;
  private final Consumer<String> printLine;
  private BuildWorkspace submittedWorkspace;

  private NinjaBuild(
      StateDirectory stateDirectory,
      BuildState state,
      BuildGraph graph,
      FileDigests digests,
      Optional<WorkspaceScanner> scanner,
      Consumer<String> printLine) {
    this.stateDirectory = stateDirectory;
    this.graph = graph;
    this.history = new BuildHistory(state, graph);
    this.digests = digests;
    this.scanner = scanner;
    this.printLine = printLine;
    this.submittedWorkspace = state.getWorkspace();
  }

  /**
   * Regenerates the manifest if it is out of date, and loads it while the sources are scanned.
   *
   * @param printLine receives what commands print
   */
  public static NinjaBuild openForNewRun(
      Path buildDirectory, String manifestName, BuildOptions options, Consumer<String> printLine)
      throws IOException, InterruptedException {
    Path directory = buildDirectory.toRealPath();
    // Fails before it leaves a state in what is not a build directory.
    var _ = directory.resolve(manifestName).toRealPath();
    StateDirectory stateDirectory = new StateDirectory(directory);
    try {
      BuildState state = stateDirectory.readState();
      FileDigests digests = FileDigests.forNewRun(state);
      WorkspaceScanner scanner = new WorkspaceScanner(stateDirectory, options, digests);
      if (options.testPattern().isEmpty()) {
        scanner.startEarlyScan(directory);
      }
      ManifestRegenerator.Result loaded =
          ManifestRegenerator.loadCurrentGraph(directory, manifestName, printLine);
      if (loaded.hasRunCommands()) {
        digests = FileDigests.forNewRun(state);
        scanner = new WorkspaceScanner(stateDirectory, options, digests);
      }
      return new NinjaBuild(
          stateDirectory, state, loaded.graph(), digests, Optional.of(scanner), printLine);
    } catch (IOException | InterruptedException | RuntimeException e) {
      stateDirectory.close();
      throw e;
    }
  }

  /** Opens a build directory to collect the outputs of the last run that was submitted from it. */
  public static NinjaBuild openForSubmittedRun(
      Path buildDirectory, String manifestName, Consumer<String> printLine) throws IOException {
    BuildGraph graph = BuildGraph.loadGraph(buildDirectory.toRealPath(), manifestName);
    StateDirectory stateDirectory = new StateDirectory(graph.getBuildDirectory());
    BuildState state = stateDirectory.readState();
    return new NinjaBuild(
        stateDirectory,
        state,
        graph,
        FileDigests.forSubmittedRun(state),
        Optional.empty(),
        printLine);
  }

  /**
   * Returns nothing if the targets are up to date and no tests are requested. It must follow {@link
   * #openForNewRun}.
   */
  public Optional<Submission> planRun() throws IOException, InterruptedException {
    BuildOptions options = scanner.orElseThrow().getOptions();
    // Before the scan, because ctest writes a log into the build directory.
    List<CTestCase> tests =
        options.testPattern().isPresent()
            ? CTestListing.listTests(graph.getBuildDirectory(), options.testPattern().get())
            : List.of();
    Optional<CTestInputs> testInputs = options.testPattern().map(_ -> new CTestInputs(graph));
    List<String> targets = new ArrayList<>(graph.resolveTargets(options.targets()));
    for (CTestCase test : tests) {
      testInputs.flatMap(inputs -> inputs.findExecutable(test)).ifPresent(targets::add);
    }
    DirtyEdges dirtyEdges = new DirtyEdges(graph, history, digests, options, targets);
    List<BuildEdge> executedEdges =
        dirtyEdges.getEdges().stream().filter(dirtyEdges::needsTask).toList();
    if (tests.isEmpty() && executedEdges.isEmpty()) {
      return Optional.empty();
    }
    SourceRoots roots = SourceRoots.selectRoots(graph, options.sourceDirectories());
    roots.describeUploads().forEach(printLine);
    WorkspaceScanner.Scan scan = scanner.orElseThrow().scanRoots(roots);
    scan.checkInputs(executedEdges, graph.getBuildDirectory());
    scan.filter().describeOmissions().forEach(printLine);
    ScannedBlobs blobs = scan.blobs();
    BuildWorkspace workspace =
        BuildWorkspace.newBuilder()
            .setBuildDirectory(graph.getBuildDirectory().toString())
            .addAllRoots(scan.roots())
            .setReusedSources(
                blobs.addContent(
                    PathList.newBuilder()
                        .addAllPaths(dirtyEdges.listReusedSources())
                        .build()
                        .toByteString()))
            .build();
    executedEdges.forEach(edge -> checkOutputInsideRoots(edge, workspace.getRootsList()));
    PlanBuilder builder = new PlanBuilder(graph, dirtyEdges, history, digests, options);
    Supplier<WorkflowPlan.Builder> createPlan =
        () -> {
          WorkflowPlan.Builder plan =
              testInputs.isPresent()
                  ? CTestTasks.buildPlan(tests, testInputs.get(), builder, options)
                  : builder.buildPlan(List.of());
          plan.getSettingsBuilder()
              .setName(graph.getBuildDirectory().toString())
              .setWorkspace(workspace);

          return plan;
        };
    return Optional.of(
        new Submission(
            workspace,
            blobs,
            scan.digests(),
            executedEdges.size(),
            CompletableFuture.supplyAsync(createPlan)));
  }

  /** Uploads the files that the cluster lacks, and returns the status of the new run. */
  public RunStatus submitRun(FreezeframeClient client, Submission submission, SubmitOptions options)
      throws IOException, InterruptedException {
    submittedWorkspace = submission.workspace();
    CompletableFuture<byte[]> compressedPlan =
        submission.plan().thenApplyAsync(plan -> finishPlan(plan, client));
    List<FileEntry> entries = new ArrayList<>(submittedWorkspace.getRootsList());
    entries.add(
        FileEntry.newBuilder()
            .setPath("reused-sources")
            .setFile(submittedWorkspace.getReusedSources())
            .build());
    Set<Digest> blobDigests = new HashSet<>(submission.digests());
    blobDigests.add(submittedWorkspace.getReusedSources());
    String uploadId =
        new UploadClient(client.getConnection())
            .uploadSources(
                entries,
                submission.blobs(),
                blobDigests,
                FileTrees.FORMAT_VERSION,
                graph.getBuildDirectory(),
                submission.edgeCount());
    RunStatus status = client.submitCompressedPlan(awaitPlan(compressedPlan), uploadId, options);
    saveState();
    return status;
  }

  /**
   * Waits for the run, and then writes the outputs of the tasks that have succeeded, even if others
   * have not.
   */
  public RunStatus collectOutputs(FreezeframeClient client, String run, RunFollower follower)
      throws IOException, InterruptedException {
    ResultDownloader downloader =
        new ResultDownloader(
            new DownloadClient(client.getConnection()),
            run,
            graph,
            stateDirectory.createEmptyStagingDirectory(),
            printLine);
    RunStatus status;
    // A restart can reopen the run between its end and the last download.
    do {
      status = downloader.downloadWhileWaiting(follower);
    } while (client.getStatus(run).epoch() != status.epoch());
    if (!downloader.getWorkspace().equals(submittedWorkspace)) {
      throw new InvalidWorkflowException(
          "run %s was not built from the files of the last submission in %s, so its outputs were not written"
              .formatted(run, graph.getBuildDirectory()));
    }
    publishResults(downloader.listResults(), downloader.getSourceOverrides());
    return status;
  }

  @Override
  public void close() throws IOException {
    stateDirectory.close();
  }

  private byte[] finishPlan(WorkflowPlan.Builder plan, FreezeframeClient client) {
    BuildOptions options = scanner.orElseThrow().getOptions();
    new ToolchainPlanner(plan, options.environment(), options.labels(), digests)
        .addToolchains(client.getConnection(), printLine);
    return FreezeframeClient.compressPlan(plan.build());
  }

  private static byte[] awaitPlan(CompletableFuture<byte[]> plan) {
    try {
      return plan.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** Checks only the first output, since the others may be its aliases through a symbolic link. */
  private static void checkOutputInsideRoots(BuildEdge edge, List<FileEntry> roots) {
    String output = edge.getName();
    if (output.startsWith("/")
        && roots.stream().noneMatch(root -> FileTrees.isWithin(output, root.getPath()))) {
      throw edge.statement()
          .getLocation()
          .createError(
              "output \""
                  + output
                  + "\" would stay on a worker, because it is outside the source and build directories; see --source-directory");
    }
  }

  private void publishResults(List<StagedResult> results, List<FileEntry> sourceOverrides)
      throws IOException {
    HistoryRecorder recorder = new HistoryRecorder(graph, results, digests);
    OutputPublisher publisher =
        new OutputPublisher(submittedWorkspace, digests, graph::isGenerated);
    List<StagedResult> published = new ArrayList<>();
    for (StagedResult staged : results) {
      if (publisher.publishOutputs(staged)) {
        published.add(staged);
      }
    }
    // The local file stays as it is, so the next build reruns its readers unless it gets the same
    // change.
    sourceOverrides.forEach(
        source ->
            digests.replaceDigest(
                graph.getBuildDirectory().resolve(source.getPath()), source.getFile()));
    recorder.recordExecutions(published, new Fingerprints(graph, digests), history);
    saveState();
    publisher.reportWithheldFiles(printLine);
    publisher.checkConflicts();
  }

  private void saveState() throws IOException {
    CompletableFuture<ByteString> digestState =
        CompletableFuture.supplyAsync(digests::serializeState);
    stateDirectory.writeState(
        List.of(
            BuildState.newBuilder().setWorkspace(submittedWorkspace).build().toByteString(),
            history.serializeState(),
            digestState.join()));
  }
}
