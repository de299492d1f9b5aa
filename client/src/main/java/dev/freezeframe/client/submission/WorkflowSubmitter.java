package dev.freezeframe.client.submission;

import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.run.SubmitOptions;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.storage.CredentialFilter;
import dev.freezeframe.client.storage.UploadClient;
import dev.freezeframe.files.ScannedBlobs;
import dev.freezeframe.files.TreeScanner;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.workflow.Workflow;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Starts a run from a workflow file. */
public final class WorkflowSubmitter {
  private WorkflowSubmitter() {}

  /** Uploads the sources that the cluster lacks, and returns the status of the new run. */
  public static RunStatus submitWorkflow(
      FreezeframeClient client, Workflow workflow, SubmitOptions options)
      throws IOException, InterruptedException {
    return submitWorkflow(client, workflow, options, _ -> {});
  }

  /** Also passes {@code printLine} one line for each credential that is not uploaded. */
  public static RunStatus submitWorkflow(
      FreezeframeClient client,
      Workflow workflow,
      SubmitOptions options,
      Consumer<String> printLine)
      throws IOException, InterruptedException {
    Path directory = workflow.getDirectory();
    List<Path> namedPaths =
        workflow.getNamedSourcePaths().stream().map(directory::resolve).toList();
    CredentialFilter filter = new CredentialFilter(directory, Set.copyOf(namedPaths)::contains);
    filter.checkNamedPaths(namedPaths);
    ScannedBlobs blobs = new ScannedBlobs();
    List<FileEntry> sources =
        new TreeScanner(blobs, filter::acceptEntry).scanPaths(directory, workflow.getSourcePaths());
    filter.describeOmissions().forEach(printLine);
    String uploadId =
        sources.isEmpty()
            ? null
            : new UploadClient(client.getConnection()).uploadSources(sources, blobs, directory);
    return client.submitPlan(workflow.toPlan(sources), uploadId, options);
  }
}
