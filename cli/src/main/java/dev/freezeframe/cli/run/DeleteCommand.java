package dev.freezeframe.cli.run;

import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.command.RunScopedCommand;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.client.FreezeframeClient;
import java.util.List;
import picocli.CommandLine.Command;

/** {@code freezeframe delete}. */
@Command(description = "Delete a finished run with its artifacts and logs.")
public final class DeleteCommand extends RunScopedCommand {
  @Override
  protected ExitCode executeCommand(FreezeframeClient client, Output output) {
    RunStatus status = client.deleteRun(run);
    output.printResult(status, () -> List.of("Deleted run " + run + " (" + status.name() + ")"));
    return ExitCode.SUCCESS;
  }
}
