package dev.freezeframe.cli.run;

import dev.freezeframe.api.run.ArtifactList;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.command.RunScopedCommand;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.cli.output.Tables;
import dev.freezeframe.client.FreezeframeClient;
import picocli.CommandLine.Command;

/** {@code freezeframe artifacts}. */
@Command(description = "List the saved outputs of a run.")
public final class ArtifactsCommand extends RunScopedCommand {
  @Override
  protected ExitCode executeCommand(FreezeframeClient client, Output output) {
    ArtifactList artifacts = client.listArtifacts(run);
    output.printResult(artifacts, () -> Tables.formatArtifacts(artifacts));
    return ExitCode.SUCCESS;
  }
}
