package dev.freezeframe.cli.run;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.cli.cluster.ClusterAccess;
import dev.freezeframe.cli.command.CliCommand;
import dev.freezeframe.cli.command.CommandContext;
import dev.freezeframe.cli.command.CommandException;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.command.SubmissionOptions;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.client.ClientPreloader;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.storage.DownloadClient;
import dev.freezeframe.client.storage.DownloadResult;
import dev.freezeframe.client.submission.WorkflowSubmitter;
import dev.freezeframe.client.text.CommandText;
import dev.freezeframe.client.text.StatusText;
import dev.freezeframe.workflow.Workflow;
import dev.freezeframe.workflow.WorkflowReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code freezeframe run}. */
@Command(
    description = "Run a workflow file, show its progress and download its outputs.",
    footer = "%nWith no cluster configured, a local one is started and stopped.")
public final class RunCommand extends CliCommand {
  @Parameters(paramLabel = "FILE", description = "A workflow file in YAML or JSON.")
  Path file = Path.of("");

  @Option(
      names = "--output-directory",
      paramLabel = "DIRECTORY",
      description = "Where the outputs go. Default: freezeframe-output.")
  Path outputDirectory = Path.of("freezeframe-output");

  @Option(names = "--no-download", description = "Leave the outputs on the cluster.")
  boolean downloadDisabled;

  @Mixin SubmissionOptions submission = new SubmissionOptions();

  @Override
  protected ExitCode executeCommand(CommandContext context)
      throws IOException, InterruptedException {
    ClientPreloader.startPreloading();
    Workflow workflow = WorkflowReader.read(file);
    if (!downloadDisabled && workflow.hasOutputs()) {
      checkOutputDirectory();
    }
    Output output = context.output();
    try (ClusterAccess cluster = ClusterAccess.connectOrStart(context)) {
      FreezeframeClient client = cluster.getClient();
      RunStatus submitted =
          WorkflowSubmitter.submitWorkflow(
              client, workflow, submission.toSubmitOptions(), output::printProgress);
      String run = submitted.run();
      output.printProgress(StatusText.formatSubmission(submitted));
      RunStatus status;
      // A restart can reopen the run between its end and the download.
      do {
        status = ProgressPrinter.followRun(client, run, output, _ -> {});
      } while (!downloadDisabled
          && workflow.hasOutputs()
          && status.state() != RunState.CANCELLED
          && !tryDownloadOutputs(client, status, output));
      RunStatus finalStatus = status;
      output.printResult(status, () -> StatusText.formatStatus(finalStatus));
      return ExitCode.forState(status.state(), RunState.SUCCEEDED);
    }
  }

  /** Returns false if the run has left {@code status}. */
  private boolean tryDownloadOutputs(FreezeframeClient client, RunStatus status, Output output)
      throws IOException {
    // Even a download of nothing withdraws the outputs of an earlier run.
    if (status.state() != RunState.SUCCEEDED
        && !Files.exists(outputDirectory)
        && client.listArtifacts(status.run()).artifacts().isEmpty()) {
      return true;
    }
    Optional<DownloadResult> download =
        new DownloadClient(client.getConnection()).downloadFinalOutputs(status, outputDirectory);
    download.ifPresent(
        result ->
            CommandText.formatDownload(result, outputDirectory).forEach(output::printProgress));
    return download.isPresent();
  }

  /** A temporary cluster is deleted with all outputs if the download at the end fails. */
  private void checkOutputDirectory() {
    Path existing = outputDirectory.toAbsolutePath();
    while (!Files.exists(existing, LinkOption.NOFOLLOW_LINKS)) {
      existing = requireNonNull(existing.getParent());
    }
    if (!Files.isDirectory(existing) || !Files.isWritable(existing)) {
      throw CommandException.forInvalidInput(
          existing + " is not a writable directory; choose another --output-directory");
    }
  }
}
