package dev.freezeframe.client.ninja;

import com.google.protobuf.ByteString;
import dev.freezeframe.action.LocalFileView;
import dev.freezeframe.action.TreeView;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.run.SubmitOptions;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.storage.DownloadClient;
import dev.freezeframe.files.FileMetadata;
import dev.freezeframe.protocol.BuildState;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.workflow.InvalidWorkflowException;
import dev.freezeframe.workflow.ninja.BuildGraph;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;

/**
 * One use of a build directory: plans a run, submits it and collects its outputs. Not thread-safe.
 */
public final class NinjaBuild implements Closeable {
  /** Waits for the end of a run. */
  public interface RunFollower {
    /** Returns the final status, and passes the earlier ones to {@code progressListener}. */
    RunStatus followRun(Consumer<RunStatus> progressListener);
  }

  private final StateDirectory stateDirectory;
  private final BuildGraph graph;
  private final BuildHistory history;
  private final FileDigests digests;
  private final Optional<RunPlanner> planner;
  private final Consumer<String> printLine;

  /** The fields of the state that describe the last submission. */
  private BuildState submission = BuildState.getDefaultInstance();

  private NinjaBuild(
      StateDirectory stateDirectory,
      BuildGraph graph,
      BuildHistory history,
      FileDigests digests,
      Optional<RunPlanner> planner,
      Consumer<String> printLine) {
    this.stateDirectory = stateDirectory;
    this.graph = graph;
    this.history = history;
    this.digests = digests;
    this.planner = planner;
    this.printLine = printLine;
  }

  /**
   * Regenerates the manifest if it is out of date, and loads it while the files are examined.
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
      FutureTask<RunPlanner> early =
          new FutureTask<>(() -> new RunPlanner(stateDirectory, options));
      Thread.ofPlatform().daemon().name("history-check").start(early);
      ManifestRegenerator.Result loaded =
          ManifestRegenerator.loadCurrentGraph(directory, manifestName, printLine);
      Optional<RunPlanner> ready = loaded.hasRunCommands() ? Optional.empty() : awaitPlanner(early);
      RunPlanner planner =
          ready.isPresent() ? ready.get() : new RunPlanner(stateDirectory, options);
      return new NinjaBuild(
          stateDirectory,
          loaded.graph(),
          planner.getHistory(),
          planner.getDigests(),
          Optional.of(planner),
          printLine);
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
    NinjaBuild build =
        new NinjaBuild(
            stateDirectory,
            graph,
            new BuildHistory(state, stateDirectory),
            FileDigests.forSubmittedRun(state),
            Optional.empty(),
            printLine);
    build.submission =
        state.toBuilder()
            .clearFormatVersion()
            .clearFiles()
            .clearPacks()
            .clearEdges()
            .clearTables()
            .build();
    return build;
  }

  public Path getBuildDirectory() {
    return graph.getBuildDirectory();
  }

  /**
   * Returns nothing if the targets are up to date and no tests are requested. It must follow {@link
   * #openForNewRun}.
   */
  public Optional<PlannedRun> planRun() throws IOException, InterruptedException {
    return planner.orElseThrow().planRun(graph, printLine);
  }

  /** Uploads the files that the cluster lacks, and returns the status of the new run. */
  public RunStatus submitRun(FreezeframeClient client, PlannedRun run, SubmitOptions options)
      throws IOException, InterruptedException {
    RunStatus status = run.submitRun(client, history, options);
    submission = run.saveSubmission(stateDirectory);
    saveState();
    return status;
  }

  /** Waits for the run, and then writes the outputs of the tasks that have ended. */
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
    if (!downloader.getWorkspace().equals(submission.getWorkspace())) {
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

  private static Optional<RunPlanner> awaitPlanner(FutureTask<RunPlanner> planner)
      throws InterruptedException {
    try {
      return Optional.of(planner.get());
    } catch (ExecutionException _) {
      // The second planner reports a failure that persists.
      return Optional.empty();
    }
  }

  private void publishResults(List<StagedResult> results, List<FileEntry> sourceOverrides)
      throws IOException {
    OutputPublisher publisher =
        new OutputPublisher(submission.getWorkspace(), digests, graph::isGenerated);
    for (StagedResult staged : results) {
      publisher.publishOutputs(staged);
    }
    // The local file stays as it is, so the next build finds that it has changed.
    sourceOverrides.forEach(source -> digests.replaceDigest(resolvePath(source), source.getFile()));
    results.parallelStream()
        .flatMap(staged -> staged.result().getOutputsList().stream())
        .filter(FileEntry::hasFile)
        .forEach(output -> digests.confirmOutput(resolvePath(output), output));
    submission =
        submission.toBuilder().setPublicationTimeNs(FileMetadata.getCurrentTimeNanos()).build();
    recordResults(results, sourceOverrides);
    saveState();
    publisher.reportWithheldFiles(printLine);
    publisher.checkConflicts();
  }

  private void recordResults(List<StagedResult> results, List<FileEntry> sourceOverrides)
      throws IOException {
    // The state of version 1 lacks the listings, and its runs have no observations.
    if (submission.getDirectoryBlobsCount() == 0) {
      return;
    }
    BuildView submittedFiles =
        new BuildView(
            new TreeView(submission.getWorkspace().getRootsList(), stateDirectory),
            new LocalFileView(digests));
    FinalFiles files =
        new FinalFiles(graph.getBuildDirectory(), submittedFiles, sourceOverrides, results);
    ResultRecorder recorder =
        new ResultRecorder(
            graph, history, files, Instant.ofEpochMilli(submission.getSubmissionTimeMs()));
    history.updateRecords(recorder.createRecords(results), graph);
  }

  private Path resolvePath(FileEntry entry) {
    return graph.getBuildDirectory().resolve(entry.getPath());
  }

  private void saveState() throws IOException {
    CompletableFuture<ByteString> digestState =
        CompletableFuture.supplyAsync(digests::serializeState);
    stateDirectory.writeState(
        List.of(submission.toByteString(), history.serializeState(), digestState.join()));
    Set<Digest> blobs = new HashSet<>(history.getTableDigests());
    blobs.addAll(submission.getDirectoryBlobsList());
    stateDirectory.retainBlobs(blobs);
  }
}
