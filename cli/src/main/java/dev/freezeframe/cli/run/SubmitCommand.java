package dev.freezeframe.cli.run;

import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.cli.command.CliCommand;
import dev.freezeframe.cli.command.CommandContext;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.command.SubmissionOptions;
import dev.freezeframe.client.ClientPreloader;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.submission.WorkflowSubmitter;
import dev.freezeframe.client.text.StatusText;
import dev.freezeframe.workflow.Workflow;
import dev.freezeframe.workflow.WorkflowReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code freezeframe submit}. */
@Command(description = "Start a run of a workflow file.")
public final class SubmitCommand extends CliCommand {
  @Parameters(paramLabel = "FILE", description = "A workflow file in YAML or JSON.")
  Path file = Path.of("");

  @Mixin SubmissionOptions submission = new SubmissionOptions();

  @Override
  protected ExitCode executeCommand(CommandContext context)
      throws IOException, InterruptedException {
    ClientPreloader.startPreloading();
    // Handshakes overlap with parsing, but an invalid file is reported before a missing cluster.
    CompletableFuture<FreezeframeClient> pendingClient =
        CompletableFuture.supplyAsync(
            () -> {
              FreezeframeClient client = context.connectClient();
              client.startConnecting();
              return client;
            });
    Workflow workflow = WorkflowReader.read(file);
    try (FreezeframeClient client = pendingClient.join()) {
      RunStatus status =
          WorkflowSubmitter.submitWorkflow(
              client, workflow, submission.toSubmitOptions(), context.output()::printProgress);
      if (Boolean.TRUE.equals(status.repeated())) {
        context.output().printProgress(StatusText.formatSubmission(status));
      }
      context.output().printResult(status, () -> StatusText.formatStatus(status));
      return ExitCode.SUCCESS;
    }
  }
}
