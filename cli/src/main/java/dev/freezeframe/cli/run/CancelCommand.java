package dev.freezeframe.cli.run;

import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.command.RunScopedCommand;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.client.FreezeframeClient;
import picocli.CommandLine.Command;

/** {@code freezeframe cancel}. */
@Command(description = "End a run and kill its tasks.")
public final class CancelCommand extends RunScopedCommand {
  @Override
  protected ExitCode executeCommand(FreezeframeClient client, Output output) {
    printStatus(output, client.cancelRun(run));
    return ExitCode.SUCCESS;
  }
}
