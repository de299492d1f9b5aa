package dev.freezeframe.cli.run;

import dev.freezeframe.api.run.RunList;
import dev.freezeframe.cli.command.ClientCommand;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.cli.output.Tables;
import dev.freezeframe.client.FreezeframeClient;
import picocli.CommandLine.Command;

/** {@code freezeframe list}. */
@Command(description = "List the runs.")
public final class ListCommand extends ClientCommand {
  @Override
  protected ExitCode executeCommand(FreezeframeClient client, Output output) {
    RunList runs = client.listRuns();
    output.printResult(runs, () -> Tables.formatRuns(runs));
    return ExitCode.SUCCESS;
  }
}
