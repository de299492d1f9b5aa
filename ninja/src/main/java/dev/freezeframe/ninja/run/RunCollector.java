package dev.freezeframe.ninja.run;

import com.google.protobuf.ByteString;
import dev.freezeframe.action.FileView;
import dev.freezeframe.action.LocalFileView;
import dev.freezeframe.action.OutputGlobs;
import dev.freezeframe.action.TreeView;
import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.storage.DownloadClient;
import dev.freezeframe.client.toolchain.ToolchainClient;
import dev.freezeframe.client.toolchain.ToolchainPlanner;
import dev.freezeframe.files.FileMetadata;
import dev.freezeframe.ninja.BuildOptions;
import dev.freezeframe.ninja.local.LocalEdges;
import dev.freezeframe.ninja.local.LocalPlan;
import dev.freezeframe.ninja.local.NinjaState;
import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.plan.DyndepFiles;
import dev.freezeframe.ninja.result.ConflictRecords;
import dev.freezeframe.ninja.result.FinalFiles;
import dev.freezeframe.ninja.result.HostDigestPrefetcher;
import dev.freezeframe.ninja.result.OutputPublisher;
import dev.freezeframe.ninja.result.ResultRecorder;
import dev.freezeframe.ninja.result.RunBaseline;
import dev.freezeframe.ninja.result.RunContext;
import dev.freezeframe.ninja.result.RunPublication;
import dev.freezeframe.ninja.result.StagedResult;
import dev.freezeframe.ninja.result.StatefulEdges;
import dev.freezeframe.ninja.result.SubmittedFiles;
import dev.freezeframe.ninja.scan.BuildView;
import dev.freezeframe.ninja.scan.OmittedSecrets;
import dev.freezeframe.ninja.state.BuildHistory;
import dev.freezeframe.ninja.state.FileDigests;
import dev.freezeframe.ninja.state.HistoryCheck;
import dev.freezeframe.ninja.state.PublishedVersions;
import dev.freezeframe.ninja.state.StateDirectory;
import dev.freezeframe.ninja.suite.TestReport;
import dev.freezeframe.protocol.BuildState;
import dev.freezeframe.protocol.BuildSummary;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.LocalEdge;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.workflow.InvalidWorkflowException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Downloads the results of one submitted run, checks them, and publishes and records them. */
final class RunCollector {
  /** What a publication needs and can be read during the run. */
  private record LocalRecords(PublishedVersions published, NinjaState ninja) {}

  private final BuildGraph graph;
  private final SubmissionState state;
  private final StateDirectory stateDirectory;
  private final BuildState submission;
  private final BuildHistory history;
  private final FileDigests digests;
  private final LocalEdges localEdges;
  private final Optional<RunPlanner> planner;
  private final Optional<LocalPlan> localPlan;
  private final Optional<OutputGlobs> selection;
  private final BuildConsole console;
  private final RunBaseline baseline;

  /**
   * @param planning is empty if an earlier command has submitted the run
   * @param selection is empty if all outputs are to be written
   */
  RunCollector(
      BuildGraph graph,
      SubmissionState state,
      LocalEdges localEdges,
      Optional<NinjaBuild.Planning> planning,
      Optional<OutputGlobs> selection,
      BuildConsole console) {
    this.graph = graph;
    this.state = state;
    this.stateDirectory = state.getDirectory();
    this.submission = state.getSubmission();
    this.history = state.getHistory();
    this.digests = state.getDigests();
    this.localEdges = localEdges;
    this.planner = planning.map(NinjaBuild.Planning::planner);
    this.localPlan = planning.map(NinjaBuild.Planning::localPlan);
    this.selection = selection;
    this.console = console;
    this.baseline = planner.map(RunPlanner::getBaseline).orElse(RunBaseline.UNKNOWN);
  }

  /** Waits for the run, and then writes the outputs of the tasks that have ended. */
  RunOutcome collectOutputs(
      FreezeframeClient client, String run, RunFollower follower, boolean isAdoptedRun)
      throws IOException, InterruptedException {
    TreeView submittedFiles = state.createSubmittedView();
    if (baseline.check().isEmpty()) {
      var _ = CompletableFuture.runAsync(() -> preloadHistory(submittedFiles));
    }
    BackgroundTask<LocalRecords> localRecords = startReadingRecords(run);
    HostDigestPrefetcher hostDigests = new HostDigestPrefetcher(submittedFiles, digests);
    ResultDownloader downloader = createDownloader(client, run, hostDigests::startPrefetch);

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
    Optional<String> secretLookup = explainSecretLookup(downloader.listResults());
    if (secretLookup.isPresent()) {
      throw new InvalidWorkflowException(secretLookup.get());
    }
    MixedVersions mixed = findMixedVersions(client, downloader.listResults(), submittedFiles);
    // Only a run with tests has scratch paths.
    TestReport tests =
        submission.getWorkspace().getScratchGlobsCount() == 0
            ? TestReport.EMPTY
            : TestReport.readLogs(client, status, downloader.listResults(), graph);
    RunPublication publication =
        createPublication(
            client, run, downloader, mixed, submittedFiles, localRecords.awaitValue());
    StatefulEdges stateful = publication.getStatefulEdges();
    // An edge whose file was left out runs again, and must then find its other files unchanged.
    if (stateful.discardsRun()
        || (!stateful.listLocalEdges().isEmpty() && publication.getPublisher().hasConflicts())) {
      discardRun(run, publication);
      return new RunOutcome(status, mixed.names(), /* isDiscarded= */ true, isAdoptedRun, tests);
    }
    publishResults(publication, mixed, submittedFiles, hostDigests::awaitPrefetches);
    if (mixed.names().isEmpty()) {
      reportForeignFiles(downloader.listResults(), submittedFiles);
    }
    checkManifestCurrent(status);
    boolean isUnconfirmed = isAdoptedRun;
    if (status.state() == RunState.SUCCEEDED) {
      checkDyndepFiles(run, mixed.selectPublishableResults(downloader.listResults()));
      if (planner.isEmpty() && !mixed.names().isEmpty()) {
        throw new IOException(
            "the tasks of run %s have used several versions of %s. Repeat the build's own command without --detach, which runs those edges again with one version"
                .formatted(run, ToolchainPlanner.formatNames(mixed.names())));
      }
      isUnconfirmed =
          isUnconfirmed
              && !new HostFileCheck(
                      submittedFiles,
                      planner.orElseThrow().getOptions().labels(),
                      () -> Optional.of(client))
                  .areResultsCurrent(
                      downloader.listResults(),
                      history,
                      new LocalFileView(digests::getCurrentDigest));
    }
    return new RunOutcome(status, mixed.names(), /* isDiscarded= */ false, isUnconfirmed, tests);
  }

  /** See {@link NinjaBuild#collectInterruptedRun}. */
  void collectInterruptedRun(FreezeframeClient client, RunStatus interrupted)
      throws IOException, InterruptedException {
    String run = interrupted.run();
    ResultDownloader downloader = createDownloader(client, run, _ -> {});
    try {
      if (downloader.downloadWhileWaiting(_ -> interrupted).epoch()
          != client.getStatus(run).epoch()) {
        return;
      }
    } catch (ClientException _) {
      // The run has been deleted or its outputs are lost, so its edges execute again.
      return;
    }
    if (!downloader.getWorkspace().equals(submission.getWorkspace())
        || explainSecretLookup(downloader.listResults()).isPresent()) {
      return;
    }
    TreeView submittedFiles = state.createSubmittedView();
    MixedVersions mixed = findMixedVersions(client, downloader.listResults(), submittedFiles);
    RunPublication publication =
        createPublication(
            client, run, downloader, mixed, submittedFiles, startReadingRecords(run).awaitValue());
    if (publication.getStatefulEdges().discardsRun()) {
      publication.getStatefulEdges().saveLocalEdges();
    } else if (!publication.getPublisher().hasConflicts()) {
      console.printLine("Writing the outputs of run " + run + ", whose command was interrupted");
      publishResults(publication, mixed, submittedFiles, () -> {});
    }
  }

  private void reportForeignFiles(List<StagedResult> results, TreeView submittedFiles)
      throws IOException {
    Set<String> paths =
        MixedVersions.listForeignFiles(
            results, submittedFiles, new LocalFileView(digests::getCurrentDigest));
    if (!paths.isEmpty()) {
      console.printLine(
          "The tasks have read the workers' versions of these files, which differ on this machine: "
              + ToolchainPlanner.formatNames(paths));
    }
  }

  private Optional<String> explainSecretLookup(List<StagedResult> results) {
    List<String> secrets = submission.getOmittedSecretsList();
    return results.stream()
        .filter(_ -> !secrets.isEmpty())
        .flatMap(
            staged ->
                OmittedSecrets.explainLookup(
                    staged.result().getTaskName(), staged.knownReads(), secrets)
                    .stream())
        .findFirst();
  }

  /** Throws unless this command can continue with another run. */
  private void discardRun(String run, RunPublication publication) throws IOException {
    state.saveSubmission(submission.toBuilder().clearPending().build());
    if (!publication.getStatefulEdges().discardsRun()) {
      console.printLine("No output of run " + run + " was written");
      publication.getPublisher().checkConflicts();
    }
    List<LocalEdge> edges = publication.getStatefulEdges().listLocalEdges();
    publication.getStatefulEdges().saveLocalEdges();
    String message =
        "No output of run %s was written, because these edges are left to ninja: %s"
            .formatted(run, LocalEdges.describeEdges(edges));
    if (planner.isEmpty()) {
      throw new IOException(message + ". Repeat the build's own command");
    }
    console.printLine(message);
  }

  /** Throws for what the coordinator cannot find in the dyndep files that one task sees. */
  private void checkDyndepFiles(String run, List<StagedResult> results) throws IOException {
    List<BuildEdge> edges =
        results.stream()
            .flatMap(staged -> graph.findProducer(staged.result().getTaskName()).stream())
            .toList();
    DyndepFiles dyndepFiles = new DyndepFiles(graph);
    dyndepFiles.checkOutputsDistinct(edges);
    // A command with targets of its own continues with another run.
    Optional<String> omitted = dyndepFiles.findOmittedProducer(edges);
    if (planner.isEmpty() && omitted.isPresent()) {
      throw new IOException(
          "a dyndep file names an output of \"%s\", which is not part of run %s, so that run is incomplete. Repeat the build's own command, which reuses the results"
              .formatted(omitted.get(), run));
    }
  }

  /** Throws if a run has succeeded with the commands of an outdated manifest. */
  private void checkManifestCurrent(RunStatus status) throws IOException {
    if (status.state() == RunState.SUCCEEDED && state.needsNewManifest(status)) {
      throw new IOException(
          "a restart has replaced an input of the manifest, so run %s is incomplete. Repeat the build's own command, which reuses the results"
              .formatted(status.run()));
    }
  }

  private ResultDownloader createDownloader(
      FreezeframeClient client, String run, Consumer<Observation> onNewObservation)
      throws IOException {
    boolean printsCommands =
        planner.isPresent()
            && planner.get().getOptions().modes().contains(BuildOptions.Mode.VERBOSE);
    return new ResultDownloader(
        new DownloadClient(client.getConnection()),
        run,
        graph,
        stateDirectory.createEmptyStagingDirectory(),
        selection,
        printsCommands,
        onNewObservation,
        console);
  }

  /**
   * Resolves the history's paths while the run continues, since {@link ResultRecorder} needs them.
   */
  private void preloadHistory(TreeView submittedFiles) {
    var _ = new HistoryCheck(history, submittedFiles);
    history.decodeSelections();
  }

  private BackgroundTask<LocalRecords> startReadingRecords(String run) {
    return new BackgroundTask<>(
        "record-reader",
        () ->
            new LocalRecords(
                new PublishedVersions(
                    stateDirectory.getPath(), run + " " + submission.getSubmissionTimeMs()),
                planner.isPresent() ? planner.get().getNinjaState(graph) : new NinjaState(graph)));
  }

  private RunPublication createPublication(
      FreezeframeClient client,
      String run,
      ResultDownloader downloader,
      MixedVersions mixed,
      TreeView submittedFiles,
      LocalRecords records)
      throws IOException {
    // The state of version 1 lacks the listings, and has only the digests of the submitted files.
    FileView view =
        submission.getDirectoryBlobsCount() > 0
            ? submittedFiles
            : new LocalFileView(
                file -> digests.findDigest(file.path()).orElse(Digest.getDefaultInstance()));
    PublishedVersions published = records.published();
    OutputPublisher publisher =
        new OutputPublisher(
            submission.getWorkspace(),
            stateDirectory.getPath(),
            NinjaState.listLogFiles(graph),
            published,
            new SubmittedFiles(view, new DownloadClient(client.getConnection()), run),
            digests,
            graph::isGenerated);
    if (submission.getPublicationTimeNs() != 0) {
      publisher.assumeEarlierPublication();
    }
    List<StagedResult> results = mixed.selectPublishableResults(downloader.listResults());
    LocalFileView localFiles = new LocalFileView(digests::getCurrentDigest);
    boolean isGraphOfRun =
        RunContext.hasManifest(graph, new BuildView(view, localFiles), localFiles);
    return new RunPublication(
        new RunContext(
            graph,
            readFinalDyndepFiles(results),
            history,
            localEdges,
            view,
            published,
            isGraphOfRun,
            submission.getWorkspace().getOmittedEdgeCount() > 0,
            selection),
        stateDirectory.getPath(),
        records.ninja().reloadState(),
        publisher,
        results,
        downloader.getSourceOverrides());
  }

  /** Call it before {@code results} are published, which moves their files. */
  private DyndepFiles readFinalDyndepFiles(List<StagedResult> results) {
    Set<String> paths = Set.copyOf(graph.listDyndepFiles());
    Map<String, Path> stagedFiles = new HashMap<>();
    results.forEach(staged -> stagedFiles.putAll(staged.findOutputFiles(paths)));
    return new DyndepFiles(graph, stagedFiles);
  }

  private MixedVersions findMixedVersions(
      FreezeframeClient client, List<StagedResult> results, TreeView submittedFiles)
      throws IOException {
    Optional<BuildOptions> options = planner.map(RunPlanner::getOptions);
    return MixedVersions.findMixedVersions(
        results,
        baseline,
        history,
        submittedFiles,
        new LocalFileView(digests::getCurrentDigest),
        options.map(BuildOptions::pinnedNames).orElse(Set.of()),
        new ToolchainClient(
            client.getConnection(),
            options.map(BuildOptions::environment).orElse(Map.of()),
            options.map(BuildOptions::labels).orElse(Map.of())));
  }

  private void publishResults(
      RunPublication publication,
      MixedVersions mixed,
      TreeView submittedFiles,
      Runnable awaitHostDigests)
      throws IOException {
    OutputPublisher publisher = publication.getPublisher();
    List<LocalEdge> newLocalEdges =
        publication.isPartial() ? List.of() : publication.getStatefulEdges().listLocalEdges();
    // The recording reads no file of the source and build directories.
    try (BackgroundTask<ByteString> historyState =
        new BackgroundTask<>(
            "result-recorder",
            () -> {
              awaitHostDigests.run();
              recordResults(publication, submittedFiles);
              if (!mixed.reasonsByTask().isEmpty()) {
                ConflictRecords.invalidateEdges(graph, history, mixed.reasonsByTask());
              }
              return history.serializeState();
            })) {
      publication.writeFiles(digests, submission.getSubmissionTimeMs(), console::printLine);

      long publicationTimeNanos = FileMetadata.getCurrentTimeNanos();
      // The next call serializes only the digests that the recording has added.
      var _ = digests.serializeState();
      ByteString serializedHistory = historyState.awaitValue();
      if (publisher.hasConflicts()) {
        ConflictRecords.invalidateWriters(publication);
        serializedHistory = history.serializeState();
      }
      BuildState published =
          submission.toBuilder().clearPending().setPublicationTimeNs(publicationTimeNanos).build();
      try (BackgroundTask<Optional<BuildSummary>> summary =
          new BackgroundTask<>(
              "summary-builder",
              () ->
                  planner
                      .filter(_ -> newLocalEdges.isEmpty() && localPlan.orElseThrow().isEmpty())
                      .flatMap(present -> present.createSummary(graph)))) {
        state.saveSubmission(published, serializedHistory, digests.serializeState());
        if (summary.awaitValue().isPresent()) {
          stateDirectory.writeSummary(summary.awaitValue().orElseThrow());
        }
      }
    }
    if (!newLocalEdges.isEmpty()) {
      console.printLine(
          "Later builds leave these edges to ninja on this machine: "
              + LocalEdges.describeEdges(newLocalEdges));
    }
    publisher.reportWithheldFiles(console::printLine);
    publisher.checkConflicts();
  }

  private void recordResults(RunPublication publication, TreeView submittedFiles)
      throws IOException {
    // The state of version 1 lacks the listings, and its runs have no observations.
    if (submission.getDirectoryBlobsCount() == 0 || publication.isPartial()) {
      return;
    }
    FinalFiles files =
        new FinalFiles(
            graph,
            new BuildView(submittedFiles, new LocalFileView(digests)),
            publication.getSourceOverrides(),
            publication.getResults());
    history.updateRecords(new ResultRecorder(publication, files, baseline).createRecords(), graph);
  }
}
