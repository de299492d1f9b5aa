package dev.freezeframe.client.submission;

import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.run.SubmitOptions;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.storage.UploadClient;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.files.ScannedBlobs;
import dev.freezeframe.protocol.files.TreeScanner;
import dev.freezeframe.workflow.Workflow;
import java.io.IOException;
import java.util.List;

/** Starts a run from a workflow file. */
public final class WorkflowSubmitter {
  private WorkflowSubmitter() {}

  /** Uploads the sources that the cluster lacks, and returns the status of the new run. */
  public static RunStatus submitWorkflow(
      FreezeframeClient client, Workflow workflow, SubmitOptions options)
      throws IOException, InterruptedException {
    ScannedBlobs blobs = new ScannedBlobs();
    List<FileEntry> sources =
        new TreeScanner(blobs).scanPaths(workflow.getDirectory(), workflow.getSourcePaths());
    String uploadId =
        sources.isEmpty()
            ? null
            : new UploadClient(client.getConnection())
                .uploadSources(sources, blobs, workflow.getDirectory());
    return client.submitPlan(workflow.toPlan(sources), uploadId, options);
  }
}
