package dev.freezeframe.cli.run;

import dev.freezeframe.api.run.RunHistory;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.command.RunScopedCommand;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.cli.output.Tables;
import dev.freezeframe.client.FreezeframeClient;
import picocli.CommandLine.Command;

/** {@code freezeframe history}. */
@Command(description = "List the epochs of a run, and who began each.")
public final class HistoryCommand extends RunScopedCommand {
  @Override
  protected ExitCode executeCommand(FreezeframeClient client, Output output) {
    RunHistory history = client.getHistory(run);
    output.printResult(history, () -> Tables.formatHistory(history));
    return ExitCode.SUCCESS;
  }
}
