package dev.freezeframe.ninja.run;

import dev.freezeframe.action.OutputGlobs;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.run.SubmitOptions;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.ninja.local.LocalEdges;
import dev.freezeframe.ninja.local.LocalPlan;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.state.StateDirectory;
import dev.freezeframe.protocol.BuildState;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.PendingSubmission;
import dev.freezeframe.workflow.InvalidWorkflowException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Plans and submits the run of one command, or finds that of an interrupted one. Not thread-safe.
 */
public final class NinjaBuild {
  /** What a command that submits its own run has prepared. */
  record Planning(RunPlanner planner, LocalPlan localPlan) {}

  private final BuildGraph graph;
  private final SubmissionState state;
  private final LocalEdges localEdges;
  private final Planning planning;
  private final BuildConsole console;

  /** The run is that of an interrupted command, and may have read host files that differ now. */
  private boolean hasAdoptedRun;

  NinjaBuild(
      StateDirectory stateDirectory,
      BuildGraph graph,
      LocalEdges localEdges,
      Planning planning,
      BuildConsole console) {
    this.graph = graph;
    this.state =
        new SubmissionState(
            stateDirectory, planning.planner().getHistory(), planning.planner().getDigests());
    this.localEdges = localEdges;
    this.planning = planning;
    this.console = console;
  }

  public Path getBuildDirectory() {
    return graph.getBuildDirectory();
  }

  /**
   * Returns nothing if the targets are up to date and no tests are requested. It must follow {@link
   * BuildLoader#loadForNewRun}.
   *
   * @param findClient is called if a run is likely, or if a host file of this machine differs from
   *     the one that an edge has read. Without a client, that edge is outdated.
   */
  public Optional<PlannedRun> planRun(Supplier<Optional<FreezeframeClient>> findClient)
      throws IOException, InterruptedException {
    return planning.planner().planRun(graph, planning.localPlan(), findClient, console::printLine);
  }

  /** Throws unless each of the {@code globs} selects a declared output, or may lie inside one. */
  public void checkSelection(OutputGlobs globs) {
    for (String glob : globs.globs()) {
      OutputGlobs single = new OutputGlobs(List.of(glob));
      if (graph.getEdges().stream()
          .filter(edge -> !edge.isPhony() && !edge.isGenerator())
          .flatMap(edge -> edge.outputs().stream())
          .noneMatch(output -> single.selectsPath(output) || glob.startsWith(output + "/"))) {
        throw new InvalidWorkflowException(
            "--download \"%s\" matches no declared output; a path is relative to the build directory"
                .formatted(glob));
      }
    }
    List<String> deferredEdges = planning.localPlan().listDeferredEdges();
    if (!deferredEdges.isEmpty()) {
      throw new InvalidWorkflowException(
          deferredEdges
              + " runs on this machine and needs all outputs, so it excludes --download and --no-download");
    }
  }

  /** Submits a run that only {@code --attach} collects, and returns its status. */
  public RunStatus submitDetachedRun(
      FreezeframeClient client, PlannedRun run, SubmitOptions options)
      throws IOException, InterruptedException {
    RunStatus status =
        run.submitRun(
            client,
            (plan, sources) -> client.submitCompressedPlan(plan, sources, options),
            CompletableFuture.allOf());
    state.saveSubmission(run.saveSubmission(state.getDirectory()));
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
          (plan, sources) ->
              client.submitCompressedPlan(
                  plan,
                  sources,
                  new SubmitOptions(
                      options.paused(),
                      options.onFailure(),
                      pending.getIdempotencyKey(),
                      options.noCache(),
                      options.coOwners(),
                      options.priority())),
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
        (plan, sources) -> client.revisePlan(status.run(), status.epoch(), plan, sources, noCache),
        CompletableFuture.allOf());
    BuildState.Builder revised = run.saveSubmission(state.getDirectory()).toBuilder();
    if (hasInterruptedCommand()) {
      revised.setPending(getEarlierState().getPending());
    }
    state.saveSubmission(revised.build());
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
    BuildState earlier = getEarlierState();
    boolean isSameRun =
        interrupted.overrides().isEmpty()
            && earlier.getWorkspace().equals(run.getWorkspace())
            && earlier.getPending().getCommandDigest().equals(computeCommandDigest(options));
    if (isSameRun) {
      state.setSubmission(earlier);
      hasAdoptedRun = true;
    }
    return isSameRun;
  }

  /**
   * Writes the outputs of the interrupted command's run, which has finished, unless one would
   * replace a later local change. The build must be opened again afterwards.
   */
  public void collectInterruptedRun(FreezeframeClient client, RunStatus interrupted)
      throws IOException, InterruptedException {
    new RunCollector(
            graph,
            SubmissionState.restoreState(state.getDirectory(), getEarlierState()),
            localEdges,
            Optional.empty(),
            Optional.empty(),
            console)
        .collectInterruptedRun(client, interrupted);
  }

  /** Waits for the run, and then writes the outputs of the tasks that have ended. */
  RunOutcome collectOutputs(
      FreezeframeClient client, String run, Optional<OutputGlobs> selection, RunFollower follower)
      throws IOException, InterruptedException {
    return new RunCollector(graph, state, localEdges, Optional.of(planning), selection, console)
        .collectOutputs(client, run, follower, hasAdoptedRun);
  }

  /** See {@link SubmissionState#needsNewManifest}. */
  boolean needsNewManifest(RunStatus status) {
    return state.needsNewManifest(status);
  }

  private BuildState getEarlierState() {
    return planning.planner().getState();
  }

  private Digest computeCommandDigest(SubmitOptions options) {
    return planning.planner().getOptions().computeCommandDigest(graph.getManifestPath(), options);
  }

  private void savePendingSubmission(PlannedRun run, PendingSubmission pending) {
    try {
      state.saveSubmission(
          run.saveSubmission(state.getDirectory()).toBuilder().setPending(pending).build());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
