package dev.freezeframe.ninja.run;

import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.ninja.plan.EdgeRecipe;
import dev.freezeframe.ninja.plan.NeededEdges;
import dev.freezeframe.ninja.scan.WorkspaceScanner;
import dev.freezeframe.ninja.state.StateDirectory;
import dev.freezeframe.protocol.BuildState;
import dev.freezeframe.protocol.BuildWorkspace;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.WorkflowPlan;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;

/** A run that has not been submitted yet. Its plan is created while its files are uploaded. */
public final class PlannedRun {
  /** An edge that the run may have to execute. */
  public record OutdatedEdge(String task, String command, String reason) {}

  /** Nothing was submitted. A new scan copies the file that has changed, and so succeeds. */
  public static final class OutdatedScanException extends IOException {
    private static final long serialVersionUID = 1;

    OutdatedScanException(Throwable cause) {
      super(cause.getMessage(), cause);
    }
  }

  /** Each further scan takes another file that changes for the first time during the upload. */
  public static final int MAX_RESCAN_COUNT = 20;

  private final BuildWorkspace workspace;
  private final WorkspaceScanner.Scan scan;
  private final SourceUpload upload;
  private final NeededEdges edges;
  private final Instant planningTime;
  private final CompletableFuture<WorkflowPlan.Builder> plan;
  private final BiConsumer<WorkflowPlan.Builder, FreezeframeClient> addToolchains;

  PlannedRun(
      BuildWorkspace workspace,
      WorkspaceScanner.Scan scan,
      SourceUpload upload,
      NeededEdges edges,
      Instant planningTime,
      CompletableFuture<WorkflowPlan.Builder> plan,
      BiConsumer<WorkflowPlan.Builder, FreezeframeClient> addToolchains) {
    this.workspace = workspace;
    this.scan = scan;
    this.upload = upload;
    this.edges = edges;
    this.planningTime = planningTime;
    this.plan = plan;
    this.addToolchains = addToolchains;
  }

  /**
   * Returns whether the targets need another run after this one, because a dyndep file that it has
   * written names an edge that was not part of it.
   */
  public boolean needsAnotherRun() {
    return edges.lacksDyndepProducer();
  }

  public List<OutdatedEdge> listOutdatedEdges() {
    return edges.listOutdatedEdges().stream()
        .map(
            edge ->
                new OutdatedEdge(
                    edge.getName(),
                    EdgeRecipe.expandRecipe(edge).command(),
                    edges.explainOutdatedEdge(edge)))
        .toList();
  }

  BuildWorkspace getWorkspace() {
    return workspace;
  }

  /**
   * Uploads the files that the cluster lacks, and passes the compressed plan and the upload ID to
   * {@code sendPlan}.
   *
   * @param prerequisite completes before the run is submitted
   */
  RunStatus submitRun(
      FreezeframeClient client,
      BiFunction<byte[], String, RunStatus> sendPlan,
      CompletableFuture<?> prerequisite)
      throws IOException, InterruptedException {
    CompletableFuture<byte[]> compressedPlan =
        plan.thenApplyAsync(
            builder -> {
              addToolchains.accept(builder, client);
              return FreezeframeClient.compressPlan(builder.build());
            });
    String uploadId = upload.finishUpload(client, edges.listOutdatedEdges().size());
    awaitResult(prerequisite);
    return sendPlan.apply(awaitResult(compressedPlan), uploadId);
  }

  /** Stores the directory listings, and returns what else the run's results are compared with. */
  BuildState saveSubmission(StateDirectory stateDirectory) throws IOException {
    for (Digest directory : scan.directoryBlobs()) {
      stateDirectory.writeBlob(directory, scan.blobs().readContent(directory));
    }
    return BuildState.newBuilder()
        .setWorkspace(workspace)
        .addAllDirectoryBlobs(scan.directoryBlobs())
        .addAllOmittedSecrets(
            scan.filter().listOmittedSecrets().stream().map(Path::toString).toList())
        .setSubmissionTimeMs(planningTime.toEpochMilli())
        .build();
  }

  private static <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
