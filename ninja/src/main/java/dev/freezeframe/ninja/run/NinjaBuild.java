package dev.freezeframe.ninja.run;

import com.google.protobuf.ByteString;
import dev.freezeframe.action.FileView;
import dev.freezeframe.action.LocalFileView;
import dev.freezeframe.action.TreeView;
import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.run.SubmitOptions;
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
import dev.freezeframe.protocol.BuildState;
import dev.freezeframe.protocol.BuildSummary;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.LocalEdge;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.protocol.PendingSubmission;
import dev.freezeframe.workflow.InvalidWorkflowException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One use of a build directory: plans a run, submits it and collects its outputs. Not thread-safe.
 */
public final class NinjaBuild {
  /** Waits for the end of a run. */
  public interface RunFollower {
    /** Returns the final status, and passes the earlier ones to {@code progressListener}. */
    RunStatus followRun(Consumer<RunStatus> progressListener);
  }

  /** What a command that submits its own run has prepared. */
  record Planning(RunPlanner planner, LocalPlan localPlan) {}

  private final StateDirectory stateDirectory;
  private final BuildGraph graph;
  private final BuildHistory history;
  private final FileDigests digests;
  private final LocalEdges localEdges;
  private final Optional<RunPlanner> planner;
  private final Optional<LocalPlan> localPlan;
  private final Consumer<String> printLine;

  /** The fields of the state that describe the last submission. */
  private BuildState submission = BuildState.getDefaultInstance();

  /** The run is that of an interrupted command, and may have read host files that differ now. */
  private boolean hasUnconfirmedRun;

  private boolean hasDiscardedRun;

  /** See {@link MixedVersions#names}. */
  private Set<String> mixedNames = Set.of();

  NinjaBuild(
      StateDirectory stateDirectory,
      BuildGraph graph,
      BuildHistory history,
      FileDigests digests,
      LocalEdges localEdges,
      Optional<Planning> planning,
      Consumer<String> printLine) {
    this.stateDirectory = stateDirectory;
    this.graph = graph;
    this.history = history;
    this.digests = digests;
    this.localEdges = localEdges;
    this.planner = planning.map(Planning::planner);
    this.localPlan = planning.map(Planning::localPlan);
    this.printLine = printLine;
  }

  static NinjaBuild restoreBuild(
      StateDirectory stateDirectory,
      BuildState state,
      BuildGraph graph,
      LocalEdges localEdges,
      Consumer<String> printLine) {
    NinjaBuild build =
        new NinjaBuild(
            stateDirectory,
            graph,
            new BuildHistory(state, stateDirectory),
            FileDigests.forSubmittedRun(state),
            localEdges,
            Optional.empty(),
            printLine);
    build.submission = extractSubmission(state);
    return build;
  }

  private static BuildState extractSubmission(BuildState state) {
    return state.toBuilder()
        .clearFormatVersion()
        .clearFiles()
        .clearPacks()
        .clearEdges()
        .clearTables()
        .build();
  }

  public Path getBuildDirectory() {
    return graph.getBuildDirectory();
  }

  /**
   * Returns nothing if the targets are up to date and no tests are requested. It must follow {@link
   * BuildLoader#loadForNewRun}.
   *
   * @param findClient is called only if a host file of this machine differs from the one that an
   *     edge has read. Without a client, that edge is outdated.
   */
  public Optional<PlannedRun> planRun(Supplier<Optional<FreezeframeClient>> findClient)
      throws IOException, InterruptedException {
    return planner.orElseThrow().planRun(graph, localPlan.orElseThrow(), findClient, printLine);
  }

  /** Submits a run that only {@code --attach} collects, and returns its status. */
  public RunStatus submitDetachedRun(
      FreezeframeClient client, PlannedRun run, SubmitOptions options)
      throws IOException, InterruptedException {
    RunStatus status =
        run.submitRun(
            client,
            history,
            (plan, sources) -> client.submitCompressedPlan(plan, sources, options),
            CompletableFuture.allOf());
    submission = run.saveSubmission(stateDirectory);
    saveState();
    return status;
  }

  /** Submits a run that the next command reuses if this one is interrupted. */
  public RunStatus submitRun(FreezeframeClient client, PlannedRun run, SubmitOptions options)
      throws IOException, InterruptedException {
    if (options.idempotencyKey() != null) {
      // The caller's own key finds the run again.
      return submitDetachedRun(client, run, options);
    }
    PendingSubmission pending =
        PendingSubmission.newBuilder()
            .setIdempotencyKey(UUID.randomUUID().toString())
            .setCommandDigest(computeCommandDigest(options))
            .build();
    // The key is saved during the upload, so no run exists that the state does not identify.
    CompletableFuture<Void> saved =
        CompletableFuture.runAsync(() -> savePendingSubmission(run, pending));
    try {
      return run.submitRun(
          client,
          history,
          (plan, sources) ->
              client.submitCompressedPlan(
                  plan,
                  sources,
                  new SubmitOptions(
                      options.paused(),
                      options.onFailure(),
                      pending.getIdempotencyKey(),
                      options.noCache(),
                      options.coOwners())),
          saved);
    } finally {
      // After a failed upload, the state directory must stay locked until the write has ended.
      saved.exceptionally(_ -> null).join();
    }
  }

  /**
   * Makes {@code run} the plan of the run in {@code status}, which was read before this build was
   * loaded.
   */
  void reviseRun(FreezeframeClient client, PlannedRun run, RunStatus status, boolean noCache)
      throws IOException, InterruptedException {
    run.submitRun(
        client,
        history,
        (plan, sources) -> client.revisePlan(status.run(), status.epoch(), plan, sources, noCache),
        CompletableFuture.allOf());
    BuildState.Builder revised = run.saveSubmission(stateDirectory).toBuilder();
    if (hasInterruptedCommand()) {
      revised.setPending(getEarlierState().getPending());
    }
    submission = revised.build();
    saveState();
  }

  /**
   * Returns whether a restart has replaced an input of the manifest, so that the plan is out of
   * date.
   */
  boolean needsNewManifest(RunStatus status) {
    return status.overrides().stream()
        .map(RunStatus.AppliedOverride::source)
        .anyMatch(
            source ->
                source != null
                    && submission
                        .getWorkspace()
                        .getManifestInputsList()
                        .contains(getBuildDirectory().resolve(source).toString()));
  }

  /** Returns whether an earlier command ended before it had written the outputs of its run. */
  public boolean hasInterruptedCommand() {
    return getEarlierState().hasPending();
  }

  /** Returns the run of the interrupted command, if the cluster has it. */
  public Optional<RunStatus> findInterruptedRun(FreezeframeClient client) {
    return client
        .findSubmittedRun(getEarlierState().getPending().getIdempotencyKey())
        .map(client::getStatus);
  }

  /**
   * Makes the interrupted command's run this build's, if it is what {@code run} would start.
   *
   * @return whether it has done so
   */
  public boolean adoptInterruptedRun(RunStatus interrupted, PlannedRun run, SubmitOptions options) {
    BuildState state = getEarlierState();
    boolean isSameRun =
        interrupted.overrides().isEmpty()
            && state.getWorkspace().equals(run.getWorkspace())
            && state.getPending().getCommandDigest().equals(computeCommandDigest(options));
    if (isSameRun) {
      submission = extractSubmission(state);
      hasUnconfirmedRun = true;
    }
    return isSameRun;
  }

  /**
   * Returns whether the collected run is that of an interrupted command, and its outcome can come
   * from a host file that has changed before this command.
   */
  public boolean hasUnconfirmedRun() {
    return hasUnconfirmedRun;
  }

  /** Returns whether the collected run has found new local edges, and none of it was written. */
  boolean hasDiscardedRun() {
    return hasDiscardedRun;
  }

  /**
   * Returns the programs and system files of which the collected run has used several versions. The
   * affected edges are outdated, and another run needs these as {@link BuildOptions#pinnedNames}.
   */
  public Set<String> getMixedNames() {
    return mixedNames;
  }

  /**
   * Writes the outputs of the interrupted command's run, which has finished, unless one would
   * replace a later local change. The build must be opened again afterwards.
   */
  public void collectInterruptedRun(FreezeframeClient client, RunStatus interrupted)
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
    NinjaBuild earlier =
        restoreBuild(stateDirectory, getEarlierState(), graph, localEdges, printLine);
    if (!downloader.getWorkspace().equals(getEarlierState().getWorkspace())) {
      return;
    }
    if (earlier.explainSecretLookup(downloader.listResults()).isPresent()) {
      return;
    }
    TreeView submittedFiles = earlier.createSubmittedView();
    MixedVersions mixed =
        earlier.findMixedVersions(client, downloader.listResults(), submittedFiles);
    RunPublication publication =
        earlier.createPublication(client, run, downloader, mixed, submittedFiles);
    if (publication.getStatefulEdges().discardsRun()) {
      publication.getStatefulEdges().saveLocalEdges();
    } else if (!publication.getPublisher().hasConflicts()) {
      printLine.accept("Writing the outputs of run " + run + ", whose command was interrupted");
      earlier.publishResults(publication, mixed, submittedFiles, () -> {});
    }
  }

  /** Waits for the run, and then writes the outputs of the tasks that have ended. */
  public RunStatus collectOutputs(FreezeframeClient client, String run, RunFollower follower)
      throws IOException, InterruptedException {
    TreeView submittedFiles = createSubmittedView();
    var _ = CompletableFuture.runAsync(() -> preloadHistory(submittedFiles));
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
    mixedNames = mixed.names();
    RunPublication publication = createPublication(client, run, downloader, mixed, submittedFiles);
    StatefulEdges stateful = publication.getStatefulEdges();
    // An edge whose file was left out runs again, and must then find its other files unchanged.
    if (stateful.discardsRun()
        || (!stateful.listLocalEdges().isEmpty() && publication.getPublisher().hasConflicts())) {
      discardRun(run, publication);
      return status;
    }
    publishResults(publication, mixed, submittedFiles, hostDigests::awaitPrefetches);
    checkManifestCurrent(status);
    if (status.state() == RunState.SUCCEEDED) {
      checkDyndepFiles(run, mixed.selectPublishableResults(downloader.listResults()));
      if (planner.isEmpty() && !mixedNames.isEmpty()) {
        throw new IOException(
            "the tasks of run %s have used several versions of %s. Repeat the build's own command without --detach, which runs those edges again with one version"
                .formatted(run, ToolchainPlanner.formatNames(mixedNames)));
      }
      hasUnconfirmedRun =
          hasUnconfirmedRun
              && !new HostFileCheck(
                      submittedFiles,
                      planner.orElseThrow().getOptions().labels(),
                      () -> Optional.of(client))
                  .areResultsCurrent(
                      downloader.listResults(),
                      history,
                      new LocalFileView(digests::getCurrentDigest));
    }
    return status;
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
    submission = submission.toBuilder().clearPending().build();
    saveState();
    if (!publication.getStatefulEdges().discardsRun()) {
      printLine.accept("No output of run " + run + " was written");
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
    printLine.accept(message);
    hasDiscardedRun = true;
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
    if (status.state() == RunState.SUCCEEDED && needsNewManifest(status)) {
      throw new IOException(
          "a restart has replaced an input of the manifest, so run %s is incomplete. Repeat the build's own command, which reuses the results"
              .formatted(status.run()));
    }
  }

  private BuildState getEarlierState() {
    return planner.orElseThrow().getState();
  }

  private Digest computeCommandDigest(SubmitOptions options) {
    return planner
        .orElseThrow()
        .getOptions()
        .computeCommandDigest(graph.getManifestPath(), options);
  }

  private void savePendingSubmission(PlannedRun run, PendingSubmission pending) {
    try {
      submission = run.saveSubmission(stateDirectory).toBuilder().setPending(pending).build();
      saveState();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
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
        printsCommands,
        onNewObservation,
        printLine);
  }

  private TreeView createSubmittedView() {
    return new TreeView(submission.getWorkspace().getRootsList(), stateDirectory);
  }

  /**
   * Resolves the history's paths while the run continues, since {@link ResultRecorder} needs them.
   */
  private void preloadHistory(TreeView submittedFiles) {
    var _ = new HistoryCheck(history, submittedFiles);
    history.decodeSelections();
  }

  private RunPublication createPublication(
      FreezeframeClient client,
      String run,
      ResultDownloader downloader,
      MixedVersions mixed,
      TreeView submittedFiles)
      throws IOException {
    // The state of version 1 lacks the listings, and has only the digests of the submitted files.
    FileView view =
        submission.getDirectoryBlobsCount() > 0
            ? submittedFiles
            : new LocalFileView(
                file -> digests.findDigest(file.path()).orElse(Digest.getDefaultInstance()));
    PublishedVersions published =
        new PublishedVersions(
            stateDirectory.getPath(), run + " " + submission.getSubmissionTimeMs());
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
            isGraphOfRun),
        stateDirectory.getPath(),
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
    List<LocalEdge> newLocalEdges = publication.getStatefulEdges().listLocalEdges();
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
      publication.writeFiles(digests, submission.getSubmissionTimeMs(), printLine);

      long publicationTimeNanos = FileMetadata.getCurrentTimeNanos();
      // The next call serializes only the digests that the recording has added.
      var _ = digests.serializeState();
      ByteString serializedHistory = historyState.awaitValue();
      if (publisher.hasConflicts()) {
        ConflictRecords.invalidateWriters(publication);
        serializedHistory = history.serializeState();
      }
      submission =
          submission.toBuilder().clearPending().setPublicationTimeNs(publicationTimeNanos).build();
      try (BackgroundTask<Optional<BuildSummary>> summary =
          new BackgroundTask<>(
              "summary-builder",
              () ->
                  planner
                      .filter(_ -> newLocalEdges.isEmpty() && localPlan.orElseThrow().isEmpty())
                      .flatMap(present -> present.createSummary(graph)))) {
        saveState(serializedHistory, digests.serializeState());
        if (summary.awaitValue().isPresent()) {
          stateDirectory.writeSummary(summary.awaitValue().orElseThrow());
        }
      }
    }
    if (!newLocalEdges.isEmpty()) {
      printLine.accept(
          "Later builds leave these edges to ninja on this machine: "
              + LocalEdges.describeEdges(newLocalEdges));
    }
    publisher.reportWithheldFiles(printLine);
    publisher.checkConflicts();
  }

  private void recordResults(RunPublication publication, TreeView submittedFiles)
      throws IOException {
    // The state of version 1 lacks the listings, and its runs have no observations.
    if (submission.getDirectoryBlobsCount() == 0) {
      return;
    }
    FinalFiles files =
        new FinalFiles(
            graph,
            new BuildView(submittedFiles, new LocalFileView(digests)),
            publication.getSourceOverrides(),
            publication.getResults());
    history.updateRecords(new ResultRecorder(publication, files).createRecords(), graph);
  }

  private void saveState() throws IOException {
    CompletableFuture<ByteString> digestState =
        CompletableFuture.supplyAsync(digests::serializeState);
    saveState(history.serializeState(), digestState.join());
  }

  private void saveState(ByteString serializedHistory, ByteString serializedDigests)
      throws IOException {
    stateDirectory.writeState(
        List.of(submission.toByteString(), serializedHistory, serializedDigests));
    Set<Digest> blobs = new HashSet<>(history.getTableDigests());
    blobs.addAll(submission.getDirectoryBlobsList());
    stateDirectory.retainBlobs(blobs);
  }
}
