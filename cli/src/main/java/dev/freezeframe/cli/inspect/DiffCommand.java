package dev.freezeframe.cli.inspect;

import dev.freezeframe.api.task.AttemptDiff;
import dev.freezeframe.cli.command.DiffOptions;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.command.TaskScopedCommand;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.text.DiffText;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code freezeframe diff}. */
@Command(description = "Compare two attempts of a task, or one task in two runs.")
public final class DiffCommand extends TaskScopedCommand {
  @Mixin DiffOptions options = new DiffOptions();

  @Override
  protected ExitCode executeCommand(FreezeframeClient client, Output output) {
    AttemptDiff diff = options.compareAttempts(client, run, task);
    output.printResult(diff, () -> DiffText.formatDiff(diff));
    return ExitCode.SUCCESS;
  }
}
