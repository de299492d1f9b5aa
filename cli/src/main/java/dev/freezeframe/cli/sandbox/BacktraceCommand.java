package dev.freezeframe.cli.sandbox;

import dev.freezeframe.api.task.Backtrace;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.command.TaskScopedCommand;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.client.DebugClient;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.text.BacktraceText;
import picocli.CommandLine.Command;

/** The {@code backtrace} command. */
@Command(description = "Print the stack of every thread of a frozen task.")
public final class BacktraceCommand extends TaskScopedCommand {
  @Override
  protected ExitCode executeCommand(FreezeframeClient client, Output output) {
    Backtrace backtrace = new DebugClient(client.getConnection()).getBacktrace(run, task);
    output.printResult(backtrace, () -> BacktraceText.formatBacktrace(backtrace));
    return ExitCode.SUCCESS;
  }
}
